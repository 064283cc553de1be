package io.homeward.cluster.map;

import static com.google.common.base.Preconditions.checkState;

import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Listeners;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.rpc.HistoryGuard;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest committed map that this node has seen. It needs no network, so it can be the peer
 * directory of the node's transport. Any thread may call.
 *
 * <p>A node belongs to the history of the first founded map that it sees, for as long as it keeps
 * its data directory.
 */
public final class MapCopy implements PeerDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(MapCopy.class);

  private final MapStore store;
  private final String clusterId;
  private final Listeners<ClusterSnapshot> listeners = new Listeners<>();
  private final ClusterMap initialMap;
  private volatile ClusterSnapshot snapshot;
  private volatile long historyId;
  private volatile int startupVersion;
  private volatile int preparedVersion;
  private volatile boolean hasLeaderContact;
  private volatile boolean hasLostCommits;
  private volatile @Nullable ClusterMap foundingMap;
  private @Nullable ClusterMap abandonedMap;

  /**
   * Starts from the stored map, or else from {@code initialMap}, without its keys and buckets: they
   * may have been deleted long ago.
   */
  public MapCopy(MapStore store, ClusterMap initialMap) {
    this.store = store;
    clusterId = initialMap.getClusterId();
    this.initialMap = initialMap;
    ClusterMap map = store.loadMap().orElse(initialMap);
    checkCompatibility(map);
    hasLostCommits = store.loadLostCommits();
    if (InitialMap.isFounded(map)) {
      historyId = map.getHistoryId();
      hasLeaderContact = store.loadLeaderContact();
      snapshot = new ClusterSnapshot(map);
    } else {
      historyId = store.loadHistoryId();
      snapshot = new ClusterSnapshot(map.toBuilder().clearAccessKeys().clearBuckets().build());
    }
  }

  public ClusterSnapshot getSnapshot() {
    return snapshot;
  }

  /**
   * Returns the version that peers must support: the map's, or while that is below the minimum, the
   * one with which this node passed the {@link UpgradeBarrier}.
   */
  public int getFeatureVersion() {
    int version = snapshot.featureVersion();
    return version >= FeatureVersion.MINIMUM ? version : Math.max(version, startupVersion);
  }

  void setStartupVersion(int version) {
    startupVersion = version;
  }

  /** Returns the feature version to which the cluster may have risen without this copy. */
  int getPreparedVersion() {
    return Math.max(preparedVersion, startupVersion);
  }

  /**
   * Call it with the version that marks the data directory, before any peer learns of that mark.
   */
  public void setPreparedVersion(int version) {
    preparedVersion = Math.max(preparedVersion, version);
  }

  /** Returns the version with which this node would restart. */
  public long getSavedVersion() {
    return store.getSavedVersion();
  }

  /** Repeats a save that has failed or is still running. */
  public synchronized void saveIfUnsaved() {
    if (isFounded() && store.getSavedVersion() < snapshot.getVersion()) {
      store.saveMap(snapshot.getMap());
    }
  }

  /** Without such a contact, this copy may only repeat a restored map that gossip has brought. */
  public boolean hasLeaderContact() {
    return hasLeaderContact;
  }

  /** Returns whether the next answer of the map's leader would be recorded. */
  boolean needsLeaderContact() {
    return !hasLeaderContact;
  }

  synchronized void recordLeaderContact() {
    if (needsLeaderContact()) {
      hasLeaderContact = true;
      store.saveLeaderContact();
    }
  }

  /**
   * Returns whether the map's group has resumed without a version that this node had, and no
   * operator has accepted that.
   */
  public boolean hasLostCommits() {
    return hasLostCommits;
  }

  public synchronized void acceptLoss() {
    hasLostCommits = false;
    store.saveLostCommits(false);
  }

  public boolean isFounded() {
    return InitialMap.isFounded(snapshot.getMap());
  }

  /** Returns {@link HistoryGuard#NO_HISTORY} until this node has taken part in a history. */
  public long getHistoryId() {
    return historyId;
  }

  /**
   * Returns the first map of the history, if this process was asked to found it and has not yet.
   */
  public Optional<ClusterMap> findBootstrapMap() {
    return isFounded() ? Optional.empty() : Optional.ofNullable(foundingMap);
  }

  /** Returns a former copy whose withdrawals a resume has lost, if the leader can verify it. */
  synchronized Optional<ClusterMap> findAbandonedMap() {
    if (abandonedMap != null
        && MapResumes.findAbandoningResume(snapshot.getMap(), abandonedMap.getVersion())
            .isEmpty()) {
      abandonedMap = null;
    }
    return Optional.ofNullable(abandonedMap).filter(ClusterMap::hasSignature);
  }

  /** Returns false, and changes nothing, if this node has another history. */
  public synchronized boolean prepareBootstrap(long newHistoryId, AccessKey adminKey) {
    if (!bindToHistory(newHistoryId)) {
      return false;
    }
    foundingMap = InitialMap.createBootstrapMap(initialMap, newHistoryId, adminKey);
    listeners.publish(snapshot);
    return true;
  }

  /**
   * Adopts the committed {@code map} if it is a newer one of this node's history. Returns the
   * current snapshot.
   */
  public synchronized ClusterSnapshot installMap(ClusterMap map) {
    if (map.getVersion() > snapshot.getVersion()) {
      checkCompatibility(map);
      if (!bindToHistory(map.getHistoryId())) {
        return snapshot;
      }
      if (MapResumes.findAbandoningResume(map, snapshot.getVersion()).isPresent()) {
        abandonedMap = snapshot.getMap();
      }
      if (MapResumes.isLostWithoutConsent(map, snapshot.getVersion())) {
        LOG.error("The cluster map has resumed without its version={}", snapshot.getVersion());
        hasLostCommits = true;
        // The stored map is the only evidence, so the record must be durable before it is replaced.
        store.saveLostCommits(true);
      }
      snapshot = new ClusterSnapshot(map);
      store.saveMap(map);
      listeners.publish(snapshot);
    }
    return snapshot;
  }

  /**
   * Marks {@code self} as removed and erases the keys. The cluster sends a removed node no map, so
   * this copy keeps its version; a removed node passes it to nobody.
   */
  synchronized void recordRemoval(Node self) {
    Node removed =
        snapshot.findNode(self.getId()).orElse(self).toBuilder()
            .setState(NodeState.NODE_STATE_REMOVED)
            .build();
    ClusterMap.Builder map = snapshot.getMap().toBuilder().clearAccessKeys().clearSignature();
    List<Node> others =
        map.getNodesList().stream().filter(node -> node.getId() != self.getId()).toList();
    snapshot = new ClusterSnapshot(map.clearNodes().addAllNodes(others).addNodes(removed).build());
    store.saveMap(snapshot.getMap());
    listeners.publish(snapshot);
  }

  public Cancellable addListener(Scheduler scheduler, Consumer<ClusterSnapshot> listener) {
    return listeners.add(scheduler, listener);
  }

  @Override
  public Optional<Peer> findPeer(int nodeId) {
    return snapshot.findPeer(nodeId);
  }

  @Override
  public List<Peer> listPeers(String region) {
    return snapshot.listPeers(region);
  }

  @Override
  public List<String> listRegions() {
    return snapshot.getRegionNames();
  }

  /** Returns whether this node has {@code newHistoryId} afterwards. */
  private boolean bindToHistory(long newHistoryId) {
    if (historyId == HistoryGuard.NO_HISTORY) {
      store.saveHistoryId(newHistoryId);
      historyId = newHistoryId;
    }
    return historyId == newHistoryId;
  }

  private void checkCompatibility(ClusterMap map) {
    checkState(
        map.getClusterId().equals(clusterId),
        "The map belongs to clusterId=%s, but this node is configured for clusterId=%s",
        map.getClusterId(),
        clusterId);
    checkState(
        Math.max(map.getFormatVersion(), map.getFeatureVersion()) <= FeatureVersion.LATEST,
        "The map has formatVersion=%s and featureVersion=%s, but this release supports only up to %s",
        map.getFormatVersion(),
        map.getFeatureVersion(),
        FeatureVersion.LATEST);
  }
}
