package io.homeward.gateway.read;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.gateway.common.AsyncLoops;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.read.SharedFragmentList.SerializedPage;
import io.homeward.objectapi.ByteSelection.Span;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.storage.Fragment;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Fetches the later pages of one read's fragment list ahead of the read. The index deletes that
 * list when the key is overwritten, although the bytes stay readable for the grace period.
 */
final class PagePrefetcher {
  /** The pages for which a read must have memory. Further ones take only spare memory. */
  private static final int REQUIRED_PAGE_COUNT = 64;

  private final Scheduler scheduler;
  private final SharedFragmentList list;

  /** Returns the fragments of a span of the read's version, or of the span's beginning. */
  private final Function<Span, CompletableFuture<LookupResult>> lookUpSpan;

  /** Serialized, because a parsed page takes six times the memory. */
  private final Queue<SerializedPage> pages = new ArrayDeque<>(0);

  private CompletableFuture<Void> runningFetch = CompletableFuture.completedFuture(null);
  private Span unfetchedSpan;
  private int expectedPageBytes;
  private long queuedBytes;

  /** Shrinks only at the close, so that new reads cannot take the memory of a running one. */
  private long reservedBytes;

  private boolean isClosed;

  PagePrefetcher(
      Scheduler scheduler,
      SharedFragmentList list,
      Span span,
      LookupResult firstPage,
      Function<Span, CompletableFuture<LookupResult>> lookUpSpan) {
    this.scheduler = scheduler;
    this.list = list;
    this.lookUpSpan = lookUpSpan;
    unfetchedSpan = skipPage(span, FragmentCursor.sumLengths(firstPage.getFragmentsList()));
    expectedPageBytes = firstPage.getSerializedSize();
  }

  /**
   * Completes when the queue is full or has the last page. Fails if the budget or a lookup does.
   */
  CompletableFuture<Void> fillQueue() {
    return AsyncLoops.repeatWhile(
        () ->
            !isClosed
                && unfetchedSpan.length() > 0
                && (pages.size() < REQUIRED_PAGE_COUNT
                    || (list.hasSpareBudget() && tryReservePage())),
        () ->
            tryReservePage()
                ? fetchPage()
                : CompletableFuture.failedFuture(Failures.createFragmentListBudgetFull()));
  }

  /** Returns the next page. It replaces the caller's current page, and so needs no free budget. */
  CompletableFuture<LookupResult> takePage() {
    CompletableFuture<Void> arrival =
        pages.isEmpty() ? fetchPage() : CompletableFuture.completedFuture(null);
    return arrival.handle(
        (_, failure) -> {
          SerializedPage page = pages.poll();
          if (page == null) {
            throw new ObjectStoreException(
                Reason.UNAVAILABLE,
                "The object changed during the read, or its home region is unreachable.",
                failure == null ? null : Futures.unwrap(failure));
          }
          queuedBytes -= page.bytes().size();
          // After a failure, the next call tries again.
          fillQueue();
          return list.parsePage(page);
        });
  }

  Stream<Fragment> streamRanges() {
    return pages.stream().flatMap(page -> page.extentRanges().stream());
  }

  void close() {
    isClosed = true;
    pages.clear();
    list.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }

  private boolean tryReservePage() {
    long missingBytes = Math.max(0, queuedBytes + expectedPageBytes - reservedBytes);
    if (!list.tryReserveBytes(missingBytes)) {
      return false;
    }
    reservedBytes += missingBytes;
    return true;
  }

  private CompletableFuture<Void> fetchPage() {
    if (runningFetch.isDone()) {
      CompletableFuture<SerializedPage> fetch =
          list.fetchPage(unfetchedSpan.offset(), () -> lookUpSpan.apply(unfetchedSpan));
      runningFetch = Futures.completeOn(scheduler, fetch).thenAccept(this::addPage);
    }
    return runningFetch;
  }

  private void addPage(SerializedPage page) {
    if (!isClosed) {
      pages.add(page);
      expectedPageBytes = page.bytes().size();
      queuedBytes += page.bytes().size();
      unfetchedSpan = skipPage(unfetchedSpan, page.length());
    }
  }

  private static Span skipPage(Span span, long pageLength) {
    long length = Math.min(span.length(), pageLength);
    return new Span(span.offset() + length, span.length() - length);
  }
}
