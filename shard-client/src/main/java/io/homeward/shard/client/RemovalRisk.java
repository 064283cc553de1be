package io.homeward.shard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ListExtents;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Replica;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.ExtentTails;
import io.homeward.storage.Placements;
import io.homeward.storage.ReplicaInspection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the extents that the removal of some nodes may lose. Another replica counts only if its
 * node confirms it now, since that node may be gone as well.
 */
public final class RemovalRisk {
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(3);

  private final ClusterSnapshot snapshot;
  private final ClusterHealth health;
  private final RpcClient rpc;
  private final ShardRouter router;
  private final Set<Integer> removedNodeIds;
  private final Set<Long> examinedExtentIds = new HashSet<>();
  private final Map<Long, Long> startOffsetsByExtentId = new TreeMap<>();

  public RemovalRisk(
      ClusterSnapshot snapshot,
      ClusterHealth health,
      RpcClient rpc,
      ShardRouter router,
      Set<Integer> removedNodeIds) {
    this.snapshot = snapshot;
    this.health = health;
    this.rpc = rpc;
    this.router = router;
    this.removedNodeIds = new TreeSet<>(removedNodeIds);
  }

  public CompletableFuture<ExtentTails> findBytes(List<Shard> shards) {
    return Futures.collectAll(shards.stream().map(this::examineShard).toList())
        .thenApply(_ -> new ExtentTails(startOffsetsByExtentId));
  }

  private CompletableFuture<Void> examineShard(Shard shard) {
    CompletableFuture<Void> examined = completedFuture(null);
    for (int nodeId : removedNodeIds) {
      var request = ListExtents.newBuilder().setNodeId(nodeId);
      examined =
          examined.thenCompose(
              _ ->
                  ExtentPages.forEachPage(
                      router, shard.getId(), request, page -> examinePage(shard, page)));
    }
    return examined;
  }

  private CompletableFuture<Void> examinePage(Shard shard, List<ExtentRow> page) {
    List<ExtentRow> rows = new ArrayList<>();
    var inspection = new ReplicaInspection();
    for (ExtentRow row : page) {
      if (isAffected(row) && examinedExtentIds.add(ExtentRows.getId(row))) {
        rows.add(row);
        ExtentRows.listReferencedReplicas(row).stream()
            .filter(replica -> mayRemain(row, replica))
            .forEach(replica -> inspection.addReplica(ExtentRows.getId(row), replica));
      }
    }
    return inspection
        .run(rpc, INSPECTION_TIMEOUT)
        .thenCompose(
            _ ->
                Futures.collectAll(
                    rows.stream().map(row -> examineRow(shard, row, inspection)).toList()))
        .thenApply(_ -> null);
  }

  private CompletableFuture<Void> examineRow(
      Shard shard, ExtentRow row, ReplicaInspection inspection) {
    return ExtentLengths.fetchEndOffset(router, snapshot, shard, row)
        .thenAccept(
            endOffset -> {
              long prefixLength = Placements.getHomePrefixLength(row.getLocation());
              long safeLength =
                  isCovered(row.getLocation().getHomePrefix(), prefixLength, inspection)
                      ? prefixLength
                      : 0;
              if (endOffset > safeLength && !isCovered(row.getLocation(), endOffset, inspection)) {
                startOffsetsByExtentId.put(ExtentRows.getId(row), safeLength);
              }
            });
  }

  private static boolean isCovered(
      ExtentLocation location, long endOffset, ReplicaInspection inspection) {
    return ExtentRows.countSpareReplicas(
            location.getPlacement(), replica -> inspection.isComplete(location, replica, endOffset))
        >= 0;
  }

  /** An unreadable extent counts, because the disks of the removed nodes could still return. */
  private boolean isAffected(ExtentRow row) {
    return !row.getLost()
        && !ExtentRows.isFullyReleased(row)
        && ExtentRows.listReferencedReplicas(row).stream()
            .map(Replica::getNodeId)
            .anyMatch(removedNodeIds::contains);
  }

  private boolean mayRemain(ExtentRow row, Replica replica) {
    int nodeId = replica.getNodeId();
    return !removedNodeIds.contains(nodeId)
        && !health.isDown(nodeId)
        && !ExtentRows.isDamaged(row, replica)
        && snapshot
            .findNode(nodeId)
            .filter(node -> node.getState() != NodeState.NODE_STATE_REMOVED)
            .isPresent();
  }
}
