package io.homeward.bench.workload;

import java.time.Duration;
import java.util.List;

/**
 * The traffic of a {@link CheckedWorkload}.
 *
 * @param rate steps per second; a step is one request, or an upload and a read of it
 * @param writeRegions where writes are sent; if empty, everywhere. Reads go everywhere.
 * @param maxSizeBytes the largest single PUT; most are far smaller
 * @param multipartFraction the share of uploads that have two parts, of a little over 5 MiB in all
 * @param requestTimeout how long a request may make no progress
 * @param readBackTimeout how long the final read-back retries a failing read
 * @param usesVersions adds reads, deletions and listings of versions; the bucket's versioning must
 *     be enabled
 * @param usesExpiry tags half of the overwrites with expires=true, which a lifecycle rule may
 *     select
 */
public record WorkloadOptions(
    double rate,
    List<String> writeRegions,
    long maxSizeBytes,
    double multipartFraction,
    Duration requestTimeout,
    Duration readBackTimeout,
    boolean usesVersions,
    boolean usesExpiry) {
  public static final WorkloadOptions DEFAULTS =
      new WorkloadOptions(
          30,
          List.of(),
          2_000_000,
          0.01,
          Duration.ofSeconds(20),
          Duration.ofMinutes(3),
          false,
          false);

  public WorkloadOptions {
    if (usesVersions && usesExpiry) {
      throw new IllegalArgumentException("--versions and --expiry exclude each other");
    }
  }

  public WorkloadOptions withRate(double newRate) {
    return new WorkloadOptions(
        newRate,
        writeRegions,
        maxSizeBytes,
        multipartFraction,
        requestTimeout,
        readBackTimeout,
        usesVersions,
        usesExpiry);
  }

  public WorkloadOptions withWriteRegions(String... regions) {
    return new WorkloadOptions(
        rate,
        List.of(regions),
        maxSizeBytes,
        multipartFraction,
        requestTimeout,
        readBackTimeout,
        usesVersions,
        usesExpiry);
  }

  public WorkloadOptions withSizes(long newMaxSizeBytes, double newMultipartFraction) {
    return new WorkloadOptions(
        rate,
        writeRegions,
        newMaxSizeBytes,
        newMultipartFraction,
        requestTimeout,
        readBackTimeout,
        usesVersions,
        usesExpiry);
  }

  public WorkloadOptions withVersions(boolean newUsesVersions) {
    return new WorkloadOptions(
        rate,
        writeRegions,
        maxSizeBytes,
        multipartFraction,
        requestTimeout,
        readBackTimeout,
        newUsesVersions,
        usesExpiry);
  }

  public WorkloadOptions withExpiry(boolean newUsesExpiry) {
    return new WorkloadOptions(
        rate,
        writeRegions,
        maxSizeBytes,
        multipartFraction,
        requestTimeout,
        readBackTimeout,
        usesVersions,
        newUsesExpiry);
  }
}
