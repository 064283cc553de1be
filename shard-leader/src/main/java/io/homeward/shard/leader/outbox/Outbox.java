package io.homeward.shard.leader.outbox;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A queue in a shard's rows, ordered by sequence, and the receiver of its batches {@code B}. Its
 * methods are called on the shard's scheduler, and their futures may complete on any thread.
 */
public interface Outbox<B> {
  /** The rows from {@code firstSequence} to {@code lastSequence}. */
  record Batch<B>(B content, long firstSequence, long lastSequence) {}

  /** The next batches of the queue. Unless {@code hasMore}, they reached its end. */
  record Page<B>(List<Batch<B>> batches, boolean hasMore) {}

  /** Returns how many batches may be in flight. With 1, they are delivered in order. */
  int getMaxBatchCount();

  /** Returns the limit at the start and after a failure. It grows while batches wait for it. */
  default int getMinBatchCount() {
    return getMaxBatchCount();
  }

  /** Returns the first batches above {@code afterSequence}, which is 0 in the first call. */
  CompletableFuture<Page<B>> readPage(long afterSequence);

  /** The future must complete. After a failure the call is repeated. */
  CompletableFuture<?> deliverBatch(B content);

  /** Logs the deletion of delivered rows. Both bounds are inclusive. */
  CompletableFuture<?> trimRows(long firstSequence, long lastSequence);
}
