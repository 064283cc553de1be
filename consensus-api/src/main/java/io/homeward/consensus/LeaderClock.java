package io.homeward.consensus;

/** A reading of a leader's monotonic clock, which starts at zero in each term. */
public record LeaderClock(long term, long stampMillis) {}
