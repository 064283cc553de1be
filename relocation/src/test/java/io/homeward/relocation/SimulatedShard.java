package io.homeward.relocation;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.testing.InMemoryKeyValueStore;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.shard.leader.catalog.CatalogLeader;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.catalog.ShardHandle;
import io.homeward.shard.state.catalog.ExtentCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The production catalog and leader of one shard, on a log that never fails. */
final class SimulatedShard implements ShardHandle {
  private static final Duration LOG_DELAY = Duration.ofMillis(2);

  UnaryOperator<CatalogCommand> commandRewriter = UnaryOperator.identity();
  private final int shardId;
  private final LeaderEnvironment environment;
  private final Scheduler scheduler;
  private InMemoryKeyValueStore store = new InMemoryKeyValueStore();
  private final ExtentCatalog catalog;
  private final Set<ByteBuffer> cachedKeys = new HashSet<>();
  private CatalogLeader leader;
  private int blockingReadCount;

  SimulatedShard(int shardId, LeaderEnvironment environment) {
    this.shardId = shardId;
    this.environment = environment;
    scheduler = environment.rpc().getScheduler();
    catalog = new ExtentCatalog(shardId, SimulatedCluster.HOME);
    leader = new CatalogLeader(shardId, this, environment);
  }

  /** Discards everything that the leader holds in memory, between two log entries. */
  void replaceLeader() {
    leader.close();
    scheduler.schedule(LOG_DELAY, () -> leader = new CatalogLeader(shardId, this, environment));
  }

  /** Returns a task that resumes the shard from its present rows. */
  Runnable prepareRollback() {
    var backup = new InMemoryKeyValueStore();
    KeyValueBatch batch = backup.createBatch();
    try (var cursor = store.openCursor(new byte[] {0}, new byte[] {-1})) {
      for (; cursor.isValid(); cursor.next()) {
        batch.put(cursor.getKey(), cursor.getValue());
      }
    }
    catalog.skipIds(batch, new EntryContext(1, 1, 0, 0), /* seed= */ 0);
    backup.write(batch);
    return () -> {
      scheduler.schedule(LOG_DELAY, () -> store = backup);
      replaceLeader();
    };
  }

  CompletableFuture<CatalogResponse> handle(CatalogRequest request) {
    return leader.handle(request);
  }

  @Override
  public CompletableFuture<CatalogResponse> propose(CatalogCommand command) {
    return Futures.sleep(scheduler, LOG_DELAY)
        .thenApply(
            _ -> {
              KeyValueBatch batch = store.createBatch();
              var context = new EntryContext(1, 1, 0, scheduler.getEpochMillis());
              CatalogResponse response =
                  catalog.apply(batch, context, commandRewriter.apply(command));
              store.write(batch);
              return response;
            });
  }

  @Override
  public <T> CompletableFuture<T> read(Function<KeyValueReader, T> query) {
    return Futures.sleep(scheduler, LOG_DELAY).thenApply(_ -> query.apply(getLocalState()));
  }

  @Override
  public <T> CompletableFuture<T> readInBackground(
      ReadSize size, Function<KeyValueReader, T> query) {
    return Futures.sleep(scheduler, LOG_DELAY).thenApply(_ -> query.apply(store));
  }

  @Override
  public CompletableFuture<Void> prefetchRows(Supplier<List<byte[]>> keys) {
    return Futures.sleep(scheduler, LOG_DELAY)
        .thenRun(() -> keys.get().forEach(key -> cachedKeys.add(ByteBuffer.wrap(key))));
  }

  /** Returns how many uncached rows the leader has read on its scheduler since the last call. */
  int evictCache() {
    int count = blockingReadCount;
    blockingReadCount = 0;
    cachedKeys.clear();
    return count;
  }

  @Override
  public KeyValueReader getLocalState() {
    return new KeyValueReader() {
      @Override
      public byte[] get(byte[] key) {
        blockingReadCount += cachedKeys.add(ByteBuffer.wrap(key)) ? 1 : 0;
        return store.get(key);
      }

      @Override
      public KeyValueCursor openCursor(byte[] startKey, byte[] endKey) {
        return store.openCursor(startKey, endKey);
      }
    };
  }
}
