package io.homeward.gateway.session;

import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.placement.NodeSelection;
import io.homeward.gateway.placement.NodeStatus;
import io.homeward.gateway.placement.PeerSelection;
import io.homeward.gateway.placement.RegionStatus;
import io.homeward.protocol.extents.ExtentSpec;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Replica;
import io.homeward.rpc.TrafficClass;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Extents of one region and layout that are registered but unwritten, so that no upload waits for a
 * registration. Where the region has spare nodes, each node is missing from at least one of them.
 */
final class StandbyExtents {
  private static final int TARGET_COUNT = 6;
  private static final int MAX_COUNT = 3 * TARGET_COUNT;
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private record Standby(ExtentLocation location, List<NodeStatus> nodes) {
    List<Integer> listNodeIds() {
      return nodes.stream().map(NodeStatus::getId).toList();
    }
  }

  private final GatewayContext context;
  private final Session session;
  private final RegionStatus region;
  private final Layout layout;
  private final int nodeCount;
  private final Runnable onRegistered;
  private final List<Standby> standbys = new ArrayList<>();
  private boolean isRegistering;
  private long retryAtNanos;

  StandbyExtents(
      GatewayContext context,
      Session session,
      RegionStatus region,
      Layout layout,
      Runnable onRegistered) {
    this.context = context;
    this.session = session;
    this.region = region;
    this.layout = layout;
    this.onRegistered = onRegistered;
    nodeCount =
        Placements.isCoded(layout)
            ? layout.getDataCount() + layout.getParityCount()
            : RegionStatus.COPY_COUNT;
    retryAtNanos = context.getNanoTime();
  }

  boolean isEmpty() {
    return standbys.isEmpty();
  }

  /** Removes an extent whose nodes are all acceptable, by preference one on this node. */
  @Nullable ExtentLocation takeExtent(Predicate<NodeStatus> isAcceptable) {
    Standby best = null;
    for (Standby standby : standbys) {
      if (standby.nodes().stream().allMatch(isAcceptable)) {
        if (standby.listNodeIds().contains(context.nodeId())) {
          best = standby;
          break;
        }
        best = best == null ? standby : best;
      }
    }
    if (best == null) {
      return null;
    }
    standbys.remove(best);
    refill();
    return best.location();
  }

  /** Drops the extents on nodes that are gone, and registers new ones where needed. */
  void refill() {
    long nowNanos = context.getNanoTime();
    if (isRegistering || nowNanos - retryAtNanos < 0 || !session.acceptsUploads()) {
      return;
    }
    region.refreshIfDue(nowNanos);
    dropMatching(standby -> !standby.nodes().stream().allMatch(NodeStatus::isLive));
    List<NodeStatus> candidates = listCandidates(nowNanos);
    if (candidates.size() < nodeCount || !region.isActive()) {
      return;
    }
    Predicate<Standby> isUsable = standby -> candidates.containsAll(standby.nodes());
    if (standbys.size() > MAX_COUNT) {
      dropMatching(isUsable.negate());
    }
    List<ExtentSpec> specs =
        planExtents(selectPeers(candidates), standbys.stream().filter(isUsable).toList());
    if (!specs.isEmpty()) {
      registerExtents(specs);
    }
  }

  void dropAll() {
    dropMatching(_ -> true);
  }

  private void dropMatching(Predicate<Standby> condition) {
    for (Standby standby : standbys.stream().filter(condition).toList()) {
      standbys.remove(standby);
      session.sealExtent(standby.location().getExtentId(), 0);
    }
  }

  /** Returns the best nodes of which there are enough for an extent. */
  private List<NodeStatus> listCandidates(long nowNanos) {
    List<NodeStatus> writable = listWritableNodes(ChunkKind.LARGE, nowNanos);
    if (writable.size() < nodeCount) {
      writable = listWritableNodes(ChunkKind.SMALL, nowNanos);
    }
    List<NodeStatus> responsive = writable.stream().filter(node -> !node.isLate()).toList();
    return responsive.size() >= nodeCount ? responsive : writable;
  }

  /** Another region's nodes are reached through relays, whose load must be spread as well. */
  private List<NodeStatus> selectPeers(List<NodeStatus> candidates) {
    return region.isLocal()
        ? PeerSelection.selectPeers(
            candidates, region.getStorageNodes(), region.getGatewayNodes(), context.nodeId())
        : candidates;
  }

  private List<NodeStatus> listWritableNodes(ChunkKind kind, long nowNanos) {
    return region.getStorageNodes().stream()
        .filter(node -> node.isWritable(kind.getMaxFillRatio(), nowNanos))
        .toList();
  }

  private List<ExtentSpec> planExtents(List<NodeStatus> candidates, List<Standby> usable) {
    Set<Integer> commonIds = new HashSet<>();
    candidates.forEach(node -> commonIds.add(node.getId()));
    usable.forEach(standby -> commonIds.retainAll(standby.listNodeIds()));
    List<ExtentSpec> specs = new ArrayList<>();
    while (true) {
      int count = usable.size() + specs.size();
      if (count >= TARGET_COUNT && commonIds.isEmpty()) {
        return specs;
      }
      List<Integer> nodeIds =
          NodeSelection.selectNodeIds(
              candidates,
              nodeCount,
              count == 0 ? Set.of() : commonIds,
              context.nodeId(),
              context.random());
      boolean excludesAnotherNode = commonIds.retainAll(nodeIds);
      if (count >= TARGET_COUNT && !excludesAnotherNode) {
        return specs;
      }
      specs.add(
          ExtentSpec.newBuilder()
              .setRegion(region.getName())
              .setLayout(layout)
              .addAllNodeIds(nodeIds)
              .build());
    }
  }

  private void registerExtents(List<ExtentSpec> specs) {
    isRegistering = true;
    session
        .registerExtents(specs)
        .whenComplete(
            (locations, failure) -> {
              isRegistering = false;
              if (failure != null) {
                retryAtNanos = context.getNanoTime() + RETRY_DELAY_NANOS;
                return;
              }
              locations.forEach(this::addStandby);
              keepConnected();
              onRegistered.run();
              refill();
            });
  }

  private void addStandby(ExtentLocation location) {
    List<NodeStatus> nodes = new ArrayList<>();
    for (Replica replica : location.getPlacement().getReplicasList()) {
      nodes.add(region.getNode(replica.getNodeId()));
    }
    standbys.add(new Standby(location, nodes));
  }

  /** Opens the connections to the extents' nodes, or extends their lifetime. */
  void keepConnected() {
    for (Standby standby : standbys) {
      for (NodeStatus node : standby.nodes()) {
        context.rpc().keepConnected(node.getId(), TrafficClass.SMALL_WRITE);
        context.rpc().keepConnected(node.getId(), TrafficClass.WRITE);
      }
    }
  }
}
