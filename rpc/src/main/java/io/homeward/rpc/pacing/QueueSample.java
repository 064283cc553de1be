package io.homeward.rpc.pacing;

/**
 * The queueing delay that a probe sent at {@code sentNanos} met.
 *
 * @param tailSeconds the delay at the worse senders, where the sample stands for several
 */
record QueueSample(long sentNanos, double queueSeconds, double tailSeconds) {
  QueueSample(long sentNanos, double queueSeconds) {
    this(sentNanos, queueSeconds, queueSeconds);
  }
}
