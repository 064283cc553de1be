package io.homeward.cluster.map;

import static com.google.common.base.Preconditions.checkArgument;
import static io.homeward.cluster.view.ClusterSnapshot.MAP_GROUP_ID;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.access.MapAccess;
import io.homeward.cluster.access.MapTrust;
import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.cluster.group.GroupRegistry;
import io.homeward.cluster.group.ReplicaRetention;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.MapSpread;
import io.homeward.cluster.view.RegionDiscovery;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupHost;
import io.homeward.consensus.GroupStatus;
import io.homeward.consensus.LeaderClock;
import io.homeward.consensus.Leadership;
import io.homeward.consensus.LogPositions;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.WitnessReport;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.MapReplacement;
import io.homeward.protocol.cluster.MapRequest;
import io.homeward.protocol.cluster.MapResponse;
import io.homeward.protocol.cluster.MapResume;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a replica of the map group while the map places one here, and serves it as its leader. */
public final class MapService {
  private record Replica(
      ReplicatedGroup<MapReplacement, ClusterMap> group,
      MapStateMachine stateMachine,
      Cancellable registration) {}

  private record Proposal(CompletableFuture<?> outcome, long deadlineMillis) {}

  private static final Logger LOG = LoggerFactory.getLogger(MapService.class);
  private static final Duration RECOVERY_RETRY_DELAY = Duration.ofMillis(100);

  /** A node has many requests in flight, and each response would carry the same map. */
  private static final int MAX_INLINE_MAP_BYTES = 16 << 10;

