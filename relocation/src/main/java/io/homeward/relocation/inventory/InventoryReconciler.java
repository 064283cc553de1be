package io.homeward.relocation.inventory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.UnexpectedFailures;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.erasure.EraseReplicasResponse;
import io.homeward.protocol.extents.ReplicaReference;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.relocation.interim.InterimReplicas;
import io.homeward.relocation.interim.PendingPlacements;
import io.homeward.relocation.inventory.ReplicaComparison.Findings;
import io.homeward.relocation.placement.PlacementRecords;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.ShardRouter;
import io.homeward.storage.StorageClient;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's disk and the index in agreement: deletes retired replicas, and reports missing,
 * short and corrupt ones for repair.
 *
 * <p>It compares with each shard at start, when the disk may be empty or old, and again at growing
 * intervals, which covers the extents that were open or being copied at that time. The longest
 * interval grows with the number of nodes and replicas, so that a shard's load stays constant.
 */
public final class InventoryReconciler {
  public static final String UNCHECKED_GAUGE_NAME = "homeward.inventory.unchecked.shards";
  private static final Logger LOG = LoggerFactory.getLogger(InventoryReconciler.class);
  private static final Duration FIRST_INTERVAL = Duration.ofSeconds(4);
  private static final Duration MIN_STEADY_INTERVAL = Duration.ofSeconds(15);
  private static final Duration INTERVAL_PER_NODE = Duration.ofMillis(200);

  /** Multiplied by the node count, this limits a shard to 1,000 references a second. */
  private static final Duration INTERVAL_PER_REFERENCE = Duration.ofMillis(1);

  private static final Duration PAGE_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_CORRUPT_REPLICAS_PER_REPORT = 128;

  /** The schedule of the comparisons with one shard. */
  private static final class ShardSchedule {
    long dueNanos;
    long intervalNanos = FIRST_INTERVAL.toNanos();
    long referenceCount;
    boolean isRunning;

    /** The retired replicas that the last successful comparison has not deleted. */
    long keptReplicaCount;

    /** When the last successful comparison began, or null. */
    @Nullable Long checkedNanos;

    ShardSchedule(long dueNanos) {
      this.dueNanos = dueNanos;
    }
  }

  private final int nodeId;
  private final Scheduler scheduler;
  private final StorageClient storage;
  private final ShardRouter router;
  private final PlacementRecords placements;
  private final PendingPlacements pendingPlacements;
  private final InterimReplicas interimReplicas;
  private final ExtentCatalogClient catalog;
  private final ClusterView view;
  private final RandomGenerator random;
  private final MeterRegistry registry;
  private final Map<Integer, ShardSchedule> schedulesByShardId = new HashMap<>();
  private final Set<Integer> checkedShardIds = ConcurrentHashMap.newKeySet();
  private Set<ReplicaKey> reportedCorruptKeys = Set.of();

  public InventoryReconciler(
      int nodeId,
      RpcClient rpc,
      ShardRouter router,
      PlacementRecords placements,
      PendingPlacements pendingPlacements,
      InterimReplicas interimReplicas,
      ClusterView view,
      RandomGenerator random,
      MeterRegistry registry) {
    this.nodeId = nodeId;
    this.scheduler = rpc.getScheduler();
    this.storage = new StorageClient(rpc);
    this.router = router;
    this.placements = placements;
    this.pendingPlacements = pendingPlacements;
    this.interimReplicas = interimReplicas;
    this.catalog = new ExtentCatalogClient(router, view, random);
    this.view = view;
    this.random = random;
    this.registry = registry;
    Gauge.builder(UNCHECKED_GAUGE_NAME, this::countUncheckedShards)
        .description("Shards with which this node has not compared its replicas since its start")
        .register(registry);
  }

  private long countUncheckedShards() {
    return view.getSnapshot().getShards().stream()
        .filter(shard -> !checkedShardIds.contains(shard.getId()))
        .count();
  }

  /** Starts the comparisons that are due, and reports newly found corruption. */
  public void tick() {
    ClusterSnapshot snapshot = view.getSnapshot();
    // A removed node keeps its files: they may be the last trace of a lost region's bytes.
    if (snapshot
        .findNode(nodeId)
        .filter(n -> n.getState() != NodeState.NODE_STATE_REMOVED)
        .isEmpty()) {
      return;
    }
    reportCorruptReplicas();
    long nowNanos = scheduler.getNanoTime();
    for (Shard shard : snapshot.getShards()) {
      ShardSchedule schedule =
          schedulesByShardId.computeIfAbsent(shard.getId(), _ -> new ShardSchedule(nowNanos));
      if (!schedule.isRunning && interimReplicas.takeInventoryRequest(shard.getId())) {
        schedule.dueNanos = nowNanos;
        schedule.intervalNanos = FIRST_INTERVAL.toNanos();
      }
      if (!schedule.isRunning && schedule.dueNanos - nowNanos <= 0) {
        reconcile(shard.getId(), schedule);
      }
    }
  }

