package io.homeward.gateway.session;

import java.time.Duration;

/**
 * What the answers of a region's other nodes show about the path that all of a writer's appends
 * share. They tell a slow node, which is worth avoiding, from a queue on this machine, which every
 * further byte lengthens. See journal/decisions/nearby-traffic.md.
 */
final class OutboundPath {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  /** Fewer answers in a window may all have met one stall. */
  private static final int MIN_SAMPLE_COUNT = 8;

  /** A path with appends on it has stalled if no other node answers for this long. */
  private static final long MIN_STALL_NANOS = Duration.ofMillis(10).toNanos();

  private long latestAnsweredSendNanos;
  private long lastAnswerNanos;
  private long silenceStartNanos;
  private long silenceEndNanos;
  private long windowEndNanos;
  private int sampleCount;
  private long minSampleNanos = Long.MAX_VALUE;
  private long queueDelayNanos;

  OutboundPath(long nowNanos) {
    latestAnsweredSendNanos = nowNanos - 1;
    lastAnswerNanos = nowNanos;
    silenceStartNanos = nowNanos;
    silenceEndNanos = nowNanos;
    windowEndNanos = nowNanos;
  }

  /** Records that another node has answered the append that was sent at {@code sentNanos}. */
  void recordAnswer(long sentNanos, long nowNanos) {
    if (getSilenceNanos(nowNanos) >= MIN_STALL_NANOS) {
      silenceStartNanos = lastAnswerNanos;
      silenceEndNanos = nowNanos;
    }
    lastAnswerNanos = nowNanos;
    if (!hasAnsweredSendSince(sentNanos)) {
      latestAnsweredSendNanos = sentNanos;
    }
  }

  /** Records by how much a small append exceeded the least latency of its node. */
  void addDelaySample(long delayNanos, long nowNanos) {
    endWindowIfDue(nowNanos);
    sampleCount++;
    minSampleNanos = Math.min(minSampleNanos, delayNanos);
  }

  /**
   * Returns whether another node has answered an append that was sent at {@code nanos} or later.
   */
  boolean hasAnsweredSendSince(long nanos) {
    return latestAnsweredSendNanos - nanos >= 0;
  }

  /** Returns whether a stall held back a send at {@code sentNanos} until {@code minEndNanos}. */
  boolean hasStalledUntil(long sentNanos, long minEndNanos) {
    return sentNanos - silenceStartNanos >= 0
        && silenceEndNanos - sentNanos >= MIN_STALL_NANOS / 2
        && silenceEndNanos - minEndNanos >= 0;
  }

  /** Returns for how long no other node has answered. */
  long getSilenceNanos(long nowNanos) {
    return nowNanos - lastAnswerNanos;
  }

  /** Returns the delay that all small appends to other nodes have just had, or 0. */
  long getQueueDelayNanos(long nowNanos) {
    endWindowIfDue(nowNanos);
    return queueDelayNanos;
  }

  private void endWindowIfDue(long nowNanos) {
    if (nowNanos - windowEndNanos >= 0) {
      boolean isRecent = nowNanos - windowEndNanos < WINDOW_NANOS;
      queueDelayNanos = isRecent && sampleCount >= MIN_SAMPLE_COUNT ? minSampleNanos : 0;
      windowEndNanos = nowNanos + WINDOW_NANOS;
      sampleCount = 0;
      minSampleNanos = Long.MAX_VALUE;
    }
  }
}
