package io.homeward.cluster.topology;

import static io.homeward.cluster.map.MapEntries.require;

import com.google.common.collect.Maps;
import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.cluster.health.HealthTable;
import io.homeward.cluster.map.HomeLease;
import io.homeward.cluster.map.MapEntries;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.MapSpread;
import io.homeward.cluster.view.Revocations;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Region;
import io.homeward.protocol.cluster.RegionOrBuilder;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The changes of {@link Topology} to regions. Each throws a {@code ClusterException} to refuse. */
final class RegionChanges {
  private RegionChanges() {}

  static void addHomeRegion(
      ClusterMap.Builder map, HealthTable health, String region, int shardCount) {
    var snapshot = new ClusterSnapshot(map.build());
    require(
        isActive(map.getRegions(getRegionIndex(map, region))),
        Reason.INVALID_ARGUMENT,
        "region=%s is not active".formatted(region));
    require(
        shardCount >= 1 && shardCount <= InitialMap.MAX_SHARDS_PER_REGION,
        Reason.INVALID_ARGUMENT,
        "shardCount=%d must be from 1 to %d"
            .formatted(shardCount, InitialMap.MAX_SHARDS_PER_REGION));
    if (snapshot.getShards(region).isEmpty()) {
      NodeChanges.requireNodes(snapshot, region, Role.ROLE_INDEX, GroupPlacements.VOTER_COUNT);
      NodeChanges.requireNodes(
          snapshot, region, Role.ROLE_STORAGE, Topology.MIN_STORAGE_NODE_COUNT);
      List<Node> liveNodes =
          snapshot.getActiveNodes(region, Role.ROLE_INDEX).stream()
              .filter(node -> health.getHealth(node.getId()).isAlive())
              .toList();
      require(
          liveNodes.size() >= GroupPlacements.VOTER_COUNT,
          Reason.UNAVAILABLE,
          "region=%s needs %d live index nodes, but has %d"
              .formatted(region, GroupPlacements.VOTER_COUNT, liveNodes.size()));
      InitialMap.addShards(map, region, shardCount, liveNodes);
    }
  }

  static void setRegionState(
      ClusterMap.Builder map, HealthTable health, String region, RegionState state) {
    var snapshot = new ClusterSnapshot(map.build());
    int index = getRegionIndex(map, region);
    RegionState current = map.getRegions(index).getState();
    if (current == state) {
      return;
    }
    if (!snapshot.getShards(region).isEmpty()) {
      requireRemovableHome(snapshot, region, state);
    }
    require(
        !Topology.isFinal(current),
        Reason.INVALID_ARGUMENT,
        "region=%s has already been removed".formatted(region));
    require(
        state != RegionState.REGION_STATE_REMOVED || current == RegionState.REGION_STATE_DRAINING,
        Reason.INVALID_ARGUMENT,
        "region=%s must drain before it is removed".formatted(region));
    if (Topology.isFinal(state)) {
      requireMapQuorumWithout(snapshot, region);
      if (region.equals(map.getDefaultHomeRegion())) {
        map.setDefaultHomeRegion(chooseDefaultHome(snapshot, health, region));
      }
    }
    map.setRegions(index, map.getRegions(index).toBuilder().setState(state));
    if (state != RegionState.REGION_STATE_ACTIVE) {
      Revocations.withdrawAllPrincipals(map);
    }
    if (Topology.isFinal(state)) {
      snapshot
          .getNodes(region)
          .forEach(
              node -> NodeChanges.setNodeState(map, node.getId(), NodeState.NODE_STATE_REMOVED));
    }
  }

  /** Returns the version since which {@code home} gets no lease, or 0 if there is none to await. */
  static long beginRemoval(ClusterMap.Builder map, String home) {
    var snapshot = new ClusterSnapshot(map.build());
    int index = getRegionIndex(map, home);
    if (!snapshot.isRegionLost(home)
        && HomeLease.isEnabled(snapshot)
        && map.getRegions(index).getRemovalVersion() == 0) {
      requireMapQuorumWithout(snapshot, home);
      map.setRegions(index, map.getRegions(index).toBuilder().setRemovalVersion(map.getVersion()));
    }
    return snapshot.isRegionLost(home) ? 0 : map.getRegions(index).getRemovalVersion();
  }