  /**
   * Hastens the comparisons with the shards that have had none within {@code age}, or of which this
   * node keeps retired replicas.
   */
  public EraseReplicasResponse.Builder requestComparisons(Duration age) {
    long nowNanos = scheduler.getNanoTime();
    int uncheckedCount = 0;
    long referenceCount = 0;
    long keptReplicaCount = 0;
    for (Shard shard : view.getSnapshot().getShards()) {
      ShardSchedule schedule =
          schedulesByShardId.computeIfAbsent(shard.getId(), _ -> new ShardSchedule(nowNanos));
      if (schedule.checkedNanos == null || nowNanos - schedule.checkedNanos > age.toNanos()) {
        schedule.dueNanos = nowNanos;
        uncheckedCount++;
        referenceCount += schedule.referenceCount;
      } else if (schedule.keptReplicaCount > 0) {
        schedule.dueNanos = nowNanos;
        keptReplicaCount += schedule.keptReplicaCount;
      }
    }
    return EraseReplicasResponse.newBuilder()
        .setUncheckedShardCount(uncheckedCount)
        .setUncatalogedReplicaCount(keptReplicaCount)
        .setProgress(referenceCount);
  }

  private void reconcile(int shardId, ShardSchedule schedule) {
    long startNanos = scheduler.getNanoTime();
    schedule.isRunning = true;
    schedule.referenceCount = 0;
    Set<ReplicaKey> keptKeys = new HashSet<>();
    var awaited = new AwaitedReplicas(router, catalog, view.getSnapshot(), shardId);
    new ReplicaComparison(storage, router, nodeId, shardId, /* verifiesBlocks= */ false)
        .run(
            findings -> {
              schedule.referenceCount += findings.referenceCount();
              findings.pendingPlacements().forEach(pendingPlacements::refreshRecord);
              return listNeededKeys(findings.unresolvedKeys())
                  .thenCombine(awaited.selectKeys(findings.unresolvedKeys()), Sets::union)
                  .thenCompose(
                      neededKeys -> {
                        findings.retired().stream()
                            .map(ReplicaInfo::getKey)
                            .filter(neededKeys::contains)
                            .forEach(keptKeys::add);
                        return applyFindings(findings, neededKeys);
                      });
            })
        .whenComplete(
            (_, failure) -> {
              schedule.isRunning = false;
              if (failure == null) {
                checkedShardIds.add(shardId);
                schedule.checkedNanos = startNanos;
                schedule.keptReplicaCount = keptKeys.size();
                scheduleNext(schedule);
              } else {
                UnexpectedFailures.report(failure);
                LOG.debug("The inventory of shardId={} will be retried", shardId, failure);
              }
            });
  }

  private void scheduleNext(ShardSchedule schedule) {
    long nanosPerNode =
        INTERVAL_PER_NODE.toNanos() + INTERVAL_PER_REFERENCE.toNanos() * schedule.referenceCount;
    long steadyNanos =
        Math.max(
            MIN_STEADY_INTERVAL.toNanos(), nanosPerNode * view.getSnapshot().getNodes().size());
    schedule.dueNanos =
        scheduler.getNanoTime()
            + random.nextLong(schedule.intervalNanos / 2, schedule.intervalNanos);
    schedule.intervalNanos = Math.min(steadyNanos, 2 * schedule.intervalNanos);
  }

  /** Returns those of {@code keys} that may restore a lost swap, or whose offer has failed. */
  private CompletableFuture<Set<ReplicaKey>> listNeededKeys(List<ReplicaKey> keys) {
    Set<ReplicaKey> neededKeys = new HashSet<>(keys);
    return Futures.collectAll(
            keys.stream()
                .map(
                    key ->
                        placements
                            .offerReplica(key)
                            .thenAccept(
                                isNeeded -> {
                                  if (!isNeeded) {
                                    neededKeys.remove(key);
                                  }
                                }))
                .toList())
        .handle((_, _) -> neededKeys);
  }

  private CompletableFuture<Void> applyFindings(Findings findings, Set<ReplicaKey> neededKeys) {
    List<ReplicaKey> retired =
        findings.retired().stream()
            .map(ReplicaInfo::getKey)
            .filter(key -> !neededKeys.contains(key))
            .toList();
    List<ReplicaKey> damaged =
        findings.defective().stream()
            .filter(reference -> !reference.getIsDamaged())
            .map(ReplicaReference::getKey)
            .toList();
    Counter.builder("homeward.inventory.deleted.replicas")
        .description("Retired replicas that the inventory deleted")
        .register(registry)
        .increment(retired.size());
    CompletableFuture<Void> deleted =
        retired.isEmpty() ? completedFuture(null) : storage.deleteReplicas(nodeId, retired);
    return deleted
        .thenCompose(_ -> reportDamage(damaged))
        .thenCompose(_ -> catalog.reportTails(findings.tailExtentIds()))
        .thenCompose(_ -> interimReplicas.offerReplicas(findings.interimKeys()))
        .thenCompose(_ -> Futures.sleep(scheduler, PAGE_INTERVAL));
  }

  private void reportCorruptReplicas() {
    var request =
        ListReplicasRequest.newBuilder()
            .setOnlyCorrupt(true)
            .setLimit(MAX_CORRUPT_REPLICAS_PER_REPORT);
    storage
        .listReplicas(nodeId, request.build())
        .thenAccept(
            response -> {
              List<ReplicaKey> keys =
                  response.getReplicasList().stream().map(ReplicaInfo::getKey).toList();
              reportDamage(keys.stream().filter(key -> !reportedCorruptKeys.contains(key)).toList())
                  .thenRun(() -> reportedCorruptKeys = Set.copyOf(keys));
            });
  }

  private CompletableFuture<Void> reportDamage(List<ReplicaKey> keys) {
    if (!keys.isEmpty()) {
      LOG.warn("Reporting replicaCount={} missing, short or corrupt replicas", keys.size());
      Counter.builder("homeward.inventory.damaged.replicas")
          .description("Replicas that the inventory found missing or damaged")
          .register(registry)
          .increment(keys.size());
    }
    return catalog.reportDamage(keys);
  }
}
