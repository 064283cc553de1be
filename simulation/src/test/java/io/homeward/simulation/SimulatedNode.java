package io.homeward.simulation;

import io.homeward.cluster.ClusterNode;
import io.homeward.cluster.ClusterSettings;
import io.homeward.cluster.NodeEnvironment;
import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.access.MapAuthorizer;
import io.homeward.cluster.bucket.BucketClient;
import io.homeward.cluster.bucket.StandbyFailover;
import io.homeward.cluster.bucket.StandbyService;
import io.homeward.cluster.map.MapCopy;
import io.homeward.cluster.notification.NotificationTargets;
import io.homeward.cluster.testing.InMemoryMapStore;
import io.homeward.cluster.testing.TestEnvironments;
import io.homeward.cluster.topology.HomeRemoval;
import io.homeward.cluster.view.ClusterView;
import io.homeward.gateway.Gateway;
import io.homeward.gateway.admission.SharedWriteLoad;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.common.MemoryBudgets;
import io.homeward.gateway.common.SharedLinkState;
import io.homeward.gateway.encryption.ContentKeys;
import io.homeward.gateway.multipart.PartDirectory;
import io.homeward.gateway.read.SourceReader;
import io.homeward.gateway.relay.Relay;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.erase.NodeErasure;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.relocation.ReplicationAdmin;
import io.homeward.relocation.ReplicationService;
import io.homeward.relocation.testing.InMemoryPlacementStore;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.ShardedIndexClient;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.leader.ExtentSettings;
import io.homeward.shard.leader.IndexNode;
import io.homeward.shard.leader.IndexSettings;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.read.FirstBytesReader;
import io.homeward.shard.leader.read.ReadLoops;
import io.homeward.storage.ClusterStorageTopology;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.node.StorageNode;
import io.homeward.storage.testing.InMemoryDisk;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One machine: a disk that outlives crashes, and a process with the production roles. */
final class SimulatedNode {
  /** What a restarted node finds on its disk. */
  enum DiskState {
    CURRENT,
    EMPTY,
    OLD
  }

  /** One run of the node, once it serves requests. */
  record NodeProcess(
      SimulatedScheduler scheduler,
      ClusterView view,
      Gateway gateway,
      SourceReader sources,
      BucketClient buckets,
      ReplicationAdmin admin,
      ClusterNode member,
      NotificationTargets targets,
      AccessKeys accessKeys,
      StandbyService standbys,
      StandbyFailover failover,
      HomeRemoval homeRemoval,
      IndexRouter router,
      RpcClient rpc) {}

  // Short timeouts, so that faults of a few seconds trigger recovery, repair and compaction.
  static final ExtentSettings EXTENT_SETTINGS =
      new ExtentSettings(
          /* gracePeriod= */ Duration.ofSeconds(4),
          /* eraseDeadline= */ Duration.ofSeconds(20),
          /* repairDelay= */ Duration.ofSeconds(8),
          /* sessionTimeout= */ Duration.ofSeconds(6),
          ExtentSettings.DEFAULTS.minCodedBytes());
  private static final ExtentSettings LONG_DEADLINE_SETTINGS =
      new ExtentSettings(
          /* gracePeriod= */ Duration.ofSeconds(60),
          /* eraseDeadline= */ Duration.ofMinutes(5),
          EXTENT_SETTINGS.repairDelay(),
          EXTENT_SETTINGS.sessionTimeout(),
          EXTENT_SETTINGS.minCodedBytes());
  static final IndexSettings INDEX_SETTINGS =
      new IndexSettings(Duration.ofSeconds(60), IndexSettings.DEFAULTS.maxChangeLogBytes());
  static final ClusterSettings CLUSTER_SETTINGS =
      new ClusterSettings(
          Duration.ofSeconds(10),
          ClusterSettings.DEFAULTS.homeLease(),
          /* requiresHomeLease= */ true);
  private static final MeterRegistry METERS = new CompositeMeterRegistry();

