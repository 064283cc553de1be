package io.homeward.gateway.session;

import io.homeward.gateway.session.Chunk.StoredRange;
import io.homeward.objectapi.ObjectStoreException;

/** One attempt to store a chunk on every replica of one extent. */
final class Append {
  /** Receives at most one call per attempt, and none after {@link #abandon}. */
  interface Listener {
    void onSynced(Append append, StoredRange range);

    void onAppendFailed(Append append);

    void onSourceUnreadable(Append append, ObjectStoreException failure);
  }

  private final Chunk chunk;
  private final OpenExtent extent;
  private final Listener listener;
  private final long offset;
  private long sentNanos;
  private boolean isSent;
  private boolean isPending = true;
  private Runnable onDecided = () -> {};

  Append(Chunk chunk, OpenExtent extent, Listener listener, long nowNanos) {
    this.chunk = chunk;
    this.extent = extent;
    this.listener = listener;
    offset = extent.allocateRange(chunk.length, nowNanos);
    sentNanos = nowNanos;
  }

  Chunk getChunk() {
    return chunk;
  }

  OpenExtent getExtent() {
    return extent;
  }

  long getOffset() {
    return offset;
  }

  long getEndOffset() {
    return offset + chunk.length;
  }

  /** Returns when the append's first byte left its queue or, until then, when it entered. */
  long getSentNanos() {
    return sentNanos;
  }

  void recordSend(long nowNanos) {
    if (!isSent) {
      isSent = true;
      sentNanos = nowNanos;
    }
  }

  /** {@code callback} runs when the replicas have answered, also after {@link #abandon}. */
  void setOnDecided(Runnable callback) {
    onDecided = callback;
  }

  void notifyDecided() {
    onDecided.run();
  }

  /** Steers other chunks away from the nodes for which this append waits, until they answer. */
  void markLate() {
    extent.getQueue().markLate(offset);
  }

  /** Gives up the range, and returns whether it was still pending. */
  boolean abandon() {
    if (!isPending) {
      return false;
    }
    isPending = false;
    extent.discardRange(offset, chunk.length);
    return true;
  }

  void completeSync(long nowNanos) {
    if (isPending) {
      isPending = false;
      extent.storeRange(offset, chunk.length, nowNanos);
      listener.onSynced(this, new StoredRange(extent, offset, chunk.length, sentNanos));
    }
  }

  void failAppend() {
    extent.close();
    if (abandon()) {
      listener.onAppendFailed(this);
    }
  }

  void failSource(ObjectStoreException failure) {
    extent.close();
    if (abandon()) {
      listener.onSourceUnreadable(this, failure);
    }
  }
}
