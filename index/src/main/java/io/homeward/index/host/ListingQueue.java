package io.homeward.index.host;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.ShardResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a few of a leader's listings at a time. A listing costs as much as dozens of commits, on the
 * threads that serve the commits, so the others wait here, where they delay nothing else.
 */
final class ListingQueue {
  static final QueryResult OVERLOADED =
      QueryResult.newBuilder()
          .setStatus(IndexStatus.INDEX_STATUS_OVERLOADED)
          .setMessage("Too many reads wait for the home index")
          .build();

  private static final int MAX_COMPUTING_COUNT = 1;

  /** A merge that takes longer waits for a disk or an election, and lets another one start. */
  private static final Duration COMPUTING_TIME = Duration.ofMillis(30);

  private static final int MAX_RUNNING_COUNT = 16;
  private static final int MAX_WAITING_COUNT = 1024;

  /** Starts a merge that ends by {@code deadlineNanos}. */
  @FunctionalInterface
  interface Merge {
    CompletableFuture<QueryResult> start(long deadlineNanos);
  }

  private record Listing(
      Merge merge,
      long arrivalNanos,
      long timeoutNanos,
      CompletableFuture<ShardResponse.Builder> response) {}

  private final Scheduler scheduler;
  private final Queue<Listing> waitingListings = new ArrayDeque<>();
  private final Set<Listing> computingListings = Sets.newIdentityHashSet();
  private int runningCount;

  ListingQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** The response holds the result and the time that the listing has waited. */
  CompletableFuture<ShardResponse.Builder> submitListing(Duration timeout, Merge merge) {
    var listing =
        new Listing(merge, scheduler.getNanoTime(), timeout.toNanos(), new CompletableFuture<>());
    if (waitingListings.size() >= MAX_WAITING_COUNT) {
      refuseListing(waitingListings.remove());
    }
    waitingListings.add(listing);
    startListings();
    return listing.response();
  }

  private void startListings() {
    while (!waitingListings.isEmpty()) {
      Listing next = waitingListings.element();
      // With less than half of its time left, a merge would likely be wasted.
      if (scheduler.getNanoTime() - next.arrivalNanos() > next.timeoutNanos() / 2) {
        refuseListing(waitingListings.remove());
      } else if (computingListings.size() < MAX_COMPUTING_COUNT
          && runningCount < MAX_RUNNING_COUNT) {
        runListing(waitingListings.remove());
      } else {
        return;
      }
    }
  }

  private void runListing(Listing listing) {
    ShardResponse.Builder response = createResponse(listing);
    runningCount++;
    computingListings.add(listing);
    Cancellable timer = scheduler.schedule(COMPUTING_TIME, () -> endComputing(listing));
    listing
        .merge()
        .start(listing.arrivalNanos() + listing.timeoutNanos())
        .whenCompleteAsync(
            (result, failure) -> {
              timer.cancel();
              runningCount--;
              if (failure == null) {
                listing.response().complete(response.setQueryResult(result));
              } else {
                listing.response().completeExceptionally(failure);
              }
              endComputing(listing);
            },
            scheduler);
  }

  private void endComputing(Listing listing) {
    computingListings.remove(listing);
    startListings();
  }

  private void refuseListing(Listing listing) {
    listing.response().complete(createResponse(listing).setQueryResult(OVERLOADED));
  }

  private ShardResponse.Builder createResponse(Listing listing) {
    long waitNanos = scheduler.getNanoTime() - listing.arrivalNanos();
    return ShardResponse.newBuilder().setQueueMicros(Ints.saturatedCast(waitNanos / 1000));
  }
}
