package io.homeward.cli.dev;

import io.homeward.cli.ClusterFile;
import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.cluster.map.FileMapStore;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.MapSpread;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.RegionState;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Which nodes of a local cluster still belong to it, by the newest map on their disks. */
record StoredMembership(ClusterFile file, ClusterSnapshot snapshot) {
  static StoredMembership read(ClusterFile file) {
    ClusterMap newestMap =
        file.nodes().stream()
            .map(node -> new FileMapStore(Path.of(node.dataDirectory(), FileMapStore.FILE_NAME)))
            .flatMap(store -> store.loadMap().stream())
            .max(Comparator.comparingLong(ClusterMap::getVersion))
            .orElse(ClusterMap.getDefaultInstance());
    return new StoredMembership(file, new ClusterSnapshot(newestMap));
  }

  boolean isFounded() {
    return InitialMap.isFounded(snapshot.getMap());
  }

  /** Returns whether the map's voters have yet to finish a spread that the regions allow. */
  boolean isMapSpreadPending() {
    GroupPlacement placement = snapshot.getMap().getMapPlacement();
    return MapSpread.isPossible(snapshot, _ -> true)
        && (placement.getLeavingNodeIdsCount() > 0
            || !MapSpread.survivesAnyRegion(snapshot, placement.getVoterNodeIdsList()));
  }

  /** Returns the nodes that have not been removed. */
  List<String> listMemberNames() {
    return listNames(node -> node.getState() != NodeState.NODE_STATE_REMOVED);
  }

  /** Returns the nodes that will accept uploads: no unfinished operation is taking them out. */
  List<String> listActiveNames() {
    return listNames(
        node ->
            node.getState() == NodeState.NODE_STATE_ACTIVE
                && !node.getIsRestartImminent()
                && snapshot.findRegion(node.getRegion()).orElseThrow().getState()
                    == RegionState.REGION_STATE_ACTIVE);
  }

  /** Includes the nodes that the map does not have yet. */
  private List<String> listNames(Predicate<Node> condition) {
    return file.nodes().stream()
        .filter(node -> snapshot.findNode(node.id()).stream().allMatch(condition))
        .map(ClusterFile.Node::name)
        .toList();
  }
}
