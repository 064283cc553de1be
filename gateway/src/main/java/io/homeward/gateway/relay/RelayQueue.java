package io.homeward.gateway.relay;

import com.google.protobuf.MessageLite;
import io.homeward.common.Cancellable;
import io.homeward.common.ConcurrencyLimiter;
import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Limits a relay's requests of one kind: how many run, and how many wait for how long. */
final class RelayQueue {
  /** Half of the callers' shortest timeout, so that a request that starts can still finish. */
  static final Duration MAX_WAIT = Duration.ofSeconds(15);

  static final int MAX_WAITING_BYTES = 16 << 20;

  /** The heap that a request takes beyond its serialized size. */
  static final int REQUEST_OVERHEAD_BYTES = 2 << 10;

  private final Scheduler scheduler;
  private final ConcurrencyLimiter limiter;
  private long waitingBytes;

  RelayQueue(Scheduler scheduler, int maxRunningCount) {
    this.scheduler = scheduler;
    limiter = new ConcurrencyLimiter(scheduler, maxRunningCount);
  }

  /** The result is empty if {@code request} is refused, in which case its operation never runs. */
  <T> CompletableFuture<Optional<T>> submit(
      MessageLite request, Supplier<CompletableFuture<T>> operation) {
    if (waitingBytes >= MAX_WAITING_BYTES) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    int chargedBytes = request.getSerializedSize() + REQUEST_OVERHEAD_BYTES;
    waitingBytes += chargedBytes;
    var isAdmitted = new CompletableFuture<Boolean>();
    CompletableFuture<Optional<T>> result =
        isAdmitted.thenCompose(
            mayRun ->
                mayRun
                    ? operation.get().thenApply(Optional::of)
                    : CompletableFuture.completedFuture(Optional.empty()));
    Cancellable timer = scheduler.schedule(MAX_WAIT, () -> isAdmitted.complete(false));
    var _ =
        limiter.submit(
            () -> {
              waitingBytes -= chargedBytes;
              timer.cancel();
              isAdmitted.complete(true);
              return result;
            });
    return result;
  }
}
