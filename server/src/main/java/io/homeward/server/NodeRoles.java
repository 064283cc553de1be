package io.homeward.server;

import com.google.common.collect.Streams;
import io.homeward.cluster.bucket.BucketClient;
import io.homeward.cluster.health.GatewayWithdrawal;
import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.common.Scheduler;
import io.homeward.common.load.SharedWindow;
import io.homeward.gateway.Gateway;
import io.homeward.gateway.admission.SharedWriteLoad;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.MemoryBudgets;
import io.homeward.gateway.common.SharedLinkState;
import io.homeward.gateway.encryption.ContentKeys;
import io.homeward.gateway.encryption.MasterKeys;
import io.homeward.gateway.multipart.PartDirectory;
import io.homeward.gateway.relay.Relay;
import io.homeward.gateway.upload.IntrinsicsWarmUp;
import io.homeward.notifications.TargetClients;
import io.homeward.operations.console.UploadActivityCollector;
import io.homeward.relocation.ReplicationService;
import io.homeward.relocation.interim.PendingPlacements;
import io.homeward.relocation.placement.FilePlacementStore;
import io.homeward.s3.S3Server;
import io.homeward.s3.S3Settings;
import io.homeward.server.config.CertificateFiles;
import io.homeward.server.config.NodeConfig;
import io.homeward.shard.client.ShardedIndexClient;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.leader.IndexNode;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.changes.EventDispatcher;
import io.homeward.shard.leader.changes.PageBudget;
import io.homeward.shard.leader.read.FirstBytesReader;
import io.homeward.shard.leader.read.ReadLoops;
import io.homeward.shard.leader.standby.StandbySink;
import io.homeward.shard.leader.thread.ForwardingRpcClient;
import io.homeward.shard.leader.thread.ShardThreads;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.node.StorageNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Starts the storage, index and gateway roles of one node. */
final class NodeRoles {
  private final SharedWriteLoad sharedWriteLoad = new SharedWriteLoad();
  private final SharedLinkState linkState = new SharedLinkState();
  private final SharedWindow.Registry standbyWindows = StandbySink.createWindows();
  private final PageBudget standbyPages = new PageBudget();
  private final MemoryBudgets memory;
  private final NodeConfig config;
  private final NodeServices services;
  private final ShutdownSequence shutdown;
  private final ClusterView view;
  private final ClusterHealth health;

  NodeRoles(NodeConfig config, NodeServices services, ShutdownSequence shutdown) {
    this.config = config;
    memory = MemoryBudgets.create(config.gateway());
    this.services = services;
    this.shutdown = shutdown;
    view = services.cluster().getView();
    health = services.cluster().getHealth();
  }

  Supplier<DiskUsage> startStorage(StorageDirectories directories) {
    NodeLoop loop = services.copyLoop();
    Disk disk = directories.openDisk(() -> services.groupHost().getDiskSpace().getProtectedBytes());
    StorageNode storage =
        StorageNode.start(
                disk,
                services.replicaScheduler(),
                services.rpcServer(),
                loop.rpc(),
                services.topology(),
                config.storage(),
                services.meters())
            .join();
    shutdown.add("storage", storage);
    var replication =
        new ReplicationService(
            config.node().id(),
            services.rpcServer(),
            loop.rpc(),
            loop.router(),
            storage,
            createPlacementStore(directories, FilePlacementStore.DIRECTORY_NAME),
            createPlacementStore(directories, PendingPlacements.DIRECTORY_NAME),
            view,
            health,
            loop.random(),
            services.meters());
    replication.start();
    shutdown.add("replication", replication);
    return storage::getDiskUsage;
  }

  static FilePlacementStore createPlacementStore(
      StorageDirectories directories, String directoryName) {
    return new FilePlacementStore(
        () -> directories.findPlacementParent().resolve(directoryName),
        directories.listPlacementParents().stream()
            .map(parent -> parent.resolve(directoryName))
            .toList());
  }

