package io.homeward.index.host;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.homeward.common.Futures;
import io.homeward.index.client.IndexRouter;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.ScanEntry;
import io.homeward.protocol.index.ScanRequest;
import io.homeward.protocol.index.ScanResult;
import io.homeward.protocol.object.ListPage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Merges one page of a listing from linearizable scans of all shards. Each shard is first asked for
 * little more than its expected share; a second round asks those that may have more on this page.
 * The listing fails if any shard does.
 */
final class ListingMerge {
  static final int MAX_ENTRY_COUNT = 1000;

  /** The position of an entry: its key or common prefix in UTF-8, and any upload id. */
  private record Position(ByteString name, String uploadId) {}

  private static final Comparator<Position> ORDER =
      Comparator.comparing(Position::name, ByteString.unsignedLexicographicalComparator())
          .thenComparing(Position::uploadId);

  private final IndexRouter router;
  private final Query query;
  private final long deadlineNanos;
  private final int maxEntryCount;
  private final NavigableMap<Position, ScanEntry> entries = new TreeMap<>(ORDER);

  /** The last entry received from each shard that has more. */
  private final Map<Integer, Position> lastPositionsByShardId = new TreeMap<>();

  /** All scans, in all rounds, share {@code deadlineNanos}. */
  ListingMerge(IndexRouter router, Query query, long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
    this.router = router;
    this.query = query;
    maxEntryCount = Math.clamp(query.getList().getQuery().getMaxEntryCount(), 0, MAX_ENTRY_COUNT);
  }

  CompletableFuture<ListPage> mergeShards(List<Shard> shards) {
    // Keys are hashed, so a shard's share is binomial. Four standard deviations cover it.
    double share = (double) maxEntryCount / shards.size();
    int firstCount = (int) Math.min(maxEntryCount, share + 4 * Math.sqrt(share) + 2);
    return finishRound(
        shards.stream()
            .map(shard -> scanShard(shard.getId(), query.getList().toBuilder(), firstCount))
            .toList());
  }

  private CompletableFuture<ListPage> finishRound(List<CompletableFuture<Void>> scans) {
    return scans.isEmpty()
        ? CompletableFuture.completedFuture(createPage())
        : Futures.collectAll(scans).thenCompose(_ -> finishRound(scanShortShards()));
  }

  private List<CompletableFuture<Void>> scanShortShards() {
    List<CompletableFuture<Void>> scans = new ArrayList<>();
    new TreeMap<>(lastPositionsByShardId)
        .forEach(
            (shardId, last) -> {
              int missingCount = maxEntryCount - entries.headMap(last, true).size();
              if (missingCount > 0) {
                ScanRequest.Builder scan = query.getList().toBuilder();
                scan.getQueryBuilder()
                    .setStartAfterBytes(last.name())
                    .setStartAfterUploadId(last.uploadId());
                scans.add(scanShard(shardId, scan, missingCount));
              }
            });
    return scans;
  }

  private CompletableFuture<Void> scanShard(int shardId, ScanRequest.Builder scan, int entryCount) {
    scan.getQueryBuilder().setMaxEntryCount(entryCount);
    return router
        .runQuery(shardId, query.toBuilder().setScan(scan), deadlineNanos)
        .thenAccept(result -> addEntries(shardId, result.getScan()));
  }

  private void addEntries(int shardId, ScanResult scan) {
    scan.getEntriesList().forEach(entry -> entries.put(getPosition(entry), entry));
    if (scan.getHasMore() && scan.getEntriesCount() > 0) {
      lastPositionsByShardId.put(shardId, getPosition(scan.getEntriesList().getLast()));
    } else {
      lastPositionsByShardId.remove(shardId);
    }
  }

  private ListPage createPage() {
    var page = ListPage.newBuilder();
    for (ScanEntry entry : Iterables.limit(entries.values(), maxEntryCount)) {
      switch (entry.getKindCase()) {
        case OBJECT -> page.addObjects(entry.getObject());
        case UPLOAD -> page.addUploads(entry.getUpload());
        default -> page.addCommonPrefixes(entry.getCommonPrefix());
      }
    }
    if (entries.size() > maxEntryCount || !lastPositionsByShardId.isEmpty()) {
      Position last = List.copyOf(entries.keySet()).get(maxEntryCount - 1);
      page.setTruncated(true)
          .setNextStartAfterBytes(last.name())
          .setNextStartAfterUploadId(last.uploadId());
    }
    return page.build();
  }

  private static Position getPosition(ScanEntry entry) {
    return switch (entry.getKindCase()) {
      case OBJECT -> new Position(ByteString.copyFromUtf8(entry.getObject().getKey()), "");
      case UPLOAD ->
          new Position(
              ByteString.copyFromUtf8(entry.getUpload().getKey()), entry.getUpload().getUploadId());
      default -> new Position(ByteString.copyFromUtf8(entry.getCommonPrefix()), "");
    };
  }
}
