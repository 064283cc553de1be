package io.homeward.rpc.pacing;

import java.util.ArrayList;
import java.util.List;

/**
 * Finds a link's capacity from the one-way delay of probes that share its queue.
 *
 * <p>While the queue is empty and senders use their grants, the rate grows: slowly at first, and
 * faster the longer no queue appears. Once a queue stands, the probes on either side of the granted
 * bytes show at what rate the link delivered them. Granting then pauses for as long as the queue
 * needs to empty, and resumes just below that rate. Pure logic: the caller supplies all times.
 */
final class RateController {
  static final long INITIAL_BYTES_PER_SECOND = 6_250_000;
  private static final double MIN_BYTES_PER_SECOND = 125_000;

  private static final long MILLISECOND = 1_000_000;

  /** Only the lowest delay of each window counts, which hides short stalls of either process. */
  private static final long WINDOW_NANOS = 35 * MILLISECOND;

  private static final long MIN_THRESHOLD_NANOS = 2 * MILLISECOND;
  private static final long FULL_QUEUE_NANOS = 60 * MILLISECOND;
  private static final long MAX_PAUSE_NANOS = 500 * MILLISECOND;
  private static final long MIN_PATH_TEST_NANOS = 1500 * MILLISECOND;
  private static final long MAX_PATH_TEST_NANOS = 8000 * MILLISECOND;

  /** Granted bytes that may still wait in socket buffers, behind a full queue. */
  private static final double MAX_SOCKET_BACKLOG_BYTES = 8e6;

  private static final int WINDOWS_PER_ESTIMATE = 3;
  private static final int BACKOFFS_BEFORE_PATH_TEST = 3;
  private static final double RESUME_FRACTION = 0.99;
  private static final double DEEP_CUT_FRACTION = 0.35;
  private static final double LIGHT_USE_FRACTION = 0.05;
  private static final double MIN_USED_FRACTION = 0.75;

  // Growth is relative, per second.
  private static final double STARTUP_GROWTH = 3;
  private static final double MIN_GROWTH = 0.025;
  private static final double MAX_GROWTH = 1.5;
  private static final double MIN_SLOW_GROWTH_SECONDS = 1;
  private static final double MAX_SLOW_GROWTH_SECONDS = 30;
  private static final int FRUITLESS_COUNT_LIMIT = 3;
  private static final double WORTHWHILE_GAIN = 1.5;
  private static final double GROWTH_DOUBLING_SECONDS = 0.18;

  /** The controller's state when a probe left. */
  record Probe(long sentNanos, long grantedBytes, double bytesPerSecond) {}

  private record Sample(Probe probe, long delayNanos) {}

  private final DelayFilter filter = new DelayFilter();
  private final List<Sample> window = new ArrayList<>();

  /** The lowest samples of the latest windows since granting last resumed. */
  private final List<Sample> history = new ArrayList<>();

  private double bytesPerSecond;
  private long grantedBytes;
  private long resumeNanos;
  private long queueNanos;
  private double growthSeconds;
  private double slowGrowthSeconds = MIN_SLOW_GROWTH_SECONDS;
  private double resumedBytesPerSecond;
  private double rateBeforeCuts;
  private int fruitlessCount;
  private int backoffCount;
  private boolean isStartingUp = true;
  private boolean isTestingPath;

  RateController(long initialBytesPerSecond, long nowNanos) {
    bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, (double) initialBytesPerSecond);
    resumeNanos = nowNanos;
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Returns the time before which nothing may be granted. */
  long getResumeNanos() {
    return resumeNanos;
  }

  double getQueueSeconds() {
    return queueNanos / 1e9;
  }

  void recordGrant(int sizeBytes) {
    grantedBytes += sizeBytes;
  }

  Probe startProbe(long nowNanos) {
    return new Probe(nowNanos, grantedBytes, bytesPerSecond);
  }

