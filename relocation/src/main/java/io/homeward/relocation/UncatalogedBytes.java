package io.homeward.relocation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.relocation.ReplicationStatus.Backlog;
import io.homeward.relocation.ReplicationStatus.Totals;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.client.standby.AwaitedCopies;
import io.homeward.shard.client.standby.AwaitedQueue;
import io.homeward.shard.client.standby.AwaitedScan;
import io.homeward.shard.client.standby.FragmentCopies;
import io.homeward.shard.client.standby.FragmentCopies.Availability;
import java.time.Duration;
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
    Map<String, Backlog> backlogs = new TreeMap<>(status.knownBacklogsByRegion());
    backlogs.replaceAll(
        (region, backlog) -> backlog.add(backlogsByRegion.getOrDefault(region, Backlog.EMPTY)));
    return new ReplicationStatus(
        backlogs,
        Sets.union(status.incompleteRegions(), unknownRegions),
        addCounts(status.knownTotals()),
        status.isComplete());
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
    return new LostShardReplicas(rpc)
        .findPossibleHolders(snapshot, snapshot.getNodes())
        .thenAccept(holders -> holders.forEach(node -> unknownRegions.add(node.getRegion())));
  }
}
