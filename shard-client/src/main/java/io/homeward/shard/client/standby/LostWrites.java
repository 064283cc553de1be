package io.homeward.shard.client.standby;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.StandbyCommand;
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
    /** The same, but a later write has replaced the key's null version. */
    SUPERSEDED,
    /** It destroyed a version that the bucket still has. A recovery does not repeat that. */
    DELETION,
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
                  .thenApply(
                      found -> new Page(selectLost(candidates, found, scansFormer), nextCursor));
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
                    .setRecovery(VersionRecovery.newBuilder().addAllUpdates(updates)));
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

  private static List<LostWrite> selectLost(
      List<VersionDigest> candidates, List<VersionDigest> found, boolean isInFormer) {
    List<LostWrite> writes = new ArrayList<>();
    for (int index = 0; index < candidates.size(); index++) {
      VersionDigest version = candidates.get(index);
      boolean isReplaced =
          !version.getInfo().getHasVersionId() && found.get(index).getHasNewerNullVersion();
      // An overwrite in the former primary is listed once, as the version that it added.
      if (!found.get(index).hasDigest() && (isInFormer || !isReplaced)) {
        Kind kind = !isInFormer ? Kind.DELETION : isReplaced ? Kind.SUPERSEDED : Kind.RECOVERABLE;
        writes.add(new LostWrite(version.getKey(), version.getInfo(), kind));
      }
    }
    return writes;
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
