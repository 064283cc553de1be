package io.homeward.gateway.session;

import io.homeward.common.Cancellable;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Sends the appends of one extent in order. Small appends to nearby nodes wait for the replicas'
 * answer to the previous batch, and then share one message, journal entry and response per replica.
 * So batches grow with the load, and a lone upload never waits. See
 * journal/decisions/run-to-completion.md. Coded batches leave at intervals instead.
 */
final class AppendQueue {
  /** A message of this length costs far more for its bytes than for itself. */
  private static final int FULL_BATCH_BYTES = 512 << 10;

  /** A slower answer shows distant or stalled replicas, for which batches are pipelined. */
  private static final long MAX_ANSWER_WAIT_NANOS = Duration.ofMillis(3).toNanos();

  /** A coded batch takes twice the messages and syncs, so it must be longer to save anything. */
  private static final long MIN_CODED_GAP_NANOS = Duration.ofMillis(4).toNanos();

  /** While the network has a queue, fewer messages save more time than the gap costs. */
  private static final long MAX_CODED_GAP_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MAX_ARRIVAL_WAIT_NANOS = Duration.ofMillis(5).toNanos();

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
      waitingBatch = new AppendBatch(context, extent, append.getOffset(), this::removeDecidedBatch);
    }
    waitingBatch.addAppend(append);
    if (extent.getKind() == ChunkKind.SMALL_CODED) {
      sendWholeStripes(waitingBatch, nowNanos);
    } else if (extent.getKind() != ChunkKind.SMALL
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

  /**
   * Padding costs a released range in the index. So an arrival sends the whole stripes, and its own
   * last bytes start the next batch. Padding is left for one long upload, and for a batch that no
   * arrival sends in time.
   */
  private void sendWholeStripes(AppendBatch batch, long nowNanos) {
    int stripeBytes = Placements.getStripeSize(extent.getLocation().getPlacement().getLayout());
    int headLength = batch.getLength() / stripeBytes * stripeBytes;
    long queueDelayNanos = extent.getOutboundPath().getQueueDelayNanos(nowNanos);
    long gapNanos =
        Math.max(
            intervalNanos,
            Math.min(MIN_CODED_GAP_NANOS + queueDelayNanos / 2, MAX_CODED_GAP_NANOS));
    if (batch.completesAppendWithin(headLength)
        && (headLength >= FULL_BATCH_BYTES || nowNanos - lastSendNanos >= gapNanos)) {
      cancelTimer();
      waitingBatch = headLength < batch.getLength() ? batch.splitAt(headLength, nowNanos) : null;
      sendBatch(batch, nowNanos);
    }
    if (waitingBatch != null && waitingBatch.getLength() >= FULL_BATCH_BYTES) {
      sendWaitingBatch(nowNanos);
    } else if (waitingBatch != null && timer == null) {
      startTimer(gapNanos + MAX_ARRIVAL_WAIT_NANOS);
    }
  }

  private void removeDecidedBatch(AppendBatch batch) {
    batchesInFlight.remove(batch);
    if (waitingBatch != null && batchesInFlight.isEmpty() && extent.getKind() == ChunkKind.SMALL) {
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
      startTimer(delayNanos);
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

  private void startTimer(long delayNanos) {
    timer =
        context
            .getScheduler()
            .schedule(Duration.ofNanos(delayNanos), () -> sendWaitingBatch(context.getNanoTime()));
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
      extent.padLastStripe();
      sendBatch(batch, nowNanos);
    }
  }

  private void sendBatch(AppendBatch batch, long nowNanos) {
    lastSendNanos = nowNanos;
    batchesInFlight.add(batch);
    batch.send(nowNanos);
  }
}
