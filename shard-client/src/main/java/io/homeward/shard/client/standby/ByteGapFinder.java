package io.homeward.shard.client.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.GetStatistics;
import io.homeward.protocol.extents.ListExtents;
import io.homeward.protocol.index.AwaitedPageRequest;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.storage.InspectReplicasRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.client.ExtentPages;
import io.homeward.shard.client.RemovalRisk;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.storage.StorageMethods;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Determines whether one copy of a bucket has all its bytes in its own home, so that the other copy
 * is not needed. It scans the home's rows only while that has lost extents, or extents on silent
 * nodes. Call it on the router's scheduler.
 */
public record ByteGapFinder(IndexRouter router) {
  private static final int MAX_KEY_COUNT = 10;
  private static final CallOptions PROBE_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(1));

  /** Never fails. {@code copy} is a bucket, or the result of {@link Standbys#getStandby}. */
  public CompletableFuture<ByteGaps> findGaps(Bucket copy) {
    ClusterSnapshot snapshot = router.getClusterView().getSnapshot();
    List<Shard> shards = snapshot.getShards(copy.getHomeRegion());
    Set<String> obstacles = new TreeSet<>();
    if (shards.isEmpty()) {
      obstacles.add("its home region=%s is lost".formatted(copy.getHomeRegion()));
    }
    var awaitedByteCount = new AtomicLong();
    Map<Long, Long> lostOffsets = new TreeMap<>();
    Set<String> lostKeys = new TreeSet<>();
    // In this order, no byte moves unseen from one figure to an earlier one.
    Set<Integer> holderIds = new TreeSet<>();
    return callEach(
            shards,
            obstacles,
            shardId ->
                router
                    .readAwaitedPage(shardId, copy.getId(), AwaitedPageRequest.getDefaultInstance())
                    .thenAccept(page -> awaitedByteCount.addAndGet(page.getTotals().getByteCount()))
                    .thenCompose(_ -> readStatistics(snapshot, shardId, obstacles, holderIds))
                    .thenCompose(_ -> addLostOffsets(shardId, lostOffsets)))
        .thenCompose(_ -> findSilentNodeIds(snapshot, holderIds))
        .thenCompose(
            silentNodeIds ->
                callEach(
                    silentNodeIds.isEmpty() ? List.of() : shards,
                    obstacles,
                    shardId ->
                        addUnconfirmedOffsets(snapshot, shardId, silentNodeIds, lostOffsets)))
        .thenCompose(
            _ ->
                callEach(
                    lostOffsets.isEmpty() ? List.of() : shards,
                    obstacles,
                    shardId ->
                        addLostKeys(
                            copy,
                            shardId,
                            FindKeysRequest.newBuilder()
                                .addAllExtentIds(lostOffsets.keySet())
                                .putAllStartOffsets(lostOffsets),
                            lostKeys)))
        .thenApply(
            _ ->
                new ByteGaps(
                    awaitedByteCount.get(), List.copyOf(lostKeys), List.copyOf(obstacles)));
  }

  private static CompletableFuture<?> callEach(
      List<Shard> shards, Set<String> obstacles, IntFunction<CompletableFuture<Void>> call) {
    return Futures.collectAll(
        shards.stream()
            .map(
                shard ->
                    call.apply(shard.getId())
                        .exceptionally(
                            _ -> {
                              obstacles.add("shardId=%d does not answer".formatted(shard.getId()));
                              return null;
                            }))
            .toList());
  }

  private CompletableFuture<Void> readStatistics(
      ClusterSnapshot snapshot, int shardId, Set<String> obstacles, Set<Integer> holderIds) {
    var request = CatalogRequest.newBuilder().setGetStatistics(GetStatistics.getDefaultInstance());
    return router
        .callCatalog(shardId, request.build())
        .thenApply(CatalogResponse::getStatistics)
        .thenAccept(
            statistics -> {
              holderIds.addAll(statistics.getNodesMap().keySet());
              if (statistics.getUnavailableExtentCount() > 0) {
                obstacles.add("extents of its home cannot be read until down nodes return");
              }
              Stream.concat(
                      Maps.filterValues(
                          statistics.getBacklogsMap(), each -> each.getPendingExtentCount() > 0)
                          .keySet()
                          .stream(),
                      statistics.getOpenExtentsList().stream().map(ExtentRows::getRegion))
                  .filter(snapshot::isRegionLost)
                  .map("its home has yet to record what was lost with region=%s"::formatted)
                  .forEach(obstacles::add);
            });
  }

  /**
   * The statistics cover the nodes that are known to be down or removed. Nothing reports those of a
   * region that is silent as a whole.
   */
  private CompletableFuture<Set<Integer>> findSilentNodeIds(
      ClusterSnapshot snapshot, Set<Integer> nodeIds) {
    Set<Integer> silentIds =
        new TreeSet<>(
            Sets.filter(nodeIds, id -> !snapshot.isRemoved(id) && !router.getHealth().isDown(id)));
    return Futures.collectAll(
            List.copyOf(silentIds).stream()
                .map(
                    nodeId ->
                        router
                            .getRpcClient()
                            .call(
                                nodeId,
                                StorageMethods.INSPECT,
                                InspectReplicasRequest.getDefaultInstance(),
                                PROBE_OPTIONS)
                            .thenRun(() -> silentIds.remove(nodeId)))
                .toList())
        .handle((_, _) -> silentIds);
  }

  private CompletableFuture<Void> addUnconfirmedOffsets(
      ClusterSnapshot snapshot, int shardId, Set<Integer> silentNodeIds, Map<Long, Long> offsets) {
    return new RemovalRisk(
            snapshot, router.getHealth(), router.getRpcClient(), router, silentNodeIds)
        .findBytes(snapshot.findShard(shardId).stream().toList())
        .thenAccept(
            tails ->
                tails
                    .startOffsetsByExtentId()
                    .forEach((extentId, offset) -> offsets.merge(extentId, offset, Math::min)));
  }

  private CompletableFuture<Void> addLostOffsets(int shardId, Map<Long, Long> lostOffsets) {
    return ExtentPages.forEachRow(
        router,
        shardId,
        ListExtents.Filter.FILTER_LOST,
        row -> lostOffsets.put(ExtentRows.getId(row), ExtentRows.findLostOffset(row).orElse(0)));
  }

  private CompletableFuture<Void> addLostKeys(
      Bucket copy, int shardId, FindKeysRequest.Builder request, Set<String> lostKeys) {
    return router
        .findKeys(shardId, request.build())
        .thenCompose(
            found -> {
              found.getKeysList().stream()
                  .filter(key -> key.getBucketId() == copy.getId())
                  .limit(MAX_KEY_COUNT - lostKeys.size())
                  .forEach(key -> lostKeys.add(key.getKey()));
              return found.getNextCursor().isEmpty() || lostKeys.size() == MAX_KEY_COUNT
                  ? completedFuture(null)
                  : addLostKeys(copy, shardId, request.setCursor(found.getNextCursor()), lostKeys);
            });
  }
}
