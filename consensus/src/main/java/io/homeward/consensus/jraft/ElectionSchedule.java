package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.collect.Comparators;
import io.homeward.consensus.ConsensusSettings;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * When a follower campaigns. After the election timeout the voters take turns in the order of their
 * node ids, so they rarely split the vote, and gathered leaders tend to stay together. Any thread
 * may call it.
 */
final class ElectionSchedule {
  /** Lets the other voters, whose pre-votes the first candidate needs, reach their timeouts too. */
  private static final Duration FIRST_TURN_DELAY = Duration.ofMillis(15);

  /** Covers a pre-vote and a vote within a region. */
  private static final Duration MIN_TURN = Duration.ofMillis(35);

  /** Covers the rest of an election whose code runs for the first time. */
  private static final Duration MIN_DEFERRAL = Duration.ofMillis(150);

  private static final Duration MIN_JITTER = Duration.ofMillis(300);
  private static final String TIMESTAMP_FIELD_NAME = "lastLeaderTimestamp";

  /** A pre-vote granted at {@code grantMillis}, in the silence since {@code contactMillis}. */
  private record Grant(long contactMillis, long grantMillis) {}

  private final NodeImpl node;
  private volatile @Nullable Grant firstGrant;
  private volatile long timeoutMillis;
  private volatile long turnIndex;

  ElectionSchedule(NodeImpl node) {
    this.node = node;
  }

  /** Returns the range of the random delay after a failed election. */
  static Duration getJitter(Duration timeout) {
    return MIN_JITTER.plus(getExcess(timeout));
  }

  /** A long timeout means long round trips, or a slow machine. */
  private static Duration getExcess(Duration timeout) {
    return Comparators.max(
        Duration.ZERO, timeout.minus(ConsensusSettings.DEFAULTS.electionTimeout()));
  }

  void setTimeout(Duration timeout) {
    timeoutMillis = timeout.toMillis();
  }

  long getTimeoutNanos() {
    return TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }

  /** Takes the node's lock, which {@link #getRemainingNanos} must not do under that of a timer. */
  void updateTurn() {
    PeerId leader = node.getLeaderId();
    if (leader != null) {
      int ownNodeId = getNodeId(node.getServerId());
      turnIndex =
          node.getCurrentConf().getPeers().stream()
              .filter(voter -> !voter.equals(leader) && getNodeId(voter) < ownNodeId)
              .count();
    }
  }

  /** Returns the time until this voter's turn, unless a leader sends a message meanwhile. */
  long getRemainingNanos() {
    long contactMillis = getContactMillis();
    long firstTurnMillis = contactMillis + timeoutMillis + FIRST_TURN_DELAY.toMillis();
    Grant grant = firstGrant;
    if (grant != null && grant.contactMillis() == contactMillis) {
      firstTurnMillis = Math.max(firstTurnMillis, grant.grantMillis() + MIN_DEFERRAL.toMillis());
    }
    Duration turn = MIN_TURN.plus(getExcess(Duration.ofMillis(timeoutMillis)).dividedBy(3));
    return turn.multipliedBy(turnIndex).plusMillis(firstTurnMillis - Utils.monotonicMs()).toNanos();
  }

  /**
   * Postpones this voter's turn, because a candidate that needs longer than its own turn would get
   * a rival. Only the first grant counts, so a candidate that never wins blocks no other.
   */
  void recordGrantedPreVote() {
    long contactMillis = getContactMillis();
    Grant grant = firstGrant;
    if (grant == null || grant.contactMillis() != contactMillis) {
      firstGrant = new Grant(contactMillis, Utils.monotonicMs());
    }
  }

  private long getContactMillis() {
    return PrivateFields.readField(node, TIMESTAMP_FIELD_NAME, Long.class);
  }

  /** If {@code nodeId} is the leader, ends the timeout now, until the next message of a leader. */
  void expireLeader(int nodeId) {
    if (isFollowing(nodeId)) {
      updateTurn();
      PrivateFields.writeField(node, TIMESTAMP_FIELD_NAME, Utils.monotonicMs() - timeoutMillis);
      NodeTimers.rescheduleElection(node);
    }
  }

  boolean isFollowing(int nodeId) {
    PeerId leader = node.getLeaderId();
    return leader != null && getNodeId(leader) == nodeId;
  }

  private static int getNodeId(PeerId peer) {
    return Members.fromEndpoint(peer.getEndpoint()).getNodeId();
  }
}
