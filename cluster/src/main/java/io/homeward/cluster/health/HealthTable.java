package io.homeward.cluster.health;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.Listeners;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.NodeReport;
import io.homeward.protocol.cluster.RegionReport;
import io.homeward.protocol.cluster.ResourceDelay;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns region reports into the health that any thread can read. One thread writes. */
public final class HealthTable implements ClusterHealth {
  static final Duration ROUND_PERIOD = Duration.ofMillis(500);

  /** A node is down after this many silent rounds. */
  static final int DOWN_ROUND_COUNT = 6;

  private static final Logger LOG = LoggerFactory.getLogger(HealthTable.class);

  private record Entry(
      NodeHealth health,
      List<Integer> ledGroupIds,
      int leaderRequestRate,
      List<ResourceDelay> delays,
      Map<Integer, Integer> failureSecondsByGroupId) {}

  private final String ownRegion;
  private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();
  private final Map<String, RegionReport> reports = new ConcurrentHashMap<>();
  private final Set<String> reachableRegions = ConcurrentHashMap.newKeySet();
  private final Set<String> silentRegions = ConcurrentHashMap.newKeySet();
  private final Set<Integer> fullIndexNodeIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Duration> outageDurations = new ConcurrentHashMap<>();
  private final Listeners<Integer> listeners = new Listeners<>();

  public HealthTable(String ownRegion) {
    this.ownRegion = ownRegion;
  }

  @Override
  public NodeHealth getHealth(int nodeId) {
    Entry entry = entries.get(nodeId);
    return entry == null ? NodeHealth.UNKNOWN : entry.health();
  }

  @Override
  public boolean mayHaveFullIndex() {
    return !fullIndexNodeIds.isEmpty();
  }

  /** Returns the consensus groups that a live node led at its last heartbeat. */
  public List<Integer> getLedGroupIds(int nodeId) {
    Entry entry = entries.get(nodeId);
    return entry == null || !entry.health().isAlive() ? List.of() : entry.ledGroupIds();
  }

  /** Returns the work of a live node's shard leaders, in small requests per second. */
  public int getLeaderRequestRate(int nodeId) {
    Entry entry = entries.get(nodeId);
    return entry == null || !entry.health().isAlive() ? 0 : entry.leaderRequestRate();
  }

  /** Returns what a live node's {@link SlownessDetector} had measured at its last heartbeat. */
  public List<ResourceDelay> getDelays(int nodeId) {
    Entry entry = entries.get(nodeId);
    return entry == null || !entry.health().isAlive() ? List.of() : entry.delays();
  }

  /** Returns whether the node is alive, and no disk has recently failed one of its replicas. */
  public boolean canHostReplicas(int nodeId) {
    Entry entry = entries.get(nodeId);
    return entry != null && entry.health().isAlive() && entry.failureSecondsByGroupId().isEmpty();
  }

  /** Returns whether the replica's node has been down, or its disk unusable, for that long. */
  public boolean isReplicaAbsentFor(int nodeId, int groupId, Duration duration) {
    Entry entry = entries.get(nodeId);
    if (entry == null || !entry.health().isAlive()) {
      return getHealth(nodeId).isDownFor(duration);
    }
    Integer seconds = entry.failureSecondsByGroupId().get(groupId);
    return seconds != null && Duration.ofSeconds(seconds).compareTo(duration) >= 0;
  }

  @Override
  public boolean isRegionReachable(String region) {
    return region.equals(ownRegion) || reachableRegions.contains(region);
  }

  @Override
  public boolean isRegionSilent(String region) {
    return silentRegions.contains(region) || !isRegionReachable(region);
  }

  /** Returns whether no report from {@code region} has arrived for at least {@code duration}. */
  public boolean isRegionUnreachableFor(String region, Duration duration) {
    return !isRegionReachable(region)
        && outageDurations.getOrDefault(region, Duration.ZERO).compareTo(duration) >= 0;
  }

  @Override
  public boolean isIsolated() {
    RegionReport report = reports.get(ownRegion);
    return report != null && report.getIsIsolated();
  }

  @Override
  public Optional<Duration> findRoundTripTime(String region) {
    return Optional.ofNullable(reports.get(region))
        .map(report -> Duration.ofNanos(report.getRoundTripMicros() * 1000));
  }

