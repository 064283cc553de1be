package io.homeward.index.client;

import io.homeward.cluster.ClusterHealth;
import io.homeward.cluster.ClusterSnapshot;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.index.ShardLeader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a router knows about one shard: its replicas, its leader, its clock and its latency. */
final class ShardRoute {
  private static final long MIN_HEDGE_MARGIN_NANOS = Duration.ofMillis(50).toNanos();
  private static final long INITIAL_LATENCY_NANOS = Duration.ofMillis(300).toNanos();

  private final int shardId;
  private final ClusterHealth health;
  private final DuplicationPolicy duplication;
  private final HedgeBudget hedgeBudget = new HedgeBudget();
  private final ShardClock clock = new ShardClock();
  private List<Integer> hostNodeIds;
  private int leaderNodeId;
  private @Nullable LogPosition lastCommit;
  private long minLatencyNanos;
  private long meanLatencyNanos;
  private long latencyDeviationNanos;

  ShardRoute(Shard shard, ClusterHealth health, DuplicationPolicy duplication) {
    this.duplication = duplication;
    this.health = health;
    shardId = shard.getId();
    hostNodeIds = ClusterSnapshot.getHostNodeIds(shard.getPlacement());
    leaderNodeId = hostNodeIds.getFirst();
  }

  int getShardId() {
    return shardId;
  }

  ShardClock getClock() {
    return clock;
  }

  /** Returns the commit that a leader has named most recently. */
  Optional<LogPosition> findLastCommit() {
    return Optional.ofNullable(lastCommit);
  }

  List<Integer> getHostNodeIds() {
    return hostNodeIds;
  }

  void updatePlacement(Shard shard) {
    hostNodeIds = ClusterSnapshot.getHostNodeIds(shard.getPlacement());
  }

  /** Returns the presumed leader, or another replica if that is down. */
  int getPreferredNodeId() {
    return health.isDown(leaderNodeId) ? getNodeIdAfter(leaderNodeId) : leaderNodeId;
  }

  /** Returns the next replica in rotation, and skips those that are down unless all are. */
  int getNodeIdAfter(int nodeId) {
    int index = hostNodeIds.indexOf(nodeId);
    for (int distance = 1; distance < hostNodeIds.size(); distance++) {
      int candidate = hostNodeIds.get((index + distance) % hostNodeIds.size());
      if (!health.isDown(candidate)) {
        return candidate;
      }
    }
    return hostNodeIds.get((index + 1) % hostNodeIds.size());
  }

  void observeLeader(ShardLeader leader, long sentNanos, long receivedNanos) {
    if (leader.getNodeId() != 0) {
      leaderNodeId = leader.getNodeId();
    }
    if (leader.hasLastCommit()) {
      lastCommit = leader.getLastCommit();
    }
    if (leader.hasTime()) {
      clock.addSample(leader.getTime(), sentNanos, receivedNanos);
    }
  }

  /** Moves on from a presumed leader that did not answer as one. */
  void doubtLeader(int nodeId) {
    if (leaderNodeId == nodeId || health.isDown(leaderNodeId)) {
      leaderNodeId = getNodeIdAfter(nodeId);
    }
  }

  /** Nothing is duplicated within a region, where resending is quick, or to an overloaded shard. */
  boolean shouldDuplicate(long nowNanos) {
    return minLatencyNanos > DuplicationPolicy.STALL_NANOS
        && meanLatencyNanos < 2 * minLatencyNanos
        && duplication.shouldDuplicate(nowNanos);
  }

  HedgeBudget getHedgeBudget() {
    return hedgeBudget;
  }

  DuplicationPolicy getDuplication() {
    return duplication;
  }

  /** Smooths the latency as TCP does its round trip time. One long stall counts only in part. */
  void observeLatency(long sentNanos, long receivedNanos) {
    long nanos = Math.min(receivedNanos - sentNanos, 2 * getHedgeDelayNanos());
    if (meanLatencyNanos == 0) {
      meanLatencyNanos = nanos;
      minLatencyNanos = nanos;
    }
    minLatencyNanos = Math.min(minLatencyNanos, nanos);
    if (nanos - meanLatencyNanos > DuplicationPolicy.STALL_NANOS) {
      duplication.observeLateResponse(receivedNanos);
    }
    latencyDeviationNanos += (Math.abs(nanos - meanLatencyNanos) - latencyDeviationNanos) / 8;
    meanLatencyNanos += (nanos - meanLatencyNanos) / 16;
  }

  /** Returns how long a small request takes at most, unless something is wrong. */
  long getHedgeDelayNanos() {
    return (meanLatencyNanos == 0 ? INITIAL_LATENCY_NANOS : meanLatencyNanos)
        + Math.max(MIN_HEDGE_MARGIN_NANOS, 4 * latencyDeviationNanos);
  }
}
