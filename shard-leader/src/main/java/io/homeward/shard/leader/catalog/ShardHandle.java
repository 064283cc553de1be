package io.homeward.shard.leader.catalog;

import io.homeward.consensus.ReadSize;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The leading replica of one shard, with the contracts of {@code ReplicatedGroup}. */
public interface ShardHandle {
  CompletableFuture<CatalogResponse> propose(CatalogCommand command);

  /** Runs a linearizable read. */
  <T> CompletableFuture<T> read(Function<KeyValueReader, T> query);

  /** Like {@link #read}, but {@code query} may run on another thread. */
  <T> CompletableFuture<T> readInBackground(ReadSize size, Function<KeyValueReader, T> query);

  /** Completes once {@code keys} are probably cached. */
  CompletableFuture<Void> prefetchRows(Supplier<List<byte[]>> keys);

  /** Returns the applied rows, which are committed but may be stale. */
  KeyValueReader getLocalState();
}
