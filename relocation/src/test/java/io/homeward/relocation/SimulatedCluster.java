package io.homeward.relocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Replica;
import io.homeward.relocation.placement.PlacementStore;
import io.homeward.relocation.testing.InMemoryPlacementStore;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.client.ShardRouter;
import io.homeward.shard.leader.ExtentSettings;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.state.catalog.CatalogReader;
import io.homeward.storage.ClusterStorageTopology;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.DiskSet;
import io.homeward.storage.node.StorageNode;
import io.homeward.storage.testing.InMemoryDisk;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Production storage nodes, workers and catalog leaders in virtual time. Nodes 1 to 10 are the home
 * region and 11 to 20 the nearby region. The shards run on a separate home process, and a list
 * stands in for their owner rows.
 */
final class SimulatedCluster {
  static final String HOME = "home";
  static final String NEARBY = "nearby";
  static final ExtentSettings SETTINGS =
      new ExtentSettings(
          Duration.ofSeconds(20),
          Duration.ofMinutes(4),
          Duration.ofSeconds(30),
          Duration.ofSeconds(30),
          64 << 10);
  static final long CAPACITY_BYTES = 256 << 20;

  private static final int NODES_PER_REGION = 10;
  private static final int SHARD_COUNT = 2;
  private static final Duration DETECTION_DELAY = Duration.ofSeconds(2);

  /** {@code storage} is null until the node has started, and after it is killed. */
  private static final class NodeProcess {
    SimulatedScheduler scheduler;
    SimulatedNetwork.Endpoint endpoint;
    InMemoryDisk disk;
    StorageNode storage;
    SimpleMeterRegistry meters;
    long lastAliveNanos;
  }

  final SimulatedScheduler scheduler = new SimulatedScheduler();
  final Random random;
  final SimulatedNetwork network;
  final InMemoryClusterView view =
      new InMemoryClusterView(TestMaps.createMap(NODES_PER_REGION, SHARD_COUNT, HOME, NEARBY));
  final InMemoryClusterHealth health = new InMemoryClusterHealth();
  final List<Fragment> ownedFragments = new ArrayList<>();
  final List<SimulatedNetwork.Message> requests = new ArrayList<>();
  final ReplicationAdmin admin;
  boolean isFencingPossible = true;

  private final Map<Integer, SimulatedShard> shards = new TreeMap<>();
  private final Map<Integer, PlacementStore> placementStores = new TreeMap<>();
  private final Map<Integer, PlacementStore> pendingPlacementStores = new TreeMap<>();
  private final Map<Integer, NodeProcess> processes = new TreeMap<>();
  private Predicate<SimulatedNetwork.Message> dropFilter = _ -> false;

  SimulatedCluster() {
    this(1);
  }

  SimulatedCluster(long seed) {
    random = new Random(seed);
    network = new SimulatedNetwork(scheduler, random);
    network.setDelay((from, to) -> Duration.ofMillis(isHome(from) == isHome(to) ? 1 : 90));
    network.setDropFilter(
        message -> {
          if (message.isRequest()) {
            requests.add(message);
          }
          return dropFilter.test(message);
        });
    SimulatedNetwork.Endpoint index = network.addNode(SimulatedRouter.INDEX_NODE_ID, scheduler);
    var environment =
        new LeaderEnvironment(
            index, createRouter(index), view, health, random, SETTINGS, new SimpleMeterRegistry());
    for (int shardId = 1; shardId <= SHARD_COUNT; shardId++) {
      var shard = new SimulatedShard(shardId, environment);
      shards.put(shardId, shard);
      index.register(
          SimulatedRouter.createMethod(shardId), scheduler, (_, request) -> shard.handle(request));
    }
    admin = new ReplicationAdmin(index, createRouter(index), view, health);
    view.getSnapshot().getNodes().forEach(node -> startEmpty(node.getId(), CAPACITY_BYTES));
    scheduler.scheduleRepeatedly(Duration.ofMillis(500), this::reportHealth);
    scheduler.runFor(Duration.ofSeconds(1));
  }

