package io.homeward.shard.leader.read;

import com.google.common.primitives.Ints;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.leader.LeaderRelay;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Merges a node's listings on a thread that serves no commit. It runs enough of them at once to
 * hide the round trips to the shards. The others wait here, where they cost nothing.
 */
public final class ListingService {
  public static final QueryResult OVERLOADED =
      QueryResult.newBuilder()
          .setStatus(IndexStatus.INDEX_STATUS_OVERLOADED)
          .setMessage("Too many reads wait for the home index")
          .build();

  /** The entries that all running listings together are expected to return. */
  private static final int MAX_RUNNING_ENTRY_COUNT = 8000;

  private static final int MAX_RUNNING_COUNT = 64;
  private static final int MAX_WAITING_COUNT = 1024;

  /** The weight of the latest page in {@link #meanEntryCount}. */
  private static final double SMOOTHING_FACTOR = 0.125;

  private record Listing(
      ShardRequest request,
      long arrivalNanos,
      long timeoutNanos,
      CompletableFuture<ShardResponse.Builder> response) {}

  private final IndexRouter router;
  private final Scheduler scheduler;
  private final Queue<Listing> waitingListings = new ArrayDeque<>();
  private int runningCount;

  /** Of recent pages. A request does not tell its cost, since clients always ask for 1,000. */
  private double meanEntryCount = ListingMerge.MAX_ENTRY_COUNT;

  public ListingService(IndexRouter router) {
    this.router = router;
    scheduler = router.getScheduler();
  }

  /** Any thread may call it. The response holds the result and the time that it has waited. */
  public CompletableFuture<ShardResponse.Builder> serveListing(ShardRequest request) {
    var listing =
        new Listing(
            request,
            scheduler.getNanoTime(),
            LeaderRelay.getTimeout(request).toNanos(),
            new CompletableFuture<>());
    scheduler.dispatch(() -> addListing(listing));
    return listing.response();
  }

  private void addListing(Listing listing) {
    if (waitingListings.size() >= MAX_WAITING_COUNT) {
      refuseListing(waitingListings.remove());
    }
    waitingListings.add(listing);
    startListings();
  }

  private void startListings() {
    while (!waitingListings.isEmpty()) {
      Listing next = waitingListings.element();
      // With less than half of its time left, a merge would likely be wasted.
      if (scheduler.getNanoTime() - next.arrivalNanos() > next.timeoutNanos() / 2) {
        refuseListing(waitingListings.remove());
      } else if (runningCount < MAX_RUNNING_COUNT
          && runningCount * meanEntryCount < MAX_RUNNING_ENTRY_COUNT) {
        runListing(waitingListings.remove());
      } else {
        return;
      }
    }
  }

  private void runListing(Listing listing) {
    ShardResponse.Builder response = createResponse(listing);
    runningCount++;
    CompletableFuture.completedFuture(listing)
        .thenCompose(this::mergePage)
        .whenCompleteAsync(
            (result, failure) -> {
              runningCount--;
              if (failure == null) {
                listing.response().complete(response.setQueryResult(result));
              } else {
                listing.response().completeExceptionally(failure);
              }
              startListings();
            },
            scheduler);
  }

  private CompletableFuture<QueryResult> mergePage(Listing listing) {
    ClusterSnapshot snapshot = router.getClusterView().getSnapshot();
    String homeRegion =
        snapshot.findShard(listing.request().getShardId()).orElseThrow().getHomeRegion();
    long timeoutNanos = LeaderRelay.getTimeout(listing.request(), Deadlines.GIVE_UP).toNanos();
    var merge =
        new ListingMerge(
            router, listing.request().getQuery(), listing.arrivalNanos() + timeoutNanos);
    return merge
        .mergeShards(snapshot.getShards(homeRegion))
        .thenApply(
            result -> {
              meanEntryCount += SMOOTHING_FACTOR * (merge.getPageEntryCount() - meanEntryCount);
              return result;
            })
        .exceptionally(
            failure -> {
              if (!(Futures.unwrap(failure) instanceof IndexException refusal)) {
                throw new CompletionException(failure);
              }
              return QueryResult.newBuilder()
                  .setStatus(refusal.getStatus())
                  .setMessage(refusal.getDescription())
                  .build();
            });
  }

  private void refuseListing(Listing listing) {
    listing.response().complete(createResponse(listing).setQueryResult(OVERLOADED));
  }

  private ShardResponse.Builder createResponse(Listing listing) {
    long waitNanos = scheduler.getNanoTime() - listing.arrivalNanos();
    return ShardResponse.newBuilder().setQueueMicros(Ints.saturatedCast(waitNanos / 1000));
  }
}
