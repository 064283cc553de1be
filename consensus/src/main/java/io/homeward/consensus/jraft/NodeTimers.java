package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.util.RepeatedTimer;

/** Controls the private timeouts of a JRaft node. */
final class NodeTimers {
  private NodeTimers() {}

  static void rescheduleElection(NodeImpl node) {
    getTimer(node, "electionTimer").reset();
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
