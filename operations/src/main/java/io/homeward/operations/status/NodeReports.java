package io.homeward.operations.status;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.MapSpread;
import io.homeward.consensus.GroupStatus.State;
import io.homeward.consensus.Terms;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.OperationsMethods;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import io.homeward.operations.api.ClusterStatus.LinkStatus;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.operations.GroupState;
import io.homeward.protocol.operations.LinkActivity;
import io.homeward.protocol.operations.MasterKeyState;
import io.homeward.protocol.operations.NodeStateRequest;
import io.homeward.protocol.operations.NodeStateResponse;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The answers of all reachable nodes at one time, by node id. */
public record NodeReports(ClusterSnapshot snapshot, Map<Integer, NodeStateResponse> states) {
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));

  /** Asks every node that is not known to be down, and blocks until all answer or time out. */
  public static NodeReports collect(OperationsContext context) {
    ClusterSnapshot snapshot = context.getSnapshot();
    Map<Integer, NodeStateResponse> states = new ConcurrentSkipListMap<>();
    var health = context.cluster().getHealth();
    var request = NodeStateRequest.getDefaultInstance();
    CompletableFuture<?>[] calls =
        snapshot.getNodes().stream()
            .map(Node::getId)
            .filter(nodeId -> !health.isDown(nodeId))
            .map(
                nodeId ->
                    context
                        .rpc()
                        .call(nodeId, OperationsMethods.GET_NODE_STATE, request, OPTIONS)
                        .thenAccept(state -> states.put(nodeId, state)))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls).exceptionally(_ -> null).join();
    return new NodeReports(snapshot, states);
  }

  /** Returns the keys of the gateways that have answered, by node name. */
  public Map<String, MasterKeyState> collectMasterKeys() {
    Map<String, MasterKeyState> statesByName = new LinkedHashMap<>();
    for (Node node : snapshot.getNodes()) {
      findState(node.getId())
          .filter(_ -> node.getRolesList().contains(Role.ROLE_GATEWAY))
          .filter(NodeStateResponse::hasMasterKeys)
          .ifPresent(state -> statesByName.put(node.getName(), state.getMasterKeys()));
    }
    return statesByName;
  }

  public Optional<NodeStateResponse> findState(int nodeId) {
    return Optional.ofNullable(states.get(nodeId));
  }

  /** Returns the answers from {@code region}. */
  public List<NodeStateResponse> getStates(String region) {
    return snapshot.getNodes(region).stream()
        .flatMap(node -> findState(node.getId()).stream())
        .toList();
  }

  /**
   * Returns whether {@code region} has answered, or any node has reached it in the last seconds.
   */
  public boolean isRegionReached(String region) {
    return !getStates(region).isEmpty()
        || states.values().stream()
            .anyMatch(state -> state.containsRoundTripMicrosByRegion(region));
  }

  /** Describes each storage directory that is absent, hangs or returns errors. */
  public List<String> listStorageFaults() {
    List<String> faults = new ArrayList<>();
    states.forEach(
        (nodeId, state) -> {
          for (String fault : state.getStorageFaultsList()) {
            faults.add(
                "A storage disk of %s has failed: %s"
                    .formatted(snapshot.getNode(nodeId).getName(), fault));
          }
        });
    return faults;
  }

  /** Returns what each replica of a group reported, by node id. */
  public Map<Integer, GroupState> getReplicas(int groupId) {
    Map<Integer, GroupState> replicas = new TreeMap<>();
    states.forEach(
        (nodeId, state) ->
            state.getGroupsList().stream()
                .filter(group -> group.getGroupId() == groupId)
                .forEach(group -> replicas.put(nodeId, group)));
    return replicas;
  }

  /** Returns the nodes that have witnessed a commit which the group lost without consent. */
  public List<Integer> listLossWitnessIds(int groupId) {
    return states.entrySet().stream()
        .filter(state -> state.getValue().getLostCommitShardIdsList().contains(groupId))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the nodes whose logs of a leaderless group have another history than the best. */
  List<String> listDivergedNodeNames(int groupId) {
    return findAwaitingReplica(groupId).stream()
        .flatMap(replica -> replica.getValue().getDivergedNodeIdsList().stream())
        .map(this::getNameOrId)
        .toList();
  }

  /** Returns the absent nodes that a group awaits. A restored log can name former voters. */
  List<String> listAwaitedNodeNames(int groupId) {
    Map<Integer, GroupState> replicas = getReplicas(groupId);
    return streamAwaitedNodeIds(replicas)
        .filter(nodeId -> !replicas.containsKey(nodeId))
        .map(this::getNameOrId)
        .toList();
  }

  /** Returns the removed voters in the logs of a waiting group that no node has imported. */
  List<String> listRemovedVoterNames(int groupId) {
    return getReplicas(groupId).values().stream()
        .flatMap(replica -> replica.getUnavailableNodeIdsList().stream())
        .distinct()
        .filter(snapshot::isRemoved)
        .filter(
            id ->
                states.values().stream()
                    .noneMatch(state -> state.getImportedNodeIdsList().contains(id)))
        .map(this::getNameOrId)
        .toList();
  }

  /** Fails if a commit of a group without a leader may be only on removed voters. */
  public void requireImport(List<Integer> groupIds) {
    for (int groupId : groupIds) {
      var group = describeGroup(groupId);
      List<String> nodeNames = listRemovedVoterNames(groupId);
      checkArgument(
          group.leader() != null || nodeNames.size() <= group.voters().size() / 2,
          "The removed voters %s of shard=%s may have acknowledged writes that the others lack. Run `homeward shard import` with their backups, or add --without-import if those are gone",
          nodeNames,
          groupId);
    }
  }

  /**
   * Returns whether a shard waits although it misses no voter, and none has applied an entry. A new
   * shard looks the same for a moment after a power cut.
   */
  public boolean seemsWithoutLog(int groupId) {
    return groupId != ClusterSnapshot.MAP_GROUP_ID
        && getReplicas(groupId).values().stream()
            .allMatch(
                replica ->
                    replica.getAppliedIndex() == 0
                        && replica.getUnavailableNodeIdsCount() == 0
                        && !replica.getState().equals(State.AWAITING_CONSENT.name()));
  }

  /** Returns the running nodes whose replicas have a disk fault, or do not answer their group. */
  List<String> listUnresponsiveReplicaNames(int groupId) {
    Map<Integer, GroupState> replicas = getReplicas(groupId);
    List<Integer> awaitedNodeIds = streamAwaitedNodeIds(replicas).toList();
    return replicas.entrySet().stream()
        .filter(
            replica ->
                awaitedNodeIds.contains(replica.getKey())
                    || !replica.getValue().getDiskFault().isEmpty())
        .map(replica -> getNameOrId(replica.getKey()))
        .toList();
  }

  private static Stream<Integer> streamAwaitedNodeIds(Map<Integer, GroupState> replicas) {
    return replicas.values().stream()
        .filter(replica -> replica.getState().equals(State.AWAITING_VOTERS.name()))
        .flatMap(replica -> replica.getUnavailableNodeIdsList().stream())
        .distinct();
  }

  private String getNameOrId(int nodeId) {
    return snapshot.findNode(nodeId).map(Node::getName).orElse("node_id=" + nodeId);
  }

  /**
   * Fails while any of {@code groupIds} has running replicas from both sides of a rollback. Each
   * group would keep its own best log, and shards from different sides refer to extents that the
   * others lack.
   */
  public void requireSingleHistory(List<Integer> groupIds) {
    for (int groupId : groupIds) {
      List<String> nodeNames = listDivergedNodeNames(groupId);
      checkArgument(
          nodeNames.isEmpty() || describeGroup(groupId).leader() != null,
          "shard=%s has disks from both sides of a rollback. First stop the side to discard: either nodes=%s or the other voters",
          groupId,
          nodeNames);
    }
  }

  /** Returns a replica that has found that its group cannot elect a leader. */
  public Optional<Map.Entry<Integer, GroupState>> findAwaitingReplica(int groupId) {
    return Stream.of(State.AWAITING_CONSENT, State.AWAITING_WITNESS, State.AWAITING_VOTERS)
        .flatMap(
            state ->
                getReplicas(groupId).entrySet().stream()
                    .filter(replica -> replica.getValue().getState().equals(state.name())))
        .findFirst();
  }

  public List<GroupStatus> describeGroups() {
    return snapshot.getGroupIds().stream().map(this::describeGroup).toList();
  }

  public GroupStatus describeGroup(int groupId) {
    GroupPlacement placement = snapshot.findPlacement(groupId).orElseThrow();
    Map<Integer, GroupState> replicas = getReplicas(groupId);
    Optional<Map.Entry<Integer, GroupState>> leader =
        replicas.entrySet().stream()
            .filter(replica -> replica.getValue().getState().equals(State.LEADER.name()))
            .max(Comparator.comparingLong(replica -> replica.getValue().getTerm()));
    List<Integer> unavailable =
        placement.getVoterNodeIdsList().stream()
            .filter(
                nodeId ->
                    !replicas.containsKey(nodeId)
                        || leader.filter(found -> !isVoting(nodeId, found.getValue())).isPresent())
            .toList();
    String state;
    if (leader.isEmpty()) {
      state =
          findAwaitingReplica(groupId)
              .map(found -> found.getValue().getState())
              .filter(
                  found -> !found.equals(State.AWAITING_VOTERS.name()) || !mayHaveLeader(groupId))
              .orElse("NO_LEADER");
    } else if (placement.getLeavingNodeIdsCount() > 0) {
      state = "MOVING";
    } else {
      boolean hasJoiningReplica =
          placement.getVoterNodeIdsList().stream()
              .map(replicas::get)
              .anyMatch(
                  replica -> replica != null && replica.getState().equals(State.JOINING.name()));
      state = unavailable.isEmpty() && !hasJoiningReplica ? GroupStatus.HEALTHY : "DEGRADED";
    }
    Map<String, Integer> voterCounts =
        MapSpread.countByRegion(snapshot, placement.getVoterNodeIdsList());
    return new GroupStatus(
        groupId,
        voterCounts.size() > 1
            ? snapshot.getMap().getDefaultHomeRegion()
            : snapshot.getNode(placement.getVoterNodeIds(0)).getRegion(),
        state,
        leader.map(found -> snapshot.getNode(found.getKey()).getName()).orElse(null),
        leader.map(found -> found.getValue().getAppliedIndex()).orElse(null),
        getNames(placement.getVoterNodeIdsList()),
        getNames(unavailable),
        getNames(placement.getLeavingNodeIdsList()),
        !listLossWitnessIds(groupId).isEmpty(),
        leader.map(found -> Terms.getForcedResumeCount(found.getValue().getTerm())).orElse(null),
        voterCounts);
  }

  /** Returns the voters of a group whose nodes have not answered. */
  List<String> listSilentVoterNames(int groupId) {
    return getNames(
        getVoterNodeIds(groupId).stream().filter(id -> !states.containsKey(id)).toList());
  }

  /**
   * Returns whether most voters are silent or followers. They can then have a leader that did not
   * answer, although a replica that is cut off from them reports {@code AWAITING_VOTERS}.
   */
  private boolean mayHaveLeader(int groupId) {
    List<Integer> voterIds = getVoterNodeIds(groupId);
    long followerCount =
        getReplicas(groupId).entrySet().stream()
            .filter(replica -> voterIds.contains(replica.getKey()))
            .filter(replica -> replica.getValue().getState().equals(State.FOLLOWER.name()))
            .count();
    return listSilentVoterNames(groupId).size() + followerCount > voterIds.size() / 2;
  }

  private List<Integer> getVoterNodeIds(int groupId) {
    return snapshot.findPlacement(groupId).orElseThrow().getVoterNodeIdsList();
  }

  /** Describes one direction of a link from the reports of the nodes at both of its ends. */
  public LinkStatus describeLink(String source, String target) {
    List<NodeStateResponse> senders = getStates(source);
    Double roundTripMillis =
        findRoundTripMillis(source, target)
            .or(() -> findRoundTripMillis(target, source))
            .orElse(null);
    // A few nodes that do not reach the other region may be cut off from their own too.
    if (roundTripMillis == null && !haveMostAnswered(source) && !haveMostAnswered(target)) {
      return new LinkStatus(source, target, null, null, null, 0, null, null, Map.of(), null, 0, 0);
    }
    if (senders.isEmpty() || roundTripMillis == null) {
      return new LinkStatus(
          source,
          target,
          roundTripMillis != null,
          null,
          null,
          0,
          roundTripMillis,
          null,
          Map.of(),
          null,
          0,
          0);
    }
    List<LinkActivity> activities =
        senders.stream()
            .flatMap(state -> state.getLinksList().stream())
            .filter(link -> link.getTargetRegion().equals(target))
            .toList();
    List<String> transitRegions =
        senders.stream()
            .filter(state -> state.containsTransitRegionsByRegion(target))
            .map(state -> state.getTransitRegionsByRegionOrThrow(target))
            .toList();
    return new LinkStatus(
        source,
        target,
        true,
        transitRegions.isEmpty() ? "DIRECT" : "DETOUR",
        transitRegions.stream()
            .max(Comparator.comparingInt(name -> Collections.frequency(transitRegions, name)))
            .orElse(null),
        transitRegions.size(),
        roundTripMillis,
        haveAllAnswered(source, Role.ROLE_STORAGE, Role.ROLE_GATEWAY, Role.ROLE_INDEX)
            ? activities.stream().mapToLong(LinkActivity::getSentBytes).sum()
            : null,
        collectByNodeName(
            snapshot.getNodes(source),
            state ->
                state.getLinksList().stream()
                    .filter(link -> link.getTargetRegion().equals(target))
                    .mapToLong(LinkActivity::getSentBytes)
                    .sum()),
        activities.stream().mapToDouble(LinkActivity::getQueueSeconds).max().orElse(0) * 1000,
        senders.stream()
            .mapToInt(state -> state.getQuicPathCountsByRegionOrDefault(target, 0))
            .sum(),
        senders.stream()
            .mapToInt(state -> state.getTcpPathCountsByRegionOrDefault(target, 0))
            .sum());
  }

  /** Returns a value for each of {@code nodes} that has answered. */
  Map<String, Long> collectByNodeName(
      List<Node> nodes, ToLongFunction<NodeStateResponse> getValue) {
    Map<String, Long> values = new TreeMap<>();
    for (Node node : nodes) {
      findState(node.getId())
          .ifPresent(state -> values.put(node.getName(), getValue.applyAsLong(state)));
    }
    return values;
  }

  /** Returns whether each node of {@code region} that has any of {@code roles} has answered. */
  boolean haveAllAnswered(String region, Role... roles) {
    return snapshot.getNodes(region).stream()
        .filter(node -> Arrays.stream(roles).anyMatch(node.getRolesList()::contains))
        .allMatch(node -> findState(node.getId()).isPresent());
  }

  private boolean haveMostAnswered(String region) {
    return getStates(region).size() > snapshot.getNodes(region).size() / 2;
  }

  private Optional<Double> findRoundTripMillis(String source, String target) {
    return getStates(source).stream()
        .filter(state -> state.containsRoundTripMicrosByRegion(target))
        .map(state -> state.getRoundTripMicrosByRegionOrThrow(target) / 1000.0)
        .min(Double::compare);
  }

  private static boolean isVoting(int nodeId, GroupState leader) {
    return leader.getVoterNodeIdsList().contains(nodeId)
        && !leader.getUnavailableNodeIdsList().contains(nodeId);
  }

  private List<String> getNames(List<Integer> nodeIds) {
    return nodeIds.stream().map(nodeId -> snapshot.getNode(nodeId).getName()).toList();
  }
}
