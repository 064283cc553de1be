package io.homeward.shard.leader;

import io.homeward.cluster.group.GroupRegistry;
import io.homeward.cluster.view.BucketLease;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Cancellable;
import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.GroupHost;
import io.homeward.consensus.Leadership;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.erasure.ReplicaErasure;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.ShardLeader;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.protocol.index.ShardTime;
import io.homeward.protocol.index.VerifyCommitResponse;
import io.homeward.protocol.index.Write;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.rpc.Envelope;
import io.homeward.shard.client.witness.WitnessCollector;
import io.homeward.shard.leader.write.ArrivalTable;
import io.homeward.shard.leader.write.NewKeyMarker;
import io.homeward.shard.leader.write.WriteProposer;
import io.homeward.shard.state.ShardStateMachine;
import io.homeward.shard.state.SubscriptionId;
import io.homeward.shard.state.WriteListener;
import io.homeward.shard.state.catalog.CatalogReader;
import io.homeward.shard.state.catalog.ExtentCatalog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This node's replica of one shard. Construct and call it on its loop's scheduler. */
final class ShardReplica {
  private final int nodeId;
  private final Shard shard;
  private final ShardLoop loop;
  private final IndexSettings settings;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final ShardStateMachine stateMachine;
  private final NewKeyMarker newKeys;
  private final ArrivalTable arrivals;
  private final LeaderRelay relay;
  private final Cancellable registration;
  private final Cancellable leadershipSubscription;
  private @Nullable LeaderService leaderService;
  private long leaderServiceTerm;

  ShardReplica(
      int nodeId,
      Shard shard,
      ShardLoop loop,
      GroupHost groupHost,
      GroupRegistry registry,
      IndexSettings settings) {
    this.nodeId = nodeId;
    this.shard = shard;
    this.loop = loop;
    this.settings = settings;
    var scheduler = loop.router().getScheduler();
    var catalog = new ExtentCatalog(shard.getId(), shard.getHomeRegion());
    arrivals = new ArrivalTable(scheduler);
    stateMachine =
        new ShardStateMachine(
            catalog,
            this::handleQueuedRelease,
            this::handleSubscriptionChange,
            new ArrivalRecorder());
    group =
        groupHost.openGroup(
            GroupRegistry.createOptions(shard.getId(), shard.getPlacement()),
            scheduler,
            stateMachine);
    group.setCommitWitness(
        () ->
            new WitnessCollector(loop.router(), shard, stateMachine::excludesCommit)
                .askWitnesses());
    newKeys = new NewKeyMarker(group);
    relay =
        new LeaderRelay(
            nodeId, loop.router().getRpcClient(), group::getLeadership, this::serveLocally);
    registration = registry.register(shard.getId(), scheduler, group);
    leadershipSubscription = group.addLeadershipListener(this::handleLeadership);
    handleLeadership(group.getLeadership());
  }

  CompletableFuture<Envelope<ShardResponse>> handleRequest(ShardRequest request) {
    return relay.relayRequest(request);
  }

  /**
   * Returns those of the extents that this replica has. With {@code needsLeader}, it returns none
   * while it may be cut off.
   */
  List<ExtentLocation> findLocations(List<Long> extentIds, boolean needsLeader) {
    if (needsLeader && group.getLeadership().leaderNodeId() == Leadership.NO_LEADER) {
      return List.of();
    }
    List<ExtentRow> rows = new CatalogReader(group.getLocalState()).findExtents(extentIds);
    return rows.stream().map(ExtentRow::getLocation).toList();
  }

  /** Any thread may call it. */
  boolean isLeader() {
    return group.getLeadership().isLeader();
  }

  /** Any thread may call it. */
  ShardLeader getLeaderHint() {
    return ShardLeader.newBuilder()
        .setShardId(shard.getId())
        .setNodeId(group.getLeadership().leaderNodeId())
        .build();
  }

  /** Returns the leader that this replica knows, with its clock if it is this one. */
  ShardLeader describeLeader() {
    ShardLeader.Builder leader = getLeaderHint().toBuilder();
    // Gateways admit no upload while they lack a recent reading of any shard's clock.
    if (leaderService != null
        && !leaderService.isRecovering()
        && loop.router().getClusterView().mayServeHome()) {
      WriteProposer.readLeaderTime(group).map(this::addNanos).ifPresent(leader::setTime);
      leader.setLacksBucketLease(lacksBucketLease());
      stateMachine
          .findLastCommit()
          .map(commit -> commit.toBuilder().setSegmentId(group.getSegmentId(commit.getTerm())))
          .ifPresent(leader::setLastCommit);
    }
    return leader.build();
  }

