package io.homeward.gateway.common;

import io.homeward.cluster.view.FeatureVersion;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.object.VersionId;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.api.BucketRef;
import java.util.Optional;

/** Turns the version names and conditions of requests into what the index may be asked. */
public record VersionAccess(GatewayContext context) {

  /** Returns {@code condition} without what the shards cannot evaluate yet. */
  public WriteCondition limitCondition(WriteCondition condition) {
    return context.clusterView().getSnapshot().featureVersion() >= FeatureVersion.V5
        ? condition
        : condition.toBuilder().clearRequiredSource().build();
  }

  /** Call it for each attempt, because the bucket may have been created again since the last. */
  public static Optional<VersionId> resolveName(BucketRef bucket, String key, String versionName) {
    return versionName.equals(VersionNames.CURRENT)
        ? Optional.empty()
        : Optional.of(VersionNames.parseName(bucket.bucketId(), key, versionName));
  }
}
