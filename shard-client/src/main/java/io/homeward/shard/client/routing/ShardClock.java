package io.homeward.shard.client.routing;

import io.homeward.common.ClockRates;
import io.homeward.protocol.index.ShardTime;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Bounds the clock of a shard's leader by this node's monotonic clock; see {@link ClockRates}. */
public final class ShardClock {
  private static final double NANOS_PER_MILLI = 1e6;
  private static final int MAX_TERM_COUNT = 4;

  /** The leader read {@code time} between the local instants sentNanos and receivedNanos. */
  private record Sample(ShardTime time, long sentNanos, long receivedNanos) {}

  /** In order of arrival, since terms fall when a shard loses commits. */
  private final SequencedMap<Long, Sample> samplesByTerm = new LinkedHashMap<>();

  private @Nullable Sample lastSample;

  /** The last sample that no later reading has overtaken in the network. */
  private @Nullable Sample newestSample;

  void addSample(ShardTime time, long sentNanos, long receivedNanos) {
    lastSample = new Sample(time, sentNanos, receivedNanos);
    if (newestSample == null || !isReordered(lastSample, newestSample)) {
      newestSample = lastSample;
    }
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
   * Returns a term and nanos that the leader's clock has passed by {@code nowNanos}, or nothing
   * below feature version 5. It is no earlier than the reading in any response so far.
   */
  public Optional<ShardTime> findNanosPassedBy(long nowNanos) {
    Sample sample = newestSample;
    if (sample == null || !sample.time().hasNanos()) {
      return Optional.empty();
    }
    return Optional.of(
        ShardTime.newBuilder()
            .setTerm(sample.time().getTerm())
            .setNanos(
                sample.time().getNanos()
                    + ClockRates.getMinElapsedNanos(nowNanos - sample.receivedNanos()))
            .build());
  }

  /**
   * Returns a local instant no later than the one at which a leader's clock reaches the nanos of
   * {@code time}, if this node has sampled that clock.
   */
  public Optional<Long> findLocalNanosBefore(ShardTime time) {
    return Optional.ofNullable(samplesByTerm.get(time.getTerm()))
        .filter(sample -> sample.time().hasNanos())
        .map(
            sample ->
                sample.sentNanos()
                    + ClockRates.getMinElapsedNanos(time.getNanos() - sample.time().getNanos()));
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
        ClockRates.getMaxElapsedMillis((nowNanos - sample.sentNanos()) / NANOS_PER_MILLI);
    return Optional.of(
        advance(now, deadline.getMillis() - sample.time().getMillis() - maxElapsedMillis));
  }

  private static boolean isReordered(Sample sample, Sample previous) {
    return sample.time().getTerm() == previous.time().getTerm()
        && sample.time().getNanos() - previous.time().getNanos() < 0
        && sample.sentNanos() - previous.receivedNanos() < 0;
  }

  /** Returns the default instance, whose term no entry has, if no time is left. */
  private static ShardTime advance(ShardTime time, double millis) {
    long minMillis = ClockRates.getMinElapsedMillis(millis);
    return minMillis <= 0
        ? ShardTime.getDefaultInstance()
        : ShardTime.newBuilder()
            .setTerm(time.getTerm())
            .setMillis(time.getMillis() + minMillis)
            .build();
  }
}