  /**
   * Records that the granting regions of {@code inspected} have no lease of {@code home}
   * outstanding. A home whose removal is pending may not know of that, and still grant one, so all
   * such homes become lost together. Returns those that this change waits for.
   */
  static List<String> finishRemoval(
      ClusterMap.Builder map, HealthTable health, String home, ClusterSnapshot inspected) {
    var snapshot = new ClusterSnapshot(map.build());
    if (snapshot.isRegionLost(home)) {
      return List.of();
    }
    require(
        beginRemoval(map, home) == HomeLease.getRemovalVersion(inspected, home)
            && getRemovalVersions(snapshot).equals(getRemovalVersions(inspected)),
        Reason.UNAVAILABLE,
        "region=%s may have got a new lease meanwhile; repeat the request".formatted(home));
    if (!HomeLease.isEnabled(snapshot)) {
      setRegionState(map, health, home, RegionState.REGION_STATE_LOST);
      return List.of();
    }
    map.getRegionsBuilder(getRegionIndex(map, home)).setIsRemovalReady(true);
    List<Region> pendingRegions =
        map.getRegionsList().stream()
            .filter(region -> isActive(region) && region.getRemovalVersion() != 0)
            .toList();
    List<String> awaitedNames =
        pendingRegions.stream()
            .filter(region -> !region.getIsRemovalReady())
            .map(Region::getName)
            .toList();
    if (awaitedNames.isEmpty()) {
      pendingRegions.forEach(
          region -> setRegionState(map, health, region.getName(), RegionState.REGION_STATE_LOST));
    }
    return awaitedNames;
  }

  /** The other pending removals have not inspected the grants of {@code home}, so they repeat. */
  static void cancelRemoval(ClusterMap.Builder map, String home) {
    Region.Builder region = map.getRegionsBuilder(getRegionIndex(map, home));
    if (isActive(region) && region.getRemovalVersion() != 0) {
      region.clearRemovalVersion();
      map.getRegionsBuilderList().forEach(Region.Builder::clearIsRemovalReady);
    }
  }

  private static Map<String, Long> getRemovalVersions(ClusterSnapshot snapshot) {
    return Maps.toMap(
        snapshot.getRegionNames(), name -> HomeLease.getRemovalVersion(snapshot, name));
  }

  private static void requireRemovableHome(
      ClusterSnapshot snapshot, String region, RegionState state) {
    require(
        state == RegionState.REGION_STATE_LOST && snapshot.getHomeRegionNames().size() > 1,
        Reason.INVALID_ARGUMENT,
        "region=%s is a home region, which cannot be removed".formatted(region));
  }

  private static void requireMapQuorumWithout(ClusterSnapshot snapshot, String region) {
    GroupPlacement placement = snapshot.getMap().getMapPlacement();
    List<String> voterNames =
        ClusterSnapshot.getHostNodeIds(placement).stream()
            .map(snapshot::getNode)
            .filter(node -> node.getRegion().equals(region))
            .map(Node::getName)
            .toList();
    require(
        MapSpread.hasQuorumWithout(snapshot, region),
        // Spread voters leave an unreachable region by themselves.
        MapSpread.spansRegions(snapshot) ? Reason.UNAVAILABLE : Reason.INVALID_ARGUMENT,
        "region=%s cannot be removed, because the cluster map has no quorum without its voters %s"
            .formatted(region, voterNames));
  }

  /** Returns the first remaining home that is reachable, or else the first. */
  private static String chooseDefaultHome(
      ClusterSnapshot snapshot, HealthTable health, String removedRegion) {
    return snapshot.getHomeRegionNames().stream()
        .filter(name -> !name.equals(removedRegion))
        .min(Comparator.comparing(name -> !health.isRegionReachable(name)))
        .orElseThrow();
  }

  private static int getRegionIndex(ClusterMap.Builder map, String name) {
    return MapEntries.getIndex(
        map.getRegionsList(), region -> region.getName().equals(name), "region=" + name);
  }

  static boolean isActive(RegionOrBuilder region) {
    return region.getState() == RegionState.REGION_STATE_ACTIVE;
  }
}
