package io.homeward.shard.client.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.AwaitedPage;
import io.homeward.protocol.index.AwaitedPageRequest;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.client.ShardRouter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rows in one shard whose bytes one copy of a bucket awaits from another home.
 *
 * @param copy {@code primary} or its standby
 */
public record AwaitedQueue(Bucket primary, Bucket copy, int shardId) {
  private static final int PAGE_ROW_COUNT = 2000;

  /**
   * Returns the queues on which objects depend once {@code removedNodeIds} are gone: those of
   * promoted buckets, and of the standbys that must succeed a lost primary.
   */
  public static List<AwaitedQueue> listServingQueues(
      ClusterSnapshot snapshot, Set<Integer> removedNodeIds) {
    Set<String> homeRegions =
        snapshot.listRemainingShards(removedNodeIds).stream()
            .map(Shard::getHomeRegion)
            .collect(Collectors.toSet());
    return listQueues(snapshot)
        .filter(queue -> homeRegions.contains(queue.copy().getHomeRegion()))
        .filter(
            queue -> queue.isPrimary() || !homeRegions.contains(queue.primary().getHomeRegion()))
        .toList();
  }

  /** Returns the queues of the buckets that have been standbys. */
  public static List<AwaitedQueue> listPromotedQueues(ClusterSnapshot snapshot) {
    return listQueues(snapshot).filter(AwaitedQueue::isPrimary).toList();
  }

  /** Returns the queues that may await bytes of a lost shard, those of standbys included. */
  public static List<AwaitedQueue> listLostShardQueues(ClusterSnapshot snapshot) {
    return snapshot.getLostShards().isEmpty()
        ? List.of()
        : listQueues(snapshot)
            .filter(
                queue ->
                    Standbys.isPromoted(queue.primary())
                        || snapshot.isRegionLost(queue.primary().getHomeRegion()))
            .toList();
  }

  /** Returns the queues of the buckets whose other copy is in {@code region}. */
  public static List<AwaitedQueue> listQueuesFrom(ClusterSnapshot snapshot, String region) {
    return listQueues(snapshot)
        .filter(queue -> !queue.copy().getHomeRegion().equals(region))
        .filter(
            queue ->
                Standbys.streamCopies(queue.primary())
                    .anyMatch(each -> each.getHomeRegion().equals(region)))
        .toList();
  }

  /**
   * Returns the queues of the buckets with a frozen former primary, which may have lost commits.
   */
  public static List<AwaitedQueue> listAbandonmentQueues(ClusterSnapshot snapshot) {
    return listQueues(snapshot)
        .filter(queue -> queue.primary().getSettings().getStandby().hasAbandonment())
        .toList();
  }

  /** Returns the extents that the rows of {@code queues} await from the matching shards. */
  public static CompletableFuture<Set<Long>> collectExtentIds(
      ShardRouter router, List<AwaitedQueue> queues, IntPredicate isSourceShard) {
    Set<Long> extentIds = new HashSet<>();
    return scanFragments(
            router,
            queues,
            fragment -> {
              if (isSourceShard.test(ExtentIds.getShardId(fragment.getExtentId()))) {
                extentIds.add(fragment.getExtentId());
              }
            })
        .thenApply(_ -> extentIds);
  }

  /** Passes every fragment that the rows of {@code queues} await to {@code consumer}. */
  public static CompletableFuture<?> scanFragments(
      ShardRouter router, List<AwaitedQueue> queues, Consumer<Fragment> consumer) {
    return Futures.collectAll(
        queues.stream().map(queue -> queue.scanPages(router, 0, consumer)).toList());
  }

  /** Returns the shard of the row's extents. A put or part has them in one home. */
  public static int getSourceShardId(AwaitedRow row) {
    return ExtentIds.getShardId(row.getFragments(0).getExtentId());
  }

  /** Returns whether the copy in the row's source home was removed, which releases its bytes. */
  public boolean isSourceReleased(ClusterSnapshot snapshot, AwaitedRow row) {
    return snapshot
        .findShard(getSourceShardId(row))
        .filter(
            shard ->
                Standbys.streamCopies(primary)
                    .noneMatch(each -> each.getHomeRegion().equals(shard.getHomeRegion())))
        .isPresent();
  }

  public CompletableFuture<AwaitedPage> readRows(ShardRouter router, long afterNumber) {
    return router.readAwaitedPage(
        shardId,
        copy.getId(),
        AwaitedPageRequest.newBuilder()
            .setAfterNumber(afterNumber)
            .setMaxRowCount(PAGE_ROW_COUNT)
            .setDescribesVersions(true)
            .build());
  }

  private CompletableFuture<Void> scanPages(
      ShardRouter router, long afterNumber, Consumer<Fragment> consumer) {
    return readRows(router, afterNumber)
        .thenCompose(
            page -> {
              page.getRowsList().stream()
                  .flatMap(row -> row.getFragmentsList().stream())
                  .forEach(consumer);
              return page.getHasMore()
                  ? scanPages(router, page.getRowsList().getLast().getNumber(), consumer)
                  : completedFuture(null);
            });
  }

  private boolean isPrimary() {
    return copy.getId() == primary.getId();
  }

  private static Stream<AwaitedQueue> listQueues(ClusterSnapshot snapshot) {
    return snapshot.getBuckets().stream()
        .flatMap(
            primary ->
                Standbys.streamCopies(primary)
                    .filter(copy -> copy.getId() != primary.getId() || Standbys.isPromoted(primary))
                    .flatMap(
                        copy ->
                            snapshot.getShards(copy.getHomeRegion()).stream()
                                .map(shard -> new AwaitedQueue(primary, copy, shard.getId()))));
  }
}