  /** Notes that probes have failed. The link that comes back may have another capacity. */
  void recordOutage() {
    slowGrowthSeconds = MIN_SLOW_GROWTH_SECONDS;
    growthSeconds = MIN_SLOW_GROWTH_SECONDS;
    fruitlessCount = 0;
    history.clear();
  }

  /** Discards all delays, because the next ones are measured against another clock. */
  void forgetDelays() {
    filter.forgetMinimum();
    window.clear();
    history.clear();
    backoffCount = 0;
  }

  /** {@code receivedNanos} is on the clock of the node that answered. */
  void recordProbe(Probe probe, long receivedNanos, long nowNanos) {
    if (!window.isEmpty()
        && probe.sentNanos() - window.getFirst().probe().sentNanos() >= WINDOW_NANOS) {
      closeWindow(nowNanos);
    }
    window.add(new Sample(probe, receivedNanos - probe.sentNanos()));
  }

  private void closeWindow(long nowNanos) {
    Sample lowest = window.getFirst();
    for (Sample sample : window) {
      lowest = sample.delayNanos() < lowest.delayNanos() ? sample : lowest;
    }
    double excessNanos = 0;
    for (Sample sample : window) {
      excessNanos += sample.delayNanos() - lowest.delayNanos();
    }
    long previousQueueNanos = queueNanos;
    queueNanos = filter.recordWindow(lowest.delayNanos(), excessNanos / window.size(), nowNanos);
    window.clear();
    double thresholdNanos = MIN_THRESHOLD_NANOS + 2 * filter.getNoiseNanos();
    if (isTestingPath) {
      continuePathTest(queueNanos <= thresholdNanos, nowNanos);
      return;
    }
    if (lowest.probe().sentNanos() < resumeNanos) {
      return;
    }
    history.add(lowest);
    if (history.size() > WINDOWS_PER_ESTIMATE + 1) {
      history.removeFirst();
    }
    // Probes that waited for a stalled process arrive together, so their delays fall steeply.
    boolean isFalling = queueNanos < previousQueueNanos - WINDOW_NANOS / 4;
    if (queueNanos <= thresholdNanos) {
      restartAfterDeepCut();
      backoffCount = 0;
      grow();
    } else if (previousQueueNanos > thresholdNanos
        && !isFalling
        && history.size() >= WINDOWS_PER_ESTIMATE) {
      backOff(queueNanos - previousQueueNanos > WINDOW_NANOS / 8, nowNanos);
    }
  }

  /**
   * Stalled processes look like a full queue, and a series of them can cut the rate a hundredfold.
   * So after a deep cut the capacity counts as unknown.
   */
  private void restartAfterDeepCut() {
    if (bytesPerSecond < DEEP_CUT_FRACTION * rateBeforeCuts) {
      isStartingUp = true;
    }
    rateBeforeCuts = 0;
  }

  private void grow() {
    if (history.size() < 2) {
      return;
    }
    Probe first = history.getFirst().probe();
    Probe last = history.getLast().probe();
    double usedBytesPerSecond =
        (last.grantedBytes() - first.grantedBytes()) * 1e9 / (last.sentNanos() - first.sentNanos());
    if (usedBytesPerSecond < MIN_USED_FRACTION * first.bytesPerSecond()) {
      return;
    }
    double seconds = (WINDOW_NANOS + 5 * MILLISECOND) / 1e9;
    growthSeconds += seconds;
    double doublings = Math.max(0, growthSeconds - slowGrowthSeconds) / GROWTH_DOUBLING_SECONDS;
    double growth =
        isStartingUp ? STARTUP_GROWTH : Math.min(MAX_GROWTH, MIN_GROWTH * Math.pow(2, doublings));
    bytesPerSecond *= Math.exp(growth * seconds);
  }

