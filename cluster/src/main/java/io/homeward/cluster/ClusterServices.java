package io.homeward.cluster;

import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.bucket.BucketClient;
import io.homeward.cluster.bucket.StandbyFailover;
import io.homeward.cluster.bucket.StandbyService;
import io.homeward.cluster.notification.NotificationTargets;

/** The changes of the map that also involve the index shards. */
public record ClusterServices(
    BucketClient buckets,
    AccessKeys accessKeys,
    StandbyService standbys,
    StandbyFailover failover,
    NotificationTargets notificationTargets) {}