  CompletableFuture<VerifyCommitResponse> verifyCommit(LogPosition commit) {
    return group.read(
        _ ->
            VerifyCommitResponse.newBuilder()
                .setIsLost(stateMachine.isLostWithoutConsent(commit))
                .build());
  }

  ReplicaErasure requestErasure(long logIndex) {
    return group.requestErasure(logIndex);
  }

  CompletableFuture<Boolean> confirmDeparture() {
    return group.confirmDeparture();
  }

  CompletableFuture<Void> stop(boolean deletesData) {
    registration.cancel();
    leadershipSubscription.cancel();
    stopLeaderService();
    return deletesData ? group.destroy() : group.close();
  }

  private CompletableFuture<Envelope<ShardResponse>> serveLocally(ShardRequest request) {
    if (leaderService == null) {
      return CompletableFuture.failedFuture(
          new ConsensusException(ConsensusException.Reason.NOT_LEADER, "shardId=" + shard.getId()));
    }
    long bucketId =
        request.hasQuery()
            ? request.getQuery().getBucketId()
            : request.getCommand().getWrite().getBucketId();
    if (!mayServeBucket(bucketId)) {
      return CompletableFuture.completedFuture(createRefusal());
    }
    return leaderService
        .serveRequest(request)
        .thenApply(
            response ->
                // A write that has outlasted the lease may be lost with this home.
                request.hasCommand() && !mayServeBucket(bucketId)
                    ? createRefusal()
                    : new Envelope<>(
                        response.message().setLeader(describeLeader()).build(),
                        response.payload()));
  }

  /** The caller sends the request again until its deadline. */
  private Envelope<ShardResponse> createRefusal() {
    return Envelope.of(ShardResponse.newBuilder().setLeader(describeLeader()).build());
  }

  private boolean mayServeBucket(long bucketId) {
    ClusterView view = loop.router().getClusterView();
    return (bucketId == 0 || view.mayServeHome())
        && (!stateMachine.needsLease(bucketId) || BucketLease.isHeld(view, bucketId));
  }

  private boolean lacksBucketLease() {
    ClusterView view = loop.router().getClusterView();
    return view.getSnapshot().featureVersion() >= FeatureVersion.V5
        && view.getSnapshot().getHomeRegionNames().size() > 1
        && !view.isConfirmedWithin(BucketLease.DURATION);
  }

  /** A gateway sends {@code connected_time} with its writes once it has such a reading. */
  private ShardTime addNanos(ShardTime time) {
    return loop.router().getClusterView().getSnapshot().featureVersion() >= FeatureVersion.V5
        ? time.toBuilder().setNanos(loop.router().getScheduler().getNanoTime()).build()
        : time;
  }

  private void handleLeadership(Leadership leadership) {
    if (!leadership.isLeader() || leadership.term() != leaderServiceTerm) {
      stopLeaderService();
    }
    if (leadership.isLeader() && leaderService == null) {
      leaderService =
          new LeaderService(shard, loop, group, newKeys, arrivals, settings, this::mayServeBucket);
      leaderServiceTerm = leadership.term();
    }
    if (leadership.isLeader()) {
      loop.router().sampleLeader(nodeId);
    }
    relay.handleLeadershipChange();
  }

  private void stopLeaderService() {
    LeaderService stopped = leaderService;
    leaderService = null;
    if (stopped != null) {
      stopped.close();
    }
  }

  private void handleSubscriptionChange(SubscriptionId id) {
    if (leaderService != null) {
      leaderService.handleSubscriptionChange(id);
    }
  }

  private void handleQueuedRelease(int targetShardId) {
    if (leaderService != null) {
      leaderService.handleQueuedRelease(targetShardId);
    }
  }

  /** The writes of this replica's own term were recorded when they arrived. */
  private final class ArrivalRecorder implements WriteListener {
    @Override
    public void handleWrite(long term, Write write) {
      if (leaderService == null || term != leaderServiceTerm) {
        arrivals.recordWrite(write);
      }
    }

    @Override
    public void handleReload() {
      arrivals.recordUnknownWrites();
    }
  }
}
