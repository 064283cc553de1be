package io.homeward.cluster.access;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Role;

/** What each node may read and change in the cluster map. */
public final class MapAccess {
  private MapAccess() {}

  /**
   * Returns the map for {@code nodeId}. Only gateways and index nodes get the signing keys and the
   * notification targets.
   */
  public static ClusterMap getReadableMap(ClusterSnapshot snapshot, int nodeId) {
    ClusterMap map = snapshot.getMap();
    if (snapshot.hasRole(nodeId, Role.ROLE_INDEX) || snapshot.hasRole(nodeId, Role.ROLE_GATEWAY)) {
      return map;
    }
    return map.toBuilder()
        .clearSignature()
        .clearNotificationTargets()
        .clearAccessKeys()
        .addAllAccessKeys(
            map.getAccessKeysList().stream().map(KeySecrets::removeSigningKeys).toList())
        .build();
  }

  /** Returns whether {@code nodeId} may replace {@code current} by {@code next}. */
  public static boolean permitsChange(ClusterSnapshot current, ClusterMap next, int nodeId) {
    return current.hasRole(nodeId, Role.ROLE_INDEX)
        || (current.hasRole(nodeId, Role.ROLE_GATEWAY) && isBucketChange(current.getMap(), next));
  }

  /** Returns whether the maps differ only as the S3 API's bucket operations make them differ. */
  private static boolean isBucketChange(ClusterMap current, ClusterMap next) {
    ClusterMap permitted =
        current.toBuilder()
            .setVersion(current.getVersion() + 1)
            .clearRecentChangeIds()
            .addAllRecentChangeIds(next.getRecentChangeIdsList())
            .clearBuckets()
            .addAllBuckets(next.getBucketsList())
            .clearDeletedBuckets()
            .addAllDeletedBuckets(next.getDeletedBucketsList())
            .setEvictedDateMillis(next.getEvictedDateMillis())
            .setRequiredVersion(next.getRequiredVersion())
            .setEnforcedVersion(next.getEnforcedVersion())
            .clearRecentRevocations()
            .clearSignature()
            .build();
    return next.toBuilder().clearRecentRevocations().clearSignature().build().equals(permitted)
        && (next.getRequiredVersion() == next.getVersion()
            || next.getRecentRevocations().equals(current.getRecentRevocations()))
        && isBetween(next.getRequiredVersion(), current.getRequiredVersion(), next.getVersion())
        && isBetween(
            next.getEnforcedVersion(), current.getEnforcedVersion(), next.getRequiredVersion());
  }

  private static boolean isBetween(long value, long minimum, long maximum) {
    return minimum <= value && value <= maximum;
  }
}
