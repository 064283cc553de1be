package io.homeward.gateway.session;

import io.homeward.gateway.common.GatewayContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Sends the appends of one extent in order. A small append to nearby nodes waits while another is
 * in flight, and those that waited share one message, journal entry and response per replica. So
 * batches grow with the load, and without an interval they need no timer and never delay a lone
 * upload.
 */
final class AppendQueue {
  /** A storage node journals appends up to this length, and syncs longer ones separately. */
  private static final int MAX_BATCH_BYTES = 128 << 10;

  private static final int MAX_WAITING_BYTES = 4 * MAX_BATCH_BYTES;

  /** After this time a new append ends the wait, so that distant or slow nodes get a pipeline. */
  private static final long MAX_SEND_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

  private final GatewayContext context;
  private final OpenExtent extent;
  private final long intervalNanos;
  private final Deque<AppendBatch> waitingBatches = new ArrayDeque<>();
  private final Deque<AppendBatch> batchesInFlight = new ArrayDeque<>();
  private int waitingBytes;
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
    Chunk chunk = append.getChunk();
    AppendBatch batch = waitingBatches.peekLast();
    if (batch == null || batch.getLength() + chunk.length > MAX_BATCH_BYTES) {
      batch = new AppendBatch(context, extent, this::removeBatch);
      waitingBatches.add(batch);
    }
    batch.addAppend(append);
    waitingBytes += chunk.length;
    if (chunk.kind != ChunkKind.SMALL
        || extent.getRelay() != null
        || waitingBytes >= MAX_WAITING_BYTES) {
      sendWaitingBatches(nowNanos);
    } else if (batchesInFlight.isEmpty() || nowNanos - lastSendNanos >= MAX_SEND_INTERVAL_NANOS) {
      sendAfterInterval(nowNanos);
    }
  }

  /** Marks the batch that holds {@code offset} or, if that is unsent, the oldest in flight. */
  void markLate(long offset) {
    AppendBatch lateBatch = batchesInFlight.peekFirst();
    if (waitingBatches.isEmpty() || offset < waitingBatches.getFirst().getOffset()) {
      for (AppendBatch batch : batchesInFlight) {
        if (batch.getOffset() > offset) {
          break;
        }
        lateBatch = batch;
      }
    }
    if (lateBatch != null) {
      lateBatch.markLate();
    }
  }

  private void removeBatch(AppendBatch batch) {
    batchesInFlight.remove(batch);
    if (batchesInFlight.isEmpty() && !waitingBatches.isEmpty()) {
      sendAfterInterval(context.getNanoTime());
    }
  }

  private void sendAfterInterval(long nowNanos) {
    long delayNanos = lastSendNanos + intervalNanos - nowNanos;
    if (delayNanos <= 0) {
      sendWaitingBatches(nowNanos);
    } else if (!isSendScheduled) {
      isSendScheduled = true;
      context
          .getScheduler()
          .schedule(
              Duration.ofNanos(delayNanos),
              () -> {
                isSendScheduled = false;
                sendWaitingBatches(context.getNanoTime());
              });
    }
  }

  private void sendWaitingBatches(long nowNanos) {
    waitingBytes = 0;
    lastSendNanos = nowNanos;
    while (!waitingBatches.isEmpty()) {
      AppendBatch batch = waitingBatches.remove();
      batchesInFlight.add(batch);
      batch.send(nowNanos);
    }
  }
}
