package io.homeward.operations.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a bucket holds. The figures are null while it is being counted, or while a shard of its home
 * does not answer.
 *
 * @param objectCount the keys that a listing shows
 * @param versionCount current and noncurrent versions, without delete markers
 * @param bytes the sizes of those versions
 * @param isCounting the objects from before the upgrade to release 0.4.0 are not yet counted
 */
public record UsageInfo(
    String bucket,
    @Nullable Long objectCount,
    @Nullable Long versionCount,
    @Nullable Long bytes,
    @Nullable Long deleteMarkerCount,
    boolean isCounting) {
  /** The usage of all buckets, by name. */
  public record UsageList(List<UsageInfo> buckets) {}

  public static UsageInfo createUnknown(String bucket, boolean isCounting) {
    return new UsageInfo(bucket, null, null, null, null, isCounting);
  }
}
