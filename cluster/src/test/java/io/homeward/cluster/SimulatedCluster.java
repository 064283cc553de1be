package io.homeward.cluster;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.access.MapAuthorizer;
import io.homeward.cluster.bucket.BucketClient;
import io.homeward.cluster.group.GroupRegistry;
import io.homeward.cluster.map.MapCopy;
import io.homeward.cluster.testing.InMemoryMapStore;
import io.homeward.cluster.testing.TestEnvironments;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.GroupHost;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.WitnessReport;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.testing.InMemoryConsensus;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.Shard;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Production {@link ClusterNode}s in virtual time, with 180 ms between regions. */
final class SimulatedCluster {
  static final DiskUsage DISK = new DiskUsage(1000, 600, 300);

  private record RunningNode(
      SimulatedScheduler scheduler,
      SimulatedNetwork.Endpoint endpoint,
      ClusterNode node,
      ClusterServices services) {}

  final SimulatedScheduler scheduler = new SimulatedScheduler();
  final SimulatedNetwork network;
  final InMemoryConsensus consensus;
  final FakeShards shards;

  /** The groups that any replica has been allowed to start from an empty log. */
  final Set<Integer> creatableGroupIds = new TreeSet<>();

  /** The voters with which a replica was last allowed to start each group from an empty log. */
  final Map<Integer, List<Integer>> initialVoterIdsByGroupId = new TreeMap<>();

  /** The nodes that have removed deleted entries from their log's files. */
  final Set<Integer> erasedLogNodeIds = new TreeSet<>();

  /** The running nodes whose replicas report an unusable disk. */
  final Set<Integer> failedDiskNodeIds = new TreeSet<>();

  final Map<Integer, Integer> deletedCopyGroupIdsByNodeId = new TreeMap<>();

  /** The survey of witnesses that each node's replica of the map would run before a resume. */
  final Map<Integer, Supplier<CompletableFuture<WitnessReport>>> witnessCollectorsByNodeId =
      new TreeMap<>();

  /** The format version of each node's data directory. */
  final Map<Integer, Integer> formatVersions = new TreeMap<>();

  /** When each node's next certificate was issued. */
  final Map<Integer, Long> certificateIssuedSeconds = new TreeMap<>();

  /** The roles that each node's next certificate names. By default it permits any. */
  final Map<Integer, Set<Role>> certifiedRoles = new TreeMap<>();

  final Map<Integer, Throwable> fatalErrors = new TreeMap<>();

  private final SplittableRandom random;
  private final ClusterMap initialMap;
  private final Map<Integer, Node> configurations = new TreeMap<>();
  final Map<Integer, InMemoryMapStore> stores = new TreeMap<>();
  private final Map<Integer, RunningNode> processes = new TreeMap<>();

  SimulatedCluster(ClusterMap initialMap, long seed) {
    this(initialMap, seed, _ -> true);
  }

  SimulatedCluster(ClusterMap initialMap, long seed, Predicate<Node> isStarted) {
    this(initialMap, seed, isStarted, /* needsMajority= */ false);
  }

  /** With {@code needsMajority}, groups obey partitions, and wait for the round trips of Raft. */
  SimulatedCluster(
      ClusterMap initialMap, long seed, Predicate<Node> isStarted, boolean needsMajority) {
    this.initialMap = initialMap;
    consensus =
        needsMajority
            ? new InMemoryConsensus(scheduler, new RaftNetwork())
            : new InMemoryConsensus(scheduler);
    random = new SplittableRandom(seed);
    shards = new FakeShards(scheduler, random.split());
    network = new SimulatedNetwork(scheduler, random.split());
    network.setDelay(
        (source, target) ->
            Duration.ofMillis(getRegion(source).equals(getRegion(target)) ? 1 : 90));
    initialMap.getNodesList().stream().filter(isStarted).forEach(this::startNode);
    scheduler.runFor(Duration.ofSeconds(5));
  }

  ClusterNode startNode(Node configuration) {
    int nodeId = configuration.getId();
    configurations.put(nodeId, configuration);
    SimulatedScheduler process = scheduler.createProcess(Duration.ZERO);
    var endpoint = network.addNode(nodeId, process);
    var copy = new MapCopy(stores.computeIfAbsent(nodeId, _ -> new InMemoryMapStore()), initialMap);
    var identity =
        new PeerIdentity(
            nodeId,
            certificateIssuedSeconds.getOrDefault(nodeId, 0L),
            certifiedRoles.getOrDefault(nodeId, Set.of()));
    endpoint.setAuthorization(
        identity, new MapAuthorizer(nodeId, copy::getSnapshot, copy::getFeatureVersion));
    var node =
        new ClusterNode(
            configuration,
            copy,
            endpoint,
            endpoint,
            createHost(nodeId),
            ClusterSettings.DEFAULTS,
            new NodeEnvironment(
                TestEnvironments.createSigner(identity),
                Maps.filterValues(
                        configurations,
                        peer -> peer.getRegion().equals(initialMap.getDefaultHomeRegion()))
                    .keySet(),
                version -> formatVersions.merge(nodeId, version, Math::max),
                failure -> fatalErrors.put(nodeId, failure)),
            random.split());
    processes.put(
        nodeId, new RunningNode(process, endpoint, node, node.startServices(shards, () -> DISK)));
    return node;
  }

