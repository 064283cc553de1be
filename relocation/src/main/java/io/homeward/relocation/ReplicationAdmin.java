package io.homeward.relocation;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CatalogStatistics;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.GetStatistics;
import io.homeward.protocol.extents.ListExtents;
import io.homeward.protocol.extents.Rebalance;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.ExtentTails;
import io.homeward.shard.client.ExtentPages;
import io.homeward.shard.client.RemovalRisk;
import io.homeward.shard.client.ShardRouter;
import io.homeward.shard.client.standby.AwaitedCopies;
import io.homeward.shard.client.standby.AwaitedQueue;
import io.homeward.shard.client.standby.AwaitedScan;
import io.homeward.storage.StorageClient;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The extent side of the operator's commands, which any node can run. Call it on the scheduler of
 * {@code rpc} and {@code router}; its futures complete there.
 */
public final class ReplicationAdmin {
  private final RpcClient rpc;
  private final Scheduler scheduler;
  private final StorageClient storage;
  private final ShardRouter router;
  private final ClusterView view;
  private final ClusterHealth health;

  public ReplicationAdmin(
      RpcClient rpc, ShardRouter router, ClusterView view, ClusterHealth health) {
    this.rpc = rpc;
    this.scheduler = rpc.getScheduler();
    this.storage = new StorageClient(rpc);
    this.router = router;
    this.view = view;
    this.health = health;
  }

  /** Never fails: what cannot be determined is left out. */
  public CompletableFuture<ReplicationStatus> getStatus() {
    ClusterSnapshot snapshot = view.getSnapshot();
    Map<Integer, CatalogStatistics> statistics = new TreeMap<>();
    return callEach(
            snapshot.getShards(),
            shard -> addStatistics(shard, statistics).exceptionally(_ -> null))
        .thenCompose(
            _ -> new ReplicationStatusCollector(snapshot, health, rpc, statistics).collect())
        .thenCombine(
            new UncatalogedBytes(rpc, snapshot, createAwaitedScan(snapshot)).collect(),
            (status, uncataloged) -> uncataloged.addTo(status));
  }

  /** Checks the index against the disks. With {@code verifiesBlocks}, every block is read. */
  public CompletableFuture<FsckReport> checkConsistency(boolean verifiesBlocks) {
    return new ConsistencyCheck(
            view.getSnapshot(), health, scheduler, storage, router, verifiesBlocks)
        .run();
  }

  /**
   * Starts the next moves that even out the disks of {@code homeRegion}, if the previous ones have
   * ended. The caller repeats it until the result is done. It fails if a shard is unreachable.
   */
  public CompletableFuture<RebalanceProgress> rebalance(String homeRegion) {
    var request = CatalogRequest.newBuilder().setRebalance(Rebalance.getDefaultInstance()).build();
    return Futures.collectAll(
            view.getSnapshot().getShards(homeRegion).stream()
                .map(
                    shard ->
                        router
                            .callCatalog(shard.getId(), request)
                            .thenApply(CatalogResponse::getRebalance))
                .toList())
        .thenApply(
            shards ->
                RebalanceProgress.sumShards(
                    shards,
                    view.getSnapshot().getActiveNodes(homeRegion, Role.ROLE_STORAGE).stream()
                        .map(Node::getId)
                        .filter(nodeId -> health.getHealth(nodeId).isAlive())
                        .toList()));
  }

  /**
   * Returns the live bytes that are lost or unreadable. For a lost region the list is complete once
   * its backlog is zero. It fails if a shard is unreachable.
   */
  public CompletableFuture<ExtentTails> findLostBytes() {
    return findLostBytes(view.getSnapshot().getShards(), _ -> true);
  }

