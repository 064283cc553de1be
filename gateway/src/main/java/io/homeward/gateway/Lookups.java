package io.homeward.gateway;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.index.BucketRef;
import io.homeward.index.IndexClient;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.rpc.Envelope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a congested link from failing lookups. A reply with inline bytes is paced and may miss the
 * index's deadline, whereas a reply without them is not. A late lookup is therefore repeated
 * without them, and new lookups ask for none until it has ended.
 */
final class Lookups {
  private static final Duration MAX_INLINE_WAIT = Duration.ofMillis(800);

  private final Scheduler scheduler;
  private final IndexClient index;
  private int lateLookupCount;

  Lookups(Scheduler scheduler, IndexClient index) {
    this.scheduler = scheduler;
    this.index = index;
  }

  CompletableFuture<Envelope<LookupResult>> lookUpObject(BucketRef bucket, LookupRequest request) {
    if (request.getMaxInlineBytes() == 0 || lateLookupCount > 0) {
      return lookUpWithoutBytes(bucket, request);
    }
    CompletableFuture<Envelope<LookupResult>> inlined = index.lookUpObject(bucket, request);
    var winner = new CompletableFuture<CompletableFuture<Envelope<LookupResult>>>();
    Cancellable timer =
        scheduler.schedule(
            MAX_INLINE_WAIT,
            () -> {
              lateLookupCount++;
              winner.complete(lookUpWithoutBytes(bucket, request));
            });
    inlined.whenComplete(
        (response, _) -> {
          timer.cancel();
          if (!winner.complete(inlined)) {
            lateLookupCount--;
            if (response != null) {
              response.payload().release();
            }
          }
        });
    return winner.thenCompose(lookup -> lookup);
  }

  private CompletableFuture<Envelope<LookupResult>> lookUpWithoutBytes(
      BucketRef bucket, LookupRequest request) {
    return index.lookUpObject(bucket, request.toBuilder().clearMaxInlineBytes().build());
  }
}