  @Override
  public Cancellable addListener(Scheduler scheduler, IntConsumer listener) {
    return listeners.add(scheduler, listener::accept);
  }

  void publishReport(RegionReport report) {
    RegionReport previous = reports.put(report.getRegion(), report);
    if (reachableRegions.add(report.getRegion()) && previous != null) {
      LOG.info("region={} is reachable again", report.getRegion());
    }
    Set<Integer> nodeIds = new HashSet<>();
    for (NodeReport node : report.getNodesList()) {
      nodeIds.add(node.getNodeId());
      publishNode(node, getLiveness(node, report.getIsIsolated()));
    }
    if (previous != null) {
      previous.getNodesList().stream()
          .filter(node -> !nodeIds.contains(node.getNodeId()))
          .forEach(node -> publishNode(node, Liveness.UNKNOWN));
    }
  }

  /** Returns whether this board, too, takes every node that {@code partial} omits for healthy. */
  boolean agreesWithOmissions(RegionReport partial) {
    RegionReport previous = reports.get(partial.getRegion());
    Set<Integer> listedNodeIds = PartialReports.getNodeIds(partial.getNodesList());
    return previous != null
        && reachableRegions.contains(partial.getRegion())
        && previous.getNodesList().stream()
            .filter(node -> !listedNodeIds.contains(node.getNodeId()))
            .map(NodeReport::getNodeId)
            .allMatch(nodeId -> canHostReplicas(nodeId) && !getHealth(nodeId).disk().isIndexFull());
  }

  /** Requires {@link #agreesWithOmissions}. */
  void publishPartialReport(RegionReport partial) {
    partial.getNodesList().forEach(node -> publishNode(node, getLiveness(node, false)));
    reports.computeIfPresent(
        partial.getRegion(),
        (_, previous) ->
            previous.toBuilder().setRoundTripMicros(partial.getRoundTripMicros()).build());
  }

  void publishSilence(String region, boolean isSilent) {
    if (isSilent) {
      silentRegions.add(region);
    } else {
      silentRegions.remove(region);
    }
  }

  void publishUnreachable(String region, int silentRoundCount) {
    outageDurations.put(region, ROUND_PERIOD.multipliedBy(silentRoundCount));
    RegionReport last = reports.get(region);
    if (reachableRegions.remove(region) && last != null) {
      LOG.warn("region={} is unreachable", region);
      last.getNodesList().forEach(node -> publishNode(node, Liveness.UNKNOWN));
    }
  }

  static boolean isSilent(NodeReport node) {
    return node.getSilentRoundCount() >= DOWN_ROUND_COUNT;
  }

  /** The author's own entry is the only one without silence in an isolated report. */
  private static Liveness getLiveness(NodeReport node, boolean isIsolated) {
    if (isSilent(node)) {
      return isIsolated ? Liveness.UNKNOWN : Liveness.DOWN;
    }
    boolean isCurrent = !isIsolated || node.getSilentRoundCount() == 0;
    return node.getBootId() != 0 && isCurrent ? Liveness.ALIVE : Liveness.UNKNOWN;
  }

  private void publishNode(NodeReport node, Liveness liveness) {
    NodeHealth previous = getHealth(node.getNodeId());
    var health =
        new NodeHealth(
            liveness,
            node.getBootId(),
            liveness == Liveness.DOWN
                ? ROUND_PERIOD.multipliedBy(node.getSilentRoundCount())
                : Duration.ZERO,
            new DiskUsage(
                node.getCapacityBytes(),
                node.getFreeBytes(),
                node.getStoredBytes(),
                node.getIsIndexFull(),
                node.getIsStorageFailed(),
                List.of()));
    if (node.getIsIndexFull()) {
      fullIndexNodeIds.add(node.getNodeId());
    } else {
      fullIndexNodeIds.remove(node.getNodeId());
    }
    entries.put(
        node.getNodeId(),
        new Entry(
            health,
            node.getLedGroupIdsList(),
            node.getLeaderRequestRate(),
            node.getDelaysList(),
            node.getFailureSecondsByGroupIdMap()));
    if (previous.liveness() != liveness || previous.bootId() != health.bootId()) {
      if (previous.isAlive() && liveness == Liveness.DOWN) {
        LOG.warn("nodeId={} is down", node.getNodeId());
      }
      listeners.publish(node.getNodeId());
    }
  }
}
