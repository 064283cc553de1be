package io.homeward.gateway.common;

import io.homeward.common.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Holds the requests that a bucket's closed primary has refused, until repeating them may succeed.
 * It overlaps reads of the map, so they learn of a swap within one trip from the map's leader.
 */
final class FailoverWaits {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  /** Ends the polling once no request is left. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  private final GatewayContext context;
  private final Map<Long, CompletableFuture<Void>> waitsByBucketId = new HashMap<>();

  FailoverWaits(GatewayContext context) {
    this.context = context;
  }

  /**
   * Completes once {@code bucketId} has been replaced, or a new read of the map shows no attempt.
   * Never fails.
   */
  CompletableFuture<Void> awaitEnd(long bucketId) {
    CompletableFuture<Void> wait = waitsByBucketId.get(bucketId);
    if (wait == null) {
      wait = new CompletableFuture<>();
      waitsByBucketId.put(bucketId, wait);
      pollMap(bucketId, wait, context.getNanoTime() + MAX_WAIT.toNanos());
    }
    return wait.copy();
  }

  private void pollMap(long bucketId, CompletableFuture<Void> wait, long endNanos) {
    Futures.completeOn(context.getScheduler(), context.clusterView().refresh())
        .thenAccept(
            snapshot -> {
              if (snapshot
                  .findBucket(bucketId)
                  .filter(bucket -> bucket.getSettings().getStandby().getFailoverAttempt() == 0)
                  .isPresent()) {
                endWait(bucketId, wait);
              }
            });
    context
        .getScheduler()
        .schedule(
            POLL_INTERVAL,
            () -> {
              if (context.getNanoTime() - endNanos >= 0
                  || context.clusterView().getSnapshot().findBucket(bucketId).isEmpty()) {
                endWait(bucketId, wait);
              } else if (!wait.isDone()) {
                pollMap(bucketId, wait, endNanos);
              }
            });
  }

  private void endWait(long bucketId, CompletableFuture<Void> wait) {
    waitsByBucketId.remove(bucketId, wait);
    wait.complete(null);
  }
}
