package io.homeward.consensus.disk;

import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A store's rows, with the latest changes on the heap. They are written in large batches, which
 * makes each insert cheaper, and a leader leaves that to another thread. Every read sees every
 * change. Like the store's memtables, the changes are lost in a crash. Use it on one thread. See
 * journal/decisions/leader-thread.md.
 */
public final class BufferedRows implements KeyValueReader {
  /** The changes of about 200 commits. */
  private static final long TARGET_BATCH_BYTES = 128 << 10;

  // Beyond either limit the caller waits, as it would in a stalled write. A read checks each batch.
  private static final int MAX_QUEUED_BATCH_COUNT = 32;
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  private record QueuedBatch(KeyValueBatch batch, CompletableFuture<Void> write) {}

  private final RocksKeyValueStore store;
  private final Executor writeExecutor;
  private final Consumer<Throwable> onWriteFailure;

  /** Oldest first. A batch stays until its write has succeeded. */
  private final Deque<QueuedBatch> queuedBatches = new ArrayDeque<>();

  private final KeyValueReader queuedRows = new QueuedRows();
  private KeyValueBatch openBatch = createBatch();
  private long queuedBytes;

  /** The last queued use of {@link #store}. After a failure, no later one runs. */
  private CompletableFuture<Void> lastStep = CompletableFuture.completedFuture(null);

  /** {@code onWriteFailure} runs on any thread. */
  public BufferedRows(
      RocksKeyValueStore store, Executor writeExecutor, Consumer<Throwable> onWriteFailure) {
    this.store = store;
    this.writeExecutor = writeExecutor;
    this.onWriteFailure = onWriteFailure;
  }

  /** Returns the store, which may lack the latest changes. */
  public RocksKeyValueStore getStore() {
    return store;
  }

  /** Returns the batch for the next changes, which stay together until {@link #finishChanges}. */
  public KeyValueBatch getOpenBatch() {
    return openBatch;
  }

  /**
   * Marks a state to which a crash may return the store. Blocks while the store is far behind.
   *
   * @param mayWriteHere whether no request waits for this thread, which then saves the CPU time of
   *     a write from another core
   */
  public void finishChanges(boolean mayWriteHere) {
    // Its write closes an overflow, after which the batch cannot be read.
    boolean hasOverflow = openBatch.findOverflow() != null;
    if (!hasOverflow && openBatch.getHeapBytes() < TARGET_BATCH_BYTES) {
      return;
    }
    if (hasOverflow || mayWriteHere) {
      awaitQueuedSteps();
      store.write(openBatch);
      openBatch = createBatch();
    } else {
      queueOpenBatch();
    }
  }

  /** Completes on any thread, once the store has all present changes. */
  public CompletableFuture<RocksKeyValueStore> flushChanges() {
    queueOpenBatch();
    return lastStep.thenApply(_ -> store);
  }

  /** Completes on any thread, with the rows as they are now. */
  public CompletableFuture<RocksKeyValueStore.RowSnapshot> openSnapshot() {
    var snapshot = flushChanges().thenApply(RocksKeyValueStore::openSnapshot);
    lastStep = snapshot.thenRun(() -> {});
    return snapshot;
  }

  /** Completes once no queued step uses the store, even after a failure. Call it last. */
  public CompletableFuture<RocksKeyValueStore> releaseStore(boolean keepsOpenBatch) {
    if (keepsOpenBatch && openBatch.getHeapBytes() > 0) {
      startWrite();
    }
    return lastStep.handle((_, _) -> store);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return openBatch.get(key);
  }

  @Override
  public KeyValueCursor openCursor(byte[] startKey, byte[] endKey) {
    return openBatch.openCursor(startKey, endKey);
  }

  /** Returns whether {@link #get} would read no file. */
  public boolean isCached(byte[] key) {
    return isBuffered(key) || store.isCached(key);
  }

  /** Like {@link #get}, but fails instead of reading a file, and reports no failure. */
  byte @Nullable [] getCached(byte[] key) throws RocksDBException {
    KeyValueBatch batch = openBatch.hasChange(key) ? openBatch : findQueuedChange(key);
    return batch == null ? store.getCached(key) : batch.get(key);
  }

  private boolean isBuffered(byte[] key) {
    return openBatch.hasChange(key) || findQueuedChange(key) != null;
  }

  private KeyValueBatch createBatch() {
    return new KeyValueBatch(
        queuedRows,
        () -> {
          // An overflow reads only the store.
          awaitQueuedSteps();
          return store.openOverflow();
        });
  }

  private void queueOpenBatch() {
    if (openBatch.getHeapBytes() == 0) {
      return;
    }
    removeWrittenBatches();
    while (queuedBatches.size() >= MAX_QUEUED_BATCH_COUNT || queuedBytes > MAX_QUEUED_BYTES) {
      queuedBatches.getFirst().write().join();
      removeWrittenBatches();
    }
    startWrite();
  }

  private void startWrite() {
    KeyValueBatch batch = openBatch;
    openBatch = createBatch();
    lastStep = lastStep.thenRunAsync(() -> writeBatch(batch), writeExecutor);
    queuedBatches.addLast(new QueuedBatch(batch, lastStep));
    queuedBytes += batch.getHeapBytes();
  }

  private void writeBatch(KeyValueBatch batch) {
    try {
      store.write(batch);
    } catch (RuntimeException | Error e) {
      onWriteFailure.accept(e);
      throw e;
    }
  }

  private void awaitQueuedSteps() {
    lastStep.join();
    removeWrittenBatches();
  }

  private void removeWrittenBatches() {
    while (!queuedBatches.isEmpty()
        && queuedBatches.getFirst().write().state() == Future.State.SUCCESS) {
      queuedBytes -= queuedBatches.removeFirst().batch().getHeapBytes();
    }
  }

  /** Returns the newest queued batch that changes {@code key}. */
  private @Nullable KeyValueBatch findQueuedChange(byte[] key) {
    removeWrittenBatches();
    for (QueuedBatch queued : queuedBatches.reversed()) {
      if (queued.batch().hasChange(key)) {
        return queued.batch();
      }
    }
    return null;
  }

  /** The store has any prefix of the queued batches, so all of them on top give the same rows. */
  private final class QueuedRows implements KeyValueReader {
    @Override
    public byte @Nullable [] get(byte[] key) {
      KeyValueBatch batch = findQueuedChange(key);
      return batch == null ? store.get(key) : batch.get(key);
    }

    @Override
    public KeyValueCursor openCursor(byte[] startKey, byte[] endKey) {
      removeWrittenBatches();
      KeyValueCursor cursor = store.openCursor(startKey, endKey);
      for (QueuedBatch queued : queuedBatches) {
        cursor = queued.batch().mergeCursor(cursor, startKey, endKey);
      }
      return cursor;
    }
  }
}
