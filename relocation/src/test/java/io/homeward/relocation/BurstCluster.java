package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.HOME;
import static io.homeward.relocation.SimulatedCluster.NEARBY;
import static io.homeward.relocation.SimulatedRouter.INDEX_NODE_ID;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.relocation.placement.PlacementStore;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.leader.ExtentSettings;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.storage.ClusterStorageTopology;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.node.StorageNode;
import io.homeward.storage.testing.InMemoryDisk;
import io.homeward.testkit.PacedLinks;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Two regions in virtual time, whose replicas and payloads have only lengths. The catalog, its
 * leaders, the workers with their copier and reader, the inventory and the pacer are production
 * code with default settings. Home extents have three copies, because a code needs real bytes.
 */
final class BurstCluster {
  record NodeProcess(SimulatedScheduler scheduler, RpcClient rpc, LengthOnlyStore store) {}

  private static final long HOME_NODE_CAPACITY_BYTES = 60_000_000_000_000L;
  private static final long NEARBY_REGION_CAPACITY_BYTES = 32_000_000_000_000L;
  private static final Duration DETECTION_DELAY = Duration.ofSeconds(2);
  private static final MeterRegistry METERS = new CompositeMeterRegistry();

  final SimulatedScheduler scheduler = new SimulatedScheduler();
  final Random random;
  final InMemoryClusterView view;
  final PacedLinks.Link link;
  final ReplicationAdmin admin;
  final List<SimulatedShard> shards = new ArrayList<>();

  /** The running nodes. The home region has the lower half of the ids. */
  final Map<Integer, NodeProcess> processes = new TreeMap<>();

  /** The acknowledged bytes of each unsettled extent, which stand in for its owner rows. */
  final Map<Long, Long> ownedBytesByExtentId = new HashMap<>();

  private final InMemoryClusterHealth health = new InMemoryClusterHealth();
  private final Map<Integer, Long> killNanosByNodeId = new TreeMap<>();
  private final SimulatedNetwork network;
  private final PacedLinks links;
  private final int nodesPerRegion;

  BurstCluster(long seed, int nodesPerRegion, int shardCount, long linkBitsPerSecond) {
    this.nodesPerRegion = nodesPerRegion;
    random = new Random(seed);
    view = new InMemoryClusterView(TestMaps.createMap(nodesPerRegion, shardCount, HOME, NEARBY));
    network = new SimulatedNetwork(scheduler, random);
    network.dropPayloadContents();
    network.setDelay(
        (from, to) -> Duration.ofNanos(isHome(from) == isHome(to) ? 200_000 : 90_000_000));
    Map<Integer, String> regionsByNodeId = new TreeMap<>();
    view.getSnapshot()
        .getNodes()
        .forEach(node -> regionsByNodeId.put(node.getId(), node.getRegion()));
    regionsByNodeId.put(INDEX_NODE_ID, HOME);
    links = new PacedLinks(scheduler, regionsByNodeId, linkBitsPerSecond);
    network.setTransport(links);
    link = links.getLink(NEARBY, HOME);
    admin = startIndex(shardCount);
    view.getSnapshot().getNodes().forEach(node -> startNode(node.getId()));
    scheduler.scheduleRepeatedly(Duration.ofMillis(500), this::reportHealth);
    scheduler.runFor(Duration.ofSeconds(1));
  }

  boolean isHome(int nodeId) {
    return nodeId <= nodesPerRegion || nodeId == INDEX_NODE_ID;
  }

  List<Integer> listRunningNodeIds(String region) {
    return processes.keySet().stream().filter(id -> isHome(id) == region.equals(HOME)).toList();
  }

  /** Ends a node and its disk for good. */
  void destroyNode(int nodeId) {
    network.removeNode(nodeId);
    processes.remove(nodeId).scheduler().stop();
    killNanosByNodeId.put(nodeId, scheduler.getNanoTime());
  }

