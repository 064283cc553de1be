package io.homeward.gateway.read;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.gateway.common.AsyncLoops;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.read.SharedFragmentList.SerializedPage;
import io.homeward.objectapi.ByteSelection.Span;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.storage.Fragment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Loads all later pages of a fragment list before its read starts. The index deletes that list when
 * the version is destroyed, although the bytes stay readable.
 */
final class FragmentListLoader {
  private static final int MAX_CONCURRENT_LOOKUP_COUNT = 16;

  /** Clients time out after 60 s. */
  private static final Duration TIMEOUT = Duration.ofSeconds(50);

  /** Consecutive bytes whose pages are looked up in turn. */
  private final class Partition {
    private final long endOffset;
    private long offset;

    Partition(long offset, long endOffset) {
      this.offset = offset;
      this.endOffset = endOffset;
    }

    CompletableFuture<Void> loadPages() {
      return AsyncLoops.repeatWhile(() -> !isClosed && offset < endOffset, this::loadPage);
    }

    private CompletableFuture<?> loadPage() {
      if (!tryReserveBytes(expectedPageBytes)) {
        return CompletableFuture.failedFuture(Failures.createFragmentListBudgetFull());
      }
      var span = new Span(offset, endOffset - offset);
      return Futures.completeOn(scheduler, list.fetchPage(offset, () -> lookUpSpan.apply(span)))
          .thenAccept(
              page -> {
                addPage(page);
                offset += page.length();
              });
    }
  }

  private final Scheduler scheduler;
  private final SharedFragmentList list;
  private final Span span;
  private final long firstPageLength;
  private final int expectedPageBytes;

  /** Returns the fragments of a span of the read's version, or of the span's beginning. */
  private final Function<Span, CompletableFuture<LookupResult>> lookUpSpan;

  /** Serialized, because a parsed page takes six times the memory. */
  private final NavigableMap<Long, SerializedPage> pagesByOffset = new TreeMap<>();

  private long reservedBytes;
  private boolean isClosed;

  FragmentListLoader(
      Scheduler scheduler,
      SharedFragmentList list,
      Span span,
      LookupResult firstPage,
      Function<Span, CompletableFuture<LookupResult>> lookUpSpan) {
    this.scheduler = scheduler;
    this.list = list;
    this.span = span;
    this.lookUpSpan = lookUpSpan;
    firstPageLength = FragmentCursor.sumLengths(firstPage.getFragmentsList());
    expectedPageBytes = firstPage.getSerializedSize();
  }

  /** Completes when it has every page. Fails as soon as the budget or a lookup does. */
  CompletableFuture<Void> loadPages() {
    if (firstPageLength >= span.length()) {
      return CompletableFuture.completedFuture(null);
    }
    var result = new CompletableFuture<Void>();
    List<CompletableFuture<Void>> loads =
        createPartitions().stream().map(Partition::loadPages).toList();
    loads.forEach(
        load ->
            load.exceptionally(
                failure -> {
                  result.completeExceptionally(failure);
                  return null;
                }));
    Futures.collectAll(loads).thenRun(() -> result.complete(null));
    Futures.pollUntilDone(
        scheduler,
        result,
        TIMEOUT,
        () ->
            result.completeExceptionally(
                Failures.createUnavailable(
                    "The object's fragment list did not arrive within timeout=" + TIMEOUT)));
    return result;
  }

  /** Returns the next page. It replaces the caller's current page, and so needs no free budget. */
  LookupResult takePage() {
    SerializedPage page = pagesByOffset.pollFirstEntry().getValue();
    releaseBytes(page.bytes().size());
    return list.parsePage(page);
  }

  Stream<Fragment> streamRanges() {
    return pagesByOffset.values().stream().flatMap(page -> page.extentRanges().stream());
  }

  void close() {
    isClosed = true;
    pagesByOffset.clear();
    releaseBytes(reservedBytes);
  }

  /** They depend only on the span and the first page, so reads that share a list agree on them. */
  private List<Partition> createPartitions() {
    long expectedPageCount = Math.ceilDiv(span.length() - firstPageLength, firstPageLength);
    long length = firstPageLength * Math.ceilDiv(expectedPageCount, MAX_CONCURRENT_LOOKUP_COUNT);
    long endOffset = span.offset() + span.length();
    List<Partition> partitions = new ArrayList<>();
    for (long offset = span.offset() + firstPageLength; offset < endOffset; offset += length) {
      partitions.add(new Partition(offset, Math.min(offset + length, endOffset)));
    }
    return partitions;
  }

  private void addPage(SerializedPage page) {
    if (isClosed) {
      return;
    }
    int excessBytes = page.bytes().size() - expectedPageBytes;
    if (excessBytes < 0) {
      releaseBytes(-excessBytes);
    } else if (!tryReserveBytes(excessBytes)) {
      throw Failures.createFragmentListBudgetFull();
    }
    pagesByOffset.put(page.offset(), page);
  }

  private boolean tryReserveBytes(long byteCount) {
    boolean isReserved = list.tryReserveBytes(byteCount);
    reservedBytes += isReserved ? byteCount : 0;
    return isReserved;
  }

  private void releaseBytes(long byteCount) {
    list.releaseBytes(byteCount);
    reservedBytes -= byteCount;
  }
}