  /** Returns the sum of {@link SimulatedShard#evictCache}. */
  int evictShardCaches() {
    return shards.values().stream().mapToInt(SimulatedShard::evictCache).sum();
  }

  static boolean isHome(int nodeId) {
    return nodeId <= NODES_PER_REGION || nodeId > 2 * NODES_PER_REGION;
  }

  ShardRouter createRouter(RpcClient rpc) {
    return new SimulatedRouter(
        rpc,
        () -> isFencingPossible,
        (shardId, extentId) ->
            ownedFragments.stream()
                .filter(each -> each.getExtentId() == extentId)
                .filter(each -> 1 + each.getOffset() % SHARD_COUNT == shardId)
                .map(each -> Placements.createRange(each.getOffset(), each.getLength()))
                .toList());
  }

  private void reportHealth() {
    long nowNanos = scheduler.getNanoTime();
    processes.forEach(
        (nodeId, process) -> {
          Duration silence = Duration.ofNanos(nowNanos - process.lastAliveNanos);
          if (process.storage != null) {
            process.lastAliveNanos = nowNanos;
            health.setHealth(
                nodeId,
                new NodeHealth(Liveness.ALIVE, 1, Duration.ZERO, process.storage.getDiskUsage()));
          } else if (silence.compareTo(DETECTION_DELAY) >= 0) {
            health.setDown(nodeId, silence);
          }
        });
  }

  void startEmpty(int nodeId, long capacityBytes) {
    pendingPlacementStores.remove(nodeId);
    start(nodeId, new InMemoryDisk(scheduler, random), capacityBytes);
  }

  /** Starts or restarts a node from a copy of {@code disk}. */
  void start(int nodeId, InMemoryDisk disk, long capacityBytes) {
    startProcess(nodeId, disk, capacityBytes, process -> process.disk);
  }

  /** Restarts a node from a copy of {@code disk}, to which {@code fault} is applied first. */
  void restartWithDiskFault(int nodeId, InMemoryDisk disk, Consumer<InMemoryDisk> fault) {
    startProcess(
        nodeId,
        disk,
        CAPACITY_BYTES,
        process -> {
          fault.accept(process.disk);
          return new DiskSet(
              List.of(new DiskSet.Member("disk", process.disk, true, true)), process.scheduler);
        });
  }

  private void startProcess(
      int nodeId, InMemoryDisk disk, long capacityBytes, Function<NodeProcess, Disk> openDisk) {
    kill(nodeId);
    var process = new NodeProcess();
    processes.put(nodeId, process);
    process.lastAliveNanos = scheduler.getNanoTime();
    process.scheduler = scheduler.createProcess(Duration.ZERO);
    process.disk = disk.takeSnapshot(process.scheduler);
    SimulatedNetwork.Endpoint rpc = network.addNode(nodeId, process.scheduler);
    process.endpoint = rpc;
    var meters = new SimpleMeterRegistry();
    process.meters = meters;
    process.storage =
        scheduler.await(
            StorageNode.start(
                openDisk.apply(process),
                rpc,
                rpc,
                new ClusterStorageTopology(nodeId, view, health),
                StorageSettings.DEFAULTS.withCapacityBytes(capacityBytes),
                meters));
    new ReplicationService(
            nodeId,
            rpc,
            rpc,
            createRouter(rpc),
            process.storage,
            getPlacementStore(nodeId),
            getPendingPlacementStore(nodeId),
            view,
            health,
            random,
            meters)
        .start();
  }

  void addHomeNode(int nodeId) {
    view.update(map -> map.addNodes(TestMaps.createNode(nodeId, HOME, nodeId, false)));
    startEmpty(nodeId, CAPACITY_BYTES);
  }

  void kill(int nodeId) {
    NodeProcess process = processes.get(nodeId);
    if (process != null) {
      network.removeNode(nodeId);
      process.scheduler.stop();
      process.storage = null;
    }
  }

