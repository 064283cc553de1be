package io.homeward.relocation.interim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FailureDomains;
import io.homeward.common.ConcurrencyLimiter;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.CreateInterimReplicaRequest;
import io.homeward.protocol.extents.CreateInterimReplicaResponse;
import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Replica;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.ExtentBackoff;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentMethods;
import io.homeward.storage.ReplicaInspection;
import io.homeward.storage.StorageClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps pending extents redundant while their shard does not answer, or is lost while a bucket
 * awaits them. It passes over this node's extents a page at a time, inspects their replicas, and
 * has other nodes of the region write the missing ones. It only adds replicas, so two nodes that
 * both repair an extent waste only space. It belongs to the RPC client's scheduler.
 */
public final class InterimRepair {
  private static final Logger LOG = LoggerFactory.getLogger(InterimRepair.class);

  /** As for the repairs of pending extents that a shard directs. */
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(5);

  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PAGE_INTERVAL = Duration.ofMillis(20);
  private static final Duration FAILED_TARGET_BACKOFF = Duration.ofSeconds(5);
  private static final CallOptions COPY_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofMinutes(5));
  private static final int PAGE_SIZE = 256;
  private static final int MAX_COPY_COUNT = 4;

  private record Copy(int targetNodeId, CompletableFuture<CreateInterimReplicaResponse> response) {}

  private final int nodeId;
  private final RpcClient rpc;
  private final Scheduler scheduler;
  private final PendingPlacements placements;
  private final ShardProbe probe;
  private final LongPredicate isLostExtentAwaited;
  private final ClusterView view;
  private final ClusterHealth health;
  private final RandomGenerator random;
  private final ConcurrencyLimiter limiter;
  private final ExtentBackoff backoff = new ExtentBackoff();
  private final Map<Long, Copy> copiesByExtentId = new TreeMap<>();
  private final Map<Integer, Long> failureNanosByNodeId = new HashMap<>();
  private final Set<Integer> runningShardIds = new HashSet<>();
  private boolean isClosed;

  public InterimRepair(
      int nodeId,
      RpcClient rpc,
      PendingPlacements placements,
      ShardProbe probe,
      LongPredicate isLostExtentAwaited,
      ClusterView view,
      ClusterHealth health,
      RandomGenerator random) {
    this.nodeId = nodeId;
    this.rpc = rpc;
    this.scheduler = rpc.getScheduler();
    this.placements = placements;
    this.probe = probe;
    this.isLostExtentAwaited = isLostExtentAwaited;
    this.view = view;
    this.health = health;
    this.random = random;
    limiter = new ConcurrencyLimiter(scheduler, MAX_COPY_COUNT);
  }

  /** Starts a pass for each shard that has none, and stops waiting for targets that have failed. */
  public void tick() {
    List.copyOf(copiesByExtentId.values()).stream()
        .filter(copy -> hasNodeFailed(copy.targetNodeId()))
        .forEach(copy -> copy.response().cancel(false));
    for (Shard shard : view.getSnapshot().getMap().getShardsList()) {
      if (runningShardIds.add(shard.getId())) {
        continuePass(shard.getId(), ExtentIds.create(shard.getId(), 0));
      }
    }
  }

  /** Starts no further copy. */
  public void close() {
    isClosed = true;
  }

  private void continuePass(int shardId, long startAfterExtentId) {
    List<Long> extentIds =
        placements.listRecords(startAfterExtentId, PAGE_SIZE).stream()
            .map(PendingPlacements::getExtentId)
            .filter(extentId -> ExtentIds.getShardId(extentId) == shardId)
            .toList();
    if (extentIds.isEmpty()
        || isClosed
        || health.isIsolated()
        || view.getSnapshot().isRemoved(nodeId)) {
      runningShardIds.remove(shardId);
      return;
    }
    List<Long> neededIds =
        view.getSnapshot().isShardLost(shardId)
            ? extentIds.stream().filter(isLostExtentAwaited::test).toList()
            : extentIds;
    probe
        .checkUnreachable(shardId)
        .thenCompose(
            isUnreachable ->
                isUnreachable ? repairPage(neededIds).thenApply(_ -> true) : completedFuture(false))
        .whenComplete(
            (isUnreachable, failure) -> {
              if (failure != null) {
                LOG.warn("The interim repair for shardId={} failed", shardId, failure);
              }
              if (failure != null || isUnreachable) {
                scheduler.schedule(PAGE_INTERVAL, () -> continuePass(shardId, extentIds.getLast()));
              } else {
                runningShardIds.remove(shardId);
              }
            });
  }

  private CompletableFuture<?> repairPage(List<Long> extentIds) {
    return exchangeRecords(listRecords(extentIds))
        .thenCompose(_ -> assessExtents(listRecords(extentIds)))
        .thenCompose(
            extents ->
                Futures.collectAll(
                    extents.stream()
                        .filter(this::needsRepair)
                        .sorted(Comparator.comparingInt(ExtentAssessment::countSpareReplicas))
                        .map(extent -> limiter.submit(() -> repairExtent(extent)))
                        .toList()));
  }

  private List<PlacementRecord> listRecords(List<Long> extentIds) {
    return extentIds.stream().flatMap(id -> placements.findRecord(id).stream()).toList();
  }

  private CompletableFuture<?> exchangeRecords(List<PlacementRecord> records) {
    Map<Integer, List<PlacementRecord>> recordsByNodeId = new TreeMap<>();
    for (PlacementRecord record : records) {
      PendingPlacements.listReplicas(record).stream()
          .map(Replica::getNodeId)
          .distinct()
          .filter(id -> id != nodeId && mayAnswer(id))
          .forEach(id -> recordsByNodeId.computeIfAbsent(id, _ -> new ArrayList<>()).add(record));
    }
    return Futures.collectAll(
        recordsByNodeId.entrySet().stream()
            .map(peer -> placements.exchangeRecords(peer.getKey(), peer.getValue()))
            .toList());
  }

  private CompletableFuture<List<ExtentAssessment>> assessExtents(List<PlacementRecord> records) {
    var inspection = new ReplicaInspection();
    for (PlacementRecord record : records) {
      PendingPlacements.listReplicas(record).stream()
          .filter(replica -> mayAnswer(replica.getNodeId()))
          .forEach(
              replica -> inspection.addReplica(PendingPlacements.getExtentId(record), replica));
    }
    return inspection
        .run(rpc, INSPECTION_TIMEOUT)
        .thenApply(
            _ ->
                records.stream()
                    .map(record -> new ExtentAssessment(record, inspection, this::hasNodeFailed))
                    .toList());
  }

  private boolean needsRepair(ExtentAssessment extent) {
    return extent.isCoordinator(nodeId)
        && extent.findMissingCodeIndex().isPresent()
        && extent.getReplicaLength() > 0
        && backoff.getRemainingNanos(extent.getExtentId(), scheduler.getNanoTime()) <= 0;
  }

  /** Adds one replica. The next pass adds a further one if the extent needs it. */
  private CompletableFuture<Void> repairExtent(ExtentAssessment extent) {
    int codeIndex = extent.findMissingCodeIndex().orElseThrow();
    Optional<Integer> targetNodeId = chooseTarget(extent, codeIndex);
    if (targetNodeId.isEmpty() || isClosed) {
      return completedFuture(null);
    }
    if (!extent.listGrowingReplicas().isEmpty()) {
      closeReplicas(extent);
      return completedFuture(null);
    }
    CreateInterimReplicaRequest request =
        CreateInterimReplicaRequest.newBuilder()
            .setRecord(extent.getRecord())
            .addAllSources(extent.listFoundReplicas())
            .setCodeIndex(codeIndex)
            .setLength(extent.getReplicaLength())
            .build();
    var copy =
        new Copy(
            targetNodeId.get(),
            rpc.call(
                    targetNodeId.get(), ExtentMethods.CREATE_INTERIM_REPLICA, request, COPY_OPTIONS)
                .copy());
    copiesByExtentId.put(extent.getExtentId(), copy);
    return copy.response()
        .exceptionally(_ -> CreateInterimReplicaResponse.getDefaultInstance())
        .thenAccept(response -> finishCopy(extent, copy.targetNodeId(), response));
  }

  /**
   * Ends the appends, so that no byte after the copied ones can be acknowledged. A young extent is
   * left open, since its first append may not have reached every node yet.
   */
  private void closeReplicas(ExtentAssessment extent) {
    if (extent.listGrowingReplicas().stream()
        .anyMatch(info -> info.getAgeMillis() >= REPAIR_DELAY.toMillis())) {
      ExtentLocation.Builder location = extent.getRecord().getLocation().toBuilder();
      location.getPlacementBuilder().clearReplicas().addAllReplicas(extent.listFoundReplicas());
      new StorageClient(rpc).seal(location.build());
    }
  }

  private void finishCopy(
      ExtentAssessment extent, int targetNodeId, CreateInterimReplicaResponse response) {
    copiesByExtentId.remove(extent.getExtentId());
    if (response.hasReplica()) {
      LOG.info(
          "nodeId={} has written an interim replica of extentId={}",
          targetNodeId,
          "%016x".formatted(extent.getExtentId()));
      placements.mergeRecord(
          extent.getRecord().toBuilder().addInterimReplicas(response.getReplica()).build());
    } else if (response.getIsExtentAtFault()) {
      backoff.recordFailure(
          extent.getExtentId(), /* isExtentAtFault= */ true, scheduler.getNanoTime());
    } else {
      failureNanosByNodeId.put(targetNodeId, scheduler.getNanoTime());
    }
  }

  /** Prefers the failure domains that the extent uses least, then nodes that need no headroom. */
  private Optional<Integer> chooseTarget(ExtentAssessment extent, int codeIndex) {
    long nowNanos = scheduler.getNanoTime();
    failureNanosByNodeId
        .values()
        .removeIf(nanos -> nowNanos - nanos > FAILED_TARGET_BACKOFF.toNanos());
    ClusterSnapshot snapshot = view.getSnapshot();
    List<Node> holders =
        extent.listWorkingNodeIds().stream().flatMap(id -> snapshot.findNode(id).stream()).toList();
    List<Node> candidates =
        new ArrayList<>(
            snapshot.getActiveNodes(
                extent.getRecord().getLocation().getRegion(), Role.ROLE_STORAGE));
    Collections.shuffle(candidates, random);
    long length = extent.getReplicaLength();
    return candidates.stream()
        .filter(node -> health.getHealth(node.getId()).isAlive())
        .filter(node -> !failureNanosByNodeId.containsKey(node.getId()))
        .filter(node -> extent.allowsTarget(node.getId(), codeIndex))
        .min(
            Comparator.comparingLong((Node node) -> FailureDomains.countInSameDomain(holders, node))
                .thenComparing(node -> health.getHealth(node.getId()).disk().freeBytes() < length))
        .map(Node::getId);
  }

  private boolean mayAnswer(int peerNodeId) {
    return !health.isDown(peerNodeId) && !view.getSnapshot().isRemoved(peerNodeId);
  }

  private boolean hasNodeFailed(int peerNodeId) {
    return health.getHealth(peerNodeId).isDownFor(REPAIR_DELAY)
        || view.getSnapshot().isRemoved(peerNodeId);
  }
}
