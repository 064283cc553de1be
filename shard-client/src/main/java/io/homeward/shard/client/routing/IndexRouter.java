package io.homeward.shard.client.routing;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.ShardControl;
import io.homeward.common.Deadlines;
import io.homeward.common.Scheduler;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.index.AwaitedPage;
import io.homeward.protocol.index.AwaitedPageRequest;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.index.FoundKeys;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.OwnedRangesRequest;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.protocol.index.ShardTime;
import io.homeward.protocol.index.StandbyQuery;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.client.ShardRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Takes requests to the leaders of shards. Any thread may construct it; call it only on its RPC
 * client's scheduler. Futures fail with an {@link IndexException}.
 */
public final class IndexRouter implements ShardRouter, AutoCloseable {
  private final RpcClient rpcClient;
  private final ClusterView clusterView;
  private final ClusterHealth health;
  private final RouteTable routes;

  public IndexRouter(RpcClient rpcClient, ClusterView clusterView, ClusterHealth health) {
    this(rpcClient, clusterView, health, new SharedPolls());
  }

  /** Creates one of a process's routers, which all take the same {@code sharedPolls}. */
  public IndexRouter(
      RpcClient rpcClient, ClusterView clusterView, ClusterHealth health, SharedPolls sharedPolls) {
    this.rpcClient = rpcClient;
    this.clusterView = clusterView;
    this.health = health;
    routes = new RouteTable(rpcClient, clusterView, health, sharedPolls);
  }

  public RpcClient getRpcClient() {
    return rpcClient;
  }

  public Scheduler getScheduler() {
    return rpcClient.getScheduler();
  }

  public ClusterView getClusterView() {
    return clusterView;
  }

  public ClusterHealth getHealth() {
    return health;
  }

  /** Returns the operations of the map's leader. Any thread may call them. */
  public ShardControl getShardControl() {
    return new RoutedShardControl(this);
  }

  @Override
  public CompletableFuture<CatalogResponse> callCatalog(int shardId, CatalogRequest request) {
    return runQuery(shardId, Query.newBuilder().setCatalog(request))
        .thenApply(QueryResult::getCatalog);
  }

  @Override
  public CompletableFuture<List<ExtentLocation>> locateForRead(int shardId, List<Long> extentIds) {
    var search = new PendingExtentSearch(rpcClient, clusterView.getSnapshot(), health);
    if (search.snapshot().isShardLost(shardId)) {
      return search.locateExtents(extentIds).thenApply(PendingExtentSearch.Result::locations);
    }
    Supplier<CompletableFuture<List<ExtentLocation>>> askLeader =
        () -> ShardRouter.super.locateForRead(shardId, extentIds);
    ShardRoute route = routes.findRoute(shardId);
    return route == null
        ? askLeader.get()
        : new LocationQuery(search, route, extentIds, askLeader).start();
  }

  @Override
  public CompletableFuture<AwaitedPage> readAwaitedPage(
      int shardId, long bucketId, AwaitedPageRequest request) {
    var query = StandbyQuery.newBuilder().setBucketId(bucketId).setAwaitedPage(request);
    return runQuery(shardId, Query.newBuilder().setStandby(query))
        .thenApply(result -> result.getStandby().getAwaitedPage());
  }

  @Override
  public CompletableFuture<Boolean> fenceSession(int shardId, long sessionId) {
    return runCommand(shardId, Command.newBuilder().setFenceSessionId(sessionId))
        .thenApply(CommandResult::getMayHaveLostCommits);
  }

  /** Logs that the sessions of every slot below {@code sessionEpoch} have ended. */
  public CompletableFuture<Void> fenceSessionsBelow(int shardId, int sessionEpoch) {
    return submitCommand(shardId, Command.newBuilder().setMinimumSessionEpoch(sessionEpoch));
  }

  @Override
  public CompletableFuture<FoundKeys> findDanglingKeys(int shardId, ByteString cursor) {
    return runQuery(shardId, Query.newBuilder().setDanglingKeysCursor(cursor))
        .thenApply(QueryResult::getFoundKeys);
  }

  @Override
  public CompletableFuture<List<ByteRange>> listOwnedRanges(int shardId, long extentId) {
    var request = OwnedRangesRequest.newBuilder().setExtentId(extentId);
    return collectOwnedRanges(shardId, request, new ArrayList<>());
  }

  @Override
  public CompletableFuture<List<ByteRange>> listUnreleasedRanges(int shardId, long extentId) {
    var request =
        OwnedRangesRequest.newBuilder().setExtentId(extentId).setIncludesQueuedReleases(true);
    return collectOwnedRanges(shardId, request, new ArrayList<>());
  }

  /** Scans the next few thousand objects of a shard for those with bytes in given extents. */
  public CompletableFuture<FoundKeys> findKeys(int shardId, FindKeysRequest request) {
    return runQuery(shardId, Query.newBuilder().setFindKeys(request))
        .thenApply(QueryResult::getFoundKeys);
  }

  /** Runs a query whose response has no payload, and fails unless its status is OK. */
  public CompletableFuture<QueryResult> runQuery(int shardId, Query.Builder query) {
    return runQueryWithPayload(shardId, query).thenApply(Envelope::message);
  }