  void pause(int nodeId, Duration duration) {
    processes.get(nodeId).scheduler.pause(duration);
  }

  void setState(Predicate<Node.Builder> filter, NodeState state) {
    view.update(
        map -> map.getNodesBuilderList().stream().filter(filter).forEach(n -> n.setState(state)));
  }

  void setDropFilter(Predicate<SimulatedNetwork.Message> dropFilter) {
    this.dropFilter = dropFilter;
  }

  PlacementStore getPlacementStore(int nodeId) {
    return placementStores.computeIfAbsent(nodeId, _ -> new InMemoryPlacementStore());
  }

  PlacementStore getPendingPlacementStore(int nodeId) {
    return pendingPlacementStores.computeIfAbsent(nodeId, _ -> new InMemoryPlacementStore());
  }

  /** Returns a task that resumes every shard without the commits that follow this call. */
  Runnable prepareRollback() {
    List<Runnable> rollbacks =
        shards.values().stream().map(SimulatedShard::prepareRollback).toList();
    return () -> rollbacks.forEach(Runnable::run);
  }

  void setCommandRewriter(UnaryOperator<CatalogCommand> rewriter) {
    shards.values().forEach(shard -> shard.commandRewriter = rewriter);
  }

  void replaceLeaders() {
    shards.values().forEach(SimulatedShard::replaceLeader);
  }

  RpcClient getRpc(int nodeId) {
    return processes.get(nodeId).endpoint;
  }

  StorageNode getStorage(int nodeId) {
    return processes.get(nodeId).storage;
  }

  double readGauge(int nodeId, String name) {
    return processes.get(nodeId).meters.get(name).gauge().value();
  }

  InMemoryDisk getDisk(int nodeId) {
    return processes.get(nodeId).disk;
  }

  Optional<ExtentRow> findRow(long extentId) {
    return new CatalogReader(shards.get(ExtentIds.getShardId(extentId)).getLocalState())
        .findExtent(extentId);
  }

  ExtentRow getRow(long extentId) {
    return findRow(extentId).orElseThrow();
  }

  List<Integer> getNodeIds(long extentId) {
    return getRow(extentId).getLocation().getPlacement().getReplicasList().stream()
        .map(Replica::getNodeId)
        .toList();
  }

  boolean isAtHome(long extentId) {
    return getRow(extentId).getLocation().getRegion().equals(HOME);
  }

  /** Returns the bytes on the region's running nodes. */
  long getStoredBytes(String region) {
    return view.getSnapshot().getNodes(region).stream()
        .map(node -> getStorage(node.getId()))
        .mapToLong(storage -> storage == null ? 0 : storage.getDiskUsage().storedBytes())
        .sum();
  }

  ReplicationStatus getStatus() {
    return scheduler.await(admin.getStatus());
  }

  FsckReport runFsck() {
    return scheduler.await(admin.checkConsistency(/* verifiesBlocks= */ true));
  }

  void runForSeconds(int seconds) {
    scheduler.runFor(Duration.ofSeconds(seconds));
  }

  void runUntil(BooleanSupplier condition, int timeoutSeconds) {
    scheduler.runUntil(condition, Duration.ofSeconds(timeoutSeconds));
  }

  /** Runs for {@code seconds}, and expects that everything is home, redundant and not leaked. */
  void assertHealthyAfter(int seconds) {
    runForSeconds(seconds);
    assertDrainedAndRepaired();
    assertThat(runFsck().problems()).isEmpty();
    assertThat(getStoredBytes(NEARBY)).isZero();
  }

  void assertDrainedAndRepaired() {
    ReplicationStatus status = getStatus();
    assertThat(status.backlogsByRegion().get(NEARBY).pendingBytes()).isZero();
    assertThat(status.totals().orElseThrow().underReplicatedExtentCount()).isZero();
  }
}
