package io.homeward.shard.leader.placement;

import static io.homeward.shard.api.ExtentRows.TOLERATED_FAILURE_COUNT;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.ReplicaSpread;
import io.homeward.shard.leader.catalog.CatalogLog;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.catalog.NodeStates;
import io.homeward.storage.HeadroomShare;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Chooses the layout of home extents, and the nodes of new replicas. */
public final class PlacementPolicy {
  /** Nodes that an extent leaves unused, so that it can be repaired after two losses. */
  private static final int SPARE_NODE_COUNT = 2;

  private static final int MIN_DATA_COUNT = 2;
  private static final int MAX_DATA_COUNT = 6;

  /** From this many nodes on, failures overlap often enough to pay for a third parity replica. */
  private static final int LARGE_REGION_NODE_COUNT = 16;

  private static final int LARGE_REGION_DATA_COUNT = 10;
  private static final int LARGE_REGION_PARITY_COUNT = 3;

  private static final Duration FAILED_TARGET_BACKOFF = Duration.ofSeconds(2);

  private record Candidate(int nodeId, String domain, double sortKey) {}

  private final LeaderEnvironment environment;
  private final NodeStates nodes;
  private final String homeRegion;

  private record FailedWrite(int nodeId, HeadroomShare share) {}

  /** Rebalancing is planned on another thread. */
  private final Map<FailedWrite, Long> failureNanosByWrite = new ConcurrentHashMap<>();

  public PlacementPolicy(LeaderEnvironment environment, String homeRegion) {
    this.environment = environment;
    this.nodes = new NodeStates(environment.view(), environment.health());
    this.homeRegion = homeRegion;
  }

  /** Returns the size from which home extents are coded, or 0 if none are. */
  public long getMinCodedBytes() {
    int requiredNodeCount = MIN_DATA_COUNT + TOLERATED_FAILURE_COUNT + SPARE_NODE_COUNT;
    return listHomeNodes().size() >= requiredNodeCount ? environment.settings().minCodedBytes() : 0;
  }

  /** Returns the data count of a large home extent's code. */
  public int getHomeDataCount() {
    return chooseLayout(getMinCodedBytes(), Integer.MAX_VALUE).getDataCount();
  }

  /** Returns how many of {@code candidates} one code may use, given their failure domains. */
  int countUsableNodes(List<Node> candidates) {
    return ReplicaSpread.getMaxWidth(candidates, getParityCount());
  }

  private int getParityCount() {
    return isLargeRegion() ? LARGE_REGION_PARITY_COUNT : TOLERATED_FAILURE_COUNT;
  }

  private boolean isLargeRegion() {
    return listHomeNodes().size() >= LARGE_REGION_NODE_COUNT;
  }

  /** Returns the widest layout that suits the home region and fits on {@code availableCount}. */
  Layout chooseLayout(long bytes, int availableCount) {
    long minCodedBytes = getMinCodedBytes();
    return minCodedBytes == 0 || bytes < minCodedBytes
        ? Placements.REPLICATED
        : chooseCode(bytes, availableCount);
  }

  /**
   * Like {@link #chooseLayout}, but also codes {@code bytes} below {@code min_coded_bytes}, and in
   * a region without spare nodes.
   */
  Layout chooseCode(long bytes, int availableCount) {
    List<Node> homeNodes = listHomeNodes();
    int parityCount = getParityCount();
    int maxWidth = Math.max(homeNodes.size() - SPARE_NODE_COUNT, MIN_DATA_COUNT + parityCount);
    int width = Ints.min(maxWidth, availableCount, countUsableNodes(homeNodes));
    int dataCount =
        Math.min(width - parityCount, isLargeRegion() ? LARGE_REGION_DATA_COUNT : MAX_DATA_COUNT);
    return dataCount < MIN_DATA_COUNT
        ? Placements.REPLICATED
        : Placements.createRelocatedLayout(dataCount, parityCount, bytes);
  }

  /** Returns the replicas of a new placement, without their ids. */
  static List<Replica> createTargets(Layout layout, List<Integer> nodeIds) {
    return IntStream.range(0, nodeIds.size())
        .mapToObj(
            i ->
                Replica.newBuilder()
                    .setNodeId(nodeIds.get(i))
                    .setCodeIndex(Placements.isCoded(layout) ? i : 0)
                    .build())
        .toList();
  }

  static int getReplicaCount(Layout layout) {
    return Placements.isCoded(layout)
        ? layout.getDataCount() + layout.getParityCount()
        : 1 + TOLERATED_FAILURE_COUNT;
  }

  /**
   * Returns the working nodes with {@code requiredBytes} free that have not just failed a write.
   */
  List<Node> listCandidates(String region, long requiredBytes) {
    return nodes.listWorkingNodes(region).stream()
        .filter(node -> !hasJustFailed(node.getId(), HeadroomShare.NONE))
        .filter(node -> getDisk(node).freeBytes() >= requiredBytes)
        .toList();
  }

