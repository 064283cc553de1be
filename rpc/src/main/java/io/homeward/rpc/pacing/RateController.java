package io.homeward.rpc.pacing;

import java.util.ArrayDeque;

/**
 * Measures the capacity of a bottleneck, and sends at the rate that a {@link ProbeSchedule} derives
 * from it until a queue forms. The rate then drops enough to empty the queue.
 *
 * <p>The capacity rises to what the link has delivered, and falls to it while a queue stands. A
 * delay alone lowers it only slowly. A quick cut takes a link that delivers less than it was given.
 *
 * <p>Pure logic: the caller supplies all times. See journal/decisions/link-headroom.md.
 */
final class RateController {
  private static final double MIN_BYTES_PER_SECOND = 125_000;
  static final double SHORT_QUEUE_SECONDS = 0.001;

  /** A longer queue may be a full one, which hides by how much the link is overloaded. */
  private static final double LONG_QUEUE_SECONDS = 0.03;

  /** The time over which the delivered rate is measured, and a queue is emptied. */
  private static final double WINDOW_SECONDS = 0.2;

  /** A rate that grows by more than {@link #FAST_GAIN} is measured over less time. */
  private static final double FAST_WINDOW_SECONDS = 0.1;

  private static final double FAST_GAIN = 0.5;

  /** While a queue stands the link is busy, so a longer window measures it more exactly. */
  private static final double BUSY_WINDOW_SECONDS = 0.8;

  /** A longer delay ends even the fastest growth. */
  private static final double MAX_IGNORED_QUEUE_SECONDS = 0.015;

  /** A queue that keeps more than this fraction over the window is standing. */
  private static final double STANDING_FRACTION = 0.7;

  /** Token buckets and unequal queues raise a busy period's mean rate above the capacity. */
  private static final double MAX_BUSY_RATE_FACTOR = 1.1;

  /** Senders that reach this fraction of a rate have tested it. */
  private static final double TESTED_FRACTION = 0.8;

  /**
   * A long delay alone, which stalls can fake, lowers the capacity at most to this part of the
   * plateau.
   */
  private static final double MIN_PLATEAU_FRACTION = 0.5;

  /**
   * While TCP recovers from an overshoot it delivers less than the link could, so the capacity
   * keeps this part of what was delivered before.
   */
  private static final double OVERSHOOT_FLOOR = 0.9;

  private final TrafficHistory history;
  private final ProbeSchedule probes = new ProbeSchedule();
  private final ArrayDeque<QueueSample> samples = new ArrayDeque<>();
  private double capacity;
  private double peakQueueSeconds;
  private double peakTailSeconds;
  private double peakDeliveredRate;
  private double overshootFloor;
  private QueueSample onset = new QueueSample(0, 0);

  /** When {@link #onset} was received, and so when the rate dropped. */
  private long reactionNanos;

  /** The payload since the queue was last empty, and the time that it took. */
  private double busyBytes;

  private double busySeconds;

  /** Whether most bytes go to so many sockets that none of them fills. */
  private boolean lacksBackpressure;

  private boolean isLossy;
  private boolean isCongested;

  /** Whether this is the link's first queue, and the senders are far below its assumed capacity. */
  private boolean isUnusedLink;

  /** Whether the queue tells of the capacity. A brief one that no probe has caused does not. */
  private boolean isConfirmed;

  RateController(TrafficHistory history) {
    this.history = history;
  }

  double getCapacity() {
    return capacity;
  }

