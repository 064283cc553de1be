package io.homeward.shard.client.routing;

import io.homeward.protocol.index.ShardTime;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the clock of a shard's leader by this node's monotonic clock. It assumes only that two
 * clocks' rates differ by less than 10%, which covers the fastest slewing of NTP daemons.
 */
public final class ShardClock {
  private static final double MAX_RATE_ERROR = 0.1;
  private static final double NANOS_PER_MILLI = 1e6;
  private static final int MAX_TERM_COUNT = 4;

  /** The leader read {@code time} between the local instants sentNanos and receivedNanos. */
  private record Sample(ShardTime time, long sentNanos, long receivedNanos) {}

  /** In order of arrival, since terms fall when a shard loses commits. */
  private final SequencedMap<Long, Sample> samplesByTerm = new LinkedHashMap<>();

  private @Nullable Sample lastSample;

  void addSample(ShardTime time, long sentNanos, long receivedNanos) {
    lastSample = new Sample(time, sentNanos, receivedNanos);
    samplesByTerm.putLast(time.getTerm(), lastSample);
    if (samplesByTerm.size() > MAX_TERM_COUNT) {
      samplesByTerm.pollFirstEntry();
    }
  }

  boolean hasSampleSince(long nanos) {
    return lastSample != null && lastSample.receivedNanos() - nanos >= 0;
  }

  public long getSilenceNanos(long nowNanos) {
    return lastSample == null ? Long.MAX_VALUE : nowNanos - lastSample.receivedNanos();
  }

  /** Returns a time that the leader's clock has passed by the local instant {@code nanos}. */
  public Optional<ShardTime> findTimePassedBy(long nanos) {
    Sample sample = lastSample;
    return sample == null
        ? Optional.empty()
        : Optional.of(advance(sample.time(), (nanos - sample.receivedNanos()) / NANOS_PER_MILLI));
  }

  /**
   * Returns a deadline on the clock that reads {@code now} which passes no later than {@code
   * deadline} does on an earlier leader's clock, if this node has sampled that one.
   */
  Optional<ShardTime> translateDeadline(ShardTime deadline, ShardTime now, long nowNanos) {
    Sample sample = samplesByTerm.get(deadline.getTerm());
    if (sample == null) {
      return Optional.empty();
    }
    double maxElapsedMillis =
        (nowNanos - sample.sentNanos()) / NANOS_PER_MILLI * (1 + MAX_RATE_ERROR) + 1;
    return Optional.of(
        advance(now, deadline.getMillis() - sample.time().getMillis() - maxElapsedMillis));
  }

  /** Returns the default instance, whose term no entry has, if no time is left. */
  private static ShardTime advance(ShardTime time, double millis) {
    long minMillis = (long) (millis * (1 - MAX_RATE_ERROR)) - 1;
    return minMillis <= 0
        ? ShardTime.getDefaultInstance()
        : time.toBuilder().setMillis(time.getMillis() + minMillis).build();
  }
}
