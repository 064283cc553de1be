package io.homeward.gateway.common;

import io.homeward.cluster.view.FeatureVersion;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.object.VersionId;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.api.BucketRef;
import java.util.Optional;

/**
 * Turns the version names of requests into what the index may be asked. Below feature version 4 no
 * bucket is versioned, so the null version is the current one.
 */
public record VersionAccess(GatewayContext context) {
  public boolean isSupported() {
    return context.clusterView().getSnapshot().featureVersion() >= FeatureVersion.V4;
  }

  /**
   * Returns the access for a request that names or lists versions. If this node has missed the rise
   * of the feature version, the shard of a versioned bucket then refuses its map.
   */
  public BucketAccess restrictAccess(BucketAccess access) {
    return isSupported() ? access : access.requireCurrentMap();
  }

  /** Returns {@code condition} without what the shards cannot evaluate yet. */
  public WriteCondition limitCondition(WriteCondition condition) {
    return context.clusterView().getSnapshot().featureVersion() >= FeatureVersion.V5
        ? condition
        : condition.toBuilder().clearRequiredSource().build();
  }

  /** Call it for each attempt, because the bucket may have been created again since the last. */
  public Optional<VersionId> resolveName(BucketRef bucket, String key, String versionName) {
    if (versionName.equals(VersionNames.CURRENT)) {
      return Optional.empty();
    }
    if (isSupported()) {
      return Optional.of(VersionNames.parseName(bucket.bucketId(), key, versionName));
    }
    if (VersionNames.isNumbered(versionName)) {
      throw Failures.createUnavailable(
          "versionId=%s needs feature version 4, which this gateway has not reached."
              .formatted(versionName));
    }
    return Optional.empty();
  }
}
