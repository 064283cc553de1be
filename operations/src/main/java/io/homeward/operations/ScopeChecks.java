package io.homeward.operations;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.Grant;
import io.homeward.s3.wire.BucketNames;
import io.homeward.s3.wire.S3Limits;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds the scopes of a new key that would match no request. */
final class ScopeChecks {
  private ScopeChecks() {}

  /** Refuses a scope that can never match, or whose prefix is meant as a pattern. */
  static void checkGrant(Grant grant) {
    checkArgument(
        grant.getBucket().equals("*") || BucketNames.isValid(grant.getBucket()),
        "bucket=%s is neither a bucket name nor *",
        grant.getBucket());
    checkArgument(
        !grant.getPrefix().endsWith("*"),
        "prefix=%s would be matched literally; omit the *",
        grant.getPrefix());
    checkArgument(
        grant.getPrefixBytes().size() <= S3Limits.MAX_KEY_BYTES,
        "A prefix cannot be longer than an object key, which has at most %s bytes",
        S3Limits.MAX_KEY_BYTES);
    checkArgument(
        grant.getPrefix().isEmpty()
            || !grant.getActionsList().equals(List.of(Action.ACTION_MANAGE)),
        "action=manage applies to whole buckets, so it matches nothing under prefix=%s",
        grant.getPrefix());
  }

  /** Describes what is valid in {@code key}, but is more often a mistake. */
  static List<String> listWarnings(AccessKey key, ClusterSnapshot snapshot) {
    Set<String> warnings = new LinkedHashSet<>();
    for (Grant grant : key.getGrantsList()) {
      String bucket = grant.getBucket();
      String prefix = grant.getPrefix();
      if (!bucket.equals("*") && snapshot.findBucket(bucket).isEmpty()) {
        warnings.add(
            "bucket=%s does not exist, so the key matches no object until it is created."
                .formatted(bucket));
      }
      if (prefix.startsWith("/")
          || prefix.startsWith("s3://")
          || prefix.startsWith(bucket + "/")
          || !prefix.equals(prefix.strip())) {
        warnings.add(
            "prefix=%s matches only object keys that start with exactly '%1$s'. Keys do not include the bucket or a leading slash."
                .formatted(prefix));
      }
      if (!prefix.isEmpty() && grant.getActionsList().contains(Action.ACTION_MANAGE)) {
        warnings.add("action=manage has no effect under prefix=%s.".formatted(prefix));
      }
    }
    return List.copyOf(warnings);
  }
}
