package io.homeward.gateway.admission;

import io.homeward.common.load.DecayingSum;
import io.homeward.common.load.DelayMeter;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Limits the requests that a flow has in flight, once its path has a queue.
 *
 * <p>By Little's law, the number of a flow's queued requests is its rate times the delay. The limit
 * follows the rule of FAST TCP: grow by a share, shrink by what is queued beyond the target. Flows
 * that meet at a bottleneck thereby converge on equal shares, on all gateways. See
 * journal/overload.md.
 */
final class ConcurrencyLimit {
  /** A limit is set at this delay even if the target is longer, since the feedback is old. */
  private static final double MAX_UNLIMITED_DELAY_SECONDS = 0.16;

  /** The time over which an error in the limit is corrected. It exceeds the feedback's age. */
  private static final double CORRECTION_SECONDS = 0.3;

  /** A decrease keeps this share of the requests that are in flight without being queued. */
  private static final double MIN_PATH_USE = 0.8;

  /** The time constant of the peak rate. A shorter stall says nothing about the capacity. */
  private static final double PEAK_RATE_SECONDS = 3;

  /** After this time below half the target, the limit grows by its own size per such time. */
  private static final double RECOVERY_SECONDS = 0.7;

  /**
   * What a flow may keep queued.
   *
   * @param queueShare the requests that it may keep queued beyond {@code delaySeconds}
   * @param keepsPeakRate whether the limit should still allow the recent peak rate after a stall
   */
  record Target(double delaySeconds, double queueShare, double minLimit, boolean keepsPeakRate) {}

  private final RandomGenerator random;
  private final DecayingSum completions = new DecayingSum(Duration.ofMillis(300));
  private final DelayMeter latency = new DelayMeter();
  private double limit = Double.POSITIVE_INFINITY;
  private int inFlightCount;

  /** Since the last update. Answers arrive in batches, so the momentary count may be far lower. */
  private int peakInFlightCount;

  private double peakRate;
  private double recoveredSeconds;

  ConcurrencyLimit(RandomGenerator random) {
    this.random = random;
  }

  boolean isSet() {
    return Double.isFinite(limit);
  }

  /** The limit's fraction is a probability, which matters when hundreds of flows share a loop. */
  boolean allowsRequest() {
    return inFlightCount + 1 <= limit
        || (inFlightCount < limit && inFlightCount + random.nextDouble() < limit);
  }

  void recordStart() {
    peakInFlightCount = Math.max(peakInFlightCount, ++inFlightCount);
  }

  void recordCompletion(long startNanos, long nowNanos) {
    inFlightCount--;
    completions.add(1, nowNanos);
    latency.addSample(nowNanos - startNanos, nowNanos);
  }

  /**
   * Adapts the limit to the path's {@code delaySeconds}.
   *
   * @param arrivalRate 0 if the flow cannot be the cause of a delay
   * @param hasExcess whether requests wait or are refused
   */
  void update(
      double delaySeconds,
      Target target,
      double arrivalRate,
      boolean hasExcess,
      double elapsedSeconds,
      long nowNanos) {
    peakRate =
        Math.max(
            completions.getRate(nowNanos), peakRate * (1 - elapsedSeconds / PEAK_RATE_SECONDS));
    recoveredSeconds =
        delaySeconds < target.delaySeconds() / 2 ? recoveredSeconds + elapsedSeconds : 0;
    double thresholdSeconds = Math.min(MAX_UNLIMITED_DELAY_SECONDS, target.delaySeconds());
    boolean isCongested = arrivalRate * (delaySeconds - thresholdSeconds) > target.queueShare();
    if (!isSet()) {
      limit = isCongested ? peakInFlightCount : limit;
    } else if (!hasExcess && !isCongested && peakInFlightCount < limit / 2) {
      limit = Double.POSITIVE_INFINITY;
    } else {
      correctLimit(target, delaySeconds - target.delaySeconds(), elapsedSeconds, nowNanos);
    }
    limit = Math.max(limit, target.minLimit());
    peakInFlightCount = inFlightCount;
  }

  private void correctLimit(
      Target target, double excessSeconds, double elapsedSeconds, long nowNanos) {
    double rate = completions.getRate(nowNanos);
    double change =
        (target.queueShare() - rate * excessSeconds) * elapsedSeconds / CORRECTION_SECONDS;
    if (recoveredSeconds > RECOVERY_SECONDS) {
      // Slow uploads complete rarely, so their rate alone would raise the limit too slowly.
      change = Math.max(change, limit * elapsedSeconds / RECOVERY_SECONDS);
    }
    if (change < 0) {
      // A long delay is reported late, so the decrease must stop before the path would be empty.
      double unqueuedCount =
          (target.keepsPeakRate() ? peakRate : rate)
              * (latency.getNanos(nowNanos) / 1e9 - excessSeconds);
      double usedLimit = Math.min(limit, peakInFlightCount + 1);
      limit = Math.clamp(MIN_PATH_USE * unqueuedCount, usedLimit + change, limit);
    } else {
      limit = Math.min(limit + change, 3 * (peakInFlightCount + 1 + 2 * target.queueShare()));
    }
  }
}
