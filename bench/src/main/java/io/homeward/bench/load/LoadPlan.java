package io.homeward.bench.load;

import java.time.Duration;

/**
 * What one load generator offers.
 *
 * @param uploadRate uploads per second
 * @param readFraction the share of uploads that are read at once; half as many get a HEAD or a
 *     listing
 * @param listRate listings of the first 1,000 keys, per second
 */
public record LoadPlan(
    String uploadRegion,
    String readRegion,
    double uploadRate,
    SizeDistribution sizes,
    KeyPattern keyPattern,
    double readFraction,
    double listRate,
    Duration warmUp,
    Duration duration,
    Duration timeout,
    int threadCount) {
  /** How uploads choose their keys. */
  public enum KeyPattern {
    /** New keys in time order under one prefix. */
    HOT_PREFIX,
    /** New keys under Zipf-distributed prefixes, as from creators of unequal activity. */
    ZIPF_PREFIX,
    /** Overwrites of Zipf-distributed keys. */
    ZIPF
  }

  public LoadPlan {
    if (!(uploadRate > 0) || !(listRate >= 0) || threadCount < 1 || !duration.isPositive()) {
      throw new IllegalArgumentException(
          "rate=%s, threads=%d and duration=%s must be positive, and list-rate=%s not negative"
              .formatted(uploadRate, threadCount, duration, listRate));
    }
    if (!(readFraction >= 0 && readFraction <= 1)) {
      throw new IllegalArgumentException("read-fraction=" + readFraction + " must be from 0 to 1");
    }
  }
}
