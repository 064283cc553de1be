package io.homeward.cluster.testing;

import io.homeward.cluster.map.MapStore;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.rpc.HistoryGuard;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A store that a simulated node keeps across its restarts. */
public final class InMemoryMapStore implements MapStore {
  private @Nullable ClusterMap savedMap;
  private boolean isWritable = true;
  private boolean hasLeaderContact;
  private boolean hasLostCommits;
  private long savedHistoryId = HistoryGuard.NO_HISTORY;

  @Override
  public Optional<ClusterMap> loadMap() {
    return Optional.ofNullable(savedMap);
  }

  @Override
  public void saveMap(ClusterMap map) {
    if (isWritable) {
      savedMap = map;
    }
  }

  @Override
  public long getSavedVersion() {
    return savedMap == null ? 0 : savedMap.getVersion();
  }

  public void setWritable(boolean isWritable) {
    this.isWritable = isWritable;
  }

  @Override
  public boolean loadLeaderContact() {
    return hasLeaderContact;
  }

  @Override
  public void saveLeaderContact() {
    hasLeaderContact |= isWritable;
  }

  @Override
  public boolean loadLostCommits() {
    return hasLostCommits;
  }

  @Override
  public void saveLostCommits(boolean hasLostCommits) {
    if (isWritable) {
      this.hasLostCommits = hasLostCommits;
    }
  }

  @Override
  public long loadHistoryId() {
    return savedHistoryId;
  }

  @Override
  public void saveHistoryId(long historyId) {
    savedHistoryId = historyId;
  }
}
