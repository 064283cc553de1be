package io.homeward.relocation;

import static io.homeward.common.NotReadyException.checkReady;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.UnexpectedFailures;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ListExtents;
import io.homeward.protocol.storage.Replica;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.client.ExtentLengths;
import io.homeward.shard.client.ExtentPages;
import io.homeward.shard.client.ShardRouter;
import io.homeward.storage.ReplicaInspection;
import io.homeward.storage.node.StorageNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the journal files that this node's start could not read, once they can hold no last copy.
 * An unreadable block may belong to any replica that an upload has written here, so each of those
 * must be complete or retired. It belongs to the RPC client's scheduler.
 */
final class JournalCleanup {
  private static final Logger LOG = LoggerFactory.getLogger(JournalCleanup.class);
  private static final Duration MIN_INTERVAL = Duration.ofMinutes(1);
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(10);

  /** A scan is followed by a pause of at least this many times its duration. */
  private static final int PAUSE_FACTOR = 10;

  /** Between two scans, the writers from before the start seal their extents or commit. */
  private static final int REQUIRED_SCAN_COUNT = 2;

  private final int nodeId;
  private final RpcClient rpc;
  private final Scheduler scheduler;
  private final ShardRouter router;
  private final ClusterView view;
  private final StorageNode storage;
  private CompletableFuture<?> scan = completedFuture(null);
  private long dueNanos;
  private int successfulScanCount;

  JournalCleanup(
      int nodeId, RpcClient rpc, ShardRouter router, ClusterView view, StorageNode storage) {
    this.nodeId = nodeId;
    this.rpc = rpc;
    this.router = router;
    this.view = view;
    this.storage = storage;
    scheduler = rpc.getScheduler();
    dueNanos = scheduler.getNanoTime();
  }

  void tick() {
    long nowNanos = scheduler.getNanoTime();
    if (storage.hasUnreadableJournalFiles() && scan.isDone() && nowNanos - dueNanos >= 0) {
      scan =
          Futures.completeOn(scheduler, view.refresh())
              .thenCompose(this::scanShards)
              .whenComplete((_, failure) -> finishScan(nowNanos, failure));
    }
  }

  private void finishScan(long startNanos, @Nullable Throwable failure) {
    Duration pause =
        Duration.ofNanos(scheduler.getNanoTime() - startNanos).multipliedBy(PAUSE_FACTOR);
    dueNanos = scheduler.getNanoTime() + Comparators.max(MIN_INTERVAL, pause).toNanos();
    if (failure != null) {
      UnexpectedFailures.report(failure);
      successfulScanCount = 0;
      LOG.info("Keeping the unreadable journal files: {}", Futures.unwrap(failure).getMessage());
    } else if (++successfulScanCount >= REQUIRED_SCAN_COUNT) {
      storage.deleteUnreadableJournalFiles();
    }
  }

  /** Fails if a shard does not answer, or at the first extent that may need the files. */
  private CompletableFuture<Void> scanShards(ClusterSnapshot snapshot) {
    // A removed node's files may be the last trace of a lost region's bytes.
    checkReady(!snapshot.isRemoved(nodeId), "nodeId=%s is removed", nodeId);
    CompletableFuture<Void> scanned = completedFuture(null);
    for (Shard shard : snapshot.getShards()) {
      scanned =
          scanned.thenCompose(
              _ ->
                  ExtentPages.forEachPage(
                      router,
                      shard.getId(),
                      ListExtents.newBuilder().setNodeId(nodeId),
                      rows -> checkPage(snapshot, shard, rows)));
    }
    return scanned;
  }

  private CompletableFuture<Void> checkPage(
      ClusterSnapshot snapshot, Shard shard, List<ExtentRow> rows) {
    // A placement with a packing was written by a copy, which bypasses the journal.
    return Futures.collectAll(
            rows.stream()
                .filter(row -> !ExtentRows.getPlacement(row).hasPacking())
                .filter(row -> !ExtentRows.isFullyReleased(row))
                .map(row -> checkExtent(snapshot, shard, row))
                .toList())
        .thenAccept(_ -> {});
  }

  private CompletableFuture<Void> checkExtent(
      ClusterSnapshot snapshot, Shard shard, ExtentRow row) {
    return ExtentLengths.fetchEndOffset(router, snapshot, shard, row)
        .thenCompose(
            endOffset -> endOffset == 0 ? completedFuture(null) : checkReplicas(row, endOffset));
  }

  private CompletableFuture<Void> checkReplicas(ExtentRow row, long endOffset) {
    List<Replica> ownReplicas =
        ExtentRows.getPlacement(row).getReplicasList().stream()
            .filter(replica -> replica.getNodeId() == nodeId)
            .toList();
    var inspection = new ReplicaInspection();
    ownReplicas.forEach(replica -> inspection.addReplica(ExtentRows.getId(row), replica));
    return inspection
        .run(rpc, INSPECTION_TIMEOUT)
        .thenRun(
            () ->
                checkReady(
                    ownReplicas.stream()
                        .allMatch(
                            each -> inspection.isComplete(row.getLocation(), each, endOffset)),
                    "The replica of extentId=%s is incomplete",
                    "%016x".formatted(ExtentRows.getId(row))));
  }
}
