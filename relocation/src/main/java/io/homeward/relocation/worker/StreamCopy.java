package io.homeward.relocation.worker;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.extents.AdvanceStream;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CompleteTask;
import io.homeward.protocol.extents.LeaseRef;
import io.homeward.protocol.extents.RelocationTask;
import io.homeward.protocol.extents.StreamState;
import io.homeward.protocol.storage.Packing;
import io.homeward.protocol.storage.Placement;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.client.ShardRouter;
import io.homeward.storage.CopySource;
import io.homeward.storage.ExtentCopier;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Copies one open extent home in rounds, and reports each round so that its bytes count as home.
 */
final class StreamCopy {
  /** A longer interval saves syncs and log entries, and keeps bytes in one region for longer. */
  private static final Duration MIN_ROUND_INTERVAL = Duration.ofSeconds(1);

  /** Streams that start together get different intervals, so that they load the link evenly. */
  private static final int INTERVAL_SPREAD_MILLIS = 1000;

  private final Scheduler scheduler;
  private final ShardRouter router;
  private final ExtentCopier copier;
  private final CopySource source;
  private final LeaseRef lease;
  private final Placement target;
  private final long intervalNanos;
  private final CompletableFuture<CompleteTask> result = new CompletableFuture<>();
  private CompletableFuture<?> runningCopy = completedFuture(null);
  private long copiedLength;

  StreamCopy(
      Scheduler scheduler,
      ShardRouter router,
      ExtentCopier copier,
      CopySource source,
      RelocationTask task,
      LeaseRef lease) {
    this.scheduler = scheduler;
    this.router = router;
    this.copier = copier;
    this.lease = lease;
    this.source = source;
    target = ExtentRows.createTargetPlacement(task.getLease()).build();
    int hash = Hashing.murmur3_32_fixed().hashLong(lease.getExtentId()).asInt();
    intervalNanos =
        MIN_ROUND_INTERVAL.plusMillis(Math.floorMod(hash, INTERVAL_SPREAD_MILLIS)).toNanos();
  }

  /** Completes when the sealed extent is copied. Cancelling it stops the stream. */
  CompletableFuture<CompleteTask> start(long initialLength) {
    result.whenComplete((_, _) -> runningCopy.cancel(false));
    runRound(StreamState.newBuilder().setLength(initialLength).build());
    return result;
  }

  private void runRound(StreamState state) {
    if (state.getSealed() && !Placements.suitsLength(target.getLayout(), state.getLength())) {
      // An ordinary copy follows, which reads the prefix at home and chooses the exact layout.
      result.cancel(false);
      return;
    }
    long nextRoundNanos = scheduler.getNanoTime() + intervalNanos;
    int stripeSize = Placements.getStripeSize(target.getLayout());
    copyUpTo(state.getSealed() ? state.getLength() : state.getLength() / stripeSize * stripeSize)
        .thenCompose(_ -> state.getSealed() ? finishStream(state) : startNextRound(nextRoundNanos))
        .exceptionally(
            failure -> {
              result.completeExceptionally(Futures.unwrap(failure));
              return null;
            });
  }

  private CompletableFuture<Void> copyUpTo(long length) {
    if (length <= copiedLength) {
      return completedFuture(null);
    }
    CompletableFuture<Void> copy =
        copier.extendCopy(
            source, Placements.createRange(copiedLength, length - copiedLength), target);
    runningCopy = copy;
    return copy.thenRun(() -> copiedLength = length);
  }

  private CompletableFuture<Void> startNextRound(long dueNanos) {
    return reportProgress()
        .thenCompose(
            state -> {
              long delayNanos = dueNanos - scheduler.getNanoTime();
              return state.getSealed() || delayNanos <= 0
                  ? completedFuture(state)
                  : Futures.sleep(scheduler, Duration.ofNanos(delayNanos))
                      .thenCompose(_ -> reportProgress());
            })
        .thenAcceptAsync(
            state -> {
              if (!result.isDone()) {
                runRound(state);
              }
            },
            scheduler);
  }

  /** While the shard does not answer, the stream waits as if the extent had not grown. */
  private CompletableFuture<StreamState> reportProgress() {
    var advance = AdvanceStream.newBuilder().setLease(lease).setLength(copiedLength);
    return router
        .callCatalog(
            ExtentIds.getShardId(lease.getExtentId()),
            CatalogRequest.newBuilder().setAdvanceStream(advance).build())
        .exceptionally(_ -> CatalogResponse.getDefaultInstance())
        .thenApply(
            response -> {
              if (response.getStatus() != CatalogResponse.Status.STATUS_OK) {
                result.cancel(false);
              }
              return response.getStream();
            });
  }

  private CompletableFuture<Void> finishStream(StreamState state) {
    return copier
        .finishCopy(lease.getExtentId(), target, copiedLength)
        .thenRun(
            () ->
                result.complete(
                    CompleteTask.newBuilder()
                        .setLease(lease)
                        .setEpoch(state.getEpoch())
                        .setPacking(Packing.newBuilder().setPackedLength(copiedLength))
                        .build()));
  }
}
