package io.homeward.shard.client.standby;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.cluster.SourceSnapshot;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.StandbyQuery;
import io.homeward.protocol.index.VersionDigest;
import io.homeward.protocol.index.VersionRange;
import io.homeward.protocol.index.VersionRecovery;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.routing.IndexRouter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lists and recovers the writes that a former primary has, and that the bucket has lacked since a
 * forced failover. It scans the former's shards for versions, and then the bucket's own for those
 * that the former has destroyed. Call it on the router's scheduler.
 *
 * @param primary must have a standby with an abandonment
 */
public record LostWrites(
    IndexRouter router, ExtentCatalogClient catalog, Bucket primary, String prefix) {
  /** What a write did, and whether it can be recovered. */
  public enum Kind {
    /** It added an object or a delete marker. */
    RECOVERABLE,
    /** The same, but a later write has deleted it, or replaced the key's null version. */
    SUPERSEDED,
    /** It destroyed a version that the bucket still has. A recovery does not repeat that. */
    DELETION,
    /**
     * Only one copy has the version, and a rollback leaves open whether a client has deleted it.
     */
    UNKNOWN,
    /**
     * Release 0.4.0 gave it a number that is not below those of later writes, which a recovery
     * would therefore replace.
     */
    CONFLICT,
    /** Only in the result of a recovery: the bucket has the version now. */
    RECOVERED,
    /** Only in the result of a recovery: the former primary has lost the version's bytes. */
    UNREADABLE
  }

  /** {@code info} describes the version that the write has added or destroyed. */
  public record LostWrite(String key, ObjectInfo info, Kind kind) {}

  /**
   * A cursor is the index of a shard, a colon, and the shard's own cursor in hexadecimal. The first
   * and the last are empty.
   */
  public record Page(List<LostWrite> writes, String nextCursor) {}

  public CompletableFuture<Page> listWrites(String cursor) {
    Bucket former = Standbys.getStandby(primary);
    ClusterSnapshot snapshot = router.getClusterView().getSnapshot();
    List<Shard> shards =
        Stream.of(former, primary)
            .flatMap(copy -> snapshot.getShards(copy.getHomeRegion()).stream())
            .toList();
    String[] cursorParts = (cursor.isEmpty() ? "0:" : cursor).split(":", 2);
    int shardIndex = Integer.parseInt(cursorParts[0]);
    checkArgument(
        cursorParts.length == 2 && shardIndex >= 0 && shardIndex < shards.size(),
        "cursor=%s is invalid",
        cursor);
    Shard shard = shards.get(shardIndex);
    boolean scansFormer = shard.getHomeRegion().equals(former.getHomeRegion());
    var queries = new VersionQueries(router, /* describesVersions= */ true);
    return queries
        .scanDigests(
            scansFormer ? former : primary, shard.getId(), ByteString.fromHex(cursorParts[1]))
        .thenCompose(
            page -> {
              List<VersionDigest> candidates =
                  page.getVersionsList().stream()
                      .filter(
                          version ->
                              version.getKey().startsWith(prefix)
                                  && mayBeLost(version, shard, scansFormer))
                      .toList();
              int nextIndex = shardIndex + (page.getNextCursor().isEmpty() ? 1 : 0);
              String nextCursor =
                  nextIndex == shards.size()
                      ? ""
                      : nextIndex
                          + ":"
                          + HexFormat.of().formatHex(page.getNextCursor().toByteArray());
              return queries
                  .findDigests(scansFormer ? primary : former, candidates)
                  .thenCompose(
                      found ->
                          scansFormer
                              ? completedFuture(selectAdditions(candidates, found))
                              : selectDeletions(candidates, found))
                  .thenApply(writes -> new Page(writes, nextCursor));
            });
  }

  /**
   * Like {@link #listWrites}, and adds the recoverable versions to the bucket. It needs an index
   * node.
   */
  public CompletableFuture<Page> recoverWrites(String cursor) {
    var transfer =
        new VersionTransfer(
            router,
            catalog,
            Standbys.getStandby(primary),
            primary,
            updates ->
                StandbyCommand.newBuilder()
                    .setRecovery(
                        VersionRecovery.newBuilder()
                            .addAllUpdates(updates)
                            .setMatchesAnyCreationRule(
                                router.getClusterView().getSnapshot().featureVersion()
                                    >= FeatureVersion.V5)));
    return listWrites(cursor)
        .thenCompose(
            page ->
                transfer
                    .transferVersions(
                        page.writes().stream()
                            .filter(write -> write.kind() == Kind.RECOVERABLE)
                            .map(LostWrites::createRange)
                            .toList())
                    .thenApply(
                        skipped ->
                            new Page(
                                page.writes().stream()
                                    .map(write -> recordOutcome(write, skipped))
                                    .toList(),
                                page.nextCursor())));
  }

  /**
   * The bucket has destroyed an absent version that it once had, and has written those from its
   * minimum number on.
   */
  private boolean mayBeLost(VersionDigest version, Shard shard, boolean isInFormer) {
    BucketSettings settings = primary.getSettings();
    return isInFormer
        ? version.getVersion()
            > settings
                .getStandby()
                .getAbandonment()
                .getSequencesBySourceShardIdOrDefault(shard.getId(), 0)
        : version.getVersion() < settings.getMinimumNumber();
  }

  /** {@code found} is what the bucket has of the former primary's {@code candidates}. */
  private List<LostWrite> selectAdditions(
      List<VersionDigest> candidates, List<VersionDigest> found) {
    List<LostWrite> writes = new ArrayList<>();
    for (int index = 0; index < candidates.size(); index++) {
      VersionDigest version = candidates.get(index);
      if (version.getVersion() >= primary.getSettings().getMinimumNumber()
          && version.getDigest() != found.get(index).getDigest()) {
        // The bucket may have another write with the same number.
        writes.add(new LostWrite(version.getKey(), version.getInfo(), Kind.CONFLICT));
      } else if (!found.get(index).hasDigest()) {
        boolean isOutdated = primary.getSettings().getStandby().getAbandonment().getIsOutdated();
        Kind kind =
            isReplaced(version, found.get(index))
                ? Kind.SUPERSEDED
                : isOutdated ? Kind.UNKNOWN : Kind.RECOVERABLE;
        writes.add(new LostWrite(version.getKey(), version.getInfo(), kind));
      }
    }
    return writes;
  }

  /** {@code found} is what the former primary has of the bucket's {@code candidates}. */
  private CompletableFuture<List<LostWrite>> selectDeletions(
      List<VersionDigest> candidates, List<VersionDigest> found) {
    // An overwrite in the former primary is listed once, as the version that it added.
    List<VersionDigest> absent =
        IntStream.range(0, candidates.size())
            .filter(
                index ->
                    !found.get(index).hasDigest()
                        && !isReplaced(candidates.get(index), found.get(index)))
            .mapToObj(candidates::get)
            .toList();
    return Futures.collectAll(
            VersionQueries.groupByShard(
                    router, Standbys.getStandby(primary), absent, VersionDigest::getKey)
                .entrySet()
                .stream()
                .map(
                    group ->
                        findRetainedSequence(group.getKey())
                            .thenApply(sequence -> classifyAbsent(group.getValue(), sequence)))
                .toList())
        .thenApply(groups -> groups.stream().flatMap(List::stream).toList());
  }

  private static List<LostWrite> classifyAbsent(List<VersionDigest> absent, long retainedSequence) {
    return absent.stream()
        .map(
            version ->
                new LostWrite(
                    version.getKey(),
                    version.getInfo(),
                    version.getVersion() <= retainedSequence ? Kind.DELETION : Kind.UNKNOWN))
        .toList();
  }

  /**
   * Returns the number up to which the log of the former primary's {@code shardId} provably has the
   * writes of the bucket's versions, or 0.
   */
  private CompletableFuture<Long> findRetainedSequence(int shardId) {
    StandbyBucket former = primary.getSettings().getStandby();
    List<SourceSnapshot> snapshots =
        former.getAbandonment().getSnapshotsList().stream()
            .filter(snapshot -> snapshot.getShardId() == shardId)
            .toList();
    var query = StandbyQuery.newBuilder().setBucketId(former.getId());
    query.getSourceStateBuilder().setSubscriberId(primary.getId());
    for (SourceSnapshot snapshot : snapshots) {
      query
          .getSourceStateBuilder()
          .addPositionsBuilder()
          .setAttachment(former.getAbandonment().getSubscriber().getAttachment())
          .setSnapshotSequence(snapshot.getSequence())
          .setSnapshotCommit(snapshot.getCommit());
    }
    return router
        .runQuery(shardId, Query.newBuilder().setStandby(query))
        .thenApply(result -> result.getStandby().getSourceState())
        .thenApply(
            state ->
                state.hasSubscription() && !state.getIsDiverged()
                    ? snapshots.stream().mapToLong(SourceSnapshot::getSequence).max().orElse(0)
                    : 0);
  }

  private static boolean isReplaced(VersionDigest version, VersionDigest found) {
    return found.getIsDeleted()
        || (!version.getInfo().getHasVersionId() && found.getHasNewerNullVersion());
  }

  private static LostWrite recordOutcome(LostWrite write, Set<VersionRange> skipped) {
    return write.kind() == Kind.RECOVERABLE
        ? new LostWrite(
            write.key(),
            write.info(),
            skipped.contains(createRange(write)) ? Kind.UNREADABLE : Kind.RECOVERED)
        : write;
  }

  private static VersionRange createRange(LostWrite write) {
    return VersionTransfer.createRange(write.key(), write.info().getVersion());
  }
}
