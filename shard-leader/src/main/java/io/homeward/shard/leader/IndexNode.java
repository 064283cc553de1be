package io.homeward.shard.leader;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.homeward.cluster.group.GroupRegistry;
import io.homeward.cluster.group.ReplicaRetention;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupHost;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.erasure.ReplicaErasure;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.protocol.index.GetLeadersResponse;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ShardCommit;
import io.homeward.protocol.index.ShardLeader;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.protocol.index.VerifyCommitResponse;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcServer;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.IndexMethods;
import io.homeward.shard.leader.erasure.IndexFileEraser;
import io.homeward.shard.leader.read.ListingService;
import io.homeward.shard.leader.read.LookupService;
import io.homeward.shard.leader.read.ReadLoops;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index role: runs a replica of each shard that the cluster map places on this node or that
 * {@link ReplicaRetention} keeps, and passes requests to them. Its own state belongs to the first
 * loop. Any thread may start and stop it.
 */
public final class IndexNode {
  private static final Logger LOG = LoggerFactory.getLogger(IndexNode.class);

  private final int nodeId;
  private final GroupHost groupHost;
  private final GroupRegistry registry;
  private final List<ShardLoop> loops;
  private final IndexSettings settings;
  private final Scheduler scheduler;
  private final ListingService listings;
  private final LookupService lookups;

  private final ClusterView view;
  private final ReplicaRetention retention;
  private final Map<Integer, HostedShard> shardsById = new ConcurrentSkipListMap<>();
  private CompletableFuture<?> removals = CompletableFuture.completedFuture(null);
  private Cancellable mapSubscription = () -> {};
  private int openedCount;

  /** The shards are spread over {@code loops}. */
  public IndexNode(
      int nodeId,
      GroupHost groupHost,
      GroupRegistry registry,
      List<ShardLoop> loops,
      ReadLoops readLoops,
      IndexSettings settings) {
    this.nodeId = nodeId;
    this.groupHost = groupHost;
    this.registry = registry;
    this.loops = List.copyOf(loops);
    this.settings = settings;
    listings = new ListingService(readLoops.listingRouter());
    lookups =
        new LookupService(
            nodeId,
            readLoops.lookupLoops(),
            loops.getFirst().catalogEnvironment().health(),
            (shardId, extentIds) ->
                findLocalLocations(shardId, extentIds, /* needsLeader= */ true));
    scheduler = loops.getFirst().router().getScheduler();
    view = loops.getFirst().router().getClusterView();
    retention =
        new ReplicaRetention(
            nodeId, view::getSnapshot, scheduler, this::confirmDeparture, this::followMap);
  }

  /** Like {@link #start(RpcServer, List)}, for connections on the shards' own loops. */
  public void start(RpcServer rpcServer) {
    start(rpcServer, List.of());
  }

  /**
   * Returns at once. Requests wait, briefly, until their shard has a leader.
   *
   * @param connectionLoops receive the requests, and pass each straight to its shard's loop
   */
  public void start(RpcServer rpcServer, List<? extends Scheduler> connectionLoops) {
    var delays =
        new LoopDelays(
            Stream.concat(
                    loops.stream().map(loop -> loop.router().getScheduler()),
                    connectionLoops.stream())
                .toList());
    scheduler.dispatch(
        () -> {
          mapSubscription = view.addListener(scheduler, _ -> followMap());
          followMap();
          retention.start(groupHost);
        });
    rpcServer.registerOnAnyThread(
        IndexMethods.CALL_SHARD, scheduler, (_, request) -> callShard(request.message(), delays));
    rpcServer.register(IndexMethods.FIND_LOCATIONS, scheduler, (_, ids) -> findLocations(ids));
    var eraser = new IndexFileEraser(groupHost, this::requestErasure);
    rpcServer.register(
        IndexMethods.ERASE_FILES, scheduler, (_, request) -> eraser.handleRequest(request));
    rpcServer.register(IndexMethods.GET_LEADERS, scheduler, (_, _) -> getLeaders());
    rpcServer.register(IndexMethods.VERIFY_COMMIT, scheduler, (_, commit) -> verifyCommit(commit));
  }

  /** Returns whether a shard that runs on {@code shardScheduler} leads. Any thread may call it. */
  public boolean hasLeaderOn(Scheduler shardScheduler) {
    return shardsById.values().stream()
        .anyMatch(shard -> shard.scheduler().equals(shardScheduler) && shard.isLeader());
  }

  /** Stops the replicas and keeps their data. */
  public CompletableFuture<Void> shutDown() {
    return Futures.startOn(
        scheduler,
        () -> {
          mapSubscription.cancel();
          retention.stop();
          List<CompletableFuture<Void>> stops =
              shardsById.values().stream()
                  .map(shard -> shard.call(replica -> replica.stop(/* deletesData= */ false)))
                  .toList();
          shardsById.clear();
          return Futures.collectAll(stops).thenApply(_ -> null);
        });
  }

  private CompletableFuture<Envelope<ShardResponse>> callShard(
      ShardRequest request, LoopDelays delays) {
    HostedShard shard = shardsById.get(request.getShardId());
    if (shard == null) {
      return CompletableFuture.completedFuture(Envelope.of(ShardResponse.getDefaultInstance()));
    }
    long arrivalNanos = scheduler.getNanoTime();
    long loopDelayNanos = delays.pollNanos(arrivalNanos);
    return serveRequest(shard, request)
        .thenApply(
            response -> {
              Envelope<ShardResponse> timed = addDelays(response, arrivalNanos, loopDelayNanos);
              if (timed.message().getLeader().getNodeId() == nodeId) {
                registry.recordLeaderRequests(RequestWeights.estimateWeight(request, timed));
              }
              return timed;
            });
  }

