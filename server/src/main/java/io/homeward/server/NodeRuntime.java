package io.homeward.server;

import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.ClusterNode;
import io.homeward.cluster.ClusterServices;
import io.homeward.cluster.NodeEnvironment;
import io.homeward.cluster.access.MapAuthorizer;
import io.homeward.cluster.health.ClockAgreement;
import io.homeward.cluster.health.ClockSynchronizer;
import io.homeward.cluster.health.SlownessDetector;
import io.homeward.cluster.map.FileMapStore;
import io.homeward.cluster.map.MapCopy;
import io.homeward.cluster.map.UpgradeBarrier;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.EventLoopScheduler;
import io.homeward.common.EventLoops;
import io.homeward.common.SerialScheduler;
import io.homeward.common.WaitStage;
import io.homeward.common.WallClock;
import io.homeward.consensus.GroupHost;
import io.homeward.consensus.jraft.LogThread;
import io.homeward.consensus.raft.RaftHost;
import io.homeward.gateway.Gateway;
import io.homeward.operations.LocalRoles;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.OperationsNode;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.NodeResource;
import io.homeward.protocol.operations.MasterKeyState;
import io.homeward.rpc.HistoryGuard;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.tls.NodeTls;
import io.homeward.rpc.transport.RpcNode;
import io.homeward.rpc.transport.RpcNodeOptions;
import io.homeward.s3.S3WarmUp;
import io.homeward.s3.http.ReloadingTlsContext;
import io.homeward.server.config.NodeConfig;
import io.homeward.server.config.NodeRole;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.ShardedIndexClient;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.client.routing.SharedPolls;
import io.homeward.shard.client.witness.CommitWitness;
import io.homeward.shard.leader.thread.ShardThreads;
import io.homeward.storage.ClusterStorageTopology;
import io.homeward.storage.read.ClusterExtentReader;
import io.homeward.storage.read.SharedReadState;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Constructs and connects the modules of one node, and stops them in reverse order. */
public final class NodeRuntime implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRuntime.class);
  private static final SecureRandom SEEDS = new SecureRandom();

  private final SharedReadState sharedReadState = new SharedReadState();
  private final SharedPolls sharedPolls = new SharedPolls();
  private final NodeConfig config;
  private final Consumer<Throwable> onFatalError;
  private final WallClock wallClock;
  private Supplier<String> describeClockFault = () -> "";
  private final ShutdownSequence shutdown = new ShutdownSequence();
  private volatile boolean isStopping;

  /** {@code onFatalError} must end the process, because the node's state is then unknown. */
  public NodeRuntime(NodeConfig config, Consumer<Throwable> onFatalError) {
    this.config = config;
    this.onFatalError = onFatalError;
    wallClock = WallClock.createSystemClock(config.simulation().clockOffset());
  }

  /** Returns once the node listens on all its ports. A new node first waits to join. */
  public void start() throws IOException {
    FileCreationMask.restrictToOwner();
    NodeServices services = joinCluster();
    CommitWitness witness =
        shutdown.add(
            "commit witness",
            new CommitWitness(
                services.getControlLoop().router(),
                services.loops().stream().map(NodeLoop::router).toList(),
                services.rpcServer(),
                config.dataDirectory()));
    var roles = new NodeRoles(config, services, shutdown);
    Supplier<DiskUsage> extentUsage =
        services.storageDirectories().map(roles::startStorage).orElse(() -> DiskUsage.NONE);
    Supplier<DiskUsage> diskUsage =
        () -> extentUsage.get().withIndexFull(services.groupHost().getDiskSpace().isFull());
    if (config.hasRole(NodeRole.INDEX)) {
      roles.startIndex();
      // The first loop asks other regions' nodes for pushes.
      shutdown.add(
          "push connections", services.loops().getFirst().reader().warmRemoteConnections());
    }
    if (config.hasRole(NodeRole.INDEX) || config.hasRole(NodeRole.GATEWAY)) {
      for (NodeLoop loop : services.loops()) {
        shutdown.add("read connections", loop.reader().warmLocalConnections());
      }
    }
    monitorDisks(services);
    ClusterServices clusterServices =
        services
            .cluster()
            .startServices(services.getControlLoop().router().getShardControl(), diskUsage);
    Optional<MasterKeyFile> keyFile =
        config.hasRole(NodeRole.GATEWAY)
            ? Optional.of(new MasterKeyFile(config))
            : Optional.empty();
    List<Gateway> gateways =
        keyFile.isPresent()
            ? roles.startGateway(clusterServices.buckets(), keyFile.get().getKeys())
            : List.of();
    startAdminServer(
        services,
        clusterServices,
        new LocalRoles(
            diskUsage,
            home -> areAllReady(services, gateways, gateway -> gateway.isReadyForUploads(home)),
            home -> areAllReady(services, gateways, gateway -> gateway.isReadyForReads(home)),
            witness.getLossDetector(),
            () ->
                keyFile
                    .map(MasterKeyFile::describeKeys)
                    .orElseGet(
                        () ->
                            CompletableFuture.completedFuture(MasterKeyState.getDefaultInstance())),
            () -> sharedReadState.clearCaches(services.getControlLoop().scheduler().getNanoTime()),
            describeClockFault,
            IndexImport.readImportedNodeIds(config.dataDirectory())));
    LOG.info(
        "Started node {} in region {} with roles {}",
        config.node().name(),
        config.node().region(),
        config.node().roles());
  }

  @Override
  public void close() {
    isStopping = true;
    shutdown.run();
  }

  private void monitorDisks(NodeServices services) {
    SlownessDetector slowness = services.cluster().getSlowness();
    if (config.hasRole(NodeRole.INDEX)) {
      slowness.addDisk(
          NodeResource.NODE_RESOURCE_INDEX_DISK,
          List.of(WaitStage.LOG_SYNC.register(services.meters())));
    }
    if (services.storageDirectories().isPresent()) {
      slowness.addDisk(
          NodeResource.NODE_RESOURCE_STORAGE_DISK,
          List.of(
              WaitStage.JOURNAL_SYNC.register(services.meters()),
              WaitStage.REPLICA_SYNC.register(services.meters())));
    }
    slowness.registerGauges(services.meters());
  }

  private boolean areAllReady(
      NodeServices services, List<Gateway> gateways, Predicate<Gateway> isReady) {
    return !isStopping
        && services.cluster().getView().getSnapshot().featureVersion() >= FeatureVersion.MINIMUM
        && !gateways.isEmpty()
        && gateways.stream().allMatch(isReady);
  }

  private void startAdminServer(
      NodeServices services, ClusterServices clusterServices, LocalRoles localRoles)
      throws IOException {
    NodeLoop loop = services.getControlLoop();
    var operations =
        new OperationsNode(
            new OperationsContext(
                services.cluster(),
                clusterServices,
                loop.rpc(),
                loop.router(),
                new ShardedIndexClient(loop.router(), services.meters())),
            localRoles,
            services.rpcServer(),
            services.meters(),
            Files.readString(config.cluster().caCertificateFile()),
            createRandom());
    Optional<ReloadingTlsContext> tls =
        config
            .findAdminCertificate()
            .map(files -> new ReloadingTlsContext(files.certificateFile(), files.privateKeyFile()));
    // It closes with the event loops, so that it answers "not ready" while S3 requests drain.
    operations.startServer(
        services.eventLoops(), config.getListenAddress(config.network().adminPort()), tls);
  }

  private NodeServices joinCluster() throws IOException {
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    new UptimeMetrics().bindTo(meters);
    int nodeId = config.node().id();
    ClusterMap initialMap = config.cluster().readInitialMap();
    DataDirectory directory =
        shutdown.add(
            "data directory",
            DataDirectory.open(config.dataDirectory(), initialMap.getClusterId(), nodeId));
    new DiskFormatter(config).checkLogDirectory();
    var mapStore = new FileMapStore(config.dataDirectory().resolve(FileMapStore.FILE_NAME));
    var mapCopy = new MapCopy(mapStore, initialMap);
    directory.raiseFormatVersion(mapCopy.getSnapshot().featureVersion());
    mapCopy.setPreparedVersion(directory.getFormatVersion());
    int loopCount = config.network().getEventLoopCount();
    EventLoops eventLoops = startLoops("loop", loopCount);
    // Their threads start with their first task, so a node without the index role has none of them.
    EventLoops shardLoops = startLoops("shard", config.hasRole(NodeRole.INDEX) ? loopCount : 1);
    EventLoopScheduler indexLoop = startLoops("index", 1).getScheduler(0);
    EventLoopScheduler consensusLoop = startLoops("consensus", 1).getScheduler(0);
    EventLoopScheduler logLoop = startLoops("raft-log", 1).getScheduler(0);
    EventLoops listingLoops = startLoops("listing", 1);
    // A node with one event loop has too few cores to gain from further threads.
    boolean hasStorageThreads = config.hasRole(NodeRole.STORAGE) && loopCount > 1;
    // Small uploads, their replicas and their commits share one thread, which then rarely sleeps.
    EventLoopScheduler dataLoop = eventLoops.getScheduler(0);

    EventLoops copyLoops = hasStorageThreads ? startLoops("copy", 1) : eventLoops;
    SerialScheduler replicaScheduler =
        shutdown.add("replica scheduler", new SerialScheduler(copyLoops.getScheduler(0)));
    Optional<StorageDirectories> storageDirectories = Optional.empty();
    if (config.hasRole(NodeRole.STORAGE)) {
      var directories = new StorageDirectories(directory, config.storage(), replicaScheduler);
      shutdown.add("storage directories", directories).openDirectories(mapCopy.getHistoryId());
      mapStore.setHistoryListener(historyId -> bindHistory(directories, historyId));
      storageDirectories = Optional.of(directories);
    }
    PeerDirectory peers = new ConfiguredPeers(config.cluster().readPeers(), mapCopy);
    RpcNodeOptions rpcOptions = createRpcOptions();
    var authorizer = new MapAuthorizer(nodeId, mapCopy::getSnapshot, mapCopy::getFeatureVersion);
    RpcNode rpc =
        shutdown.add("RPC", new RpcNode(rpcOptions, peers, authorizer, eventLoops, meters));
    rpc.setHistoryGuard(new HistoryGuard(mapCopy::getHistoryId, ClusterMethods.OPEN_METHOD_IDS));
    rpc.enableDetours(config.links());
    rpc.enableRequestTimeouts(() -> mapCopy.getFeatureVersion() >= FeatureVersion.V5);
    if (config.hasRole(NodeRole.INDEX)) {
      rpc.setServingLoop(TrafficClass.CONSENSUS, consensusLoop);
      rpc.setServingLoop(TrafficClass.LOG_ENTRIES, logLoop);
      rpc.setServingLoop(TrafficClass.LOOKUP, indexLoop);
      rpc.setDatagramServingLoop(indexLoop);
    }
    if (hasStorageThreads) {
      rpc.setServingLoop(TrafficClass.SMALL_WRITE, dataLoop);
      // Megabyte frames and their encryption must not delay requests and commits.
      EventLoopScheduler bulkLoop = startLoops("bulk", 1).getScheduler(0);
      rpc.setServingLoop(TrafficClass.WRITE, bulkLoop);
      rpc.setServingLoop(TrafficClass.BULK, bulkLoop);
    }
    RpcClient controlClient = rpc.getClient(eventLoops.getSchedulers().getLast());
    var barrier =
        new UpgradeBarrier(
            nodeId, mapCopy, controlClient, rpc, directory::raiseFormatVersion, createRandom());
    rpc.start();
    if (config.hasRole(NodeRole.GATEWAY)) {
      S3WarmUp.start(() -> new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
    }
    List<Integer> peerNodeIds = config.cluster().readPeers().stream().map(Peer::nodeId).toList();
    barrier.pass(directory.getFormatVersion(), peerNodeIds).join();

    if (config.hasRole(NodeRole.INDEX)) {
      var survey =
          new ClockSynchronizer(
              config.toMapEntry(), mapCopy::getSnapshot, wallClock, controlClient);
      shutdown.add("clock survey", (AutoCloseable) survey.start(rpc)::cancel);
    }
    var agreement =
        new ClockAgreement(
            config.toMapEntry(),
            mapCopy::getSnapshot,
            wallClock,
            controlClient,
            new ClockJumpFile(directory.getPath().resolve("clock-jump")),
            new ClockJumpFile(directory.getPath().resolve("clock-agreed")));
    shutdown.add("clock agreement", (AutoCloseable) agreement.start(rpc, meters)::cancel);
    describeClockFault = agreement::describeFault;
    GroupHost groupHost =
        config.hasRole(NodeRole.INDEX)
            ? shutdown.add(
                "consensus",
                new RaftHost(
                    initialMap.getClusterId(),
                    nodeId,
                    directory.prepareConsensusDirectory(),
                    IndexRestore.listGenerationFiles(
                        config, initialMap.getClusterId(), System.getenv()),
                    config.consensus(),
                    rpc.getClient(consensusLoop),
                    rpc,
                    new LogThread(logLoop, () -> mapCopy.getFeatureVersion() >= FeatureVersion.V5),
                    meters,
                    onFatalError))
            : new RefusingGroupHost();
    ClusterNode cluster =
        shutdown.add(
            "membership",
            new ClusterNode(
                config.toMapEntry(),
                mapCopy,
                controlClient,
                rpc,
                groupHost,
                config.membership(),
                new NodeEnvironment(
                    rpcOptions.tls().createSigner(nodeId),
                    readPeerIds(initialMap.getDefaultHomeRegion()),
                    directory::raiseFormatVersion,
                    onFatalError),
                createRandom()));
    if (storageDirectories.filter(StorageDirectories::holdsData).isPresent()) {
      cluster.getFounding().recordExistingData();
    }
    cluster.join(peerNodeIds).join();

    var topology = new ClusterStorageTopology(nodeId, cluster.getView(), cluster.getHealth());
    // Each router polls the shard leaders and stays connected to every index node.
    boolean usesEveryLoop = config.hasRole(NodeRole.GATEWAY) || config.hasRole(NodeRole.INDEX);
    List<NodeLoop> loops =
        createNodeLoops(
            eventLoops.getSchedulers().subList(usesEveryLoop ? 0 : loopCount - 1, loopCount),
            rpc,
            cluster,
            topology);
    return new NodeServices(
        storageDirectories,
        eventLoops,
        loops,
        replicaScheduler,
        (hasStorageThreads
                ? createNodeLoops(copyLoops.getSchedulers(), rpc, cluster, topology)
                : loops)
            .getFirst(),
        config.hasRole(NodeRole.INDEX)
            ? Optional.of(ShardThreads.create(indexLoop, shardLoops.getSchedulers()))
            : Optional.empty(),
        (config.hasRole(NodeRole.INDEX)
                ? createNodeLoops(listingLoops.getSchedulers(), rpc, cluster, topology)
                : loops)
            .getFirst(),
        rpc,
        groupHost,
        cluster,
        topology,
        meters);
  }

  /** After a failure, the next start leaves the directory out. */
  private void bindHistory(StorageDirectories directories, long historyId) {
    try {
      directories.bindHistory(historyId);
    } catch (IOException | UncheckedIOException e) {
      onFatalError.accept(e);
    }
  }

  private EventLoops startLoops(String name, int count) {
    return shutdown.add(name + " threads", new EventLoops(name, count, wallClock));
  }

  private List<NodeLoop> createNodeLoops(
      List<EventLoopScheduler> schedulers,
      RpcNode rpc,
      ClusterNode cluster,
      ClusterStorageTopology topology) {
    List<NodeLoop> loops = new ArrayList<>();
    for (EventLoopScheduler scheduler : schedulers) {
      RpcClient client = rpc.getClient(scheduler);
      RandomGenerator random = createRandom();
      var router = new IndexRouter(client, cluster.getView(), cluster.getHealth(), sharedPolls);
      shutdown.add("index router", router);
      loops.add(
          new NodeLoop(
              loops.size(),
              scheduler,
              client,
              random,
              router,
              new ExtentCatalogClient(router, cluster.getView(), random),
              new ClusterExtentReader(client, topology, sharedReadState)));
    }
    return loops;
  }

  private Set<Integer> readPeerIds(String region) throws IOException {
    return config.cluster().readPeers().stream()
        .filter(peer -> peer.region().equals(region))
        .map(Peer::nodeId)
        .collect(Collectors.toSet());
  }

  private RpcNodeOptions createRpcOptions() throws IOException {
    return new RpcNodeOptions(
        config.node().id(),
        config.node().region(),
        config.getListenAddress(config.network().rpcPort()),
        config
            .simulation()
            .linkSimulatorPort()
            .map(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port)),
        new NodeTls(Files.readString(config.cluster().caCertificateFile()), config.tls().read()),
        config
            .network()
            .fixedLinkBitsPerSecond()
            .map(OptionalLong::of)
            .orElse(OptionalLong.empty()));
  }

  static RandomGenerator createRandom() {
    return new SplittableRandom(SEEDS.nextLong());
  }
}