  void resetCapacity(double bytesPerSecond) {
    capacity = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond);
    probes.resetPlateau(capacity);
  }

  /** Raises the capacity to {@code bytesPerSecond}, unless it has been measured. */
  void assumeCapacity(double bytesPerSecond) {
    probes.raiseExpectedRate(bytesPerSecond);
    if (probes.getPlateauRate() == 0) {
      capacity = Math.max(capacity, bytesPerSecond);
    }
  }

  void setLacksBackpressure(boolean lacksBackpressure) {
    this.lacksBackpressure = lacksBackpressure;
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
      return capacity * (1 + probes.getGain(capacity));
    }
    QueueSample last = samples.getLast();
    double queueSeconds = last.queueSeconds();
    if (queueSeconds < LONG_QUEUE_SECONDS) {
      // The sample is a round trip old, so it is corrected by what has been sent since.
      long endNanos = nowNanos - TrafficHistory.REPORT_DELAY_NANOS;
      double sentRate = history.getSentRate(last.sentNanos(), endNanos);
      queueSeconds += (sentRate / capacity - 1) * (endNanos - last.sentNanos()) / 1e9;
    }
    return capacity
        * (1 - ProbeSchedule.HEADROOM)
        * Math.clamp(1 - queueSeconds / WINDOW_SECONDS, 0.25, 1);
  }

  void recordQueue(QueueSample sample, long nowNanos) {
    QueueSample previous = samples.peekLast();
    if (previous != null && sample.sentNanos() <= previous.sentNanos()) {
      return;
    }
    addSample(sample);
    QueueSample start = samples.getFirst();
    double seconds = getSeconds(start, sample);
    if (previous == null || seconds < FAST_WINDOW_SECONDS / 2) {
      return;
    }
    TrafficHistory.Rates rates = history.getRates(start.sentNanos(), sample.sentNanos(), nowNanos);
    double queueGrowth = (sample.queueSeconds() - start.queueSeconds()) / seconds;
    double deliveredRate = (rates.sent() - rates.lost()) / Math.max(0.5, 1 + queueGrowth);
    double stepSeconds = Math.min(getSeconds(previous, sample), WINDOW_SECONDS);
    isLossy = rates.lost() > 0;
    busySeconds += getSeconds(previous, sample);
    busyBytes +=
        getSeconds(previous, sample)
            * history.getPayloadRate(previous.sentNanos(), sample.sentNanos());
    // An overload loses probes, so the samples that remain overstate what was delivered.
    double maxCapacity =
        isCongested ? Math.min(probes.getOnsetCapacity(), rates.allowed()) : rates.allowed();
    capacity = Math.max(capacity, Math.min(deliveredRate, maxCapacity));
    updateCongestion(sample, deliveredRate, nowNanos);
    isUnusedLink &= rates.sent() < TESTED_FRACTION * capacity;
    isConfirmed =
        isCongested
            && (isConfirmed
                || isLossy
                || (!isUnusedLink && rates.allowed() > capacity * (1 - ProbeSchedule.HEADROOM / 2))
                || getSeconds(onset, sample) > 2 * WINDOW_SECONDS);
    // Toward the end of a queue, parts of the link are idle.
    boolean isEnding =
        sample.queueSeconds() < Math.min(peakQueueSeconds, LONG_QUEUE_SECONDS) / 2
            && sample.queueSeconds() < STANDING_FRACTION * start.queueSeconds();
    if (isConfirmed && !isEnding) {
      double minRate = getSeconds(onset, sample) < BUSY_WINDOW_SECONDS ? overshootFloor : 0;
      lowerCapacity(sample.queueSeconds(), rates, Math.max(minRate, deliveredRate), stepSeconds);
    } else if (!isCongested) {
      probes.recordEmptyQueue(capacity, stepSeconds);
    }
  }

  private void addSample(QueueSample sample) {
    samples.add(sample);
    while (samples.size() > 2) {
      QueueSample first = samples.getFirst();
      if (getSeconds(first, sample) <= getWindowSeconds(first)) {
        return;
      }
      samples.removeFirst();
    }
  }

  private double getWindowSeconds(QueueSample first) {
    if (isCongested) {
      return first.queueSeconds() > SHORT_QUEUE_SECONDS ? BUSY_WINDOW_SECONDS : WINDOW_SECONDS;
    }
    return probes.getGain(capacity) > FAST_GAIN ? FAST_WINDOW_SECONDS : WINDOW_SECONDS;
  }

  private void updateCongestion(QueueSample sample, double deliveredRate, long nowNanos) {
    double queueSeconds = sample.queueSeconds();
    if (isCongested) {
      peakQueueSeconds = Math.max(peakQueueSeconds, queueSeconds);
      peakTailSeconds = Math.max(peakTailSeconds, sample.tailSeconds());
      isCongested = isLossy || queueSeconds > SHORT_QUEUE_SECONDS;
      if (!isCongested && isUnusedLink && !isConfirmed) {
        probes.clearPlateau();
      }
      if (!isCongested && sample.sentNanos() - reactionNanos <= 0) {
        // The delay ended before the rate dropped, so it was jitter, and a probe goes on.
        probes.recordJitter(peakTailSeconds);
      } else if (!isCongested && isConfirmed) {
        raiseCapacityToBusyRate();
        probes.recordQueueEnd(capacity, peakTailSeconds);
      }
      return;
    }
    if (queueSeconds <= SHORT_QUEUE_SECONDS) {
      busyBytes = 0;
      busySeconds = 0;
    }
    peakDeliveredRate = Math.max(peakDeliveredRate, deliveredRate);
    // A large gain ends in a long queue, so jitter need not stop it. Right after a probe, resent
    // bytes stem from the queue that has just ended.
    double jitterSeconds =
        Math.min(MAX_IGNORED_QUEUE_SECONDS, probes.getGain(capacity) * LONG_QUEUE_SECONDS);
    isCongested =
        queueSeconds > Math.max(SHORT_QUEUE_SECONDS, jitterSeconds)
            || (isLossy && !probes.hasJustEnded());
    if (isCongested) {
      peakQueueSeconds = queueSeconds;
      peakTailSeconds = sample.tailSeconds();
      boolean isOvershoot = probes.getGain(capacity) > 1 - OVERSHOOT_FLOOR;
      overshootFloor = isOvershoot ? OVERSHOOT_FLOOR * Math.min(capacity, peakDeliveredRate) : 0;
      onset = sample;
      reactionNanos = nowNanos;
      isUnusedLink = probes.getPlateauRate() == 0;
      probes.recordQueueStart(capacity);
    }
  }

  /**
   * Bytes that wait in sockets behind a full queue make the link look slower than it is. Once the
   * queue has ended, the link has delivered all of them.
   */
  private void raiseCapacityToBusyRate() {
    if (peakQueueSeconds >= LONG_QUEUE_SECONDS) {
      double maxRate = MAX_BUSY_RATE_FACTOR * probes.getOnsetCapacity();
      capacity = Math.max(capacity, Math.min(maxRate, busyBytes / busySeconds));
    }
  }

  private void lowerCapacity(
      double queueSeconds, TrafficHistory.Rates rates, double deliveredRate, double stepSeconds) {
    // A full queue stops growing, but then full sockets keep the senders from asking for the rate.
    boolean isOverloaded =
        isLossy
            || (rates.sent() > TESTED_FRACTION * capacity
                && deliveredRate < (1 - TrafficHistory.OVERLOAD_FRACTION) * rates.sent())
            || (queueSeconds >= LONG_QUEUE_SECONDS
                && rates.requested() < TESTED_FRACTION * rates.allowed());
    double decayPerWindow =
        isOverloaded ? 1 : Math.min(queueSeconds, LONG_QUEUE_SECONDS) / (2 * WINDOW_SECONDS);
    double minCapacity = capacity * Math.exp(-decayPerWindow * stepSeconds / WINDOW_SECONDS);
    // Without full sockets, a very long delay is the only sign of a full queue.
    boolean isQueueFull = lacksBackpressure && queueSeconds >= 2 * LONG_QUEUE_SECONDS;
    if (!isOverloaded && !isQueueFull && queueSeconds >= LONG_QUEUE_SECONDS) {
      minCapacity =
          Math.clamp(MIN_PLATEAU_FRACTION * probes.getPlateauRate(), minCapacity, capacity);
    }
    capacity = Math.max(MIN_BYTES_PER_SECOND, Math.clamp(deliveredRate, minCapacity, capacity));
    if (isOverloaded) {
      probes.recordOverload(capacity);
    }
  }

  private static double getSeconds(QueueSample first, QueueSample second) {
    return (second.sentNanos() - first.sentNanos()) / 1e9;
  }
}
