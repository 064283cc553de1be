package io.homeward.rpc.pacing;

/** The queueing delay that a probe sent at {@code sentNanos} met. */
record QueueSample(long sentNanos, double queueSeconds) {}