  final Node self;
  final List<Path> indexCopies = new ArrayList<>();
  private final SimulatedCluster cluster;
  private SimulatedScheduler scheduler;
  private SimulatedNetwork.Endpoint endpoint;
  private InMemoryDisk disk;
  private InMemoryDisk backup;
  private InMemoryMapStore mapStore = new InMemoryMapStore();
  private @Nullable NodeProcess process;
  private @Nullable SimulatedAdminApi adminApi;
  private long pausedUntilNanos;
  private boolean isRunning;
  private boolean isDestroyed;

  SimulatedNode(Node self, SimulatedCluster cluster) {
    this.self = self;
    this.cluster = cluster;
    scheduler = cluster.timeline;
    disk = new InMemoryDisk(scheduler, cluster.random);
    backup = disk.takeSnapshot(scheduler);
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Returns null while the node is down or starting. */
  @Nullable NodeProcess findProcess() {
    return process;
  }

  /** Returns null while the node is down or starting, and in a cluster without that API. */
  @Nullable SimulatedAdminApi findAdminApi() {
    return adminApi;
  }

  InMemoryDisk getDisk() {
    return disk;
  }

  void takeBackup() {
    backup = disk.takeSnapshot(cluster.timeline);
  }

  void pause(Duration duration) {
    if (isRunning) {
      scheduler.pause(duration);
      pausedUntilNanos = cluster.timeline.getNanoTime() + duration.toNanos();
    }
  }

  boolean isPaused() {
    return cluster.timeline.getNanoTime() < pausedUntilNanos;
  }

  /** Cuts the power, which drops unsynced writes. */
  void crash() {
    if (isRunning) {
      isRunning = false;
      pausedUntilNanos = 0;
      process = null;
      adminApi = null;
      scheduler.stop();
      disk = disk.losePower(cluster.timeline);
      cluster.network.removeNode(self.getId());
      cluster.consensus.stopNode(self.getId());
    }
  }

  /** Ends the node and its disk for good. */
  void destroy() {
    crash();
    isDestroyed = true;
  }

  boolean isDestroyed() {
    return isDestroyed;
  }

  /** Starts a process whose clocks are off by up to the cluster's maximum. */
  void start(DiskState diskState) {
    if (isRunning || isDestroyed) {
      return;
    }
    isRunning = true;
    scheduler = cluster.timeline.createProcess(cluster.createClockOffset());
    disk =
        switch (diskState) {
          case CURRENT -> disk.takeSnapshot(scheduler);
          case OLD -> backup.takeSnapshot(scheduler);
          case EMPTY -> new InMemoryDisk(scheduler, cluster.random);
        };
    disk.setDeviceSize(cluster.deviceSize);
    // Only a node with a slow disk uses its journal.
    disk.setLatency(
        self.getId() % 2 == 0 ? InMemoryDisk.FAST_LATENCY : InMemoryDisk.DEFAULT_LATENCY);
    if (diskState != DiskState.CURRENT) {
      mapStore = new InMemoryMapStore();
    }
    SimulatedNetwork.Endpoint rpc = cluster.network.addNode(self.getId(), scheduler);
    endpoint = rpc;
    startPacer();
    var mapCopy = new MapCopy(mapStore, cluster.initialMap);
    if (cluster.hasDetours) {
      rpc.enableDetours(mapCopy);
    }
    NodeEnvironment environment = TestEnvironments.createEnvironment(self.getId());
    rpc.setAuthorization(
        environment.signer().getIdentity(),
        new MapAuthorizer(self.getId(), mapCopy::getSnapshot, mapCopy::getFeatureVersion));
    var member =
        new ClusterNode(
            self,
            mapCopy,
            rpc,
            rpc,
            cluster.consensus.createHost(self.getId()),
            cluster.clusterSettings,
            environment,
            cluster.random);
    var topology = new ClusterStorageTopology(self.getId(), member.getView(), member.getHealth());
    StorageNode.start(
            disk, rpc, rpc, topology, StorageSettings.DEFAULTS.withJournalBytesPerSecond(0), METERS)
        .thenAccept(storage -> startRoles(rpc, member, storage))
        .whenComplete(
            (_, failure) ->
                cluster.violations.check(
                    failure == null, "node=%s failed to start: %s", self.getName(), failure));
  }

  void startPacer() {
    if (cluster.links != null) {
      cluster.links.startPacer(self.getId(), endpoint);
    }
  }

  private void startRoles(SimulatedNetwork.Endpoint rpc, ClusterNode member, StorageNode storage) {
    ClusterView view = member.getView();
    var router = new IndexRouter(rpc, view, member.getHealth());
    if (self.getRolesList().contains(Role.ROLE_INDEX)) {
      startIndex(rpc, member, router, storage);
    }
    new ReplicationService(
            self.getId(),
            rpc,
            rpc,
            router,
            storage,
            new InMemoryPlacementStore(),
            new InMemoryPlacementStore(),
            view,
            member.getHealth(),
            cluster.random,
            METERS)
        .start();
    var services = member.startServices(router.getShardControl(), storage::getDiskUsage);
    var catalog = new ExtentCatalogClient(router, view, cluster.random);
    if (cluster.hasAdminApi) {
      var context =
          new OperationsContext(
              member, services, rpc, router, new ShardedIndexClient(router, METERS));
      adminApi = new SimulatedAdminApi(context, rpc, storage::getDiskUsage, cluster.random);
    } else {
      NodeErasure.registerMethod(rpc, scheduler, () -> {});
    }
    PartDirectory.register(rpc, rpc, member.getHealth());
    Relay.register(rpc, rpc, storage.getReader(), catalog);
    var gateway =
        new Gateway(
            new SharedWriteLoad(),
            cluster.gatewaySettings,
            new GatewayContext(
                self.getId(),
                self.getRegion(),
                0,
                1,
                rpc,
                view,
                member.getHealth(),
                cluster.random,
                METERS,
                new SharedLinkState(),
                MemoryBudgets.create(GatewaySettings.DEFAULTS),
                new ContentKeys(view, cluster.encryptsByDefault, cluster.masterKeys)),
            services.buckets(),
            new ShardedIndexClient(router, METERS),
            catalog,
            storage.getReader());
    gateway.start();
    process =
        new NodeProcess(
            scheduler,
            view,
            gateway,
            new SourceReader(storage.getReader(), catalog),
            services.buckets(),
            new ReplicationAdmin(rpc, router, view, member.getHealth()),
            member,
            services.notificationTargets(),
            services.accessKeys(),
            services.standbys(),
            services.failover(),
            services.homeRemoval(),
            router,
            rpc);
  }

  private void startIndex(
      SimulatedNetwork.Endpoint rpc, ClusterNode member, IndexRouter router, StorageNode storage) {
    var environment =
        new LeaderEnvironment(
            rpc,
            router,
            member.getView(),
            member.getHealth(),
            cluster.random,
            cluster.hasMixedDeadlines && self.getId() % 2 == 1
                ? LONG_DEADLINE_SETTINGS
                : EXTENT_SETTINGS,
            METERS);
    var loop =
        new ShardLoop(router, environment, new SimulatedTargets(cluster, rpc.getScheduler()));
    var readLoops = ReadLoops.createShared(router, FirstBytesReader.create(storage.getReader()));
    var groupHost =
        new LogObserver(
            cluster.consensus.createHost(self.getId()),
            cluster.invariants,
            cluster.removedFence,
            indexCopies);
    new IndexNode(
            self.getId(),
            groupHost,
            member.getGroups(),
            List.of(loop),
            readLoops,
            cluster.indexSettings)
        .start(rpc);
  }
}
