package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import com.alipay.sofa.jraft.util.Utils;
import java.lang.reflect.Method;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Controls the private timeouts of a JRaft node. */
final class NodeTimers {
  private static final Logger LOG = LoggerFactory.getLogger(NodeTimers.class);
  private static final Method CHECK_LEADER = findMethod("handleElectionTimeout");

  private NodeTimers() {}

  /** Makes a follower count its leader as silent, until the next message of a leader. */
  static void expireLeader(NodeImpl node) {
    PrivateFields.writeField(
        node,
        "lastLeaderTimestamp",
        Utils.monotonicMs() - node.getOptions().getElectionTimeoutMs());
  }

  /** Does what the election timer does: a follower whose leader is silent campaigns. Blocks. */
  static void checkLeader(NodeImpl node) {
    try {
      CHECK_LEADER.invoke(node);
    } catch (ReflectiveOperationException e) {
      LOG.debug("The election of {} did not start", node.getNodeId(), e);
    }
  }

  private static Method findMethod(String name) {
    try {
      Method method = NodeImpl.class.getDeclaredMethod(name);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("JRaft's NodeImpl lacks the method name=" + name, e);
    }
  }

  /** JRaft derives two of its timers from the election timeout only at a node's start. */
  static void resetTimers(NodeImpl node, int electionTimeoutMillis) {
    node.resetElectionTimeoutMs(electionTimeoutMillis);
    getTimer(node, "voteTimer").reset(electionTimeoutMillis);
    getTimer(node, "stepDownTimer").reset(electionTimeoutMillis / 2);
  }

  private static RepeatedTimer getTimer(NodeImpl node, String fieldName) {
    return PrivateFields.readField(node, fieldName, RepeatedTimer.class);
  }
}
