package io.homeward.shard.leader.changes;

import java.util.concurrent.CompletableFuture;

/** Receives one subscription's changes from one leader. It is called on the shard's scheduler. */
public interface ChangeSink {
  /** Returns the most rows in one batch. */
  int getMaxRowCount();

  /** Returns how many batches may be in flight. With 1, they arrive in order. */
  int getMaxBatchCount();

  /** Returns the limit at the start and after a failure. It grows while batches wait for it. */
  default int getMinBatchCount() {
    return getMaxBatchCount();
  }

  /**
   * The future must complete, on any thread. After a failure the batch is delivered again, unless
   * the failure is a {@link DetachmentException}.
   */
  CompletableFuture<?> deliverBatch(ChangeBatch batch);
}