  private static final CallOptions FORWARD_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));

  private final int nodeId;
  private final MapCopy copy;
  private final MapTrust trust;
  private final MapVersionCollector survey;
  private final GroupHost host;
  private final GroupRegistry registry;
  private final RpcClient client;
  private final Scheduler scheduler;
  private final ReplicaRetention retention;
  private final List<Proposal> pendingProposals = new ArrayList<>();
  private @Nullable Replica replica;
  private boolean isStopping;
  private boolean hasErasedLog;
  private boolean isRecovering;

  public MapService(
      int nodeId,
      MapCopy copy,
      MapTrust trust,
      MapVersionCollector survey,
      GroupHost host,
      GroupRegistry registry,
      RpcClient client) {
    this.nodeId = nodeId;
    this.copy = copy;
    this.trust = trust;
    this.survey = survey;
    this.host = host;
    this.registry = registry;
    this.client = client;
    scheduler = client.getScheduler();
    retention =
        new ReplicaRetention(
            nodeId, copy::getSnapshot, scheduler, _ -> confirmDeparture(), this::followPlacement);
  }

  /** Follows the map until cancelled. The host closes the replica. */
  public Cancellable start(RpcServer server) {
    server.register(ClusterMethods.ACCESS_MAP, scheduler, this::handleRequest);
    server.register(
        ClusterMethods.OPEN_MAP_REPLICA,
        scheduler,
        (_, _) -> {
          retention.retainReplica(MAP_GROUP_ID);
          return completedFuture(Empty.getDefaultInstance());
        });
    scheduler.execute(this::followPlacement);
    retention.start(host);
    Cancellable subscription = copy.addListener(scheduler, _ -> followPlacement());
    return () -> {
      subscription.cancel();
      retention.stop();
    };
  }

  private CompletableFuture<Boolean> confirmDeparture() {
    return replica == null ? completedFuture(false) : replica.group().confirmDeparture();
  }

  private void followPlacement() {
    GroupPlacement placement = copy.getSnapshot().getMap().getMapPlacement();
    boolean isRemoved = copy.getSnapshot().isRemoved(nodeId);
    // A voter learns of its removal from its own log, and not from a refusal.
    if (isRemoved && copy.getSnapshot().getMap().getAccessKeysCount() > 0) {
      copy.recordRemoval(copy.getSnapshot().getNode(nodeId));
    }
    if (isRemoved && replica == null && !isStopping && !hasErasedLog) {
      hasErasedLog = true;
      CompletableFuture.allOf(
              host.deleteDivergedCopies(MAP_GROUP_ID),
              host.eraseOrphanedEntries(MAP_GROUP_ID),
              host.eraseDeletedEntries())
          .exceptionally(
              failure -> {
                LOG.error("Cannot erase the access keys from the Raft log", failure);
                return null;
              });
    }
    boolean isHost =
        !isRemoved
            && placement.getVoterNodeIdsCount() > 0
            && retention.shouldRun(copy.getSnapshot(), MAP_GROUP_ID);
    if (isHost && replica == null && !isStopping) {
      var stateMachine = new MapStateMachine(copy);
      ReplicatedGroup<MapReplacement, ClusterMap> group =
          host.openGroup(
              GroupRegistry.createOptions(MAP_GROUP_ID, placement), scheduler, stateMachine);
      replica = new Replica(group, stateMachine, registry.register(MAP_GROUP_ID, scheduler, group));
      Replica opened = replica;
      group.setCommitWitness(
          () ->
              RegionDiscovery.awaitSnapshot(copy::getSnapshot, scheduler)
                  .thenCompose(this::askWitnesses));
      group.addLeadershipListener(_ -> recoverFromResume(opened));
      group.addLeadershipListener(_ -> scheduler.execute(this::followPlacement));
    } else if (!isHost && replica != null) {
      stopReplica(replica, ReplicatedGroup::destroy);
    } else if (replica != null && isSuperseded(replica)) {
      LOG.warn("The cluster map has resumed on other voters; this replica restarts to join them");
      stopReplica(replica, ReplicatedGroup::close);
    }
  }

  private void stopReplica(
      Replica former, Function<ReplicatedGroup<?, ?>, CompletableFuture<Void>> stop) {
    replica = null;
    isStopping = true;
    former.registration().cancel();
    stop.apply(former.group())
        .whenComplete(
            (_, _) -> {
              isStopping = false;
              followPlacement();
            });
  }

  /**
   * Returns whether this replica leads voters that a forced resume in another region has left out.
   * Each of their leaders restarts under a new identity, until they have no majority.
   */
  private boolean isSuperseded(Replica current) {
    ClusterMap logged = current.stateMachine().getMap();
    return current.group().getLeadership().isLeader()
        && logged.getPlacementTerm() + copy.getSnapshot().getMap().getPlacementTerm() != 0
        && !needsRecovery(current)
        && MapResumes.hasResumedAfter(copy.getSnapshot().getMap(), logged.getVersion());
  }

  private CompletableFuture<MapResponse> handleRequest(int callerNodeId, MapRequest request) {
    int sourceNodeId =
        request.getOriginNodeId() != 0 && copy.getSnapshot().hasRole(callerNodeId, Role.ROLE_INDEX)
            ? request.getOriginNodeId()
            : callerNodeId;
    Replica current = replica;
    if (current == null || isSuperseded(current)) {
      return completedFuture(MapResponse.getDefaultInstance());
    }
    if (!current.group().getLeadership().isLeader()) {
      return redirectRequest(current.group().getLeadership().leaderNodeId(), sourceNodeId, request);
    }
    if (needsRecovery(current)) {
      recoverFromResume(current);
      return completedFuture(MapResponse.newBuilder().setLeaderNodeId(nodeId).build());
    }
    proposeNewerCopy(current);
    CompletableFuture<ClusterMap> result =
        request.hasReplacement()
            ? replaceIfPermitted(current, sourceNodeId, request.getReplacement())
            : readMap(current);
    if (request.hasAbandonedMap()) {
      result =
          result.thenCompose(
              map -> repeatRevocations(current, map, sourceNodeId, request.getAbandonedMap()));
    }
    return result.thenApply(map -> createResponse(current, map, sourceNodeId, request));
  }

  /** Names the leader, or forwards the request if its source cannot reach the leader's region. */
  private CompletableFuture<MapResponse> redirectRequest(
      int leaderNodeId, int sourceNodeId, MapRequest request) {
    Optional<String> leaderRegion = copy.getSnapshot().findNode(leaderNodeId).map(Node::getRegion);
    if (leaderRegion.filter(request.getUnreachableRegionsList()::contains).isEmpty()) {
      return completedFuture(MapResponse.newBuilder().setLeaderNodeId(leaderNodeId).build());
    }
    MapRequest forwarded =
        request.toBuilder().clearUnreachableRegions().setOriginNodeId(sourceNodeId).build();
    return client.call(leaderNodeId, ClusterMethods.ACCESS_MAP, forwarded, FORWARD_OPTIONS);
  }

  /**
   * A witness has a whole copy of the map, which restores the lost commits that it has seen. Only a
   * log from before a move between regions must not resume: the later voters may still have a
   * leader.
   */
  private CompletableFuture<WitnessReport> askWitnesses(ClusterSnapshot snapshot) {
    String region = snapshot.getNode(nodeId).getRegion();
    return survey
        .installNewestCopy()
        .thenApply(
            answers ->
                new WitnessReport(
                    LogPositions.create(
                        copy.getSnapshot().getMap().getPlacementTerm(),
                        copy.getSnapshot().getMap().getPlacementIndex()),
                    snapshot.areWitnessesSufficient(
                        region, answers.nodes(), answers.informedNodes())));
  }

  private boolean needsRecovery(Replica current) {
    Leadership leadership = current.group().getLeadership();
    return leadership.isLeader()
        && copy.isFounded()
        && !MapResumes.followsResume(current.stateMachine().getMap(), leadership.term());
  }

  /**
   * Continues from the newest copy on any reachable node, under a version that no copy on the other
   * nodes can exceed. The leader serves nothing before that.
   */
  private void recoverFromResume(Replica current) {
    if (isRecovering || !needsRecovery(current)) {
      return;
    }
    isRecovering = true;
    long term = current.group().getLeadership().term();
    survey
        .installNewestCopy()
        .thenCompose(
            _ -> {
              if (current.group().getLeadership().term() != term) {
                return completedFuture(null);
              }
              ClusterMap logged = current.stateMachine().getMap();
              ClusterMap first =
                  MapResumes.createFirstMap(
                      logged, copy.getSnapshot().getMap(), term, scheduler.getEpochMillis());
              // A proposal that is still in flight must not be overwritten, and reported as lost.
              return proposeSigned(
                  current,
                  MapReplacement.newBuilder()
                      .setExpectedVersion(logged.getVersion())
                      .setMap(first));
            })
        .whenComplete(
            (_, _) -> {
              isRecovering = false;
              scheduler.schedule(RECOVERY_RETRY_DELAY, () -> recoverFromResume(current));
            });
  }

  private CompletableFuture<ClusterMap> repeatRevocations(
      Replica current, ClusterMap map, int sourceNodeId, ClusterMap abandoned) {
    MapResume resume = MapResumes.findAbandoningResume(map, abandoned.getVersion()).orElse(null);
    if (resume == null) {
      return completedFuture(map);
    }
    checkArgument(
        abandoned.getHistoryId() == map.getHistoryId()
            && trust.isAuthentic(
                new ClusterSnapshot(map), new ClusterSnapshot(abandoned), sourceNodeId),
        "The abandoned map from nodeId=%s is not authentic",
        sourceNodeId);
    return proposeSigned(
        current,
        MapReplacement.newBuilder()
            .setExpectedVersion(map.getVersion())
            .setMap(MapResumes.repeatRevocations(map, resume, abandoned)));
  }

  /**
   * Judges the change against the map that it expects, which is the only one it can replace. If
   * this replica has that map, the proposal itself confirms the leadership, which saves a round
   * trip.
   */
  private CompletableFuture<ClusterMap> replaceIfPermitted(
      Replica current, int sourceNodeId, MapReplacement replacement) {
    ClusterMap logged = current.stateMachine().getMap();
    boolean isExpected =
        InitialMap.isFounded(logged) && replacement.getExpectedVersion() == logged.getVersion();
    return (isExpected ? completedFuture(logged) : readMap(current))
        .thenCompose(
            map -> {
              if (!InitialMap.isFounded(map)
                  || !replacement.hasExpectedVersion()
                  || replacement.getExpectedVersion() != map.getVersion()) {
                return completedFuture(map);
              }
              checkArgument(
                  MapAccess.permitsChange(
                      new ClusterSnapshot(map), replacement.getMap(), sourceNodeId),
                  "nodeId=%s may not make this change of the cluster map",
                  sourceNodeId);
              return proposeSigned(
                  current,
                  replacement.toBuilder().setMap(recordMove(current, map, replacement.getMap())));
            });
  }

  /** Returns {@code next} with the lowest position of its entry, if it moves spread voters. */
  private static ClusterMap recordMove(Replica current, ClusterMap previous, ClusterMap next) {
    if (next.getMapPlacement().equals(previous.getMapPlacement())
        || !(MapSpread.spansRegions(new ClusterSnapshot(previous))
            || MapSpread.spansRegions(new ClusterSnapshot(next)))) {
      return next;
    }
    GroupStatus status = current.group().getStatus();
    return next.toBuilder()
        .setPlacementTerm(status.leadership().term())
        .setPlacementIndex(status.appliedIndex() + 1)
        .build();
  }

  /** The caller of an expired proposal may have been refused, so the read must show its outcome. */
  private CompletableFuture<ClusterMap> readMap(Replica current) {
    long nowMillis = current.group().readLeaderClock().map(LeaderClock::stampMillis).orElse(0L);
    return CompletableFuture.allOf(
            pendingProposals.stream()
                .filter(proposal -> proposal.deadlineMillis() < nowMillis)
                .map(Proposal::outcome)
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .thenCompose(_ -> current.group().read(_ -> current.stateMachine().getMap()));
  }

  private CompletableFuture<ClusterMap> proposeSigned(
      Replica current, MapReplacement.Builder replacement) {
    CompletableFuture<ClusterMap> proposal =
        current.group().propose(replacement.setMap(trust.signMap(replacement.getMap())).build());
    if (replacement.hasDeadline()) {
      pendingProposals.add(new Proposal(proposal, replacement.getDeadline().getMillis()));
    }
    return proposal.whenComplete(
        (_, _) -> pendingProposals.removeIf(each -> each.outcome().isDone()));
  }

  /**
   * This node's copy is ahead of its group before the founding map is logged, or after a resume of
   * an earlier release has lost changes. Logging the copy handles both.
   */
  private void proposeNewerCopy(Replica current) {
    ClusterMap map = copy.findBootstrapMap().orElseGet(() -> copy.getSnapshot().getMap());
    if (InitialMap.isFounded(map)
        && map.getVersion() > current.stateMachine().getMap().getVersion()) {
      proposeSigned(current, MapReplacement.newBuilder().setMap(map));
    }
  }

  private MapResponse createResponse(
      Replica current, ClusterMap map, int sourceNodeId, MapRequest request) {
    long knownVersion = request.getKnownVersion();
    if (!InitialMap.isFounded(map) || map.getVersion() < knownVersion) {
      // The caller retries here, until the newer copy has been logged.
      return MapResponse.newBuilder().setLeaderNodeId(nodeId).build();
    }
    MapResponse.Builder response = MapResponse.newBuilder().setIsLeader(true);
    if (map.getFeatureVersion() >= FeatureVersion.V5) {
      current
          .group()
          .readLeaderClock()
          .ifPresent(
              clock ->
                  response
                      .getLeaderTimeBuilder()
                      .setTerm(clock.term())
                      .setMillis(clock.stampMillis()));
    }
    if (map.getVersion() == knownVersion) {
      return response.build();
    }
    if (request.getMayOmitMap() && map.getSerializedSize() > MAX_INLINE_MAP_BYTES) {
      response.setOmittedMapVersion(map.getVersion()).setOmittedMapBytes(map.getSerializedSize());
    } else {
      response.setMap(MapAccess.getReadableMap(new ClusterSnapshot(map), sourceNodeId));
    }
    return response.build();
  }
}