  private void backOff(boolean isQueueGrowing, long nowNanos) {
    Sample last = history.getLast();
    // Only windows that met a standing queue show the capacity; a steep rise has few of them.
    Sample first = isQueueGrowing ? history.get(history.size() - 2) : history.getFirst();
    long deliveryNanos =
        last.probe().sentNanos()
            + last.delayNanos()
            - first.probe().sentNanos()
            - first.delayNanos();
    double deliveredBytesPerSecond =
        (last.probe().grantedBytes() - first.probe().grantedBytes())
            * 1e9
            / Math.max(deliveryNanos, MILLISECOND);
    // A full queue stops growing, and the excess is dropped or waits in sockets, unmeasured.
    boolean isQueueFull = queueNanos > FULL_QUEUE_NANOS && !isQueueGrowing;
    double offered = last.probe().bytesPerSecond();
    // A short queue cannot come from a large excess, so noise cannot cut the rate by much.
    double lowerBound = offered * Math.max(0.3, 1 - (double) queueNanos / FULL_QUEUE_NANOS);
    // Senders that hardly used their rate are an unlikely cause, so a first queue costs only a
    // pause.
    boolean isUseLight =
        backoffCount == 0 && deliveredBytesPerSecond < LIGHT_USE_FRACTION * offered;
    double capacity =
        isUseLight
            ? offered
            : Math.clamp(deliveredBytesPerSecond, lowerBound, isQueueFull ? offered / 2 : offered);
    double excessNanos =
        (grantedBytes - last.probe().grantedBytes()) * 1e9 / capacity
            - (nowNanos - last.probe().sentNanos());
    if (!isStartingUp) {
      rateBeforeCuts = Math.max(rateBeforeCuts, offered);
    }
    adaptSlowGrowth(capacity);
    bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, capacity * RESUME_FRACTION);
    resumedBytesPerSecond = bytesPerSecond;
    isTestingPath = ++backoffCount >= BACKOFFS_BEFORE_PATH_TEST;
    long pauseNanos = Math.clamp((long) (queueNanos + excessNanos), queueNanos / 2, Long.MAX_VALUE);
    long backlogNanos = (long) (MAX_SOCKET_BACKLOG_BYTES * 1e9 / bytesPerSecond);
    resumeNanos =
        nowNanos
            + (isTestingPath
                ? Math.clamp(backlogNanos, MIN_PATH_TEST_NANOS, MAX_PATH_TEST_NANOS)
                : Math.min(pauseNanos, MAX_PAUSE_NANOS));
    history.clear();
    growthSeconds = 0;
    isStartingUp = false;
  }

  /**
   * A token bucket lets an excess pass for a while and then queues it all at once. Where fast
   * growth repeatedly ends in a long queue and finds little capacity, it is put off.
   */
  private void adaptSlowGrowth(double capacity) {
    boolean wasFruitless =
        !isStartingUp
            && growthSeconds > slowGrowthSeconds
            && queueNanos > FULL_QUEUE_NANOS / 4
            && capacity < WORTHWHILE_GAIN * resumedBytesPerSecond;
    if (wasFruitless && ++fruitlessCount >= FRUITLESS_COUNT_LIMIT) {
      slowGrowthSeconds = MAX_SLOW_GROWTH_SECONDS;
    } else if (!wasFruitless && slowGrowthSeconds > MIN_SLOW_GROWTH_SECONDS) {
      slowGrowthSeconds = Math.max(MIN_SLOW_GROWTH_SECONDS, slowGrowthSeconds * 0.95);
    } else if (!wasFruitless) {
      fruitlessCount = 0;
    }
  }

  /** A delay that outlasts a long pause is not this link's queue: the path has become longer. */
  private void continuePathTest(boolean isQueueEmpty, long nowNanos) {
    if (isQueueEmpty || nowNanos >= resumeNanos) {
      if (!isQueueEmpty) {
        filter.forgetMinimum();
        isStartingUp = true;
      }
      isTestingPath = false;
      backoffCount = 0;
      resumeNanos = nowNanos;
    }
  }
}
