package io.homeward.cluster;

import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.bucket.BucketClient;
import io.homeward.cluster.bucket.StandbyFailover;
import io.homeward.cluster.bucket.StandbyService;
import io.homeward.cluster.notification.NotificationTargets;
import io.homeward.cluster.topology.HomeRemoval;
import io.homeward.cluster.topology.Topology;
import io.homeward.protocol.cluster.ClusterMapOrBuilder;
import java.util.function.Consumer;
import java.util.function.Function;

/** The changes of the map that clients and operators request. */
public record ClusterServices(
    BucketClient buckets,
    AccessKeys accessKeys,
    StandbyService standbys,
    StandbyFailover failover,
    NotificationTargets notificationTargets,
    Topology topology,
    HomeRemoval homeRemoval,
    Function<Consumer<ClusterMapOrBuilder>, ClusterServices> createRestricted) {
  /** Returns services whose changes are proposed only to maps that meet {@code precondition}. */
  public ClusterServices withPrecondition(Consumer<ClusterMapOrBuilder> precondition) {
    return createRestricted.apply(precondition);
  }
}
