package io.homeward.rpc.pacing;

/**
 * The delay above the path's that a probe sent at {@code sentNanos} met.
 *
 * @param noiseSeconds how much of {@code delaySeconds} jitter may have caused
 */
record QueueEstimate(long sentNanos, double delaySeconds, double noiseSeconds) {
  double queueSeconds() {
    return Math.max(0, delaySeconds - noiseSeconds);
  }

  QueueSample toSample() {
    return new QueueSample(sentNanos, queueSeconds());
  }
}
