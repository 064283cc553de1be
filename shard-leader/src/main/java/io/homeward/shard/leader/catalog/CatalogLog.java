package io.homeward.shard.leader.catalog;

import io.homeward.consensus.ReadSize;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.shard.leader.ExtentSettings;
import io.homeward.shard.leader.placement.PlacementPolicy;
import io.homeward.shard.state.catalog.CatalogReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The leader's access to the catalog. Listeners see what each of its commands changed. */
public final class CatalogLog {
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

  public void addListener(Consumer<CatalogResponse> listener) {
    listeners.add(listener);
  }

  public CompletableFuture<CatalogResponse> propose(CatalogCommand.Builder command) {
    ExtentSettings settings = environment.settings();
    return propose(command, settings.gracePeriod(), settings.getEraseDelay());
  }

  /** Proposes {@code command} with other delays than those of the settings. */
  public CompletableFuture<CatalogResponse> propose(
      CatalogCommand.Builder command, Duration gracePeriod, Duration eraseDelay) {
    if (isClosed) {
      return CompletableFuture.failedFuture(new CancellationException("The leader stepped down"));
    }
    command
        .setGracePeriodMillis(gracePeriod.toMillis())
        .setEraseDelayMillis(eraseDelay.toMillis())
        .setMinCodedBytes(policy.getMinCodedBytes())
        .setHomeDataCount(policy.getHomeDataCount())
        .setHasFeatureVersion3(true);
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
  public CompletableFuture<CatalogResponse> proposeForCaller(CatalogCommand.Builder command) {
    return propose(command)
        .thenApply(response -> response.toBuilder().clearRows().clearRetiredReplicas().build());
  }

  /** Runs a linearizable read. */
  public <T> CompletableFuture<T> read(Function<CatalogReader, T> query) {
    return shard.read(store -> query.apply(new CatalogReader(store)));
  }

  /** Like {@link #read}, on another thread, so that no commit waits for the disk. */
  public <T> CompletableFuture<T> readInBackground(
      ReadSize size, Function<CatalogReader, T> query) {
    return shard.readInBackground(size, store -> query.apply(new CatalogReader(store)));
  }

  /** Completes once the rows of {@code extentIds} are probably cached. */
  public CompletableFuture<Void> prefetchExtents(List<Long> extentIds) {
    return shard.prefetchRows(
        () -> extentIds.stream().distinct().map(CatalogReader::createExtentKey).toList());
  }

  /** Returns rows that may be stale. Only a command's own preconditions make their use safe. */
  public CatalogReader getLocalState() {
    return new CatalogReader(shard.getLocalState());
  }

  public boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
  }
}
