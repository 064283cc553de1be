package io.homeward.gateway.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.homeward.gateway.common.AsyncLoops;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.FragmentListBudget;
import io.homeward.objectapi.ByteSelection.Span;
import io.homeward.protocol.index.LookupResult;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Fetches the later pages of one read's fragment list ahead of the read. The index deletes that
 * list when the key is overwritten, although the bytes stay readable for the grace period.
 */
final class PagePrefetcher {
  /** 524,288 fragments, which last for a minute at 8,700 fragments per second. */
  private static final int MAX_PAGE_COUNT = 64;

  private final FragmentListBudget budget;
  private final String accessKeyId;

  /** Returns the fragments of a span of the read's version, or of the span's beginning. */
  private final Function<Span, CompletableFuture<LookupResult>> lookUpSpan;

  /** Serialized, because a parsed page takes six times the memory. */
  private final Queue<ByteString> pages = new ArrayDeque<>(0);

  private CompletableFuture<Void> runningFetch = CompletableFuture.completedFuture(null);
  private Span unfetchedSpan;
  private int expectedPageBytes;
  private long queuedBytes;

  /** Shrinks only at the close, so that new reads cannot take the memory of a running one. */
  private long reservedBytes;

  private boolean isClosed;

  PagePrefetcher(
      FragmentListBudget budget,
      String accessKeyId,
      Span span,
      LookupResult firstPage,
      Function<Span, CompletableFuture<LookupResult>> lookUpSpan) {
    this.budget = budget;
    this.accessKeyId = accessKeyId;
    this.lookUpSpan = lookUpSpan;
    unfetchedSpan = skipPage(span, firstPage);
    expectedPageBytes = firstPage.getSerializedSize();
  }

  /**
   * Completes when the queue is full or has the last page. Fails if the budget or a lookup does.
   */
  CompletableFuture<Void> fillQueue() {
    return AsyncLoops.repeatWhile(
        () -> !isClosed && unfetchedSpan.length() > 0 && pages.size() < MAX_PAGE_COUNT,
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
        (_, _) -> {
          ByteString page = pages.poll();
          if (page == null) {
            throw Failures.createUnavailable(
                "The object changed during the read, or its home region is unreachable.");
          }
          queuedBytes -= page.size();
          // After a failure, the next call tries again.
          fillQueue();
          return parsePage(page);
        });
  }

  void close() {
    isClosed = true;
    pages.clear();
    budget.releaseBytes(accessKeyId, reservedBytes);
    reservedBytes = 0;
  }

  private boolean tryReservePage() {
    long missingBytes = Math.max(0, queuedBytes + expectedPageBytes - reservedBytes);
    if (!budget.tryReserveBytes(accessKeyId, missingBytes)) {
      return false;
    }
    reservedBytes += missingBytes;
    return true;
  }

  private CompletableFuture<Void> fetchPage() {
    if (runningFetch.isDone()) {
      runningFetch = lookUpSpan.apply(unfetchedSpan).thenAccept(this::addPage);
    }
    return runningFetch;
  }

  private void addPage(LookupResult page) {
    if (!isClosed) {
      pages.add(page.toByteString());
      expectedPageBytes = page.getSerializedSize();
      queuedBytes += page.getSerializedSize();
      unfetchedSpan = skipPage(unfetchedSpan, page);
    }
  }

  private static Span skipPage(Span span, LookupResult page) {
    long length = Math.min(span.length(), FragmentCursor.sumLengths(page.getFragmentsList()));
    return new Span(span.offset() + length, span.length() - length);
  }

  private static LookupResult parsePage(ByteString page) {
    try {
      return LookupResult.parseFrom(page);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Cannot parse a queued page of size=" + page.size(), e);
    }
  }
}