  private CompletableFuture<Envelope<ShardResponse>> serveRequest(
      HostedShard shard, ShardRequest request) {
    if (request.getQuery().hasList()) {
      return listings
          .serveListing(request)
          .thenCombine(
              shard.replica(),
              (response, replica) ->
                  Envelope.of(response.setLeader(replica.getLeaderHint()).build()));
    }
    if (request.getCommand().hasWrite()) {
      return shard.serveWrite(request);
    }
    CompletableFuture<Envelope<ShardResponse>> response =
        shard.call(replica -> replica.handleRequest(request));
    if (!request.getQuery().hasLookup()) {
      return response;
    }
    Optional<ReadLoops.LookupLoop> arrivalLoop = lookups.findCurrentLoop();
    return response.thenCompose(answer -> lookups.enrichResponse(request, answer, arrivalLoop));
  }

  private CompletableFuture<List<ExtentLocation>> findLocalLocations(
      int shardId, List<Long> extentIds, boolean needsLeader) {
    HostedShard shard = shardsById.get(shardId);
    return shard == null || !shard.replica().isDone()
        ? CompletableFuture.completedFuture(List.of())
        : shard.call(
            replica ->
                CompletableFuture.completedFuture(replica.findLocations(extentIds, needsLeader)));
  }

  private CompletableFuture<CatalogResponse> findLocations(ExtentIdList request) {
    return Futures.collectAll(
            ExtentIds.groupByShard(request.getExtentIdsList()).entrySet().stream()
                .map(
                    group ->
                        findLocalLocations(
                            group.getKey(), group.getValue(), /* needsLeader= */ false))
                .toList())
        .thenApply(
            groups ->
                CatalogResponse.newBuilder().addAllLocations(Iterables.concat(groups)).build());
  }

  private Envelope<ShardResponse> addDelays(
      Envelope<ShardResponse> response, long arrivalNanos, long loopDelayNanos) {
    ShardResponse message = response.message();
    long serviceNanos =
        Math.max(0, scheduler.getNanoTime() - arrivalNanos - 1000L * message.getHeldMicros());
    return new Envelope<>(
        message.toBuilder()
            .setServiceMicros(Ints.saturatedCast(serviceNanos / 1000))
            .setQueueMicros(Ints.saturatedCast(message.getQueueMicros() + loopDelayNanos / 1000))
            .build(),
        response.payload());
  }

  private CompletableFuture<GetLeadersResponse> getLeaders() {
    List<CompletableFuture<ShardLeader>> leaders =
        shardsById.values().stream()
            .filter(shard -> shard.replica().isDone())
            .map(
                shard ->
                    shard.call(each -> CompletableFuture.completedFuture(each.describeLeader())))
            .toList();
    return Futures.collectAll(leaders)
        .thenApply(
            all ->
                GetLeadersResponse.newBuilder()
                    .addAllLeaders(all.stream().filter(leader -> leader.getNodeId() != 0).toList())
                    .build());
  }

  private CompletableFuture<VerifyCommitResponse> verifyCommit(ShardCommit commit) {
    HostedShard shard = shardsById.get(commit.getShardId());
    return shard == null
        ? CompletableFuture.failedFuture(
            new IndexException(
                IndexStatus.INDEX_STATUS_UNAVAILABLE,
                "This node has no replica of shardId=" + commit.getShardId()))
        : shard.call(replica -> replica.verifyCommit(commit.getPosition()));
  }

  private CompletableFuture<ReplicaErasure> requestErasure(int shardId, long logIndex) {
    HostedShard shard = shardsById.get(shardId);
    return shard == null
        ? CompletableFuture.completedFuture(ReplicaErasure.getDefaultInstance())
        : shard.call(
            replica -> CompletableFuture.completedFuture(replica.requestErasure(logIndex)));
  }

  private void followMap() {
    ClusterSnapshot snapshot = view.getSnapshot();
    for (Shard shard : snapshot.getShards()) {
      if (!retention.shouldRun(snapshot, shard.getId())) {
        removeShard(shard.getId());
      } else if (!shardsById.containsKey(shard.getId())) {
        shardsById.put(shard.getId(), openShard(shard));
      }
    }
    for (int shardId : List.copyOf(shardsById.keySet())) {
      if (snapshot.findShard(shardId).isEmpty()) {
        removeShard(shardId);
      }
    }
  }

  private CompletableFuture<Boolean> confirmDeparture(int shardId) {
    HostedShard shard = shardsById.get(shardId);
    return shard == null
        ? CompletableFuture.completedFuture(false)
        : shard.call(ShardReplica::confirmDeparture);
  }

  private HostedShard openShard(Shard shard) {
    ShardLoop loop = loops.get(openedCount++ % loops.size());
    Scheduler shardScheduler = loop.router().getScheduler();
    CompletableFuture<ShardReplica> replica =
        removals.thenApplyAsync(
            _ -> new ShardReplica(nodeId, shard, loop, groupHost, registry, settings),
            shardScheduler);
    logFailure(replica, "open", shard.getId());
    return new HostedShard(shardScheduler, replica);
  }

  private void removeShard(int shardId) {
    HostedShard shard = shardsById.remove(shardId);
    if (shard != null) {
      LOG.info("Deleting the replica of shardId={}, which has moved away", shardId);
      var removal = shard.call(replica -> replica.stop(/* deletesData= */ true));
      removals = CompletableFuture.allOf(removals, logFailure(removal, "delete", shardId));
    }
  }

  private static CompletableFuture<?> logFailure(
      CompletableFuture<?> operation, String verb, int shardId) {
    return operation.exceptionally(
        failure -> {
          LOG.error("Failed to {} the replica of shardId={}", verb, shardId, failure);
          return null;
        });
  }
}
