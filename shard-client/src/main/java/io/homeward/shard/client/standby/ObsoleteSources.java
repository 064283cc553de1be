package io.homeward.shard.client.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.index.KeyUpdate;
import io.homeward.protocol.index.LoggedRole;
import io.homeward.protocol.index.SourceShardState;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.StandbyShardState;
import io.homeward.protocol.index.VersionRepair;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.routing.IndexRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the rows with which a standby awaits bytes from elsewhere than its primary's own copy. A
 * promoted primary exports the fragments that it awaits itself, and no change announces their
 * arrival. A restored standby may await ranges that the primary has replaced since. Use it on an
 * index node's router.
 */
public record ObsoleteSources(IndexRouter router, ExtentCatalogClient catalog, Bucket primary) {
  /**
   * Has the standby await the obsolete ones among {@code rows}, which belong to one shard, from the
   * primary. Returns whether there were any. Needs feature version 5.
   */
  public CompletableFuture<Boolean> redirectRows(List<AwaitedRow> rows) {
    return findObsoleteKeys(rows, /* redirects= */ true).thenApply(keys -> !keys.isEmpty());
  }

  /** Describes an object that a failover would make depend on an obsolete source. Never fails. */
  public CompletableFuture<Optional<String>> findGap() {
    if (!Standbys.isPromoted(primary)) {
      return completedFuture(Optional.empty());
    }
    return new StandbyInspector(router)
        .inspectStandby(primary)
        .thenCompose(
            report ->
                Futures.collectAll(
                    (mayHaveObsoleteRows(report) ? listQueues() : List.<AwaitedQueue>of())
                        .stream().map(queue -> findFirstKey(queue, 0)).toList()))
        .thenApply(
            keys ->
                keys.stream()
                    .flatMap(Optional::stream)
                    .findFirst()
                    .map("it awaits key=%s from a former copy instead of the primary"::formatted))
        .exceptionally(
            failure ->
                Optional.of(
                    "its awaited bytes cannot be checked: "
                        + Futures.unwrap(failure).getMessage()));
  }

  /** Spares an ordinary move the scan of its whole queue. */
  private boolean mayHaveObsoleteRows(StandbyReport report) {
    ClusterSnapshot snapshot = router.getClusterView().getSnapshot();
    return !snapshot.getLostShards().isEmpty()
        || snapshot.getMap().getDeletedBucketsList().stream()
            .anyMatch(each -> each.getIsLossAccepted() && Standbys.isFormerCopy(each, primary))
        || Stream.concat(
                report.sourcesByShardId().values().stream().map(SourceShardState::getRole),
                report.standbyShards().stream().map(StandbyShardState::getRole))
            .anyMatch(LoggedRole::getHasForcedResume);
  }

  private List<AwaitedQueue> listQueues() {
    Bucket standby = Standbys.getStandby(primary);
    return router.getClusterView().getSnapshot().getShards(standby.getHomeRegion()).stream()
        .map(shard -> new AwaitedQueue(primary, standby, shard.getId()))
        .toList();
  }

  private CompletableFuture<Optional<String>> findFirstKey(AwaitedQueue queue, long afterNumber) {
    return queue
        .readRows(router, afterNumber)
        .thenCompose(
            page ->
                findObsoleteKeys(page.getRowsList(), /* redirects= */ false)
                    .thenCompose(
                        keys ->
                            keys.isEmpty() && page.getHasMore()
                                ? findFirstKey(queue, page.getRowsList().getLast().getNumber())
                                : completedFuture(keys.stream().findFirst())));
  }

  private CompletableFuture<List<String>> findObsoleteKeys(
      List<AwaitedRow> rows, boolean redirects) {
    List<String> keys = new ArrayList<>();
    return findSuspectFragments(rows)
        .thenCompose(
            suspects -> {
              List<AwaitedRow> suspectRows =
                  rows.stream()
                      .filter(row -> row.getFragmentsList().stream().anyMatch(suspects::contains))
                      .toList();
              VersionTransfer transfer = createTransfer(suspectRows);
              return transfer.exportVersions(
                  suspectRows.stream()
                      .map(row -> VersionTransfer.createRange(row.getKey(), row.getVersion()))
                      .distinct()
                      .toList(),
                  exported -> {
                    List<KeyUpdate> updates =
                        exported.stream()
                            .filter(
                                update ->
                                    VersionTransfer.listFragments(update).stream()
                                        .noneMatch(suspects::contains))
                            .toList();
                    updates.forEach(update -> keys.add(update.getKey()));
                    return redirects ? transfer.sendUpdates(updates) : completedFuture(null);
                  });
            })
        .thenApply(_ -> keys);
  }

  /** Returns the fragments that the primary's home has never had, has lost or has released. */
  private CompletableFuture<Set<Fragment>> findSuspectFragments(List<AwaitedRow> rows) {
    Predicate<Fragment> isAtHome = VersionTransfer.createHomeFilter(router, primary);
    List<Fragment> fragments =
        rows.stream().flatMap(row -> row.getFragmentsList().stream()).toList();
    return VersionTransfer.findDamagedFragments(
            catalog, fragments.stream().filter(isAtHome).toList())
        .thenApply(
            damaged ->
                fragments.stream()
                    .filter(isAtHome.negate().or(damaged::contains))
                    .collect(Collectors.toSet()));
  }

  private VersionTransfer createTransfer(List<AwaitedRow> rows) {
    VersionRepair repair =
        VersionRepair.newBuilder()
            .setAttachment(Standbys.getAttachment(primary.getSettings()))
            .addAllObsoleteAwaitedNumbers(rows.stream().map(AwaitedRow::getNumber).toList())
            .build();
    return new VersionTransfer(
        router,
        catalog,
        primary,
        Standbys.getStandby(primary),
        updates ->
            StandbyCommand.newBuilder().setRepair(repair.toBuilder().addAllUpdates(updates)));
  }
}
