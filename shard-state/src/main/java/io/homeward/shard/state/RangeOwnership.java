package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.Keys;
import io.homeward.protocol.index.OwnedRanges;
import io.homeward.protocol.index.OwnedRangesRequest;
import io.homeward.protocol.index.ReleaseRow;
import io.homeward.protocol.index.TrimReleases;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.ExtentIds;
import io.homeward.storage.Placements;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * The owner rows, and the queues of releases for the catalog shards. A range has an owner row
 * exactly while an object or a part refers to it, and enters a queue in the step that deletes it.
 */
public final class RangeOwnership {
  private static final int MAX_RANGES_PER_PAGE = 16_384;
  private static final int MAX_FRAGMENTS_PER_DELIVERY = 4096;

  /** The head of one queue, and the command that removes it after its delivery. */
  public record QueuedReleases(List<Fragment> fragments, TrimReleases trim, boolean hasMore) {}

  private final NumberAllocator numbers;
  private final IntConsumer onReleaseQueued;

  RangeOwnership(NumberAllocator numbers, IntConsumer onReleaseQueued) {
    this.numbers = numbers;
    this.onReleaseQueued = onReleaseQueued;
  }

  void acquireRanges(KeyValueBatch batch, List<Fragment> fragments) {
    for (Fragment fragment : fragments) {
      var length = ByteRange.newBuilder().setLength(fragment.getLength()).build();
      batch.put(createOwnerKey(fragment), length.toByteArray());
    }
  }

  void releaseRanges(KeyValueBatch batch, List<Fragment> fragments) {
    Map<Integer, ReleaseRow.Builder> rowsByShardId = new TreeMap<>();
    for (Fragment fragment : fragments) {
      batch.delete(createOwnerKey(fragment));
      rowsByShardId
          .computeIfAbsent(
              ExtentIds.getShardId(fragment.getExtentId()), _ -> ReleaseRow.newBuilder())
          .addFragments(fragment);
    }
    rowsByShardId.forEach(
        (shardId, row) -> {
          byte[] rowKey =
              RowKeys.createKey(RowKeys.RELEASE, shardId, numbers.allocateNumber(batch));
          batch.put(rowKey, row.build().toByteArray());
          onReleaseQueued.accept(shardId);
        });
  }

  static void trimReleases(KeyValueBatch batch, TrimReleases trim) {
    try (var cursor =
        batch.openCursor(
            RowKeys.createKey(RowKeys.RELEASE, trim.getTargetShardId(), trim.getStartSequence()),
            RowKeys.createKey(RowKeys.RELEASE, trim.getTargetShardId(), trim.getEndSequence()))) {
      for (; cursor.isValid(); cursor.next()) {
        batch.delete(cursor.getKey());
      }
    }
  }

  /** Returns the first releases from {@code startSequence} on, if the queue has any. */
  public static Optional<QueuedReleases> readReleases(
      KeyValueReader store, int targetShardId, long startSequence) {
    List<Fragment> fragments = new ArrayList<>();
    var trim = TrimReleases.newBuilder().setTargetShardId(targetShardId);
    try (var cursor =
        store.openCursor(
            RowKeys.createKey(RowKeys.RELEASE, targetShardId, startSequence),
            Keys.getPrefixEnd(RowKeys.createKey(RowKeys.RELEASE, targetShardId)))) {
      for (; cursor.isValid() && fragments.size() < MAX_FRAGMENTS_PER_DELIVERY; cursor.next()) {
        long sequence = RowKeys.getSecondNumber(cursor.getKey());
        if (fragments.isEmpty()) {
          trim.setStartSequence(sequence);
        }
        trim.setEndSequence(sequence + 1);
        fragments.addAll(Rows.parseRow(ReleaseRow.parser(), cursor.getValue()).getFragmentsList());
      }
    }
    return fragments.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new QueuedReleases(
                fragments, trim.build(), fragments.size() >= MAX_FRAGMENTS_PER_DELIVERY));
  }

  static OwnedRanges listOwnedRanges(KeyValueReader store, OwnedRangesRequest request) {
    var page = OwnedRanges.newBuilder();
    try (var cursor =
        store.openCursor(
            RowKeys.createKey(RowKeys.OWNER, request.getExtentId(), request.getStartOffset()),
            Keys.getPrefixEnd(RowKeys.createKey(RowKeys.OWNER, request.getExtentId())))) {
      for (; cursor.isValid() && page.getRangesCount() < MAX_RANGES_PER_PAGE; cursor.next()) {
        page.addRanges(
            Rows.parseRow(ByteRange.parser(), cursor.getValue()).toBuilder()
                .setOffset(RowKeys.getSecondNumber(cursor.getKey())));
      }
      page.setHasMore(cursor.isValid());
    }
    if (request.getIncludesQueuedReleases() && !page.getHasMore()) {
      page.addAllRanges(listQueuedRanges(store, request.getExtentId()));
    }
    return page.build();
  }

  private static List<ByteRange> listQueuedRanges(KeyValueReader store, long extentId) {
    List<ByteRange> ranges = new ArrayList<>();
    int shardId = ExtentIds.getShardId(extentId);
    Optional<QueuedReleases> releases = readReleases(store, shardId, 0);
    while (releases.isPresent()) {
      releases.get().fragments().stream()
          .filter(fragment -> fragment.getExtentId() == extentId)
          .map(fragment -> Placements.createRange(fragment.getOffset(), fragment.getLength()))
          .forEach(ranges::add);
      releases = readReleases(store, shardId, releases.get().trim().getEndSequence());
    }
    return ranges;
  }

  private static byte[] createOwnerKey(Fragment fragment) {
    return RowKeys.createKey(RowKeys.OWNER, fragment.getExtentId(), fragment.getOffset());
  }
}
