package io.homeward.cluster;

/** The changes of the map that also involve the index shards. */
public record ClusterServices(BucketClient buckets, AccessKeys accessKeys) {}
