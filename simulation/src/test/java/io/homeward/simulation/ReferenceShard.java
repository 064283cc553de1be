package io.homeward.simulation;

import io.homeward.consensus.EntryContext;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueStore;
import io.homeward.consensus.testing.InMemoryKeyValueStore;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.Query;
import io.homeward.shard.state.ShardQueries;
import io.homeward.shard.state.ShardStateMachine;
import io.homeward.shard.state.catalog.CatalogReader;
import io.homeward.shard.state.catalog.ExtentCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A replica that never fails or lags, from which the invariants read a shard's true state. */
final class ReferenceShard {
  private final KeyValueStore store = new InMemoryKeyValueStore();
  private final ShardStateMachine stateMachine;
  private final List<Map.Entry<EntryContext, Command>> entries = new ArrayList<>();
  private final List<CommandResult> results = new ArrayList<>();

  ReferenceShard(int shardId) {
    stateMachine =
        new ShardStateMachine(new ExtentCatalog(shardId, SimulatedCluster.HOME_REGION), _ -> {});
  }

  boolean hasApplied(EntryContext context) {
    return context.index() <= results.size();
  }

  void applyCommand(EntryContext context, Command command) {
    entries.add(Map.entry(context, command));
    KeyValueBatch batch = store.createBatch();
    results.add(stateMachine.applyCommand(batch, context, command));
    store.write(batch);
  }

  /** Applies this shard's first {@code count} commands to {@code target}. */
  void replayTo(ReferenceShard target, int count) {
    entries.stream()
        .limit(count)
        .forEach(entry -> target.applyCommand(entry.getKey(), entry.getValue()));
  }

  CommandResult getResult(EntryContext context) {
    return results.get((int) context.index() - 1);
  }

  /** Returns the default instance if the key is missing or its bucket is closed. */
  LookupResult lookUp(KeyHistories.ObjectKey key) {
    var query =
        Query.newBuilder()
            .setBucketId(key.bucketId())
            .setMapVersion(Long.MAX_VALUE)
            .setLookup(LookupRequest.newBuilder().setKey(key.name()).setIncludeFragments(true));
    return ShardQueries.runQuery(store, query.build()).getLookup();
  }

  CatalogReader getCatalog() {
    return new CatalogReader(store);
  }
}
