package io.homeward.storage.read;

import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.storage.ByteRanges;
import io.homeward.storage.Placements;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Joins the background reads of one extent that start together, so that small objects share calls.
 */
final class BackgroundReads {
  private static final Duration COLLECTION_DELAY = Duration.ofMillis(2);
  private static final int MAX_CALL_BYTES = 512 << 10;

  private record Read(ByteRange range, CompletableFuture<ByteBuf> result) {}

  private final PlacementReader reader;
  private final Scheduler scheduler;
  private Map<ExtentLocation, List<Read>> unsentReads = new LinkedHashMap<>();

  BackgroundReads(PlacementReader reader, Scheduler scheduler) {
    this.reader = reader;
    this.scheduler = scheduler;
  }

  CompletableFuture<ByteBuf> readRange(ExtentLocation extent, ByteRange range) {
    if (unsentReads.isEmpty()) {
      scheduler.schedule(COLLECTION_DELAY, this::sendReads);
    }
    var read = new Read(range, new CompletableFuture<>());
    unsentReads.computeIfAbsent(extent, _ -> new ArrayList<>()).add(read);
    return read.result();
  }

  private void sendReads() {
    Map<ExtentLocation, List<Read>> readsByExtent = unsentReads;
    unsentReads = new LinkedHashMap<>();
    readsByExtent.forEach(
        (extent, reads) -> {
          reads.sort(Comparator.comparingLong(read -> read.range().getOffset()));
          int firstIndex = 0;
          long byteCount = 0;
          for (int index = 0; index < reads.size(); index++) {
            ByteRange range = reads.get(index).range();
            if (index > 0
                && (byteCount + range.getLength() > MAX_CALL_BYTES
                    || range.getOffset() < Placements.getEndOffset(reads.get(index - 1).range()))) {
              sendCall(extent, reads.subList(firstIndex, index));
              firstIndex = index;
              byteCount = 0;
            }
            byteCount += range.getLength();
          }
          sendCall(extent, reads.subList(firstIndex, reads.size()));
        });
  }

  /** One damaged or discarded range fails a whole call, so its reads are then repeated singly. */
  private void sendCall(ExtentLocation extent, List<Read> reads) {
    List<ByteRange> ranges = new ArrayList<>();
    reads.forEach(
        read ->
            ByteRanges.appendMerged(ranges, read.range().getOffset(), read.range().getLength()));
    CompletableFuture.completedFuture(ranges)
        .thenCompose(_ -> reader.readLogical(extent, ranges, ReadPriority.BACKGROUND))
        .whenComplete(
            (bytes, failure) -> {
              if (failure == null) {
                reads.forEach(
                    read ->
                        read.result()
                            .complete(bytes.readRetainedSlice((int) read.range().getLength())));
                bytes.release();
              } else if (reads.size() == 1) {
                reads.getFirst().result().completeExceptionally(failure);
              } else {
                reads.forEach(read -> sendCall(extent, List.of(read)));
              }
            });
  }
}
