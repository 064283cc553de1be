package io.homeward.extents.leader;

import io.homeward.cluster.FeatureVersion;
import io.homeward.consensus.ReadSize;
import io.homeward.extents.ExtentSettings;
import io.homeward.extents.catalog.CatalogReader;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The leader's access to the catalog. Listeners see what each of its commands changed. */
final class CatalogLog {
  private final ShardHandle shard;
  private final LeaderEnvironment environment;
  private final PlacementPolicy policy;
  private final List<Consumer<CatalogResponse>> listeners = new ArrayList<>();
  private boolean isClosed;

  CatalogLog(ShardHandle shard, LeaderEnvironment environment, PlacementPolicy policy) {
    this.shard = shard;
    this.environment = environment;
    this.policy = policy;
  }

  void addListener(Consumer<CatalogResponse> listener) {
    listeners.add(listener);
  }

  CompletableFuture<CatalogResponse> propose(CatalogCommand.Builder command) {
    if (isClosed) {
      return CompletableFuture.failedFuture(new CancellationException("The leader stepped down"));
    }
    ExtentSettings settings = environment.settings();
    command
        .setGracePeriodMillis(settings.gracePeriod().toMillis())
        .setEraseDelayMillis(settings.eraseDeadline().toMillis() / 2)
        .setMinCodedBytes(policy.getMinCodedBytes())
        .setHomeDataCount(policy.getHomeDataCount())
        .setHasFeatureVersion3(environment.hasFeatureVersion(FeatureVersion.V3));
    return shard
        .propose(command.build())
        .thenApply(
            response -> {
              if (!isClosed) {
                listeners.forEach(listener -> listener.accept(response));
              }
              return response;
            });
  }

  /** Proposes a command for a remote caller, who does not need the list of changes. */
  CompletableFuture<CatalogResponse> proposeForCaller(CatalogCommand.Builder command) {
    return propose(command)
        .thenApply(response -> response.toBuilder().clearRows().clearRetiredReplicas().build());
  }

  /** Runs a linearizable read. */
  <T> CompletableFuture<T> read(Function<CatalogReader, T> query) {
    return shard.read(store -> query.apply(new CatalogReader(store)));
  }

  /** Like {@link #read}, on another thread, so that no commit waits for the disk. */
  <T> CompletableFuture<T> readInBackground(ReadSize size, Function<CatalogReader, T> query) {
    return shard.readInBackground(size, store -> query.apply(new CatalogReader(store)));
  }

  /** Completes once the rows of {@code extentIds} are probably cached. */
  CompletableFuture<Void> prefetchExtents(List<Long> extentIds) {
    return shard.prefetchRows(
        () -> extentIds.stream().distinct().map(CatalogReader::createExtentKey).toList());
  }

  /** Returns rows that may be stale. Only a command's own preconditions make their use safe. */
  CatalogReader getLocalState() {
    return new CatalogReader(shard.getLocalState());
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
  }
}
