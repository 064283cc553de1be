package io.homeward.consensus.jraft;

import io.homeward.common.Scheduler;
import io.homeward.protocol.consensus.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Decides when the appends and heartbeats of a host's groups leave. A commit or a read needs only a
 * majority, so the fastest followers that complete one are <i>eager</i> and get each message at
 * once. The others are <i>lazy</i>: they get one merged message per group and {@link
 * #LAZY_INTERVAL}. A wrong choice therefore costs at most that interval. Runs on the network
 * thread.
 */
final class AppendDispatcher {
  static final Duration LAZY_INTERVAL = Duration.ofMillis(20);

  /**
   * While the majority takes this long, all followers are eager. Such latencies vary so much that
   * the first answers of all come far sooner than those of the chosen ones.
   */
  static final Duration MIN_SLOW_LATENCY = Duration.ofMillis(2);

  /** Beyond it, laziness adds little to a commit, and the cause may be a lack of CPU. */
  static final Duration MAX_SLOW_LATENCY = LAZY_INTERVAL.multipliedBy(2);

  /** The messages with which a group seeks one majority: for an entry, or for a read. */
  private record Round(AppendMessage.Source source, long lastIndex) {}

  private final Scheduler scheduler;
  private final LongSupplier getLogWaitNanos;
  private final Map<Integer, FollowerStream> streamsByNodeId = new HashMap<>();
  private final Map<Round, List<Member>> targetsByRound = new LinkedHashMap<>();
  private final Set<FollowerStream> dueStreams = new LinkedHashSet<>();
  private boolean isDispatchScheduled;
  private boolean isLazyFlushScheduled;
  private long lazyFlushNanos;

  /** {@code getLogWaitNanos} returns for how long this host has been writing to its own log. */
  AppendDispatcher(Scheduler scheduler, LongSupplier getLogWaitNanos) {
    this.getLogWaitNanos = getLogWaitNanos;
    this.scheduler = scheduler;
    lazyFlushNanos = scheduler.getNanoTime();
  }

  /** Decides once the scheduler has run its queued tasks, which add the rest of the round. */
  void addMessage(AppendMessage message) {
    FollowerStream stream = getStream(message.getTarget());
    stream.holdMessage(message);
    if (message.isProbe() || stream.isFull()) {
      dueStreams.add(stream);
    }
    if (!message.isProbe()) {
      targetsByRound
          .computeIfAbsent(
              new Round(message.getSource(), message.getLastIndex()), _ -> new ArrayList<>())
          .add(message.getTarget());
    }
    if (!isDispatchScheduled) {
      isDispatchScheduled = true;
      scheduler.execute(this::dispatchRounds);
    }
  }

  void flushAll() {
    streamsByNodeId.values().forEach(FollowerStream::flush);
  }

  private void dispatchRounds() {
    isDispatchScheduled = false;
    long nowNanos = scheduler.getNanoTime();
    targetsByRound.forEach((round, targets) -> selectStreams(round, targets, nowNanos));
    targetsByRound.clear();
    dueStreams.forEach(FollowerStream::flush);
    dueStreams.clear();
    if (isLazyFlushScheduled
        || streamsByNodeId.values().stream().noneMatch(FollowerStream::isHolding)) {
      return;
    }
    if (nowNanos - lazyFlushNanos >= 0) {
      flushLazyStreams();
    } else {
      isLazyFlushScheduled = true;
      scheduler.schedule(Duration.ofNanos(lazyFlushNanos - nowNanos), this::flushLazyStreams);
    }
  }

  /** A learner, or a voter that is behind and so has a round of its own, is never delayed. */
  private void selectStreams(Round round, List<Member> targets, long nowNanos) {
    List<Member> voters = round.source().listVoters();
    List<FollowerStream> candidates = new ArrayList<>();
    int firstVoterId = Integer.MAX_VALUE;
    for (Member target : new LinkedHashSet<>(targets)) {
      if (voters.contains(target)) {
        firstVoterId = Math.min(firstVoterId, target.getNodeId());
      }
      (voters.contains(target) ? candidates : dueStreams).add(getStream(target));
    }
    int eagerCount = voters.size() / 2;
    if (candidates.size() <= eagerCount || eagerCount == 0) {
      dueStreams.addAll(candidates);
      return;
    }
    // It campaigns first if this leader fails, and could not win with a log that is behind.
    FollowerStream successor = streamsByNodeId.get(firstVoterId);
    candidates.forEach(stream -> stream.setPreferred(stream.equals(successor)));
    candidates.sort(Comparator.comparingLong(stream -> stream.estimateCostNanos(nowNanos)));
    long latencyNanos = candidates.get(eagerCount - 1).getLatencyNanos();
    if (latencyNanos >= MIN_SLOW_LATENCY.toNanos() && latencyNanos < MAX_SLOW_LATENCY.toNanos()) {
      candidates.forEach(stream -> stream.setEager(true));
      dueStreams.addAll(candidates);
      return;
    }
    for (int rank = 0; rank < candidates.size(); rank++) {
      candidates.get(rank).setEager(rank < eagerCount);
    }
    // A further follower stands in for a leader whose own sync is late.
    boolean isLeaderLate =
        round.lastIndex() > 0
            && getLogWaitNanos.getAsLong() > candidates.get(eagerCount).estimateCostNanos(nowNanos);
    dueStreams.addAll(candidates.subList(0, isLeaderLate ? eagerCount + 1 : eagerCount));
  }

  private void flushLazyStreams() {
    isLazyFlushScheduled = false;
    lazyFlushNanos = scheduler.getNanoTime() + LAZY_INTERVAL.toNanos();
    flushAll();
  }

  private FollowerStream getStream(Member target) {
    return streamsByNodeId.computeIfAbsent(
        target.getNodeId(), _ -> new FollowerStream(scheduler, this::flushAll));
  }
}
