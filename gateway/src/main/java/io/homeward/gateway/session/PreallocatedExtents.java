package io.homeward.gateway.session;

import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.placement.NodeLatency;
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
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Extents of one region and layout that are registered but unwritten, so that no upload waits for a
 * registration. Where the region has spare nodes, each node is missing from at least one of them.
 */
final class PreallocatedExtents {
  private static final int TARGET_COUNT = 6;
  private static final int MAX_COUNT = 3 * TARGET_COUNT;
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private static final long MIN_REFILL_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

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
  private long refillDueNanos;

  PreallocatedExtents(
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
    refillDueNanos = retryAtNanos;
  }

  boolean isEmpty() {
    return standbys.isEmpty();
  }

  /** Removes the fastest extent whose nodes and expected latency are acceptable. */
  @Nullable ExtentLocation takeExtent(
      Predicate<List<NodeStatus>> isAcceptable, LongPredicate isLatencyAcceptable, long nowNanos) {
    Standby best = null;
    long bestNanos = Long.MAX_VALUE;
    for (Standby preallocated : standbys) {
      long latencyNanos = NodeStatus.getExpectedLatencyNanos(preallocated.nodes(), nowNanos);
      if (latencyNanos < bestNanos
          && isLatencyAcceptable.test(latencyNanos)
          && isAcceptable.test(preallocated.nodes())) {
        best = preallocated;
        bestNanos = latencyNanos;
      }
    }
    if (best == null) {
      return null;
    }
    standbys.remove(best);
    refill();
    return best.location();
  }

  /** Returns the least expected latency of an extent without {@code node}, or an hour. */
  long getLeastLatencyWithout(NodeStatus node, long nowNanos) {
    long leastNanos = Duration.ofHours(1).toNanos();
    for (Standby preallocated : standbys) {
      if (!preallocated.nodes().contains(node)) {
        leastNanos =
            Math.min(
                leastNanos, NodeStatus.getExpectedLatencyNanos(preallocated.nodes(), nowNanos));
      }
    }
    return leastNanos;
  }

  /** While nodes are late every chunk calls this, and planning costs as much as an upload. */
  void refillIfDue(long nowNanos) {
    if (nowNanos - refillDueNanos >= 0) {
      refillDueNanos = nowNanos + MIN_REFILL_INTERVAL_NANOS;
      refill();
    }
  }

  /** Drops the extents on nodes that are gone, and registers new ones where needed. */
  void refill() {
    long nowNanos = context.getNanoTime();
    if (isRegistering || nowNanos - retryAtNanos < 0 || !session.acceptsUploads()) {
      return;
    }
    region.refreshIfDue(nowNanos);
    dropMatching(preallocated -> !preallocated.nodes().stream().allMatch(NodeStatus::isLive));
    List<NodeStatus> candidates = listCandidates(nowNanos);
    if (candidates.size() < nodeCount || !region.isActive()) {
      return;
    }
    Predicate<Standby> isUsable = preallocated -> candidates.containsAll(preallocated.nodes());
    if (standbys.size() > MAX_COUNT) {
      dropMatching(isUsable.negate());
    }
    if (standbys.size() > MAX_COUNT) {
      // The oldest have been passed over most often.
      dropMatching(List.copyOf(standbys.subList(0, TARGET_COUNT))::contains);
    }
    List<ExtentSpec> specs =
        planExtents(selectPeers(candidates), standbys.stream().filter(isUsable).toList(), nowNanos);
    if (!specs.isEmpty()) {
      registerExtents(specs);
    }
  }

  void dropAll() {
    dropMatching(_ -> true);
  }

  private void dropMatching(Predicate<Standby> condition) {
    for (Standby preallocated : standbys.stream().filter(condition).toList()) {
      standbys.remove(preallocated);
      session.sealExtent(
          preallocated.location().getExtentId(), /* length= */ 0, /* discardedTailBytes= */ 0);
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

  private List<ExtentSpec> planExtents(
      List<NodeStatus> candidates, List<Standby> usable, long nowNanos) {
    Set<Integer> commonIds = new HashSet<>();
    candidates.forEach(node -> commonIds.add(node.getId()));
    usable.forEach(preallocated -> commonIds.retainAll(preallocated.listNodeIds()));
    List<ExtentSpec> specs = new ArrayList<>();
    while (usable.size() + specs.size() < TARGET_COUNT || !commonIds.isEmpty()) {
      int count = usable.size() + specs.size();
      List<Integer> nodeIds =
          selectNodeIds(candidates, count == 0 ? Set.of() : commonIds, nowNanos);
      boolean excludesAnotherNode = commonIds.retainAll(nodeIds);
      if (count >= TARGET_COUNT && !excludesAnotherNode) {
        break;
      }
      specs.add(createSpec(nodeIds));
    }
    return specs.isEmpty() ? planFasterExtent(candidates, usable, nowNanos) : specs;
  }

  /** Extents on slow nodes are never taken, so in time they would be the only ones. */
  private List<ExtentSpec> planFasterExtent(
      List<NodeStatus> candidates, List<Standby> usable, long nowNanos) {
    long bestNanos =
        usable.stream()
            .mapToLong(preallocated -> getMeanLatencyNanos(preallocated.listNodeIds(), nowNanos))
            .min()
            .orElseThrow();
    if (!NodeLatency.isSignificantlySlower(bestNanos, NodeLatency.MIN_NANOS)) {
      return List.of();
    }
    List<Integer> nodeIds = selectNodeIds(candidates, Set.of(), nowNanos);
    return NodeLatency.isSignificantlySlower(bestNanos, getMeanLatencyNanos(nodeIds, nowNanos))
        ? List.of(createSpec(nodeIds))
        : List.of();
  }

  private long getMeanLatencyNanos(List<Integer> nodeIds, long nowNanos) {
    return nodeIds.stream()
        .mapToLong(id -> region.getNode(id).getLatency().getMeanNanos(nowNanos))
        .max()
        .orElseThrow();
  }

  private List<Integer> selectNodeIds(
      List<NodeStatus> candidates, Set<Integer> avoidedIds, long nowNanos) {
    return NodeSelection.selectNodeIds(
        candidates, nodeCount, avoidedIds, context.nodeId(), context.random(), nowNanos);
  }

  private ExtentSpec createSpec(List<Integer> nodeIds) {
    return ExtentSpec.newBuilder()
        .setRegion(region.getName())
        .setLayout(layout)
        .addAllNodeIds(nodeIds)
        .setIsEncrypted(context.keys().writesOnlyCiphertext())
        .build();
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
    for (Standby preallocated : standbys) {
      for (NodeStatus node : preallocated.nodes()) {
        context.rpc().keepConnected(node.getId(), TrafficClass.SMALL_WRITE);
        context.rpc().keepConnected(node.getId(), TrafficClass.WRITE);
      }
    }
  }
}