  void startIndex() {
    LeaderClassPreloader.start();
    ShardThreads threads = services.shardThreads().orElseThrow();
    var events =
        shutdown.add(
            "events",
            new TargetClients(
                services.meters(), services.getControlLoop().scheduler()::getEpochMillis));
    view.addListener(
        services.getControlLoop().scheduler(),
        snapshot -> events.retainTargets(snapshot.getMap().getNotificationTargetsList()));
    var dispatcher = new EventDispatcher(events, services.getControlLoop().scheduler(), view);
    var index =
        new IndexNode(
            config.node().id(),
            services.groupHost(),
            services.cluster().getGroups(),
            Streams.zip(
                    threads.getSchedulers().stream(),
                    services.loops().stream(),
                    (scheduler, carrier) -> createShardLoop(scheduler, carrier, dispatcher))
                .toList(),
            new ReadLoops(
                services.listingLoop().router(),
                services.loops().stream()
                    .map(
                        loop ->
                            new ReadLoops.LookupLoop(
                                loop.router(), FirstBytesReader.create(loop.reader())))
                    .toList()),
            config.index());
    index.start(services.rpcServer(), services.eventLoops().getSchedulers());
    shutdown.add("shard placement", (AutoCloseable) threads.start(index::hasLeaderOn)::cancel);
    services.cluster().publishSettings(config.toSharedSettings());
    shutdown.addAsync("index", index::shutDown);
  }

  List<Gateway> startGateway(BucketClient buckets, MasterKeys masterKeys) throws IOException {
    var keys = new ContentKeys(view, config.encryption().byDefault(), masterKeys);
    IntrinsicsWarmUp.start();
    NodeLoop relayLoop = services.getControlLoop();
    Relay.register(services.rpcServer(), relayLoop.rpc(), relayLoop.reader(), relayLoop.catalog());
    PartDirectory.register(services.rpcServer(), relayLoop.rpc(), health);
    List<Gateway> gateways =
        services.loops().stream().map(loop -> createGateway(loop, buckets, keys)).toList();
    gateways.forEach(Gateway::start);
    shutdown.addAsync(
        "gateway",
        () ->
            CompletableFuture.allOf(
                gateways.stream().map(Gateway::shutDown).toArray(CompletableFuture<?>[]::new)));

    S3Settings settings = config.s3().withNodeHost(config.node().host());
    var s3 = new S3Server(settings, services.eventLoops(), gateways, services.meters());
    GatewayWithdrawal withdrawal = services.cluster().getSlowness().getGatewayWithdrawal();
    withdrawal.monitorUploads(sharedWriteLoad::pollNearbyDelayNanos);
    s3.followWithdrawal(withdrawal::findWithdrawnNanos);
    UploadActivityCollector.registerGateway(
        services.rpcServer(), relayLoop.scheduler(), s3::getUploadActivity);
    InetSocketAddress address = config.getListenAddress(config.network().s3Port());
    if (config.https().isPresent()) {
      CertificateFiles files = config.https().get();
      s3.bindTls(address, files.certificateFile(), files.privateKeyFile());
    } else {
      s3.bind(address);
    }
    shutdown.add("S3", () -> s3.shutDownGracefully(config.network().shutdownTimeout()));
    return gateways;
  }

  private ShardLoop createShardLoop(Scheduler scheduler, NodeLoop carrier, EventDispatcher events) {
    var client = new ForwardingRpcClient(carrier.rpc(), scheduler);
    IndexRouter router = shutdown.add("index router", new IndexRouter(client, view, health));
    return new ShardLoop(
        router,
        new LeaderEnvironment(
            client,
            router,
            view,
            health,
            NodeRuntime.createRandom(),
            config.extents(),
            services.meters()),
        events,
        standbyWindows,
        standbyPages);
  }

  private Gateway createGateway(NodeLoop loop, BucketClient buckets, ContentKeys keys) {
    return new Gateway(
        sharedWriteLoad,
        config.gateway(),
        new GatewayContext(
            config.node().id(),
            config.node().region(),
            loop.index(),
            services.loops().size(),
            loop.rpc(),
            view,
            health,
            loop.random(),
            services.meters(),
            linkState,
            memory,
            keys),
        buckets,
        new ShardedIndexClient(loop.router(), services.meters()),
        loop.catalog(),
        loop.reader());
  }
}
