package io.homeward.shard.client.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.storage.Fragment;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.client.ShardRouter;
import io.homeward.shard.client.standby.FragmentCopies.Availability;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Determines where the bytes that buckets await from other homes can be read. No catalog of the
 * awaiting home has them, so every report and every removal asks this class too. An instance serves
 * one operation, on the scheduler of {@code rpc}. Its futures fail only if a queue's own shard does
 * not answer.
 */
public final class AwaitedScan {
  /** The next page starts after {@code lastNumber}, which is absent at the end of the queue. */
  public record Page(List<AwaitedCopies> rows, OptionalLong lastNumber) {}

  private final ShardRouter router;
  private final ClusterSnapshot snapshot;
  private final ClusterHealth health;
  private final FragmentLocator locator;

  public AwaitedScan(
      RpcClient rpc, ShardRouter router, ClusterSnapshot snapshot, ClusterHealth health) {
    this.router = router;
    this.snapshot = snapshot;
    this.health = health;
    locator = new FragmentLocator(rpc, router, snapshot, health);
  }

  /**
   * Returns those of the next rows that match {@code rowFilter}. A row that seems unreadable is
   * examined twice, since its version may just have been deleted, or its extent moved.
   */
  public CompletableFuture<Page> readPage(
      AwaitedQueue queue, long afterNumber, Predicate<AwaitedRow> rowFilter) {
    return queue
        .readRows(router, afterNumber)
        .thenCompose(
            page ->
                locateRows(queue, page.getRowsList().stream().filter(rowFilter).toList())
                    .thenCompose(rows -> confirmUnreadableRows(queue, afterNumber, rows))
                    .thenApply(
                        rows ->
                            new Page(
                                rows,
                                page.getHasMore()
                                    ? OptionalLong.of(page.getRowsList().getLast().getNumber())
                                    : OptionalLong.empty())));
  }

  /** Returns the first row of each of {@code queues} that matches both filters. */
  public CompletableFuture<List<AwaitedCopies>> findFirstRows(
      List<AwaitedQueue> queues,
      Predicate<AwaitedRow> rowFilter,
      Predicate<AwaitedCopies> copiesFilter) {
    return Futures.collectAll(
            queues.stream().map(queue -> findFirstRow(queue, 0, rowFilter, copiesFilter)).toList())
        .thenApply(rows -> rows.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<AwaitedCopies>> findFirstRow(
      AwaitedQueue queue,
      long afterNumber,
      Predicate<AwaitedRow> rowFilter,
      Predicate<AwaitedCopies> copiesFilter) {
    return readPage(queue, afterNumber, rowFilter)
        .thenCompose(
            page -> {
              Optional<AwaitedCopies> row = page.rows().stream().filter(copiesFilter).findFirst();
              return row.isPresent() || page.lastNumber().isEmpty()
                  ? completedFuture(row)
                  : findFirstRow(queue, page.lastNumber().getAsLong(), rowFilter, copiesFilter);
            });
  }

  private CompletableFuture<List<AwaitedCopies>> confirmUnreadableRows(
      AwaitedQueue queue, long afterNumber, List<AwaitedCopies> rows) {
    List<AwaitedCopies> readable =
        rows.stream().filter(row -> row.getAvailability() == Availability.READABLE).toList();
    if (readable.size() == rows.size()) {
      return completedFuture(rows);
    }
    List<AwaitedRow> suspects =
        rows.stream()
            .filter(row -> row.getAvailability() != Availability.READABLE)
            .map(AwaitedCopies::row)
            .toList();
    return locateRows(queue, suspects)
        .thenCompose(
            located ->
                queue
                    .readRows(router, afterNumber)
                    .thenApply(
                        page -> {
                          Set<Long> numbers =
                              page.getRowsList().stream()
                                  .map(AwaitedRow::getNumber)
                                  .collect(Collectors.toSet());
                          return Stream.concat(readable.stream(), located.stream())
                              .filter(each -> numbers.contains(each.row().getNumber()))
                              .toList();
                        }));
  }

  private CompletableFuture<List<AwaitedCopies>> locateRows(
      AwaitedQueue queue, List<AwaitedRow> rows) {
    return locator
        .locateFragments(
            rows.stream()
                .filter(row -> !queue.isSourceReleased(snapshot, row) || isPurgeDelayed(row))
                .flatMap(row -> row.getFragmentsList().stream())
                .toList())
        .thenApply(copies -> rows.stream().map(row -> describeRow(queue, row, copies)).toList());
  }

  /** A removed copy's home purges it when it returns, so what is unreadable now is lost. */
  private AwaitedCopies describeRow(
      AwaitedQueue queue, AwaitedRow row, Map<Fragment, FragmentCopies> copiesByFragment) {
    boolean isReleased = queue.isSourceReleased(snapshot, row);
    return new AwaitedCopies(
        queue,
        row,
        row.getFragmentsList().stream()
            .map(
                fragment ->
                    Optional.ofNullable(copiesByFragment.get(fragment))
                        .filter(each -> !isReleased || each.availability() == Availability.READABLE)
                        .orElseGet(() -> FragmentCopies.createLost(fragment)))
            .toList());
  }

  private boolean isPurgeDelayed(AwaitedRow row) {
    return snapshot
        .findShard(AwaitedQueue.getSourceShardId(row))
        .map(Shard::getHomeRegion)
        .filter(region -> !health.isRegionReachable(region))
        .filter(
            region ->
                Standbys.streamUnpurgedSources(snapshot)
                    .anyMatch(removed -> removed.getHomeRegion().equals(region)))
        .isPresent();
  }
}
