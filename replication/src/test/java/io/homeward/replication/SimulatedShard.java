package io.homeward.replication;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.testing.InMemoryKeyValueStore;
import io.homeward.extents.catalog.ExtentCatalog;
import io.homeward.extents.leader.CatalogLeader;
import io.homeward.extents.leader.LeaderEnvironment;
import io.homeward.extents.leader.ShardHandle;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The production catalog and leader of one shard, on a log that never fails. */
final class SimulatedShard implements ShardHandle {
  private static final Duration LOG_DELAY = Duration.ofMillis(2);

  private final int shardId;
  private final LeaderEnvironment environment;
  private final Scheduler scheduler;
  private final InMemoryKeyValueStore store = new InMemoryKeyValueStore();
  private final ExtentCatalog catalog;
  private CatalogLeader leader;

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
              CatalogResponse response = catalog.apply(batch, context, command);
              store.write(batch);
              return response;
            });
  }

  @Override
  public <T> CompletableFuture<T> read(Function<KeyValueReader, T> query) {
    return Futures.sleep(scheduler, LOG_DELAY).thenApply(_ -> query.apply(store));
  }

  @Override
  public KeyValueReader getLocalState() {
    return store;
  }
}
