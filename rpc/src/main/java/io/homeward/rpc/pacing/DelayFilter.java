package io.homeward.rpc.pacing;

import io.homeward.common.load.SlidingMinimum;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Turns the one-way delays of probes, which include a clock offset, into a queueing delay.
 *
 * <p>A stall can only lengthen a delay, so only the lowest of the latest ones counts. However long
 * a receiver stalls or a lost packet blocks the connection, the last probe behind it has waited for
 * at most one probe interval.
 */
final class DelayFilter {
  private static final long WINDOW_NANOS = 50_000_000;
  private static final int MIN_SAMPLE_COUNT = 3;

  /** The noise is the mean gap between a window's two lowest delays. */
  private static final double NOISE_GAIN = 0.01;

  // A gap counts up to a multiple of the noise, within these bounds. So rare spikes add little, but
  // lasting jitter does not pass for a queue.
  private static final double GAP_LIMIT_FACTOR = 4;
  private static final double MIN_GAP_LIMIT_NANOS = 4e6;
  private static final double MAX_GAP_LIMIT_NANOS = 30e6;

  private static final double NOISE_ALLOWANCE_FACTOR = 2;

  /** An outage ages the path's delay only by this much, because a full queue follows it. */
  private static final long MAX_GAP_NANOS = 250_000_000;

  /** After a longer one, the clocks have drifted too far apart. */
  private static final long MAX_OUTAGE_NANOS = 120_000_000_000L;

  /** The controller empties so short a queue in less time, so such a delay is the path's. */
  private static final double MAX_WANDER_NANOS = 4e6;

  private static final long WANDER_WINDOW_NANOS = 700_000_000;

  private record Sample(long sentNanos, long delayNanos) {}

  private final ArrayDeque<Sample> window = new ArrayDeque<>();

  private final SlidingMinimum pathDelay = new SlidingMinimum();
  private final SlidingMinimum recentDelay = new SlidingMinimum();
  private long observedNanos;
  private double noiseNanos;
  private Optional<QueueEstimate> queue = Optional.empty();

  /** A delay that lasts for {@code baseWindowNanos} counts as the path's own. */
  void recordProbe(long sentNanos, long receivedNanos, long baseWindowNanos) {
    if (!window.isEmpty() && sentNanos <= window.getLast().sentNanos()) {
      return;
    }
    var sample = new Sample(sentNanos, receivedNanos - sentNanos);
    long gapNanos = window.isEmpty() ? 0 : sentNanos - window.getLast().sentNanos();
    observedNanos += gapNanos > MAX_OUTAGE_NANOS ? gapNanos : Math.min(gapNanos, MAX_GAP_NANOS);
    pathDelay.record((double) sample.delayNanos(), observedNanos, baseWindowNanos);
    recentDelay.record((double) sample.delayNanos(), observedNanos, WANDER_WINDOW_NANOS);
    // Probes that arrive together have waited outside the link, and more of them may follow.
    boolean isBatched =
        !window.isEmpty()
            && window.getLast().delayNanos() - sample.delayNanos()
                > (sentNanos - window.getLast().sentNanos()) * 0.9;
    window.add(sample);
    while (window.size() > MIN_SAMPLE_COUNT
        && sentNanos - window.getFirst().sentNanos() > WINDOW_NANOS) {
      window.removeFirst();
    }
    if (window.size() >= MIN_SAMPLE_COUNT && !isBatched) {
      updateQueue();
    }
  }

  /** Returns the latest queueing delay. */
  Optional<QueueEstimate> findQueue() {
    return queue;
  }

  private void updateQueue() {
    List<Sample> ascending =
        window.stream().sorted(Comparator.comparingLong(Sample::delayNanos)).toList();
    Sample lowest = ascending.getFirst();
    double gapNanos = (double) (ascending.get(1).delayNanos() - lowest.delayNanos());
    double gapLimitNanos =
        Math.clamp(GAP_LIMIT_FACTOR * noiseNanos, MIN_GAP_LIMIT_NANOS, MAX_GAP_LIMIT_NANOS);
    noiseNanos += NOISE_GAIN * (Math.min(gapNanos, gapLimitNanos) - noiseNanos);
    boolean isWandering = recentDelay.getMinimum() - pathDelay.getMinimum() < MAX_WANDER_NANOS;
    long excessNanos =
        lowest.delayNanos() - (long) (isWandering ? recentDelay : pathDelay).getMinimum();
    long allowanceNanos = (long) (NOISE_ALLOWANCE_FACTOR * noiseNanos);
    queue =
        Optional.of(new QueueEstimate(lowest.sentNanos(), excessNanos / 1e9, allowanceNanos / 1e9));
  }
}
