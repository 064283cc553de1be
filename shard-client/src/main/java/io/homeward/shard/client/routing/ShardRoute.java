package io.homeward.shard.client.routing;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.load.DelayMeter;
import io.homeward.common.load.HedgeBudget;
import io.homeward.common.load.LatencyEstimator;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.index.ShardLeader;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.IndexQueue;
import io.homeward.shard.client.routing.LinkCongestion.PacedQueue;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a router knows about one shard: its replicas, its leader, its clock and its latency. */
final class ShardRoute {
  private static final Duration MIN_HEDGE_MARGIN = Duration.ofMillis(50);
  private static final Duration INITIAL_LATENCY = Duration.ofMillis(300);

  /** A node that has answered within this time is slow rather than dead. */
  private static final long SILENCE_NANOS = Duration.ofMillis(200).toNanos();

  /** A leader that has no other calls answers a poll within this time. */
  private static final long MAX_POLL_GAP_NANOS = Duration.ofSeconds(3).toNanos();

  /** A full send queue drops at once. This exceeds admission's target. */
  private static final long MIN_DROP_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A call that is this late has waited for more than a retransmission. */
  private static final long MIN_CONGESTED_LATE_NANOS = Duration.ofMillis(500).toNanos();

  /** Below the latency at which a leader makes large writes wait. */
  private static final long MIN_CONGESTED_SERVICE_NANOS = Duration.ofMillis(250).toNanos();

  /** The delay that an overloaded leader's refusal counts as. It exceeds admission's target. */
  private static final long REFUSAL_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final int shardId;
  private final String homeRegion;
  private final ClusterHealth health;
  private final QueueDelays queueDelays;
  private final HedgeBudget hedgeBudget =
      new HedgeBudget(/* callsPerHedge= */ 10, /* reserveCount= */ 20);
  private final LatencyEstimator latency =
      new LatencyEstimator(INITIAL_LATENCY, Duration.ZERO, MIN_HEDGE_MARGIN);
  private final Map<Integer, Long> answerNanosByNodeId = new HashMap<>();
  private final DelayMeter writeDelay = new DelayMeter();
  private final ShardClock clock = new ShardClock();
  private List<Integer> hostNodeIds;
  private int leaderNodeId;
  private boolean lacksBucketLease;

  private @Nullable LogPosition lastCommit;
  private @Nullable LogPosition supersededCommit;
  private long lastCommitReceivedNanos;

  /** The replica that was last asked to forward a poll, or 0 if the leader has answered since. */
  private int relayNodeId;

  ShardRoute(Shard shard, ClusterHealth health, QueueDelays queueDelays) {
    this.queueDelays = queueDelays;
    this.health = health;
    shardId = shard.getId();
    homeRegion = shard.getHomeRegion();
    hostNodeIds = ClusterSnapshot.getHostNodeIds(shard.getPlacement());
    leaderNodeId = hostNodeIds.getFirst();
  }

  int getShardId() {
    return shardId;
  }

  String getHomeRegion() {
    return homeRegion;
  }

  ShardClock getClock() {
    return clock;
  }

  /**
   * Returns the commit that a leader has named most recently, or the default instance if leaders
   * have answered without one.
   */
  Optional<LogPosition> findLastCommit() {
    return Optional.ofNullable(lastCommit);
  }

  /** Returns the last commit from before the latest resume, once. */
  Optional<LogPosition> pollSupersededCommit() {
    Optional<LogPosition> commit = Optional.ofNullable(supersededCommit);
    supersededCommit = null;
    return commit;
  }

  /** Returns what the leader has said in its latest answer. */
  boolean lacksBucketLease() {
    return lacksBucketLease;
  }

  List<Integer> getHostNodeIds() {
    return hostNodeIds;
  }

  List<Integer> listLiveHostNodeIds() {
    return hostNodeIds.stream().filter(nodeId -> !health.isDown(nodeId)).toList();
  }