  /** Starts and registers this node's replicas of the shards, as empty state machines. */
  void openShards(int nodeId) {
    SimulatedScheduler process = processes.get(nodeId).scheduler();
    for (Shard shard : getSnapshot(nodeId).getShards()) {
      if (shard.getPlacement().getVoterNodeIdsList().contains(nodeId)) {
        var options = GroupRegistry.createOptions(shard.getId(), shard.getPlacement());
        var group = createHost(nodeId).openGroup(options, process, new EmptyShard());
        getNode(nodeId).getGroups().register(shard.getId(), process, group);
      }
    }
  }

  void killNode(int nodeId) {
    processes.get(nodeId).scheduler().stop();
    network.removeNode(nodeId);
    consensus.stopNode(nodeId);
  }

  void restartNode(int nodeId) {
    killNode(nodeId);
    startNode(configurations.get(nodeId));
  }

  void restartNodeWithMap(int nodeId, ClusterMap storedMap) {
    stores.get(nodeId).saveMap(storedMap);
    restartNode(nodeId);
  }

  void pauseNode(int nodeId, Duration duration) {
    processes.get(nodeId).scheduler().pause(duration);
  }

  void isolateRegion(String region) {
    for (int inside : configurations.keySet()) {
      for (int outside : configurations.keySet()) {
        if (getRegion(inside).equals(region) && !getRegion(outside).equals(region)) {
          network.block(inside, outside);
          network.block(outside, inside);
        }
      }
    }
  }

  ClusterNode getNode(int nodeId) {
    return processes.get(nodeId).node();
  }

  SimulatedNetwork.Endpoint getEndpoint(int nodeId) {
    return processes.get(nodeId).endpoint();
  }

  /** Stops a node, and returns a connection with its certificate that runs no production code. */
  SimulatedNetwork.Endpoint takeOverNode(int nodeId) {
    killNode(nodeId);
    return network.addNode(nodeId, scheduler.createProcess(Duration.ZERO));
  }

  ClusterSnapshot getSnapshot(int nodeId) {
    return getNode(nodeId).getView().getSnapshot();
  }

  ClusterServices getServices(int nodeId) {
    return processes.get(nodeId).services();
  }

  BucketClient getBuckets(int nodeId) {
    return processes.get(nodeId).services().buckets();
  }

  AccessKeys getAccessKeys(int nodeId) {
    return processes.get(nodeId).services().accessKeys();
  }

  void waitUntil(BooleanSupplier condition, int timeoutSeconds) {
    scheduler.runUntil(condition, Duration.ofSeconds(timeoutSeconds));
  }

  /** Returns why {@code operation} failed, or null if it succeeded. */
  ClusterException.Reason awaitFailure(CompletableFuture<?> operation) {
    return scheduler.await(
        operation.handle(
            (_, failure) ->
                failure == null ? null : ((ClusterException) Futures.unwrap(failure)).getReason()));
  }

  private GroupHost createHost(int nodeId) {
    return new GroupHost() {
      @Override
      public CompletableFuture<Void> deleteDivergedCopies(int groupId) {
        deletedCopyGroupIdsByNodeId.put(nodeId, groupId);
        return GroupHost.super.deleteDivergedCopies(groupId);
      }

      @Override
      public CompletableFuture<Void> eraseDeletedEntries() {
        erasedLogNodeIds.add(nodeId);
        return GroupHost.super.eraseDeletedEntries();
      }

      @Override
      @SuppressWarnings("unchecked") // The proxy forwards every call to the group.
      public <C extends MessageLite, R> ReplicatedGroup<C, R> openGroup(
          GroupOptions options, Scheduler groupScheduler, StateMachine<C, R> stateMachine) {
        recordOptions(options);
        ReplicatedGroup<C, R> group =
            consensus.createHost(nodeId).openGroup(options, groupScheduler, stateMachine);
        return Reflection.newProxy(
            ReplicatedGroup.class,
            (_, method, arguments) -> {
              if (arguments != null && arguments[0] instanceof GroupOptions newOptions) {
                recordOptions(newOptions);
              }
              if (method.getName().equals("isDiskUnusable")) {
                return failedDiskNodeIds.contains(nodeId);
              }
              if (method.getName().equals("setCommitWitness")) {
                witnessCollectorsByNodeId.put(
                    nodeId, (Supplier<CompletableFuture<WitnessReport>>) arguments[0]);
              }
              return method.invoke(group, arguments);
            });
      }
    };
  }

  private void recordOptions(GroupOptions options) {
    if (options.mayCreate()) {
      creatableGroupIds.add(options.groupId());
      initialVoterIdsByGroupId.put(options.groupId(), options.voterNodeIds());
    }
  }

  private final class RaftNetwork implements InMemoryConsensus.Connectivity {
    @Override
    public boolean canSend(int sourceNodeId, int targetNodeId) {
      return !network.isBlocked(sourceNodeId, targetNodeId);
    }

    @Override
    public Duration getRoundTrip(int firstNodeId, int secondNodeId) {
      return Duration.ofMillis(getRegion(firstNodeId).equals(getRegion(secondNodeId)) ? 0 : 180);
    }
  }

  private static final class EmptyShard implements StateMachine<Shard, Shard> {
    @Override
    public Parser<Shard> getCommandParser() {
      return Shard.parser();
    }

    @Override
    public Shard applyCommand(KeyValueBatch batch, EntryContext context, Shard command) {
      return command;
    }
  }

  private String getRegion(int nodeId) {
    Node node = configurations.get(nodeId);
    return node == null ? "" : node.getRegion();
  }
}