  SimulatedRouter createRouter(RpcClient rpc) {
    return new SimulatedRouter(
        rpc,
        () -> true,
        (shardId, extentId) ->
            shardId == 1 && ownedBytesByExtentId.containsKey(extentId)
                ? List.of(Placements.createRange(0, ownedBytesByExtentId.get(extentId)))
                : List.of());
  }

  private ReplicationAdmin startIndex(int shardCount) {
    SimulatedNetwork.Endpoint rpc = network.addNode(INDEX_NODE_ID, scheduler);
    links.startPacer(INDEX_NODE_ID, rpc);
    ExtentSettings defaults = ExtentSettings.DEFAULTS;
    var settings =
        new ExtentSettings(
            defaults.gracePeriod(),
            defaults.eraseDeadline(),
            defaults.repairDelay(),
            defaults.sessionTimeout(),
            /* minCodedBytes= */ 0);
    var environment =
        new LeaderEnvironment(rpc, createRouter(rpc), view, health, random, settings, METERS);
    for (int shardId = 1; shardId <= shardCount; shardId++) {
      var shard = new SimulatedShard(shardId, environment);
      shards.add(shard);
      rpc.register(
          SimulatedRouter.createMethod(shardId), scheduler, (_, request) -> shard.handle(request));
    }
    return new ReplicationAdmin(rpc, createRouter(rpc), view, health);
  }

  private void startNode(int nodeId) {
    SimulatedScheduler process = scheduler.createProcess(Duration.ZERO);
    SimulatedNetwork.Endpoint rpc = network.addNode(nodeId, process);
    links.startPacer(nodeId, rpc);
    long capacityBytes =
        isHome(nodeId) ? HOME_NODE_CAPACITY_BYTES : NEARBY_REGION_CAPACITY_BYTES / nodesPerRegion;
    processes.put(
        nodeId, new NodeProcess(process, rpc, new LengthOnlyStore(process, rpc, capacityBytes)));
    // It only supplies the copier, so it serves on a network of its own.
    StorageNode storage =
        scheduler.await(
            StorageNode.start(
                new InMemoryDisk(process, random),
                new SimulatedNetwork(process, random).addNode(nodeId, process),
                rpc,
                new ClusterStorageTopology(nodeId, view, health),
                StorageSettings.DEFAULTS,
                METERS));
    var records = new DiscardingPlacementStore();
    new ReplicationService(
            nodeId,
            rpc,
            rpc,
            createRouter(rpc),
            storage,
            records,
            records,
            view,
            health,
            random,
            METERS)
        .start();
  }

  private void reportHealth() {
    shards.forEach(SimulatedShard::evictCache);
    processes.forEach(
        (nodeId, process) ->
            health.setHealth(
                nodeId,
                new NodeHealth(Liveness.ALIVE, 1, Duration.ZERO, process.store().getDiskUsage())));
    killNanosByNodeId.forEach(
        (nodeId, killNanos) -> {
          Duration silence = Duration.ofNanos(scheduler.getNanoTime() - killNanos);
          if (silence.compareTo(DETECTION_DELAY) >= 0) {
            health.setDown(nodeId, silence);
          }
        });
  }

  /** A node keeps these records in files, and reads them only after a restart or a resume. */
  private static final class DiscardingPlacementStore implements PlacementStore {
    @Override
    public CompletableFuture<Void> saveRecord(ReplicaKey key, PlacementRecord record) {
      return completedFuture(null);
    }

    @Override
    public CompletableFuture<Optional<PlacementRecord>> findRecord(ReplicaKey key) {
      return completedFuture(Optional.empty());
    }

    @Override
    public CompletableFuture<List<ReplicaKey>> listNextKeys(int limit) {
      return completedFuture(List.of());
    }

    @Override
    public CompletableFuture<Void> deleteRecords(List<ReplicaKey> keys) {
      return completedFuture(null);
    }
  }
}
