package io.homeward.extents.leader;

import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The leading replica of one shard, with the contracts of {@code ReplicatedGroup}. */
public interface ShardHandle {
  CompletableFuture<CatalogResponse> propose(CatalogCommand command);

  /** Runs a linearizable read. */
  <T> CompletableFuture<T> read(Function<KeyValueReader, T> query);

  /** Returns the applied rows, which are committed but may be stale. */
  KeyValueReader getLocalState();
}
