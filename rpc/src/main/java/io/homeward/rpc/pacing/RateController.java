package io.homeward.rpc.pacing;

import java.util.ArrayDeque;

/**
 * Remembers the capacity of a bottleneck, and sends 1% above it until a short queue appears.
 *
 * <p>While a queue stands, the delivered rate is the capacity, and the rate drops just enough to
 * empty the queue. Without one, the rate grows only by the excess: the bytes beyond the capacity
 * that the link has carried without queueing them. So an unchanged link is probed by a few percent,
 * and a faster one is found at an exponential pace. A delay alone lowers the capacity only slowly.
 * A quick cut takes a link that delivers less than it was given.
 *
 * <p>Pure logic: the caller supplies all times. See journal/link-pacer.md.
 */
final class RateController {
  static final long INITIAL_BYTES_PER_SECOND = 6_250_000;
  private static final double MIN_BYTES_PER_SECOND = 125_000;

  private static final double PROBE_GAIN = 0.01;

  /** The most by which the rate exceeds what the link is known to deliver. */
  private static final double MAX_GAIN = 1.6;

  /** An excess of this much link time doubles the rate. */
  private static final double GROWTH_SECONDS = 0.25;

  /** A token bucket saves up unused link time, so this much of it offsets a later excess. */
  private static final double MAX_DEFICIT_SECONDS = 0.003;

  private static final double SHORT_QUEUE_SECONDS = 0.0015;

  /** A longer queue may be a full one, which hides by how much the link is overloaded. */
  private static final double LONG_QUEUE_SECONDS = 0.04;

  /** The time over which a queue is emptied, and the delivered rate is measured. */
  private static final double DRAIN_SECONDS = 0.15;

  private static final double MEASUREMENT_SECONDS = 0.2;

  /** Senders that reach this fraction of a rate have tested it. */
  private static final double TESTED_FRACTION = 0.8;

  /** The same for senders that ask for the whole rate, and miss turns on busy CPUs. */
  private static final double BACKLOGGED_TESTED_FRACTION = 0.6;

  /** How fast the capacity may fall, relative and per second. */
  private enum Evidence {
    SHORT_QUEUE(0.1),
    LONG_QUEUE(0.4),
    OVERLOAD(5);

    final double decayPerSecond;

    Evidence(double decayPerSecond) {
      this.decayPerSecond = decayPerSecond;
    }
  }

  private final TrafficHistory history;
  private final ArrayDeque<QueueSample> samples = new ArrayDeque<>();
  private double capacity;
  private double excessSeconds;
  private double deliveredRate;
  private boolean isLossy;
  private boolean isCongested;
  private boolean isStartingUp;

  RateController(double initialBytesPerSecond, TrafficHistory history) {
    this.history = history;
    capacity = Math.max(MIN_BYTES_PER_SECOND, initialBytesPerSecond);
    isStartingUp = initialBytesPerSecond == INITIAL_BYTES_PER_SECOND;
  }

  double getCapacity() {
    return capacity;
  }

