package io.homeward.shard.leader.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.ScanEntry;
import io.homeward.protocol.index.ScanRequest;
import io.homeward.protocol.index.ScanResult;
import io.homeward.protocol.index.ScannedObject;
import io.homeward.protocol.object.ListPage;
import io.homeward.shard.api.PackedObjects;
import io.homeward.shard.client.routing.IndexRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Merges one page of a listing from linearizable scans of all shards. Each shard is first asked for
 * little more than its expected share; a second round asks those that may have more on this page.
 * The listing fails if any shard does.
 */
final class ListingMerge {
  static final int MAX_ENTRY_COUNT = 1000;

  /** {@code name} is the key or the common prefix, in UTF-8. */
  @SuppressWarnings("ArrayRecordComponent") // Only ORDER compares entries.
  private record Entry(byte[] name, ScanEntry scanned) {
    String getUploadId() {
      return scanned.getUpload().getUploadId();
    }

    /** Returns 0 unless this is a version in a listing of versions. */
    long getVersion() {
      return scanned.getObject().getVersion();
    }
  }

  private static final Comparator<Entry> ORDER =
      (first, second) -> {
        int order = Arrays.compareUnsigned(first.name(), second.name());
        if (order != 0) {
          return order;
        }
        return first.getVersion() != second.getVersion()
            ? Long.compare(second.getVersion(), first.getVersion())
            : first.getUploadId().compareTo(second.getUploadId());
      };

  private final IndexRouter router;
  private final Query query;
  private final long deadlineNanos;
  private final int maxEntryCount;
  private List<Entry> entries = new ArrayList<>();

  /** The last entry received from each shard that has more. */
  private final Map<Integer, Entry> lastEntriesByShardId = new TreeMap<>();

  /** All scans, in all rounds, share {@code deadlineNanos}. */
  ListingMerge(IndexRouter router, Query query, long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
    this.router = router;
    this.query = query;
    maxEntryCount = Math.clamp(query.getList().getQuery().getMaxEntryCount(), 0, MAX_ENTRY_COUNT);
  }

  CompletableFuture<QueryResult> mergeShards(List<Shard> shards) {
    // Keys are hashed, so a shard's share is binomial. Three standard deviations cover it.
    double share = (double) maxEntryCount / shards.size();
    double deviation = Math.sqrt(share * (1 - 1.0 / shards.size()));
    int firstCount = (int) Math.min(maxEntryCount, share + 3 * deviation + 2);
    return finishRound(
        shards.stream()
            .map(shard -> scanShard(shard.getId(), query.getList().toBuilder(), firstCount))
            .toList());
  }

  /** Call it after the merge. */
  int getPageEntryCount() {
    return Math.min(entries.size(), maxEntryCount);
  }

  private CompletableFuture<QueryResult> finishRound(List<CompletableFuture<Void>> scans) {
    return scans.isEmpty()
        ? CompletableFuture.completedFuture(createPage())
        : Futures.collectAll(scans).thenCompose(_ -> finishRound(scanShortShards()));
  }

  private List<CompletableFuture<Void>> scanShortShards() {
    sortAndDeduplicate();
    Map<Integer, Integer> keptCountsByShardId = new TreeMap<>();
    List<Entry> merged = List.copyOf(entries);
    lastEntriesByShardId.forEach(
        (shardId, last) -> {
          int endIndex = Collections.binarySearch(merged, last, ORDER) + 1;
          if (endIndex < maxEntryCount) {
            keptCountsByShardId.put(shardId, endIndex - discardIncompleteKey(last));
          }
        });
    List<CompletableFuture<Void>> scans = new ArrayList<>();
    keptCountsByShardId.forEach(
        (shardId, keptCount) -> {
          ScanRequest.Builder scan = query.getList().toBuilder();
          if (keptCount > 0) {
            scan.getQueryBuilder()
                .setStartAfterBytes(ByteString.copyFrom(merged.get(keptCount - 1).name()))
                .clearStartAfterUploadId()
                .clearStartAfterVersion();
          }
          scans.add(scanShard(shardId, scan, maxEntryCount - keptCount));
        });
    return scans;
  }

  /**
   * The versions or uploads of one key must come from one scan, or the page could show a state that
   * the key never had. Returns the number of entries that it has removed.
   */
  private int discardIncompleteKey(Entry last) {
    int originalCount = entries.size();
    if (last.getVersion() != 0 || !last.getUploadId().isEmpty()) {
      entries.removeIf(entry -> Arrays.equals(entry.name(), last.name()));
    }
    return originalCount - entries.size();
  }

  private CompletableFuture<Void> scanShard(int shardId, ScanRequest.Builder scan, int entryCount) {
    scan.getQueryBuilder().setMaxEntryCount(entryCount);
    return router
        .runQuery(shardId, query.toBuilder().setScan(scan), deadlineNanos)
        .thenAccept(result -> addEntries(shardId, result.getScan()));
  }

  private void addEntries(int shardId, ScanResult scan) {
    scan.getEntriesList().forEach(entry -> entries.add(createEntry(entry)));
    if (scan.getHasMore() && scan.getEntriesCount() > 0) {
      lastEntriesByShardId.put(shardId, entries.getLast());
    } else {
      lastEntriesByShardId.remove(shardId);
    }
  }

  /** The sort merges the shards' runs. Several shards may have the same common prefix. */
  private void sortAndDeduplicate() {
    entries.sort(ORDER);
    List<Entry> distinct = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      if (distinct.isEmpty() || ORDER.compare(distinct.getLast(), entry) != 0) {
        distinct.add(entry);
      }
    }
    entries = distinct;
  }

  private QueryResult createPage() {
    var page = ListPage.newBuilder();
    List<ScannedObject> objects = new ArrayList<>();
    for (Entry entry : entries.subList(0, getPageEntryCount())) {
      ScanEntry scanned = entry.scanned();
      switch (scanned.getKindCase()) {
        case OBJECT -> objects.add(scanned.getObject());
        case UPLOAD -> page.addUploads(scanned.getUpload());
        default -> page.addCommonPrefixes(scanned.getCommonPrefix());
      }
    }
    if (entries.size() > maxEntryCount || !lastEntriesByShardId.isEmpty()) {
      Entry last = entries.get(maxEntryCount - 1);
      page.setTruncated(true)
          .setNextStartAfterBytes(ByteString.copyFrom(last.name()))
          .setNextStartAfterUploadId(last.getUploadId());
      if (last.getVersion() != 0) {
        page.getNextStartAfterVersionBuilder().setNumber(last.getVersion());
      }
    }
    if (query.getList().getListsVersions()
        && router.getClusterView().getSnapshot().featureVersion() >= FeatureVersion.V5) {
      page.setNowMillis(router.getScheduler().getEpochMillis());
    }
    ByteString packed = PackedObjects.encodeObjects(objects);
    var result = QueryResult.newBuilder();
    if (query.getList().getPacksObjects()) {
      result.setPackedObjects(packed);
    } else {
      page.addAllObjects(PackedObjects.decodeObjects(packed));
    }
    return result.setPage(page).build();
  }

  private static Entry createEntry(ScanEntry scanned) {
    byte[] name =
        switch (scanned.getKindCase()) {
          case OBJECT -> scanned.getObject().getKey().toByteArray();
          case UPLOAD -> scanned.getUpload().getKey().getBytes(UTF_8);
          default -> scanned.getCommonPrefix().getBytes(UTF_8);
        };
    return new Entry(name, scanned);
  }
}