  /** Like {@link #runQuery(int, Query.Builder)}, on behalf of a request with a deadline. */
  public CompletableFuture<QueryResult> runQuery(
      int shardId, Query.Builder query, long deadlineNanos) {
    return runQueryWithPayload(shardId, query, deadlineNanos).thenApply(Envelope::message);
  }

  /** Samples the clock of a new leader, whose deadlines this node may have to translate. */
  public void sampleLeader(int nodeId) {
    routes.pollNode(nodeId);
  }

  /** Asks the leader of {@code shardId} for an answer, unless it has just sent one. */
  public void pollShard(int shardId) {
    routes.pollShard(shardId);
  }

  /** See {@link ShardClock#translateDeadline}. Read {@code now} before this call. */
  public Optional<ShardTime> translateDeadline(int shardId, ShardTime deadline, ShardTime now) {
    return findClock(shardId)
        .flatMap(clock -> clock.translateDeadline(deadline, now, getScheduler().getNanoTime()));
  }

  @Override
  public void close() {
    routes.cancel();
  }

  CompletableFuture<Envelope<QueryResult>> runQueryWithPayload(int shardId, Query.Builder query) {
    return runQueryWithPayload(shardId, query, createDeadlineNanos());
  }

  public CompletableFuture<Envelope<QueryResult>> runQueryWithPayload(
      int shardId, Query.Builder query, long deadlineNanos) {
    Supplier<ShardRequest> createRequest =
        () -> {
          var request =
              ShardRequest.newBuilder().setShardId(shardId).setQuery(query.build()).build();
          if (query.hasLookup()) {
            // Inline bytes wait for the link's pacer. A hedge omits them, so that it overtakes the
            // queue.
            query.getLookupBuilder().clearMaxInlineBytes();
          }
          return request;
        };
    return callShard(shardId, createRequest, deadlineNanos)
        .thenApply(
            response -> {
              QueryResult result = response.message().getQueryResult();
              IndexException.checkStatus(result.getStatus(), result.getMessage());
              return new Envelope<>(result, response.payload());
            });
  }

  CompletableFuture<Void> submitCommand(int shardId, Command.Builder command) {
    return runCommand(shardId, command).thenApply(_ -> null);
  }

  /** Runs an idempotent command, and returns its result whatever its status. */
  public CompletableFuture<CommandResult> runCommand(int shardId, Command.Builder command) {
    var request = ShardRequest.newBuilder().setShardId(shardId).setCommand(command).build();
    return callShard(shardId, () -> request, createDeadlineNanos())
        .thenApply(response -> response.message().getCommandResult());
  }

  public CompletableFuture<Envelope<ShardResponse>> callShard(
      int shardId, Supplier<ShardRequest> createRequest, long deadlineNanos) {
    ShardRoute route = routes.findRoute(shardId);
    if (route == null) {
      return CompletableFuture.failedFuture(
          new IndexException(
              IndexStatus.INDEX_STATUS_UNAVAILABLE,
              "shardId=%d is not in this node's cluster map".formatted(shardId)));
    }
    return new ShardCall(rpcClient, route, createRequest, deadlineNanos).start();
  }

  public long createDeadlineNanos() {
    return getScheduler().getNanoTime() + Deadlines.INDEX_REQUEST.toNanos();
  }

  public Optional<LogPosition> findLastCommit(int shardId) {
    return Optional.ofNullable(routes.findRoute(shardId)).flatMap(ShardRoute::findLastCommit);
  }

  public Optional<LogPosition> pollSupersededCommit(int shardId) {
    return Optional.ofNullable(routes.findRoute(shardId)).flatMap(ShardRoute::pollSupersededCommit);
  }

  public QueueDelays getQueueDelays(String homeRegion) {
    return routes.getQueueDelays(homeRegion);
  }

  public long getWriteDelayNanos(int shardId) {
    ShardRoute route = routes.findRoute(shardId);
    return route == null ? 0 : route.getWriteDelay().getNanos(getScheduler().getNanoTime());
  }

  public Optional<ShardClock> findClock(int shardId) {
    return Optional.ofNullable(routes.findRoute(shardId)).map(ShardRoute::getClock);
  }

  public boolean hasAnsweredWithin(int shardId, Duration age) {
    long oldestNanos = getScheduler().getNanoTime() - age.toNanos();
    return findClock(shardId).filter(clock -> clock.hasSampleSince(oldestNanos)).isPresent();
  }

  /** Returns whether the shard's leader refuses the buckets that need a lease. */
  public boolean lacksBucketLease(int shardId) {
    ShardRoute route = routes.findRoute(shardId);
    return route != null && route.lacksBucketLease();
  }

  private CompletableFuture<List<ByteRange>> collectOwnedRanges(
      int shardId, OwnedRangesRequest.Builder request, List<ByteRange> ranges) {
    request.setStartOffset(ranges.isEmpty() ? 0 : ranges.getLast().getOffset() + 1);
    return runQuery(shardId, Query.newBuilder().setOwnedRanges(request))
        .thenCompose(
            result -> {
              ranges.addAll(result.getOwnedRanges().getRangesList());
              return result.getOwnedRanges().getHasMore()
                  ? collectOwnedRanges(shardId, request, ranges)
                  : CompletableFuture.completedFuture(ranges);
            });
  }
}
