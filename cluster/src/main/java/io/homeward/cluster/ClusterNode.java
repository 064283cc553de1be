package io.homeward.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.access.AccessEnforcer;
import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.access.MapTrust;
import io.homeward.cluster.bootstrap.Bootstrap;
import io.homeward.cluster.bootstrap.MapSearch;
import io.homeward.cluster.bucket.BucketDeleter;
import io.homeward.cluster.bucket.BucketService;
import io.homeward.cluster.bucket.CopyReconciler;
import io.homeward.cluster.bucket.DeletionRecorder;
import io.homeward.cluster.bucket.StandbyFailover;
import io.homeward.cluster.bucket.StandbyService;
import io.homeward.cluster.group.FailedReplicas;
import io.homeward.cluster.group.InboundReachability;
import io.homeward.cluster.group.LeaderBalancer;
import io.homeward.cluster.group.LocalGroups;
import io.homeward.cluster.group.OrphanedLogEraser;
import io.homeward.cluster.health.HealthTable;
import io.homeward.cluster.health.Heartbeats;
import io.homeward.cluster.health.SlownessDetector;
import io.homeward.cluster.map.FeatureUpgrade;
import io.homeward.cluster.map.HomeLease;
import io.homeward.cluster.map.HomeLeaseGrantor;
import io.homeward.cluster.map.LeaseProtocol;
import io.homeward.cluster.map.MapCopy;
import io.homeward.cluster.map.MapEntries;
import io.homeward.cluster.map.MapGossip;
import io.homeward.cluster.map.MapGroupClient;
import io.homeward.cluster.map.MapService;
import io.homeward.cluster.map.MapTransfers;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.map.MapVersionCollector;
import io.homeward.cluster.map.SettingsPublisher;
import io.homeward.cluster.notification.NotificationTargets;
import io.homeward.cluster.topology.HomeRemoval;
import io.homeward.cluster.topology.NodeAnnouncer;
import io.homeward.cluster.topology.Topology;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.ShardControl;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupHost;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeReport;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.SharedSettings;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's membership in the cluster. Call {@link #join}, start the node's roles with the view
 * and health, and then call {@link #startServices}. All work runs on the RPC client's scheduler.
 */
public final class ClusterNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterNode.class);
  private static final Duration SAVE_RETRY_PERIOD = Duration.ofSeconds(3);
  private static final Duration MAINTENANCE_PERIOD = Duration.ofSeconds(1);

  private final Node self;
  private final ClusterSettings settings;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final long bootId;
  private final MapCopy copy;
  private final MapGroupClient view;
  private final MapGossip gossip;
  private final MapUpdater updater;
  private final HealthTable health;
  private final SlownessDetector slowness;
  private final Topology topology;
  private final NodeAnnouncer announcer;
  private final FeatureUpgrade upgrade;
  private final LocalGroups groups;
  private final FailedReplicas failedReplicas;
  private final DeletionRecorder deletionRecorder;
  private final OrphanedLogEraser orphanedLogEraser;
  private final InboundReachability reachability;
  private final Bootstrap founding;
  private final MapSearch mapSearch;
  private final MapVersionCollector versionCollector;
  private final LeaseProtocol leases;
  private final HomeLease homeLease;
  private final RpcClient client;
  private final BackgroundTasks tasks = new BackgroundTasks();
  private final List<Cancellable> subscriptions = new CopyOnWriteArrayList<>();
  private volatile @Nullable Supplier<DiskUsage> diskUsage;

  /**
   * Starts heartbeats and, where the map places one, a replica of the map group.
   *
   * @param self this node as its configuration describes it
   * @param random must differ between boots; only the client's scheduler uses it afterwards
   */
  public ClusterNode(
      Node self,
      MapCopy copy,
      RpcClient client,
      RpcServer server,
      GroupHost groupHost,
      ClusterSettings settings,
      NodeEnvironment environment,
      RandomGenerator random) {
    this.self = self;
    this.copy = copy;
    this.settings = settings;
    this.random = random;
    this.client = client;
    scheduler = client.getScheduler();
    bootId = random.nextLong(1, Long.MAX_VALUE);
    var transfers = new MapTransfers(copy, client);
    health = new HealthTable(self.getRegion());
    homeLease = new HomeLease(self.getRegion(), copy, settings, client);
    view = new MapGroupClient(copy, transfers, health, homeLease, client);
    slowness = new SlownessDetector(self.getId(), self.getRegion(), view, health, scheduler);
    updater = new MapUpdater(view, scheduler, random);
    deletionRecorder = new DeletionRecorder(view, updater);
    var trust = new MapTrust(environment);
    versionCollector = new MapVersionCollector(copy, view, trust, transfers, client);

    gossip = new MapGossip(self, copy, transfers, environment, health, client, server);
    leases = new LeaseProtocol(self, view, gossip, versionCollector, client, server);
    subscriptions.add(
        new HomeLeaseGrantor(
                self.getRegion(), copy, settings.homeLease(), homeLease, leases, scheduler)
            .start(server));
    topology = new Topology(view, updater, health);
    announcer =
        new NodeAnnouncer(self, environment.signer().getIdentity(), view, topology, client, server);
    IntConsumer raiseFormatVersion = environment.raiseFormatVersion();
    upgrade = new FeatureUpgrade(copy, client, server, updater, raiseFormatVersion);
    // A new or restored data directory has not taken part in the upgrade.
    subscriptions.add(
        copy.addListener(
            scheduler, snapshot -> raiseFormatVersion.accept(snapshot.featureVersion())));
    raiseFormatVersion.accept(copy.getSnapshot().featureVersion());
    groups = new LocalGroups(copy, view, topology, leases);
    failedReplicas = new FailedReplicas(groups);
    orphanedLogEraser = new OrphanedLogEraser(self.getId(), view, groups, groupHost);
    reachability = new InboundReachability(self.getId(), view, client, server);
    founding = new Bootstrap(copy, view, client, server, random);
    mapSearch = new MapSearch(copy, gossip, client, random);
    subscriptions.add(mapSearch.start());
    subscriptions.add(scheduler.scheduleRepeatedly(SAVE_RETRY_PERIOD, copy::saveIfUnsaved));
    subscriptions.add(
        new MapService(self.getId(), copy, trust, versionCollector, groupHost, groups, client)
            .start(server));
    subscriptions.add(
        new Heartbeats(self, copy, view, gossip, client, health).start(server, this::createReport));
  }

  /**
   * Completes once the map has this node: at once unless the node is new, and otherwise as soon as
   * the map group is reachable. Fails if the node has been removed, has other roles in the map, or
   * conflicts with another.
   *
   * @param peerNodeIds nodes to ask for the map, in case none of the initial map's are left
   */
  public CompletableFuture<Void> join(List<Integer> peerNodeIds) {
    mapSearch.addPeers(peerNodeIds);
    Optional<Node> entry = view.getSnapshot().findNode(self.getId());
    if (entry.isPresent() && entry.get().getName().equals(self.getName())) {
      return entry.get().getState() == NodeState.NODE_STATE_REMOVED
          ? CompletableFuture.failedFuture(
              new ClusterException(
                  Reason.INVALID_ARGUMENT,
                  "node=%s has been removed from the cluster; add the machine as a new node"
                      .formatted(self.getName())))
          : CompletableFuture.runAsync(() -> requireUnchangedRoles(entry.get()), Runnable::run);
    }
    return announcer
        .announceSelf()
        .thenAccept(_ -> {})
        .exceptionallyCompose(
            failure -> {
              if (Futures.unwrap(failure) instanceof ClusterException e
                  && e.getReason() == Reason.UNAVAILABLE) {
                LOG.info("Waiting to join the cluster: {}", e.getMessage());
                if (!peerNodeIds.isEmpty()) {
                  gossip.fetchMap(peerNodeIds.get(random.nextInt(peerNodeIds.size())));
                }
                return completedFuture(null);
              }
              return CompletableFuture.failedFuture(failure);
            })
        .thenCompose(_ -> join(peerNodeIds));
  }

  /** The cluster sends a node the work of its roles in the map, and counts on its replicas. */
  private void requireUnchangedRoles(Node entry) {
    MapEntries.require(
        Set.copyOf(entry.getRolesList()).equals(Set.copyOf(self.getRolesList())),
        Reason.INVALID_ARGUMENT,
        "node=%s is configured with roles=%s, but joined with roles=%s; restore those, or decommission it and add the machine under a new name"
            .formatted(self.getName(), self.getRolesList(), entry.getRolesList()));
  }

  /** Reports this node as alive from now on, and starts its periodic work. */
  public ClusterServices startServices(ShardControl shardControl, Supplier<DiskUsage> diskUsage) {
    this.diskUsage = diskUsage;
    var enforcer = new AccessEnforcer(view, updater, shardControl, versionCollector, scheduler);
    var deleter = new BucketDeleter(view, updater, shardControl, enforcer);
    ClusterServices services = createServices(updater, shardControl, enforcer, deleter);
    StandbyFailover failover = services.failover();
    var maintenance =
        new MapMaintenance(
            settings,
            health,
            topology,
            deleter,
            services.accessKeys(),
            enforcer,
            services.standbys(),
            failover,
            new CopyReconciler(updater, shardControl));
    var balancer =
        new LeaderBalancer(
            self.getId(), view, health, slowness, groups, reachability, scheduler, random);
    subscriptions.add(slowness.start(balancer::handOverIfSlow));
    scheduler.execute(this::renewHomeLease);
    subscriptions.add(
        scheduler.scheduleRepeatedly(
            MAINTENANCE_PERIOD,
            () -> {
              if (announcer.isEntryOutdated()) {
                tasks.startUnlessRunning("announce this node", announcer::announceSelf);
              }
              tasks.startUnlessRunning("contact the map's leader", view::contactLeaderOnce);
              tasks.startUnlessRunning("report an abandoned map", view::reportAbandonedMap);
              if (self.getRolesList().contains(Role.ROLE_INDEX) && copy.isFounded()) {
                tasks.startUnlessRunning(
                    "record the deletion of buckets", deletionRecorder::recordDeletions);
                tasks.startUnlessRunning("renew the lease of buckets", leases::renewLease);
                tasks.startUnlessRunning("erase orphaned logs", orphanedLogEraser::eraseDueLogs);
              }
              renewHomeLease();
              finishForcedFailovers(failover);
              groups.confirmNewShards();
              groups.reconcileLedGroups();
              balancer.balanceLeaders();
              if (groups.getLedGroupIds().contains(ClusterSnapshot.MAP_GROUP_ID)) {
                view.setLeaderNodeId(self.getId());
                maintenance.runRound(view.getSnapshot(), scheduler.getEpochMillis());
                tasks.startUnlessRunning(
                    "raise the feature version",
                    () -> upgrade.raiseVersionIfSupported(view.getSnapshot()));
              }
            }));
    return services;
  }

  private ClusterServices createServices(
      MapUpdater callerUpdater,
      ShardControl shardControl,
      AccessEnforcer enforcer,
      BucketDeleter deleter) {
    var callerTopology = new Topology(view, callerUpdater, health);
    return new ClusterServices(
        new BucketService(view, callerUpdater, deleter, enforcer, scheduler, random),
        new AccessKeys(view, callerUpdater, enforcer, health, scheduler),
        new StandbyService(view, callerUpdater, shardControl, random),
        new StandbyFailover(view, callerUpdater, leases, shardControl, scheduler),
        new NotificationTargets(callerUpdater),
        callerTopology,
        new HomeRemoval(view, callerUpdater, callerTopology, client),
        precondition ->
            createServices(
                callerUpdater.withPrecondition(precondition), shardControl, enforcer, deleter));
  }

  private void renewHomeLease() {
    if (self.getRolesList().contains(Role.ROLE_INDEX) && copy.isFounded()) {
      tasks.startUnlessRunning("renew the lease of this home", () -> homeLease.renewIfDue(view));
    }
  }

  /** The map's leader may not reach a standby, so its home's first shard leader takes part. */
  private void finishForcedFailovers(StandbyFailover failover) {
    ClusterSnapshot snapshot = view.getSnapshot();
    for (Bucket bucket : Standbys.listPrimaries(snapshot, self.getRegion())) {
      if (bucket.getSettings().getStandby().getIsFailoverForced()
          && snapshot.getShards(self.getRegion()).stream()
              .limit(1)
              .anyMatch(shard -> groups.getLedGroupIds().contains(shard.getId()))) {
        tasks.startUnlessRunning(
            "finish the forced failover of bucket=" + bucket.getName(),
            () -> failover.finishAttempt(bucket));
      }
    }
  }

  public int getNodeId() {
    return self.getId();
  }

  public long getBootId() {
    return bootId;
  }

  public ClusterView getView() {
    return view;
  }

  public MapCopy getMapCopy() {
    return copy;
  }

  public HealthTable getHealth() {
    return health;
  }

  public SlownessDetector getSlowness() {
    return slowness;
  }

  public Topology getTopology() {
    return topology;
  }

  public MapVersionCollector getVersionCollector() {
    return versionCollector;
  }

  /** Call it once, on an index node. */
  public void publishSettings(SharedSettings configured) {
    subscriptions.add(
        new SettingsPublisher(self.getId(), view, updater, scheduler).start(configured));
  }

  public Bootstrap getFounding() {
    return founding;
  }

  public LocalGroups getGroups() {
    return groups;
  }

  @Override
  public void close() {
    subscriptions.forEach(Cancellable::cancel);
  }

  /** Without a boot id, other nodes do not take a starting node for alive. */
  private NodeReport.Builder createReport() {
    Supplier<DiskUsage> source = diskUsage;
    if (source == null) {
      return NodeReport.newBuilder();
    }
    DiskUsage disk = source.get();
    return NodeReport.newBuilder()
        .setBootId(bootId)
        .setCapacityBytes(disk.capacityBytes())
        .setIsIndexFull(disk.isIndexFull())
        .setIsStorageFailed(disk.isStorageFailed())
        .setFreeBytes(disk.freeBytes())
        .setStoredBytes(disk.storedBytes())
        .putAllFailureSecondsByGroupId(failedReplicas.measureFailures(scheduler.getNanoTime()))
        .setLeaderRequestRate(groups.pollLeaderRequestRate(scheduler.getNanoTime()))
        .addAllDelays(slowness.getDelays())
        .addAllLedGroupIds(groups.getLedGroupIds());
  }
}
