package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Sets the private timers that JRaft derives from the election timeout only at a node's start. */
final class NodeTimers {
  private static final VarHandle VOTE_TIMER = findTimer("voteTimer");
  private static final VarHandle STEP_DOWN_TIMER = findTimer("stepDownTimer");

  private NodeTimers() {}

  static void resetTimers(NodeImpl node, int electionTimeoutMillis) {
    node.resetElectionTimeoutMs(electionTimeoutMillis);
    ((RepeatedTimer) VOTE_TIMER.get(node)).reset(electionTimeoutMillis);
    ((RepeatedTimer) STEP_DOWN_TIMER.get(node)).reset(electionTimeoutMillis / 2);
  }

  private static VarHandle findTimer(String fieldName) {
    try {
      return MethodHandles.privateLookupIn(NodeImpl.class, MethodHandles.lookup())
          .findVarHandle(NodeImpl.class, fieldName, RepeatedTimer.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("JRaft's NodeImpl lacks the timer fieldName=" + fieldName, e);
    }
  }
}
