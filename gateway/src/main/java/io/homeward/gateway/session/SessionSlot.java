package io.homeward.gateway.session;

/** A slot in which a gateway opens sessions, and the shard that holds them and their extents. */
record SessionSlot(String homeRegion, int number, int shardId) {}
