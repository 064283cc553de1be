package io.homeward.gateway.session;

import io.homeward.common.Cancellable;
import io.homeward.gateway.common.GatewayContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Sends the appends of one extent in order. Small appends to nearby nodes wait for the replicas'
 * answer to the previous batch, and then share one message, journal entry and response per replica.
 * So batches grow with the load, and a lone upload never waits. See
 * journal/decisions/run-to-completion.md.
 */
final class AppendQueue {
  /** A message of this length costs far more for its bytes than for itself. */
  private static final int FULL_BATCH_BYTES = 512 << 10;

  /** A slower answer shows distant or stalled replicas, for which batches are pipelined. */
  private static final long MAX_ANSWER_WAIT_NANOS = Duration.ofMillis(3).toNanos();

  private final GatewayContext context;
  private final OpenExtent extent;
  private final long intervalNanos;
  private final Deque<AppendBatch> batchesInFlight = new ArrayDeque<>();
  private @Nullable AppendBatch waitingBatch;
  private long lastSendNanos;
  private @Nullable Cancellable timer;
  private boolean isSendQueued;

  AppendQueue(GatewayContext context, OpenExtent extent, Duration interval, long nowNanos) {
    intervalNanos = interval.toNanos();
    lastSendNanos = nowNanos - intervalNanos;
    this.context = context;
    this.extent = extent;
  }

  /** {@code append} has the range that follows the previous one's. */
  void addAppend(Append append, long nowNanos) {
    if (waitingBatch == null) {
      waitingBatch = new AppendBatch(context, extent, this::removeDecidedBatch);
    }
    waitingBatch.addAppend(append);
    if (append.getChunk().kind != ChunkKind.SMALL
        || extent.getRelay() != null
        || waitingBatch.getLength() >= FULL_BATCH_BYTES) {
      sendWaitingBatch(nowNanos);
    } else {
      scheduleSend(nowNanos);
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

  private void removeDecidedBatch(AppendBatch batch) {
    batchesInFlight.remove(batch);
    if (waitingBatch != null && batchesInFlight.isEmpty()) {
      cancelTimer();
      scheduleSend(context.getNanoTime());
    }
  }

  private void scheduleSend(long nowNanos) {
    if (isSendQueued || timer != null) {
      return;
    }
    long gapNanos =
        batchesInFlight.isEmpty() ? intervalNanos : Math.max(intervalNanos, MAX_ANSWER_WAIT_NANOS);
    long delayNanos = lastSendNanos + gapNanos - nowNanos;
    if (delayNanos > 0) {
      timer =
          context
              .getScheduler()
              .schedule(
                  Duration.ofNanos(delayNanos), () -> sendWaitingBatch(context.getNanoTime()));
    } else {
      // The uploads that this pass of the loop still reads join the batch.
      isSendQueued = true;
      context
          .getScheduler()
          .execute(
              () -> {
                isSendQueued = false;
                sendWaitingBatch(context.getNanoTime());
              });
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void sendWaitingBatch(long nowNanos) {
    cancelTimer();
    AppendBatch batch = waitingBatch;
    if (batch != null) {
      waitingBatch = null;
      lastSendNanos = nowNanos;
      batchesInFlight.add(batch);
      batch.send(nowNanos);
    }
  }
}
