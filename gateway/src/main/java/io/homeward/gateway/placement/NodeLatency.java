package io.homeward.gateway.placement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Predicts how long a small append to one node takes. Nodes are only compared with each other,
 * since on busy machines all of them exceed any fixed limit. See
 * journal/decisions/nearby-latency.md.
 */
public final class NodeLatency {
  /** Nodes below this latency count as equal, so that free space alone places their extents. */
  public static final long MIN_NANOS = Duration.ofMillis(4).toNanos();

  /** The mean of an avoided node decays, so that the node is tried again. */
  private static final long DECAY_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final double DECAY_FACTOR = 0.93;
  private static final int SMOOTHING_SAMPLE_COUNT = 128;

  /** Bounds the time for which one pause keeps a node unused. */
  private static final long MAX_SAMPLE_NANOS = Duration.ofMillis(200).toNanos();

  /** One append that takes this long shows a stall. */
  private static final long MIN_STALL_NANOS = Duration.ofMillis(50).toNanos();

  /** A stall after this time without one predicts no other, and adds no samples to the mean. */
  private static final long ISOLATED_STALL_GAP_NANOS = Duration.ofSeconds(30).toNanos();

  /** Lets the least latency follow a lasting change of the path. */
  private static final long MIN_RISE_PER_SAMPLE_NANOS = 1000;

  private final Deque<Long> pendingSendNanos = new ArrayDeque<>();
  private long meanNanos;
  private long minNanos = MAX_SAMPLE_NANOS;
  private long updatedNanos;
  private long lastStallNanos;
  private long isolatedStallEndNanos;

  NodeLatency(long nowNanos) {
    updatedNanos = nowNanos;
    lastStallNanos = nowNanos - ISOLATED_STALL_GAP_NANOS;
    isolatedStallEndNanos = nowNanos;
  }

  /** Returns whether the difference is worth a change of nodes. */
  public static boolean isSignificantlySlower(long latencyNanos, long otherLatencyNanos) {
    return 2 * latencyNanos > 3 * otherLatencyNanos;
  }

  public void recordSend(long nowNanos) {
    pendingSendNanos.add(nowNanos);
  }

  /**
   * Records the response to, or the failure of, the append that was sent at {@code sentNanos}.
   *
   * @param sharedDelayNanos what appends to all nodes currently wait. Counting it would make the
   *     nodes that are in use look slower than those that were avoided for being slow.
   */
  public void recordCompletion(long sentNanos, long sharedDelayNanos, long nowNanos) {
    pendingSendNanos.remove(sentNanos);
    minNanos = Math.min(minNanos + MIN_RISE_PER_SAMPLE_NANOS, nowNanos - sentNanos);
    long previousNanos = getMeanNanos(nowNanos);
    long sampleNanos = Math.clamp(nowNanos - sentNanos - sharedDelayNanos, 0, MAX_SAMPLE_NANOS);
    if (sampleNanos >= MIN_STALL_NANOS) {
      if (nowNanos - lastStallNanos >= ISOLATED_STALL_GAP_NANOS) {
        isolatedStallEndNanos = nowNanos;
      }
      lastStallNanos = nowNanos;
    }
    if (sentNanos - isolatedStallEndNanos >= 0) {
      meanNanos = previousNanos + (sampleNanos - previousNanos) / SMOOTHING_SAMPLE_COUNT;
      updatedNanos = nowNanos;
    }
  }

  /** Returns the latency without any queue. */
  public long getMinNanos() {
    return minNanos;
  }

  public long getMeanNanos(long nowNanos) {
    long intervalCount = (nowNanos - updatedNanos) / DECAY_INTERVAL_NANOS;
    if (intervalCount > 0) {
      meanNanos = (long) (meanNanos * Math.pow(DECAY_FACTOR, (double) intervalCount));
      updatedNanos += intervalCount * DECAY_INTERVAL_NANOS;
    }
    return Math.max(MIN_NANOS, meanNanos);
  }

  /** Returns the mean, or the age of the oldest unanswered append if that is more. */
  public long getExpectedNanos(long nowNanos) {
    long ageNanos = pendingSendNanos.isEmpty() ? 0 : nowNanos - pendingSendNanos.getFirst();
    return Math.max(getMeanNanos(nowNanos), ageNanos);
  }
}
