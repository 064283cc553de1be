package io.homeward.shard.api;

/** The queues of an index node, whose delays it reports to gateways. */
public enum IndexQueue {
  WRITES,
  /** Deletions of many keys and completions of many parts, which wait for the link's pacer. */
  LARGE_WRITES,
  LOOKUPS,
  LISTINGS
}
