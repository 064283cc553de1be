package io.homeward.cluster;

import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.bucket.BucketClient;
import io.homeward.cluster.bucket.StandbyFailover;
import io.homeward.cluster.bucket.StandbyService;
import io.homeward.cluster.notification.NotificationTargets;
import io.homeward.cluster.topology.Topology;
import java.util.function.Function;

/** The changes of the map that clients and operators request. */
public record ClusterServices(
    BucketClient buckets,
    AccessKeys accessKeys,
    StandbyService standbys,
    StandbyFailover failover,
    NotificationTargets notificationTargets,
    Topology topology,
    Function<String, ClusterServices> createRestricted) {
  /** Returns services whose changes commit only while the access key {@code keyId} is valid. */
  public ClusterServices restrictToKey(String keyId) {
    return createRestricted.apply(keyId);
  }
}
