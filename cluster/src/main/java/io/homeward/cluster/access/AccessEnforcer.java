package io.homeward.cluster.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.map.MapVersionCollector;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.Revocations;
import io.homeward.cluster.view.ShardControl;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;

/** Makes shards refuse gateways whose map predates the last withdrawal of access. */
public final class AccessEnforcer {
  /** Longer than an election, so that only a lasting fault fails a withdrawal. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(8);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final ClusterView view;
  private final MapUpdater updater;
  private final ShardControl shardControl;
  private final MapVersionCollector survey;
  private final Scheduler scheduler;

  public AccessEnforcer(
      ClusterView view,
      MapUpdater updater,
      ShardControl shardControl,
      MapVersionCollector survey,
      Scheduler scheduler) {
    this.view = view;
    this.updater = updater;
    this.shardControl = shardControl;
    this.survey = survey;
    this.scheduler = scheduler;
  }

  /**
   * Makes one attempt to log the map's required version in every shard. The map's leader repeats
   * it.
   */
  public CompletableFuture<?> enforceRequiredVersion() {
    ClusterSnapshot snapshot = view.getSnapshot();
    long version = snapshot.getMap().getRequiredVersion();
    return snapshot.isAccessEnforced()
        ? completedFuture(null)
        : raiseShards(snapshot.getShards(), snapshot.getMap())
            .thenCompose(
                failed -> failed.isEmpty() ? recordEnforcement(version) : completedFuture(null));
  }

  /**
   * Waits until {@code shards} have logged the map's required version and {@code nodes} have it in
   * their copies. Returns the names of those that did not in time.
   */
  public CompletableFuture<List<String>> confirmRevocation(List<Shard> shards, List<Node> nodes) {
    ClusterSnapshot snapshot = view.getSnapshot();
    long version = snapshot.getMap().getRequiredVersion();
    long deadlineNanos = scheduler.getNanoTime() + RETRY_TIMEOUT.toNanos();
    CompletableFuture<List<Shard>> failedShards =
        retryUntilEmpty(
                shards, remaining -> raiseShards(remaining, snapshot.getMap()), deadlineNanos)
            .thenCompose(
                failed ->
                    failed.isEmpty() && shards.equals(snapshot.getShards())
                        ? recordEnforcement(version).handle((_, _) -> failed)
                        : completedFuture(failed));
    return failedShards.thenCombine(
        retryUntilEmpty(
            nodes, remaining -> survey.listLaggingNodes(remaining, version), deadlineNanos),
        (laggingShards, laggingNodes) ->
            Stream.concat(
                    laggingShards.stream().map(shard -> "shard " + shard.getId()),
                    laggingNodes.stream().map(Node::getName))
                .toList());
  }

  /**
   * Waits until a majority of {@code nodes} have saved the map's required version. Returns the
   * other nodes if that does not happen in time, and otherwise none.
   */
  public CompletableFuture<List<Node>> confirmSavedByMajority(List<Node> nodes) {
    return confirmSavedByMajority(nodes, view.getSnapshot().getMap().getRequiredVersion());
  }

  /** Likewise for {@code version}. A node that hangs does not delay the result. */
  public CompletableFuture<List<Node>> confirmSavedByMajority(List<Node> nodes, long version) {
    long deadlineNanos = scheduler.getNanoTime() + RETRY_TIMEOUT.toNanos();
    var result = new CompletableFuture<List<Node>>();
    List<Node> laggingNodes = new CopyOnWriteArrayList<>(nodes);
    Function<List<Node>, CompletableFuture<List<Node>>> listLagging =
        remaining ->
            result.isDone()
                ? completedFuture(List.of())
                : survey.listLaggingNodes(remaining, version);
    Futures.collectAll(
            nodes.stream()
                .map(
                    node ->
                        retryUntilEmpty(List.of(node), listLagging, deadlineNanos)
                            .thenAccept(
                                remaining -> {
                                  if (remaining.isEmpty()
                                      && laggingNodes.remove(node)
                                      && 2 * laggingNodes.size() < nodes.size()) {
                                    result.complete(List.of());
                                  }
                                }))
                .toList())
        .whenComplete((_, _) -> result.complete(List.copyOf(laggingNodes)));
    return result;
  }

  /**
   * Logs the required version of {@code map} and the bucket settings that are newer than its
   * enforced version. Returns the shards that did not answer.
   */
  public CompletableFuture<List<Shard>> raiseShards(List<Shard> shards, ClusterMap map) {
    return Futures.collectAll(
            shards.stream()
                .map(
                    shard ->
                        raiseShard(shard, map)
                            .handle(
                                (_, failure) ->
                                    failure == null ? List.<Shard>of() : List.of(shard)))
                .toList())
        .thenApply(failed -> failed.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<?> raiseShard(Shard shard, ClusterMap map) {
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    calls.add(
        shardControl.raiseMinimumMapVersion(
            shard.getId(), map.getRequiredVersion(), Revocations.getRecentRevocations(map)));
    for (Bucket bucket : map.getBucketsList()) {
      if (bucket.getSettings().getGeneration() > map.getEnforcedVersion()
          && bucket.getHomeRegion().equals(shard.getHomeRegion())) {
        calls.add(
            shardControl.setBucketSettings(shard.getId(), bucket.getId(), bucket.getSettings()));
      }
    }
    return Futures.collectAll(calls);
  }

  private CompletableFuture<ClusterMap.Builder> recordEnforcement(long version) {
    return updater.updateMap(
        map -> map.setEnforcedVersion(Math.max(version, map.getEnforcedVersion())));
  }

  private <T> CompletableFuture<List<T>> retryUntilEmpty(
      List<T> targets, Function<List<T>, CompletableFuture<List<T>>> attempt, long deadlineNanos) {
    return Futures.completeOn(scheduler, attempt.apply(targets))
        .thenCompose(
            remaining ->
                remaining.isEmpty() || scheduler.getNanoTime() - deadlineNanos >= 0
                    ? completedFuture(remaining)
                    : Futures.sleep(scheduler, RETRY_DELAY)
                        .thenCompose(_ -> retryUntilEmpty(remaining, attempt, deadlineNanos)));
  }
}