  /**
   * Chooses {@code count} of {@code candidates} at random, weighted so that all disks fill at one
   * pace, within the limits of {@link #chooseLowestNodes}.
   *
   * @param workerNodeId is chosen if its disk is no fuller than average, which saves a transfer
   */
  List<Integer> chooseNodes(
      List<Node> candidates, int count, Collection<Integer> keptNodeIds, int workerNodeId) {
    double meanFreeRatio = candidates.stream().mapToDouble(this::getFreeRatio).average().orElse(0);
    // Sorting by an exponential variate over the weight samples without replacement.
    return chooseLowestNodes(
        candidates,
        count,
        keptNodeIds,
        node ->
            node.getId() == workerNodeId && getFreeRatio(node) >= meanFreeRatio
                ? 0
                : environment.random().nextExponential() / getWeight(node));
  }

  /** Returns whether {@code bytes} in {@code layout} fit on {@code candidates} without headroom. */
  boolean hasRoom(List<Node> candidates, Layout layout, long bytes) {
    long requiredBytes = Placements.getReplicaLength(layout, bytes);
    return candidates.stream().filter(node -> hasRoom(node.getId(), requiredBytes)).count()
        >= getReplicaCount(layout);
  }

  boolean hasRoom(int nodeId, long requiredBytes) {
    return environment.health().getHealth(nodeId).disk().freeBytes() >= requiredBytes;
  }

  HeadroomWindow createHeadroomWindow(CatalogLog log) {
    return new HeadroomWindow(environment, log);
  }

  /**
   * Like {@link #chooseNodes}, for replicas that may need the headroom. After the nodes with room
   * come {@code holderNodeIds}, whose old replicas will be retired.
   */
  List<Integer> chooseCompactionNodes(
      List<Node> candidates,
      Layout layout,
      long bytes,
      List<Integer> holderNodeIds,
      int workerNodeId) {
    int count = getReplicaCount(layout);
    long requiredBytes = Placements.getReplicaLength(layout, bytes);
    if (hasRoom(candidates, layout, bytes)) {
      return chooseNodes(candidates, count, List.of(), workerNodeId);
    }
    return chooseLowestNodes(
        candidates,
        count,
        List.of(),
        node -> {
          int rank =
              getDisk(node).freeBytes() >= requiredBytes
                  ? 0
                  : holderNodeIds.contains(node.getId()) ? 1 : 2;
          return rank + environment.random().nextDouble();
        });
  }

  /**
   * Chooses {@code count} of {@code candidates}: first from the failure domains with the fewest of
   * the extent's replicas, and among those by the lowest sort key.
   *
   * @param keptNodeIds the nodes of the replicas that stay
   */
  List<Integer> chooseLowestNodes(
      List<Node> candidates,
      int count,
      Collection<Integer> keptNodeIds,
      ToDoubleFunction<Node> getSortKey) {
    ClusterSnapshot snapshot = environment.view().getSnapshot();
    Multiset<String> usedDomains = HashMultiset.create();
    for (int nodeId : keptNodeIds) {
      snapshot.findNode(nodeId).map(ClusterSnapshot::getFailureDomain).ifPresent(usedDomains::add);
    }
    List<Candidate> remaining = new ArrayList<>();
    for (Node node : candidates) {
      String domain = ClusterSnapshot.getFailureDomain(node);
      remaining.add(new Candidate(node.getId(), domain, getSortKey.applyAsDouble(node)));
    }
    List<Integer> chosen = new ArrayList<>();
    while (chosen.size() < count) {
      Candidate best =
          remaining.stream()
              .min(
                  Comparator.comparingInt((Candidate each) -> usedDomains.count(each.domain()))
                      .thenComparingDouble(Candidate::sortKey))
              .orElseThrow();
      remaining.remove(best);
      usedDomains.add(best.domain());
      chosen.add(best.nodeId());
    }
    return chosen;
  }

  /** A node that was too full for a write with {@code share} may still take one with a larger. */
  public void recordFailedTarget(int nodeId, HeadroomShare share) {
    for (HeadroomShare smaller : EnumSet.range(HeadroomShare.NONE, share)) {
      failureNanosByWrite.put(new FailedWrite(nodeId, smaller), environment.getNanoTime());
    }
  }

  /** Returns whether the node has just failed a write with at least {@code share}. */
  boolean hasJustFailed(int nodeId, HeadroomShare share) {
    Long failureNanos = failureNanosByWrite.get(new FailedWrite(nodeId, share));
    return failureNanos != null
        && environment.getNanoTime() - failureNanos <= FAILED_TARGET_BACKOFF.toNanos();
  }

  boolean isHomeRegion(String region) {
    return region.equals(homeRegion);
  }

  private double getFreeRatio(Node node) {
    DiskUsage disk = getDisk(node);
    return (double) disk.freeBytes() / Math.max(1, disk.capacityBytes());
  }

  private double getWeight(Node node) {
    return 1.0 + getDisk(node).freeBytes();
  }

  private DiskUsage getDisk(Node node) {
    return environment.health().getHealth(node.getId()).disk();
  }

  private List<Node> listHomeNodes() {
    return environment.view().getSnapshot().getActiveNodes(homeRegion, Role.ROLE_STORAGE);
  }
}
