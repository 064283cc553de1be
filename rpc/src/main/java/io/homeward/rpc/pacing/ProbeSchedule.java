package io.homeward.rpc.pacing;

/**
 * Decides when, and by how much, a {@link RateController} exceeds the rate that its link has
 * carried.
 *
 * <p>Between probes the rate stays below it. During a probe, as in CUBIC, the gain is small near
 * the rate at which the last queues formed, and grows with the distance from it. So an unchanged
 * link is probed by 1%, and a faster one is found within seconds. Where even that causes a long
 * queue, as behind a token bucket or under shares per machine, the first steps become smaller.
 * Where jitter would hide their queue, they become larger. A degraded link is probed more often,
 * and with a pulse. Once it carries more than its plateau, it returns to its former rate in a few
 * large steps.
 */
final class ProbeSchedule {
  /** The unused fraction of the capacity between probes. It absorbs the senders' bursts. */
  static final double HEADROOM = 0.025;

  private static final double MIN_INTERVAL_SECONDS = 0.6;
  private static final double MIN_GAIN = 0.008;
  private static final double MAX_GAIN = 0.5;

  /** The relative distance from the plateau at which the gain is at its maximum. */
  private static final double PLATEAU_WIDTH = 0.18;

  /** An overloaded link is measured too low, so the plateau stays this far above it. */
  private static final double OVERLOAD_MARGIN = 1 + 2 * PLATEAU_WIDTH;

  /** A probe that causes a longer queue raises the backoff. */
  private static final double MAX_PROBE_QUEUE_SECONDS = 0.0055;

  private static final double MAX_BACKOFF = 6;

  /** {@link #MIN_GAIN} of 20 Mbps. On a slower link, noise ends smaller probes before they grow. */
  private static final double MIN_STEP_BYTES_PER_SECOND = 20_000;

  /** Jitter with a higher mean peak ends most probes of {@link #MIN_GAIN} before they can grow. */
  private static final double MAX_TOLERATED_JITTER_SECONDS = 0.008;

  /** What each second of jitter beyond that adds to the gain. */
  private static final double GAIN_PER_JITTER_SECOND = 20;

  /** Keeps one long stall from raising the gain. */
  private static final double MAX_JITTER_SAMPLE_SECONDS = 0.03;

  private static final double JITTER_WEIGHT = 0.25;

  /** The time constant with which past jitter is forgotten. */
  private static final double JITTER_DECAY_SECONDS = 10;

  /** Below this fraction of its expected rate a link is degraded, and may recover at any time. */
  private static final double DEGRADED_FRACTION = 0.8;

  private static final double DEGRADED_INTERVAL_SECONDS = 0.3;

  /**
   * A probe of a degraded link starts with this gain. The pulse ends without waiting for feedback,
   * so it queues only 3 ms.
   */
  private static final double PULSE_GAIN = 0.03;

  private static final double PULSE_SECONDS = 0.1;

  /** A degraded link that carries this much more than its plateau is probably recovering. */
  private static final double PLATEAU_ERROR = 0.015;

  /** What a recovering link's gain rises by, for each further fraction above the plateau. */
  private static final double RECOVERY_SLOPE = 8;

  /** The highest gain of a recovering link that has no former rate to stop at. */
  private static final double MAX_UNKNOWN_RECOVERY_GAIN = 2;

  /** In bytes per second, or 0 before the first queue. */
  private double plateauRate;

  /** Whether the plateau stems from an overload, which measures a link only roughly. */
  private boolean isRough;

  /** The highest capacity that a queue has confirmed. */
  private double confirmedRate;

  /** That capacity, or the rate assumed for an unknown link if it is higher. */
  private double expectedRate;

  /** The plateau before the last delay, which is restored if that delay was jitter. */
  private double previousPlateauRate;

  /** The mean peak of the delays that jitter causes. It does not count against a probe. */
  private double jitterSeconds;

  private double backoff = 1;
  private double secondsSinceProbe = Double.POSITIVE_INFINITY;
  private boolean isProbing = true;

  /** The capacity when the last queue formed, and its ratio to the plateau. */
  private double onsetCapacity;

  private double onsetRatio;

  /** Whether that queue has shown a much slower or faster link. */
  private boolean hasChanged;

  double getPlateauRate() {
    return plateauRate;
  }

  void resetPlateau(double capacity) {
    plateauRate = capacity;
    expectedRate = capacity;
    confirmedRate = capacity;
    backoff = 1;
  }

  /** Resumes the fast growth of an unknown link. */
  void clearPlateau() {
    plateauRate = 0;
  }

  void raiseExpectedRate(double bytesPerSecond) {
    expectedRate = Math.max(expectedRate, bytesPerSecond);
  }

