package io.homeward.shard.leader.outbox;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A queue in a shard's rows, ordered by sequence, and the receiver of its batches {@code B}. Its
 * methods are called on the shard's scheduler, and their futures may complete on any thread.
 */
public interface Outbox<B> {
  /** The rows from {@code firstSequence} to {@code lastSequence}, and whether others follow. */
  record Batch<B>(B content, long firstSequence, long lastSequence, boolean hasMore) {}

  /** Returns the first batch above {@code afterSequence}, which is 0 in the first call. */
  CompletableFuture<Optional<Batch<B>>> readBatch(long afterSequence);

  /** The future must complete. After a failure the call is repeated. */
  CompletableFuture<?> deliverBatch(B content);

  /** Logs the deletion of delivered rows. Both bounds are inclusive. */
  CompletableFuture<?> trimRows(long firstSequence, long lastSequence);

  /** No further method is called. */
  default void close() {}
}
