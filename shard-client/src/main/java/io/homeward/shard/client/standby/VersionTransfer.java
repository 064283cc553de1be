package io.homeward.shard.client.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.KeyUpdate;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.SegmentRow;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.StandbyQuery;
import io.homeward.protocol.index.VersionCopy;
import io.homeward.protocol.index.VersionRange;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.routing.IndexRouter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Sends the rows of single versions from one copy of a bucket to the other, which then awaits their
 * bytes. It skips a version whose bytes the source's home lacks. Use it once, on an index node's
 * router.
 */
public final class VersionTransfer {
  private final IndexRouter router;
  private final ExtentCatalogClient catalog;
  private final Bucket source;
  private final Bucket target;
  private final Function<List<KeyUpdate>, StandbyCommand.Builder> createCommand;
  private final Set<VersionRange> skippedVersions = new HashSet<>();

  public VersionTransfer(
      IndexRouter router,
      ExtentCatalogClient catalog,
      Bucket source,
      Bucket target,
      Function<List<KeyUpdate>, StandbyCommand.Builder> createCommand) {
    this.router = router;
    this.catalog = catalog;
    this.source = source;
    this.target = target;
    this.createCommand = createCommand;
  }

  public static VersionRange createRange(String key, long version) {
    return VersionRange.newBuilder().setKey(key).setVersion(version).build();
  }

  /**
   * Returns the skipped {@code versions}. Those that the source no longer has are not among them.
   */
  public CompletableFuture<Set<VersionRange>> transferVersions(List<VersionRange> versions) {
    return exportVersions(versions, this::sendUpdates);
  }

  /** Like {@link #transferVersions}, but passes each page to {@code sink} instead of the target. */
  CompletableFuture<Set<VersionRange>> exportVersions(
      List<VersionRange> versions, Function<List<KeyUpdate>, CompletableFuture<?>> sink) {
    return Futures.collectAll(
            VersionQueries.groupByShard(router, source, versions, VersionRange::getKey)
                .entrySet()
                .stream()
                .map(group -> transferPages(group.getKey(), group.getValue(), sink))
                .toList())
        .thenApply(_ -> skippedVersions);
  }

  private CompletableFuture<Void> transferPages(
      int sourceShardId,
      List<VersionRange> ranges,
      Function<List<KeyUpdate>, CompletableFuture<?>> sink) {
    if (ranges.isEmpty()) {
      return completedFuture(null);
    }
    var query = StandbyQuery.newBuilder().setBucketId(source.getId());
    query.getExportVersionsBuilder().addAllRanges(ranges);
    return router
        .runQuery(sourceShardId, Query.newBuilder().setStandby(query))
        .thenApply(result -> result.getStandby().getExported())
        .thenCompose(
            page ->
                selectReadable(page.getUpdatesList())
                    .thenCompose(sink::apply)
                    .thenCompose(
                        _ ->
                            transferPages(
                                sourceShardId,
                                page.getRemainingList().stream()
                                    .filter(
                                        range ->
                                            !skippedVersions.contains(
                                                createRange(range.getKey(), range.getVersion())))
                                    .toList(),
                                sink)));
  }

  /** Returns the fragments that overlap lost bytes or a released range, or have no extent. */
  public static CompletableFuture<Set<Fragment>> findDamagedFragments(
      ExtentCatalogClient catalog, List<Fragment> fragments) {
    return catalog
        .findLostBytes(fragments.stream().map(Fragment::getExtentId).toList())
        .thenCombine(
            catalog.findDeadFragments(fragments),
            (lost, dead) ->
                fragments.stream()
                    .filter(each -> lost.overlaps(each) || dead.contains(each))
                    .collect(Collectors.toSet()));
  }

  /** Matches the fragments in the extents of {@code source}'s home. */
  static Predicate<Fragment> createHomeFilter(IndexRouter router, Bucket source) {
    Set<Integer> homeShardIds =
        router.getClusterView().getSnapshot().getShards(source.getHomeRegion()).stream()
            .map(Shard::getId)
            .collect(Collectors.toSet());
    return fragment -> homeShardIds.contains(ExtentIds.getShardId(fragment.getExtentId()));
  }

  /** After a failover, the source may itself await bytes from the target's extents. */
  private CompletableFuture<List<KeyUpdate>> selectReadable(List<KeyUpdate> updates) {
    Predicate<Fragment> isAtHome = createHomeFilter(router, source);
    return catalog
        .findLostBytes(
            updates.stream()
                .flatMap(update -> listFragments(update).stream())
                .filter(isAtHome)
                .map(Fragment::getExtentId)
                .toList())
        .thenApply(
            lost -> {
              List<KeyUpdate> readable = new ArrayList<>();
              for (KeyUpdate update : updates) {
                if (listFragments(update).stream()
                    .allMatch(isAtHome.and(each -> !lost.overlaps(each)))) {
                  readable.add(update);
                } else {
                  skippedVersions.add(
                      createRange(
                          update.getKey(),
                          parseRow(ObjectRow.parser(), update.getVersions(0).getRow())
                              .getInfo()
                              .getVersion()));
                }
              }
              return readable;
            });
  }

  CompletableFuture<?> sendUpdates(List<KeyUpdate> updates) {
    return Futures.collectAll(
        VersionQueries.groupByShard(router, target, updates, KeyUpdate::getKey).entrySet().stream()
            .map(
                group ->
                    router
                        .runCommand(
                            group.getKey(),
                            Command.newBuilder()
                                .setStandby(
                                    createCommand
                                        .apply(group.getValue())
                                        .setBucketId(target.getId())))
                        .thenAccept(
                            result ->
                                IndexException.checkStatus(
                                    result.getStatus(), result.getMessage())))
            .toList());
  }

  static List<Fragment> listFragments(KeyUpdate update) {
    VersionCopy copy = update.getVersions(0);
    List<Fragment> fragments =
        new ArrayList<>(parseRow(ObjectRow.parser(), copy.getRow()).getFragmentsList());
    copy.getPartsList()
        .forEach(part -> fragments.addAll(parseRow(SegmentRow.parser(), part).getFragmentsList()));
    return fragments;
  }

  private static <T> T parseRow(Parser<T> parser, ByteString row) {
    try {
      return parser.parseFrom(row);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("An exported row is malformed", e);
    }
  }
}
