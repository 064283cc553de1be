package io.homeward.shard.client.routing;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.protocol.index.GetLeadersRequest;
import io.homeward.protocol.index.GetLeadersResponse;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.ShardLeader;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.IndexMethods;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The routes to all shards. It keeps their connections open and polls the leaders of idle shards,
 * so that the first commit after a pause also takes only one round trip.
 */
final class RouteTable implements Cancellable {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(500);
  private static final Duration MAX_SAMPLE_AGE = Duration.ofSeconds(2);
  private static final CallOptions POLL_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofMillis(1500), /* isRedundant= */ true);

  /** Reads no row, but its response carries the leader's clock like any other. */
  private static final Query EMPTY_QUERY =
      Query.newBuilder()
          .setCatalog(
              CatalogRequest.newBuilder().setLocateExtents(ExtentIdList.getDefaultInstance()))
          .build();

  private final RpcClient rpcClient;
  private final Scheduler scheduler;
  private final ClusterView clusterView;
  private final ClusterHealth health;
  private final Map<Integer, ShardRoute> routesByShardId = new TreeMap<>();
  private final Map<String, QueueDelays> queueDelaysByRegion = new TreeMap<>();
  private final Set<Integer> polledNodeIds = new HashSet<>();
  private final SharedPolls sharedPolls;
  private final Cancellable timer;
  private long mapVersion = -1;

  RouteTable(
      RpcClient rpcClient, ClusterView clusterView, ClusterHealth health, SharedPolls sharedPolls) {
    this.sharedPolls = sharedPolls;
    this.rpcClient = rpcClient;
    this.clusterView = clusterView;
    this.health = health;
    scheduler = rpcClient.getScheduler();
    timer = scheduler.scheduleRepeatedly(TICK_INTERVAL, this::pollIdleShards);
    sharedPolls.addTable(this);
  }

  /** Returns null if this node's map lacks the shard. */
  @Nullable ShardRoute findRoute(int shardId) {
    followMap();
    return routesByShardId.get(shardId);
  }

  QueueDelays getQueueDelays(String homeRegion) {
    return queueDelaysByRegion.computeIfAbsent(
        homeRegion, _ -> new QueueDelays(sharedPolls.getCongestion(homeRegion)));
  }

  /** Asks {@code nodeId} for the leaders that it knows, and for its clocks. */
  void pollNode(int nodeId) {
    if (!polledNodeIds.add(nodeId)) {
      return;
    }
    long sentNanos = scheduler.getNanoTime();
    rpcClient
        .call(
            nodeId, IndexMethods.GET_LEADERS, GetLeadersRequest.getDefaultInstance(), POLL_OPTIONS)
        .exceptionally(_ -> GetLeadersResponse.getDefaultInstance())
        .thenAccept(response -> finishPoll(nodeId, sentNanos, response));
  }

  void pollShard(int shardId) {
    ShardRoute route = findRoute(shardId);
    if (route != null
        && !route.getClock().hasSampleSince(scheduler.getNanoTime() - TICK_INTERVAL.toNanos())) {
      pollNode(route.getPreferredNodeId());
    }
  }

  @Override
  public void cancel() {
    timer.cancel();
    sharedPolls.removeTable(this);
  }

  /** Takes the leaders' clocks from the answer to another router's poll. Any thread may call it. */
  void acceptSharedPoll(long sentNanos, GetLeadersResponse response) {
    scheduler.execute(
        () -> {
          long nowNanos = scheduler.getNanoTime();
          for (ShardLeader leader : response.getLeadersList()) {
            ShardRoute route = routesByShardId.get(leader.getShardId());
            if (route != null && leader.hasTime() && !route.getClock().hasSampleSince(sentNanos)) {
              route.observeLeader(leader, sentNanos, nowNanos);
              route.observeLatency(sentNanos, nowNanos);
            }
          }
        });
  }

  private void finishPoll(int nodeId, long sentNanos, GetLeadersResponse response) {
    polledNodeIds.remove(nodeId);
    sharedPolls.finishPoll(this, nodeId, sentNanos, response);
    long nowNanos = scheduler.getNanoTime();
    Map<Integer, ShardLeader> leaders = new TreeMap<>();
    response.getLeadersList().forEach(leader -> leaders.put(leader.getShardId(), leader));
    for (ShardRoute route : routesByShardId.values()) {
      ShardLeader leader = leaders.get(route.getShardId());
      if (leader != null && leader.hasTime()) {
        route.observeLeader(leader, sentNanos, nowNanos);
        route.observeLatency(sentNanos, nowNanos);
      } else if (!route.getClock().hasSampleSince(sentNanos)) {
        // A follower's hint must not override what a leader has said in the meantime.
        if (leader == null) {
          route.markLeaderSuspect(nodeId);
        } else {
          route.observeLeader(leader, sentNanos, nowNanos);
        }
      }
    }
  }

  private void pollIdleShards() {
    followMap();
    long oldestNanos = scheduler.getNanoTime() - MAX_SAMPLE_AGE.toNanos();
    for (ShardRoute route : routesByShardId.values()) {
      if (route.getClock().hasSampleSince(oldestNanos)) {
        continue;
      }
      int nodeId = route.getPreferredNodeId();
      boolean isOverdue = !route.getClock().hasSampleSince(oldestNanos - TICK_INTERVAL.toNanos());
      if (sharedPolls.tryStartPoll(this, nodeId) || isOverdue) {
        pollNode(nodeId);
      }
      if (isOverdue) {
        pollThroughFollower(route);
      }
    }
  }

  /**
   * Samples the clock of a leader whose poll is overdue. Followers forward a query, unlike a poll,
   * so it also reaches a leader that this node cannot call.
   */
  private void pollThroughFollower(ShardRoute route) {
    int shardId = route.getShardId();
    boolean isHomeReachable =
        clusterView
            .getSnapshot()
            .findShard(shardId)
            .filter(shard -> health.isRegionReachable(shard.getHomeRegion()))
            .isPresent();
    if (!isHomeReachable) {
      return;
    }
    ShardRequest request =
        ShardRequest.newBuilder()
            .setShardId(shardId)
            .setQuery(EMPTY_QUERY)
            .setTimeoutMillis((int) POLL_OPTIONS.timeout().toMillis())
            .build();
    long sentNanos = scheduler.getNanoTime();
    rpcClient
        .call(route.selectRelayNodeId(), IndexMethods.CALL_SHARD, request, POLL_OPTIONS)
        .thenAccept(
            response -> {
              if (response.getLeader().hasTime()) {
                route.observeLeader(response.getLeader(), sentNanos, scheduler.getNanoTime());
              }
            });
  }

  private void followMap() {
    ClusterSnapshot snapshot = clusterView.getSnapshot();
    if (snapshot.getVersion() == mapVersion) {
      return;
    }
    mapVersion = snapshot.getVersion();
    routesByShardId.keySet().removeIf(shardId -> snapshot.findShard(shardId).isEmpty());
    for (Shard shard : snapshot.getShards()) {
      ShardRoute route =
          routesByShardId.computeIfAbsent(
              shard.getId(),
              _ -> new ShardRoute(shard, health, getQueueDelays(shard.getHomeRegion())));
      route.followMap(shard);
      route.getHostNodeIds().forEach(id -> rpcClient.keepConnected(id, TrafficClass.CONTROL));
    }
  }
}
