package io.homeward.relocation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.relocation.ReplicationStatus.Backlog;
import io.homeward.relocation.ReplicationStatus.Totals;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.client.standby.AwaitedCopies;
import io.homeward.shard.client.standby.AwaitedQueue;
import io.homeward.shard.client.standby.AwaitedScan;
import io.homeward.shard.client.standby.FragmentCopies;
import io.homeward.shard.client.standby.FragmentCopies.Availability;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Adds to one {@link ReplicationStatus} the awaited bytes that no catalog counts, because their
 * home is lost or has released them. The scan is limited in time. If it does not finish, the counts
 * are lower bounds, and the backlog of each region that may hold such bytes is unknown.
 */
final class UncatalogedBytes {
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(3);
  private static final CallOptions LIST_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(1));

  private final RpcClient rpc;
  private final ClusterSnapshot snapshot;
  private final AwaitedScan scan;

  /** Whether the scan has reached the end of every queue. */
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  private final Map<String, Backlog> backlogsByRegion = new TreeMap<>();
  private final Set<String> unknownRegions = new HashSet<>();
  private final Set<Long> pendingExtentIds = new HashSet<>();
  private final Set<Long> underReplicatedExtentIds = new HashSet<>();
  private final Set<Long> unavailableExtentIds = new HashSet<>();
  private final Set<Long> lostExtentIds = new HashSet<>();

  UncatalogedBytes(RpcClient rpc, ClusterSnapshot snapshot, AwaitedScan scan) {
    this.rpc = rpc;
    this.snapshot = snapshot;
    this.scan = scan;
  }

  /** Never fails. */
  CompletableFuture<UncatalogedBytes> collect() {
    boolean hasLostShards = !snapshot.getLostShards().isEmpty();
    List<AwaitedQueue> queues =
        AwaitedQueue.listServingQueues(snapshot, /* removedNodeIds= */ Set.of()).stream()
            .filter(queue -> hasLostShards || !Standbys.hasStandby(queue.primary()))
            .toList();
    if (queues.isEmpty()) {
      return completedFuture(this);
    }
    Cancellable timer = rpc.getScheduler().schedule(SCAN_TIMEOUT, () -> completion.complete(false));
    Futures.collectAll(queues.stream().map(queue -> scanQueue(queue, 0)).toList())
        .whenComplete(
            (_, failure) -> {
              timer.cancel();
              completion.complete(failure == null);
            });
    return completion
        .thenCompose(isComplete -> isComplete ? completedFuture(null) : findUnknownRegions())
        .thenApply(_ -> this);
  }

  ReplicationStatus addTo(ReplicationStatus status) {
    Map<String, Backlog> backlogs = new TreeMap<>(status.backlogsByRegion());
    backlogs.keySet().removeAll(unknownRegions);
    backlogs.replaceAll(
        (region, backlog) -> backlog.add(backlogsByRegion.getOrDefault(region, Backlog.EMPTY)));
    return new ReplicationStatus(backlogs, status.totals().map(this::addCounts));
  }

  private Totals addCounts(Totals totals) {
    return new Totals(
        totals.underReplicatedExtentCount() + underReplicatedExtentIds.size(),
        totals.unavailableExtentCount() + unavailableExtentIds.size(),
        totals.isSampled(),
        totals.lostExtentCount() + lostExtentIds.size(),
        totals.unreadableExtentCount(),
        totals.concentratedExtentCount(),
        totals.replicaCountsByNodeId());
  }

  private CompletableFuture<Void> scanQueue(AwaitedQueue queue, long afterNumber) {
    return scan.readPage(
            queue,
            afterNumber,
            row ->
                snapshot.isShardLost(AwaitedQueue.getSourceShardId(row))
                    || queue.isSourceReleased(snapshot, row))
        .thenCompose(
            page -> {
              page.rows().forEach(this::addRow);
              return page.lastNumber().isEmpty() || completion.isDone()
                  ? completedFuture(null)
                  : scanQueue(queue, page.lastNumber().getAsLong());
            });
  }

  private void addRow(AwaitedCopies row) {
    boolean isRowLost = row.getAvailability() == Availability.LOST;
    for (FragmentCopies copies : row.fragments()) {
      long extentId = copies.fragment().getExtentId();
      if (copies.availability() == Availability.LOST) {
        lostExtentIds.add(extentId);
      } else if (!isRowLost) {
        if (copies.availability() == Availability.UNREADABLE) {
          unavailableExtentIds.add(extentId);
        }
        copies.location().ifPresent(location -> addPendingBytes(row.row(), copies, location));
      }
    }
  }

  private void addPendingBytes(AwaitedRow row, FragmentCopies copies, ExtentLocation location) {
    if (copies.availability() == Availability.READABLE
        && copies.countSpareReplicas(Set.of()) < ExtentRows.TOLERATED_FAILURE_COUNT) {
      underReplicatedExtentIds.add(location.getExtentId());
    }
    long ageMillis = Math.max(0, rpc.getScheduler().getEpochMillis() - row.getQueuedMillis());
    if (!snapshot.isRegionLost(location.getRegion())) {
      backlogsByRegion.merge(
          location.getRegion(),
          new Backlog(
              copies.fragment().getLength(),
              pendingExtentIds.add(location.getExtentId()) ? 1 : 0,
              Duration.ofMillis(ageMillis)),
          Backlog::add);
    }
  }

  private CompletableFuture<Void> findUnknownRegions() {
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (Node node : snapshot.getNodes()) {
      if (node.getRolesList().contains(Role.ROLE_STORAGE)) {
        for (Shard shard : snapshot.getLostShards()) {
          calls.add(
              mayHoldReplicas(node, shard)
                  .thenAccept(
                      mayHold -> {
                        if (mayHold) {
                          unknownRegions.add(node.getRegion());
                        }
                      }));
        }
      }
    }
    return Futures.collectAll(calls).thenApply(_ -> null);
  }

  private CompletableFuture<Boolean> mayHoldReplicas(Node node, Shard shard) {
    var request =
        ListReplicasRequest.newBuilder()
            .setStartAfter(Placements.createKey(ExtentIds.create(shard.getId(), 0), 0))
            .setLimit(1);
    return rpc.call(node.getId(), StorageMethods.LIST, request.build(), LIST_OPTIONS)
        .thenApply(
            page ->
                page.getReplicasList().stream()
                    .anyMatch(
                        each -> ExtentIds.getShardId(each.getKey().getExtentId()) == shard.getId()))
        .exceptionally(_ -> true);
  }
}