  /** Returns the fraction by which the rate exceeds {@code capacity} while there is no queue. */
  double getGain(double capacity) {
    if (!isProbing) {
      return -HEADROOM;
    }
    double curve = MAX_GAIN * Math.pow((capacity / plateauRate - 1) / PLATEAU_WIDTH, 2);
    // From below, each round trip covers half of the distance to the plateau's headroom.
    double growth =
        capacity < plateauRate
            ? Math.max(0, plateauRate * (1 - HEADROOM) / capacity - 1) / 2
            : curve;
    double minGain =
        Math.max(
            isRough ? HEADROOM : MIN_GAIN / Math.sqrt(backoff),
            MIN_STEP_BYTES_PER_SECOND / capacity);
    double jitterGain =
        GAIN_PER_JITTER_SECOND * Math.max(0, jitterSeconds - MAX_TOLERATED_JITTER_SECONDS);
    boolean isPulse = usesPulses() && secondsSinceProbe < DEGRADED_INTERVAL_SECONDS + PULSE_SECONDS;
    double gain = Math.max(isPulse ? PULSE_GAIN : 0, minGain + jitterGain + growth);
    if (!isDegraded(expectedRate) || capacity <= plateauRate * (1 + PLATEAU_ERROR)) {
      return Math.min(MAX_GAIN, gain);
    }
    double recoveryGain = RECOVERY_SLOPE * (capacity / plateauRate - 1 - PLATEAU_ERROR);
    double maxGain =
        isDegraded(confirmedRate)
            ? Math.max(minGain, confirmedRate * (1 - HEADROOM) / capacity - 1)
            : MAX_UNKNOWN_RECOVERY_GAIN;
    return Math.min(maxGain, gain + recoveryGain);
  }

  /** Jitter can hide a pulse's queue, which would look like a faster link. */
  private boolean usesPulses() {
    return isDegraded(expectedRate) && !isRough && jitterSeconds < PULSE_GAIN * PULSE_SECONDS;
  }

  private boolean isDegraded(double normalRate) {
    return plateauRate > 0 && plateauRate < DEGRADED_FRACTION * normalRate;
  }

  double getOnsetCapacity() {
    return onsetCapacity;
  }

  boolean hasJustEnded() {
    return secondsSinceProbe < MIN_INTERVAL_SECONDS;
  }

  void recordEmptyQueue(double capacity, double seconds) {
    secondsSinceProbe += seconds;
    jitterSeconds *= Math.exp(-seconds / JITTER_DECAY_SECONDS);
    if (isDegraded(confirmedRate)
        && capacity > DEGRADED_FRACTION * confirmedRate
        && capacity > plateauRate * (1 + 2 * PULSE_GAIN)) {
      plateauRate = confirmedRate;
    }
    if (!isProbing) {
      plateauRate = Math.max(plateauRate, capacity);
      isProbing =
          secondsSinceProbe > (usesPulses() ? DEGRADED_INTERVAL_SECONDS : MIN_INTERVAL_SECONDS);
    }
  }

  void recordQueueStart(double capacity) {
    previousPlateauRate = plateauRate;
    onsetCapacity = capacity;
    onsetRatio = capacity / plateauRate;
    hasChanged = onsetRatio > 1 + MAX_GAIN;
    plateauRate = Math.max(plateauRate, capacity);
  }

  /** Ends a delay that was no queue, so that a probe continues with the gain that it had. */
  void recordJitter(double peakSeconds) {
    jitterSeconds +=
        JITTER_WEIGHT * (Math.min(peakSeconds, MAX_JITTER_SAMPLE_SECONDS) - jitterSeconds);
    if (isProbing && previousPlateauRate > 0) {
      plateauRate = Math.min(plateauRate, previousPlateauRate);
    }
  }

  void recordOverload(double capacity) {
    double maxRate = capacity * OVERLOAD_MARGIN;
    hasChanged |= maxRate < onsetCapacity;
    plateauRate = Math.min(plateauRate, maxRate);
  }

  void recordQueueEnd(double capacity, double peakQueueSeconds) {
    if (hasChanged) {
      plateauRate = Math.max(plateauRate, Math.min(onsetCapacity, capacity * OVERLOAD_MARGIN));
      backoff = 1;
    } else if (!isProbing) {
      return;
    } else if (isRough || onsetRatio < 1 - HEADROOM) {
      plateauRate = Math.min(plateauRate, onsetCapacity * (1 + HEADROOM / 2));
    } else {
      plateauRate = (plateauRate + onsetCapacity) / 2;
      double factor = peakQueueSeconds - jitterSeconds > MAX_PROBE_QUEUE_SECONDS ? 4 : 0.5;
      backoff = Math.clamp(backoff * factor, 1, MAX_BACKOFF);
    }
    raiseExpectedRate(capacity);
    confirmedRate = Math.max(confirmedRate, capacity);
    if (isDegraded(expectedRate)) {
      backoff = 1;
    }
    isRough = hasChanged;
    isProbing = false;
    secondsSinceProbe = 0;
  }
}
