package io.homeward.storage;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What readers need to know about the cluster. Any thread may call it. */
public interface StorageTopology {
  int getLocalNodeId();

  /** Returns whether {@code nodeId} is in this node's region. */
  boolean isInLocalRegion(int nodeId);

  /** Returns false for a node that is believed to be down. Readers try it last. */
  boolean isLive(int nodeId);

  /** Returns false for a region that is believed to be cut off from this one. */
  boolean isRegionReachable(String region);

  /** Returns how long cached bytes may stay, so that deleted ones meet the erase deadline. */
  default Optional<Duration> findMaxCacheRetention() {
    return Optional.empty();
  }

  /** Returns the storage nodes of this node's region, which share its read cache. */
  List<Integer> listCacheNodes();

  /** Returns the storage nodes of all other regions. */
  List<Integer> listRemoteNodes();
}
