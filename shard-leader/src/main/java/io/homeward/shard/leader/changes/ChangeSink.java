package io.homeward.shard.leader.changes;

import java.util.concurrent.CompletableFuture;

/** Receives one subscription's changes from one leader. It is called on the shard's scheduler. */
public interface ChangeSink {
  /** Returns the most rows in one batch. */
  int getMaxRowCount();

  /** Returns the region of the receiver, whose {@link PageBudget} the batches use. */
  String getRegion();

  /**
   * The future must complete, on any thread. After a failure the batch is delivered again, unless
   * the failure is a {@link DetachmentException}.
   */
  CompletableFuture<?> deliverBatch(ChangeBatch batch);
}
