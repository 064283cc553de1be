package io.homeward.gateway.session;

import io.homeward.gateway.common.GatewayContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Sends the appends of one extent in order. Small appends to nearby nodes leave at most once per
 * interval, and those that waited share one message, journal entry and response per replica. So
 * batches grow with the load, and a lone upload never waits.
 */
final class AppendQueue {
  /** A message of this length costs far more for its bytes than for itself. */
  private static final int FULL_BATCH_BYTES = 512 << 10;

  private final GatewayContext context;
  private final OpenExtent extent;
  private final long intervalNanos;
  private final Deque<AppendBatch> batchesInFlight = new ArrayDeque<>();
  private @Nullable AppendBatch waitingBatch;
  private long lastSendNanos;
  private boolean isSendScheduled;

  AppendQueue(GatewayContext context, OpenExtent extent, Duration interval, long nowNanos) {
    intervalNanos = interval.toNanos();
    lastSendNanos = nowNanos - intervalNanos;
    this.context = context;
    this.extent = extent;
  }

  /** {@code append} has the range that follows the previous one's. */
  void addAppend(Append append, long nowNanos) {
    if (waitingBatch == null) {
      waitingBatch = new AppendBatch(context, extent, batchesInFlight::remove);
    }
    waitingBatch.addAppend(append);
    if (append.getChunk().kind != ChunkKind.SMALL
        || extent.getRelay() != null
        || waitingBatch.getLength() >= FULL_BATCH_BYTES) {
      sendWaitingBatch(nowNanos);
    } else {
      sendAfterInterval(nowNanos);
    }
  }

  /** Marks the batch that holds {@code offset}, if it has been sent. */
  void markLate(long offset) {
    for (AppendBatch batch : batchesInFlight) {
      if (offset < batch.getOffset() + batch.getLength()) {
        batch.markLate();
        return;
      }
    }
  }

  private void sendAfterInterval(long nowNanos) {
    long delayNanos = lastSendNanos + intervalNanos - nowNanos;
    if (delayNanos <= 0) {
      sendWaitingBatch(nowNanos);
    } else if (!isSendScheduled) {
      isSendScheduled = true;
      context
          .getScheduler()
          .schedule(
              Duration.ofNanos(delayNanos),
              () -> {
                isSendScheduled = false;
                sendWaitingBatch(context.getNanoTime());
              });
    }
  }

  private void sendWaitingBatch(long nowNanos) {
    AppendBatch batch = waitingBatch;
    if (batch != null) {
      waitingBatch = null;
      lastSendNanos = nowNanos;
      batchesInFlight.add(batch);
      batch.send(nowNanos);
    }
  }
}
