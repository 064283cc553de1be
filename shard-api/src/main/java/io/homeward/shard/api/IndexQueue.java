package io.homeward.shard.api;

/** The queues of an index node, whose delays it reports to gateways. */
public enum IndexQueue {
  WRITES,
  LOOKUPS,
  LISTINGS
}
