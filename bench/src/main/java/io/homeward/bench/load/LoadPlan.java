package io.homeward.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.bench.client.Balancer;
import java.time.Duration;
import java.util.stream.DoubleStream;

/**
 * What one load generator offers.
 *
 * @param uploadRate uploads per second
 * @param readFraction the share of uploads that are read at once; half as many get a HEAD or a
 *     listing
 * @param listRate listings of the first 1,000 keys, per second
 * @param getRate reads per second of a few Zipf-distributed objects, which are uploaded first
 * @param stalledViewerCount downloads of a large object that stop reading after the headers
 * @param retryCount how often an upload is repeated after a 5xx or without an answer
 */
public record LoadPlan(
    String uploadRegion,
    String readRegion,
    double uploadRate,
    SizeDistribution sizes,
    KeyPattern keyPattern,
    double readFraction,
    double listRate,
    double getRate,
    int stalledViewerCount,
    int retryCount,
    Balancer.Policy balancing,
    Spike spike,
    Duration warmUp,
    Duration duration,
    Duration timeout,
    int threadCount) {
  /**
   * A period with another upload rate.
   *
   * @param start counted from the end of the warm-up
   */
  public record Spike(double uploadRate, Duration start, Duration duration) {}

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
    DoubleStream.of(
            uploadRate, listRate, getRate, spike.uploadRate(), stalledViewerCount, retryCount)
        .forEach(
            value ->
                checkArgument(
                    value >= 0, "A rate or count is %s, but must not be negative", value));
    checkArgument(
        uploadRate + listRate + getRate + stalledViewerCount > 0,
        "rate=0 needs --list-rate, --get-rate or --stalled-viewers");
    checkArgument(
        threadCount > 0 && duration.isPositive(),
        "threads=%s and duration=%s must be positive",
        threadCount,
        duration);
    if (!(readFraction >= 0 && readFraction <= 1)) {
      throw new IllegalArgumentException("read-fraction=" + readFraction + " must be from 0 to 1");
    }
  }
}