  void resetCapacity(double bytesPerSecond) {
    capacity = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond);
    excessSeconds = 0;
    isStartingUp = false;
  }

  boolean isCongested() {
    return isCongested;
  }

  boolean isLossy() {
    return isLossy;
  }

  double getBytesPerSecond(long nowNanos) {
    if (samples.isEmpty()) {
      return capacity;
    }
    if (!isCongested) {
      double gain = isStartingUp ? 1 : PROBE_GAIN + Math.max(0, excessSeconds) / GROWTH_SECONDS;
      return Math.min(capacity * (1 + gain), MAX_GAIN * Math.max(capacity, deliveredRate));
    }
    QueueSample last = samples.getLast();
    double queueSeconds = last.queueSeconds();
    if (queueSeconds < LONG_QUEUE_SECONDS) {
      // The sample is a round trip old, so it is corrected by what has been sent since.
      long endNanos = nowNanos - TrafficHistory.REPORT_DELAY_NANOS;
      double sentRate = history.getSentRate(last.sentNanos(), endNanos);
      queueSeconds += (sentRate / capacity - 1) * (endNanos - last.sentNanos()) / 1e9;
    }
    // Aiming below an empty queue lets the probes see the path's own delay.
    return capacity * Math.clamp(1 - (queueSeconds + SHORT_QUEUE_SECONDS) / DRAIN_SECONDS, 0.25, 1);
  }

  void recordQueue(QueueSample sample, long nowNanos) {
    QueueSample previous = samples.peekLast();
    if (previous != null && sample.sentNanos() <= previous.sentNanos()) {
      return;
    }
    samples.add(sample);
    while (samples.size() > 2 && getSeconds(samples.getFirst(), sample) > MEASUREMENT_SECONDS) {
      samples.removeFirst();
    }
    QueueSample start = samples.getFirst();
    double seconds = getSeconds(start, sample);
    if (previous == null || seconds < MEASUREMENT_SECONDS / 2) {
      return;
    }
    TrafficHistory.Rates rates = history.getRates(start.sentNanos(), sample.sentNanos(), nowNanos);
    double queueGrowth = (sample.queueSeconds() - start.queueSeconds()) / seconds;
    deliveredRate = (rates.sent() - rates.lost()) / Math.max(0.5, 1 + queueGrowth);
    isLossy = rates.lost() > 0;
    isCongested = isLossy || sample.queueSeconds() > SHORT_QUEUE_SECONDS;
    double stepSeconds = Math.min(getSeconds(previous, sample), MEASUREMENT_SECONDS);
    if (!isCongested) {
      countExcess(
          rates, history.getRates(previous.sentNanos(), sample.sentNanos(), nowNanos), stepSeconds);
    } else if (deliveredRate > capacity) {
      // After growth the old capacity is void. Otherwise a falling delay may be noise.
      boolean hasGrown = excessSeconds > 0 || isStartingUp;
      double confirmed = hasGrown ? Math.clamp(rates.sent(), capacity, deliveredRate) : capacity;
      resetCapacity(confirmed + (deliveredRate - confirmed) * stepSeconds / MEASUREMENT_SECONDS);
    } else {
      double decay = weighEvidence(sample, rates).decayPerSecond * stepSeconds;
      resetCapacity(Math.max(deliveredRate, capacity * Math.exp(-decay)));
    }
  }

  private Evidence weighEvidence(QueueSample sample, TrafficHistory.Rates rates) {
    if (rates.sent() > TESTED_FRACTION * capacity
        && deliveredRate < (1 - TrafficHistory.OVERLOAD_FRACTION) * rates.sent()) {
      return Evidence.OVERLOAD;
    }
    if (sample.queueSeconds() < LONG_QUEUE_SECONDS) {
      return Evidence.SHORT_QUEUE;
    }
    // A full queue stops growing, but then full sockets keep the senders from asking for the rate.
    return rates.requested() < TESTED_FRACTION * rates.allowed()
        ? Evidence.OVERLOAD
        : Evidence.LONG_QUEUE;
  }

  private void countExcess(
      TrafficHistory.Rates rates, TrafficHistory.Rates latest, double stepSeconds) {
    // Senders miss a few turns, so counting only their bytes would end all probing.
    boolean isBacklogged =
        rates.requested() > (1 - TrafficHistory.OVERLOAD_FRACTION) * rates.allowed();
    double minSentFraction = isBacklogged ? BACKLOGGED_TESTED_FRACTION : TESTED_FRACTION;
    boolean isTested =
        rates.sent() > minSentFraction * rates.allowed() && rates.sent() < rates.allowed();
    double testedRate = isTested ? latest.allowed() : latest.sent();
    excessSeconds =
        Math.clamp(
            excessSeconds + (testedRate / capacity - 1) * stepSeconds, -MAX_DEFICIT_SECONDS, 1);
    capacity = Math.max(capacity, isStartingUp ? rates.sent() : rates.sent() / 2);
  }

  private static double getSeconds(QueueSample first, QueueSample second) {
    return (second.sentNanos() - first.sentNanos()) / 1e9;
  }
}
