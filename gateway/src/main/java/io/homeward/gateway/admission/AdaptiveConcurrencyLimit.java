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
 * journal/decisions/overload.md.
 */
final class AdaptiveConcurrencyLimit {
  /** A limit is set at this delay even if the target is longer, since the feedback is old. */
  private static final double MAX_UNLIMITED_DELAY_SECONDS = 0.16;

  /** The time over which an error in the limit is corrected. It exceeds the feedback's age. */
  private static final double CORRECTION_SECONDS = 0.3;

  /** A path with jitter needs this many times as much in its queue to stay busy. */
  private static final double JITTER_FACTOR = 6;

  /** Every target already covers this much. */
  private static final double MIN_JITTER_SECONDS = 0.03;

  private static final double MAX_JITTER_MARGIN_SECONDS = 0.2;

  /** A decrease keeps this share of the requests that are in flight without being queued. */
  private static final double MIN_PATH_USE = 0.8;

  /** After this time below half the target, the limit grows by its own size per such time. */
  private static final double RECOVERY_SECONDS = 0.7;

  /**
   * What a flow may keep queued.
   *
   * @param queueShare the requests that it may keep queued beyond {@code delaySeconds}
   * @param ignoresJitter whether jitter raises the target
   */
  record Target(double delaySeconds, double queueShare, double minLimit, boolean ignoresJitter) {}

  private final RandomGenerator random;
  private final DecayingSum completions = new DecayingSum(Duration.ofMillis(300));
  private final DelayMeter latency = new DelayMeter();

  /** The part of the latency that is not queueing delay, such as the round trip. */
  private final DelayMeter baseLatency = new DelayMeter(Duration.ofSeconds(2));

  /** The mean size of the delay's second difference, which is 0 while a queue grows or drains. */
  private final DelayMeter jitter = new DelayMeter(Duration.ofSeconds(2));

  private double lastDelaySeconds;
  private double lastIncreaseSeconds;
  private double limit = Double.POSITIVE_INFINITY;
  private int inFlightCount;

  /** Since the last update. Answers arrive in batches, so the momentary count may be far lower. */
  private int peakInFlightCount;

  private double recoveredSeconds;

  AdaptiveConcurrencyLimit(RandomGenerator random) {
    this.random = random;
  }

  boolean isSet() {
    return Double.isFinite(limit);
  }

  int getInFlightCount() {
    return inFlightCount;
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

    baseLatency.addSample(
        Math.max(0, latency.getNanos(nowNanos) - (long) (delaySeconds * 1e9)), nowNanos);
    double increaseSeconds = delaySeconds - lastDelaySeconds;
    // The end of a long queue is one large step, which must not raise the target again.
    double jitterSeconds =
        Math.min(MAX_JITTER_MARGIN_SECONDS, Math.abs(increaseSeconds - lastIncreaseSeconds));
    jitter.addSample((long) (1e9 * jitterSeconds), nowNanos);
    lastDelaySeconds = delaySeconds;
    lastIncreaseSeconds = increaseSeconds;
    recoveredSeconds =
        delaySeconds < target.delaySeconds() / 2 ? recoveredSeconds + elapsedSeconds : 0;
    double thresholdSeconds = Math.min(MAX_UNLIMITED_DELAY_SECONDS, target.delaySeconds());
    boolean isCongested = arrivalRate * (delaySeconds - thresholdSeconds) > target.queueShare();
    if (!isSet()) {
      limit = isCongested ? peakInFlightCount : limit;
    } else if (!hasExcess && !isCongested && peakInFlightCount < limit / 2) {
      limit = Double.POSITIVE_INFINITY;
    } else {
      correctLimit(target, delaySeconds, elapsedSeconds, nowNanos);
    }
    limit = Math.max(limit, target.minLimit());
    peakInFlightCount = inFlightCount;
  }

  /** Doubles the limit in about the time that the feedback takes. */
  void increaseQuickly(double elapsedSeconds) {
    limit *= 1 + elapsedSeconds / CORRECTION_SECONDS;
  }

  private void correctLimit(
      Target target, double delaySeconds, double elapsedSeconds, long nowNanos) {
    double targetSeconds = target.delaySeconds();
    if (target.ignoresJitter()) {
      targetSeconds +=
          Math.clamp(
              JITTER_FACTOR * (jitter.getNanos(nowNanos) / 1e9 - MIN_JITTER_SECONDS),
              0,
              MAX_JITTER_MARGIN_SECONDS);
    }
    double excessSeconds = delaySeconds - targetSeconds;
    double rate = completions.getRate(nowNanos);
    double change =
        (target.queueShare() - rate * excessSeconds) * elapsedSeconds / CORRECTION_SECONDS;
    if (recoveredSeconds > RECOVERY_SECONDS) {
      // Slow uploads complete rarely, so their rate alone would raise the limit too slowly.
      change = Math.max(change, limit * elapsedSeconds / RECOVERY_SECONDS);
    }
    double corrected =
        change < 0 ? Math.min(limit, peakInFlightCount + 1) + change : limit + change;
    // A long delay is reported late, so a decrease must stop before the path would be empty.
    double unqueuedCount = rate * (baseLatency.getNanos(nowNanos) / 1e9 + targetSeconds);
    limit =
        Math.min(
            Math.max(corrected, Math.min(limit, MIN_PATH_USE * unqueuedCount)),
            3 * (peakInFlightCount + 1 + 2 * target.queueShare()));
  }
}
