package io.homeward.cluster.map;

import io.homeward.protocol.cluster.ClusterMap;
import java.util.Optional;

/** Keeps a node's history id and its copy of the map. Losing the copy costs only time. */
public interface MapStore {
  Optional<ClusterMap> loadMap();

  /** Starts to save {@code map} without blocking. */
  void saveMap(ClusterMap map);

  /** Returns the version of the map that is known to be durable, or 0. */
  long getSavedVersion();

  /** Returns whether {@link #saveLeaderContact} has taken effect. */
  boolean loadLeaderContact();

  /** Starts to record, without blocking, that this node has had a map from the map's leader. */
  void saveLeaderContact();

  boolean loadLostCommits();

  /** Blocks while it records whether this node reports lost commits of the map. Never fails. */
  void saveLostCommits(boolean hasLostCommits);

  long loadHistoryId();

  /**
   * Blocks until {@code historyId} is durable. A node calls it once in its data directory's life.
   */
  void saveHistoryId(long historyId);
}