  TrafficClass selectTrafficClass(ShardRequest request, RequestClass requestClass) {
    return requestClass == RequestClass.SMALL
            && request.getQuery().getLookup().getReaderRegion().equals(homeRegion)
        ? TrafficClass.LOOKUP
        : requestClass.getTrafficClass();
  }

  void followMap(Shard shard) {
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

  /** Returns the next replica to forward a poll. The first is the one after the presumed leader. */
  int selectRelayNodeId() {
    relayNodeId = getNodeIdAfter(relayNodeId == 0 ? leaderNodeId : relayNodeId);
    return relayNodeId;
  }

  void observeLeader(ShardLeader leader, long sentNanos, long receivedNanos) {
    if (leader.getNodeId() != 0) {
      leaderNodeId = leader.getNodeId();
    }
    if (leader.hasLastCommit() && !isReordered(leader.getLastCommit(), sentNanos)) {
      if (lastCommit != null
          && lastCommit.getIndex() > 0
          && lastCommit.getResumeId() != leader.getLastCommit().getResumeId()) {
        supersededCommit = lastCommit;
      }
      lastCommit = leader.getLastCommit();
      lastCommitReceivedNanos = receivedNanos;
    }
    if (leader.hasTime()) {
      clock.addSample(leader.getTime(), sentNanos, receivedNanos);
      lacksBucketLease = leader.getLacksBucketLease();
      relayNodeId = 0;
      if (lastCommit == null) {
        lastCommit = LogPosition.getDefaultInstance();
      }
    }
  }

  /** Only a request that was sent after the last commit arrived can show a rollback. */
  private boolean isReordered(LogPosition commit, long sentNanos) {
    return lastCommit != null
        && commit.getResumeId() == lastCommit.getResumeId()
        && commit.getIndex() < lastCommit.getIndex()
        && sentNanos - lastCommitReceivedNanos < 0;
  }

  /** Moves on from a presumed leader that did not answer as one. */
  void markLeaderSuspect(int nodeId) {
    if (leaderNodeId == nodeId || health.isDown(leaderNodeId)) {
      leaderNodeId = getNodeIdAfter(nodeId);
    }
  }

  QueueDelays getQueueDelays() {
    return queueDelays;
  }

  DelayMeter getWriteDelay() {
    return writeDelay;
  }

  void observeCall() {
    hedgeBudget.recordCall();
  }

  void observeAnswer(int nodeId, long nowNanos) {
    answerNanosByNodeId.put(nodeId, nowNanos);
  }

  /**
   * Returns whether a request that {@code nodeId} has not answered may be sent again now. Hedges
   * add to a slow node's load, so they have a budget. A silent node is exempt, unless the request
   * {@code isRelayed} and the whole shard is silent: its relay waits for the leader, as another
   * would.
   */
  boolean tryHedge(int nodeId, boolean isRelayed, long nowNanos) {
    if (getNanosUntilSilent(nodeId, isRelayed, nowNanos) == 0
        && (!isRelayed || clock.getSilenceNanos(nowNanos) <= SILENCE_NANOS)) {
      return true;
    }
    if (!hedgeBudget.allowsHedge()) {
      return false;
    }
    hedgeBudget.recordHedge();
    return true;
  }

  /**
   * Returns when {@code nodeId} counts as silent unless it answers, or 0 if it does already. A
   * leader is silent once it has answered nothing for the margin of the hedge delay. That is when
   * the first of its unanswered requests is late, and the margin grows with an overload's jitter.
   */
  long getNanosUntilSilent(int nodeId, boolean isRelayed, long nowNanos) {
    Long answerNanos = answerNanosByNodeId.get(nodeId);
    long marginNanos = latency.getHedgeDelayNanos() - latency.getMeanNanos();
    long silenceNanos =
        isRelayed
            ? SILENCE_NANOS
            : Math.clamp(marginNanos, MIN_HEDGE_MARGIN.toNanos(), SILENCE_NANOS);
    // A leader with a backlog answers in large batches, and hedges would add to the backlog.
    silenceNanos = Math.max(silenceNanos, writeDelay.getNanos(nowNanos));
    return answerNanos == null ? 0 : Math.max(0, answerNanos + silenceNanos - nowNanos);
  }

  /** Counts a call's timeout as delay, unless the shard has had no leader that answers. */
  void observeTimeout(ShardRequest request, long startNanos, long nowNanos) {
    if (clock.hasSampleSince(startNanos) && clock.getSilenceNanos(nowNanos) < MAX_POLL_GAP_NANOS) {
      queueDelays.observeDelay(
          request,
          RequestClass.classify(request),
          Math.max(0, nowNanos - startNanos - getHedgeDelayNanos()),
          nowNanos);
    }
  }

  /**
   * Counts a call whose request or response a send queue has dropped as delay. That excludes large
   * commits and lookups, since the small ones of the same flow overtake them.
   */
  void observeDrop(ShardRequest request, long sentNanos, long nowNanos) {
    PacedQueue queue = LinkCongestion.findQueue(request);
    markCongested(request, nowNanos);
    if (queue == null || queue == PacedQueue.READS) {
      queueDelays.observeDelay(
          request,
          RequestClass.classify(request),
          Math.max(nowNanos - sentNanos, MIN_DROP_DELAY_NANOS),
          nowNanos);
    }
  }

  /** Counts a leader's refusal as delay. That of a costly batch says nothing about small writes. */
  void observeRefusal(ShardRequest request, long nowNanos) {
    markCongested(request, nowNanos);
    if (request.getCommand().getWrite().getDeleteObjects().getObjectsCount() > 1) {
      queueDelays.getMeter(IndexQueue.LARGE_WRITES).addSample(REFUSAL_DELAY_NANOS, nowNanos);
    } else {
      writeDelay.addSample(REFUSAL_DELAY_NANOS, nowNanos);
    }
  }

  private void markCongested(ShardRequest request, long nowNanos) {
    PacedQueue queue = LinkCongestion.findQueue(request);
    if (queue != null) {
      queueDelays.getCongestion().markCongested(queue, nowNanos);
    }
  }

  /**
   * Records that a large call has waited for the pacer, or a large write at its leader. Returns
   * whether it has waited for the pacer.
   */
  boolean observeWait(ShardRequest request, ShardResponse response, long lateNanos, long nowNanos) {
    if (request.getCommand().hasWrite()
        && 1000L * response.getServiceMicros() > MIN_CONGESTED_SERVICE_NANOS) {
      markCongested(request, nowNanos);
    }
    if (lateNanos - 1000L * response.getServiceMicros() < MIN_CONGESTED_LATE_NANOS) {
      return false;
    }
    PacedQueue queue = LinkCongestion.findQueue(request);
    if (queue == null
        || (queue == PacedQueue.LARGE_QUERIES
            && Math.max(request.getSerializedSize(), response.getSerializedSize())
                <= CallOptions.MAX_UNSHEDDABLE_BYTES)) {
      return false;
    }
    queueDelays.getCongestion().markCongested(queue, nowNanos);
    return true;
  }

  /**
   * Returns whether a late call to {@code nodeId} waits for a congested link. Its hedge would wait
   * there too, and double the bytes.
   */
  boolean isWaitingForLink(int nodeId, ShardRequest request, long nowNanos) {
    PacedQueue queue = LinkCongestion.findQueue(request);
    return queue != null
        && queueDelays.getCongestion().isCongested(queue, nowNanos)
        && nodeId == getPreferredNodeId();
  }

  void observeLatency(long sentNanos, long receivedNanos) {
    long nanos = receivedNanos - sentNanos;
    latency.addSample(nanos);
  }

  /** Returns how long a small request takes at most, unless something is wrong. */
  long getHedgeDelayNanos() {
    return latency.getHedgeDelayNanos();
  }
}
