package io.homeward.gateway.read;

import io.homeward.common.Futures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.objectapi.ReadIntent;
import io.homeward.storage.StorageException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a download repeats a failed read. Once its status is sent, a failure can only
 * truncate the body. A copy never repeats one, since it can still answer 503.
 */
record ReadRetryPolicy(GatewayContext context, String homeRegion, ReadIntent intent) {
  /** Covers the detection of a dead node and a slow election. */
  private static final Duration RETRY_PERIOD = Duration.ofSeconds(10);

  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** {@code startNanos} is when the download began to wait for these bytes. */
  boolean allowsRetry(Throwable failure, long startNanos) {
    return intent.isDownload()
        && isTransient(Futures.unwrap(failure).getCause())
        && !context.health().isRegionSilent(homeRegion)
        && context.getNanoTime() - startNanos < RETRY_PERIOD.toNanos();
  }

  CompletableFuture<Void> awaitRetry() {
    return Futures.sleep(context.getScheduler(), RETRY_DELAY);
  }

  private static boolean isTransient(@Nullable Throwable cause) {
    return cause instanceof StorageException failure
        && failure.getReason() == StorageException.Reason.SOURCE_UNREACHABLE
        && !failure.isCutOff();
  }
}