  /**
   * Like {@link #findLostBytes()}, for the extents of {@code shards} whose rows match {@code
   * filter}.
   */
  public CompletableFuture<ExtentTails> findLostBytes(
      List<Shard> shards, Predicate<ExtentRow> filter) {
    Map<Long, Long> offsets = new TreeMap<>();
    return callEach(
            shards,
            shard ->
                ExtentPages.forEachRow(
                    router,
                    shard.getId(),
                    ListExtents.Filter.FILTER_LOST,
                    row -> {
                      if (filter.test(row)) {
                        offsets.put(
                            ExtentRows.getId(row), ExtentRows.findLostOffset(row).orElse(0));
                      }
                    }))
        .thenApply(_ -> new ExtentTails(offsets));
  }

  /**
   * Returns the bytes that are not lost yet, but that the other nodes cannot be shown to cover if
   * {@code nodeIds} are removed. It fails if a shard is unreachable.
   */
  public CompletableFuture<ExtentTails> findBytesAtRisk(Set<Integer> nodeIds) {
    return findBytesAtRisk(view.getSnapshot().listRemainingShards(nodeIds), nodeIds);
  }

  /** Like {@link #findBytesAtRisk(Set)}, for the extents of {@code shards}. */
  public CompletableFuture<ExtentTails> findBytesAtRisk(List<Shard> shards, Set<Integer> nodeIds) {
    return new RemovalRisk(view.getSnapshot(), health, rpc, router, nodeIds).findBytes(shards);
  }

  /**
   * Complements {@link #findBytesAtRisk(Set)} with the awaited bytes of the shards that do not
   * remain. Returns at least one row at risk for each such bucket, or fails if a shard is
   * unreachable.
   */
  public CompletableFuture<List<AwaitedCopies>> findAwaitedRowsAtRisk(Set<Integer> nodeIds) {
    ClusterSnapshot snapshot = view.getSnapshot();
    Set<Integer> shardIds = snapshot.getOtherShardIds(snapshot.listRemainingShards(nodeIds));
    return createAwaitedScan(snapshot)
        .findFirstRows(
            shardIds.isEmpty() ? List.of() : AwaitedQueue.listServingQueues(snapshot, nodeIds),
            row -> shardIds.contains(AwaitedQueue.getSourceShardId(row)),
            row -> row.dependsOnNodes(nodeIds));
  }

  /**
   * Returns some of the rows that await bytes of a lost or restored home from {@code nodeIds}, at
   * least one for each such bucket. No catalog moves those replicas. It fails if a shard is
   * unreachable.
   */
  public CompletableFuture<List<AwaitedCopies>> findRowsAwaitingNodes(Set<Integer> nodeIds) {
    ClusterSnapshot snapshot = view.getSnapshot();
    List<AwaitedQueue> lostShardQueues = AwaitedQueue.listLostShardQueues(snapshot);
    List<Node> nodes =
        lostShardQueues.isEmpty() ? List.of() : nodeIds.stream().map(snapshot::getNode).toList();
    return new LostShardReplicas(rpc)
        .findPossibleHolders(snapshot, nodes)
        .thenCompose(
            holders ->
                createAwaitedScan(snapshot)
                    .findFirstRows(
                        Stream.concat(
                                holders.isEmpty() ? Stream.empty() : lostShardQueues.stream(),
                                AwaitedQueue.listAbandonmentQueues(snapshot).stream())
                            .distinct()
                            .toList(),
                        _ -> true,
                        row -> row.mayAwaitNodes(nodeIds)));
  }

  private AwaitedScan createAwaitedScan(ClusterSnapshot snapshot) {
    return new AwaitedScan(rpc, router, snapshot, health);
  }

  private CompletableFuture<Void> addStatistics(
      Shard shard, Map<Integer, CatalogStatistics> statisticsByShardId) {
    var request = CatalogRequest.newBuilder().setGetStatistics(GetStatistics.getDefaultInstance());
    return router
        .callCatalog(shard.getId(), request.build())
        .thenAccept(response -> statisticsByShardId.put(shard.getId(), response.getStatistics()));
  }

  private static CompletableFuture<List<Void>> callEach(
      List<Shard> shards, Function<Shard, CompletableFuture<Void>> call) {
    return Futures.collectAll(shards.stream().map(call).toList());
  }
}
