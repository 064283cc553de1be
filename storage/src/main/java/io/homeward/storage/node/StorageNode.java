package io.homeward.storage.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.AppendResponse;
import io.homeward.protocol.storage.DeleteReplicasResponse;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.InspectReplicasRequest;
import io.homeward.protocol.storage.InspectReplicasResponse;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ListReplicasResponse;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.protocol.storage.SealResponse;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.storage.ExtentCopier;
import io.homeward.storage.ExtentReader;
import io.homeward.storage.StorageMethods;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.StorageTopology;
import io.homeward.storage.cache.CacheFiles;
import io.homeward.storage.cache.CachePusher;
import io.homeward.storage.cache.RegionalCache;
import io.homeward.storage.copy.PipelinedExtentCopier;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.ForwardingDisk;
import io.homeward.storage.read.ClusterExtentReader;
import io.homeward.storage.read.ConnectionWarmer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The storage role. Its replicas and its disk belong to one scheduler, which acknowledges appends
 * and computes no checksum, so that it can be a {@link io.homeward.common.SerialScheduler}.
 * Whatever reads from other nodes belongs to the scheduler of the {@link RpcClient}: the reader,
 * the copier with its coding, and the read cache.
 */
public final class StorageNode implements AutoCloseable {
  private static final Duration TICK_PERIOD = Duration.ofSeconds(2);

  private final Scheduler replicaScheduler;
  private final Scheduler copyScheduler;
  private final ReplicaStore store;
  private final UnreadableJournalFiles unreadableFiles;
  private final ReplicaReadService reads;
  private final Scrubber scrubber;
  private final RegionalCache cache;
  private final CachePusher pusher;
  private final ClusterExtentReader reader;
  private final ExtentCopier copier;
  private final Cancellable ticker;
  private final Cancellable cacheTicker;
  private final ConnectionWarmer cacheConnections;
  private volatile DiskUsage diskUsage;
  private volatile boolean hasCacheSpace;
  private volatile Consumer<ExtentLocation> announcementListener = _ -> {};
  private boolean isUsageUpdateScheduled;

  private StorageNode(
      ReplicaStore store,
      UnreadableJournalFiles unreadableFiles,
      Disk disk,
      Scheduler replicaScheduler,
      RpcClient rpc,
      StorageTopology topology,
      StorageSettings settings,
      MeterRegistry meters) {
    this.store = store;
    this.unreadableFiles = unreadableFiles;
    this.replicaScheduler = replicaScheduler;
    copyScheduler = rpc.getScheduler();
    reads = new ReplicaReadService(store, disk, replicaScheduler, meters);
    scrubber = new Scrubber(store, reads, replicaScheduler, settings);
    reader = new ClusterExtentReader(rpc, topology);
    copier = new PipelinedExtentCopier(rpc, reader);
    var cacheFiles =
        new CacheFiles(
            copyScheduler.equals(replicaScheduler)
                ? disk
                : new ForwardingDisk(disk, replicaScheduler, copyScheduler),
            copyScheduler,
            store.getSpace().getCacheBytes(),
            () ->
                topology
                    .findMaxCacheRetention()
                    .filter(limit -> limit.compareTo(settings.cacheRetention()) < 0)
                    .orElse(settings.cacheRetention()),
            () -> hasCacheSpace);
    cache = new RegionalCache(copyScheduler, reader, cacheFiles, meters);
    pusher = new CachePusher(rpc, reader, cache);
    diskUsage = store.getDiskUsage();
    hasCacheSpace = store.getSpace().hasCacheSpace();
    cacheConnections = reader.warmRemoteConnections();
    cacheTicker = copyScheduler.scheduleRepeatedly(TICK_PERIOD, cache::runPeriodicTasks);
    ticker = replicaScheduler.scheduleRepeatedly(TICK_PERIOD, this::runPeriodicTasks);
  }

  /** Starts a node that runs entirely on the scheduler of {@code rpc}, as {@code disk} must. */
  public static CompletableFuture<StorageNode> start(
      Disk disk,
      RpcServer server,
      RpcClient rpc,
      StorageTopology topology,
      StorageSettings settings,
      MeterRegistry meters) {
    return start(disk, rpc.getScheduler(), server, rpc, topology, settings, meters);
  }

  /**
   * Recovers the replicas on {@code disk}, which belongs to {@code replicaScheduler}, then serves
   * them. Any thread may call it. It fails if the directory has another format version.
   */
  public static CompletableFuture<StorageNode> start(
      Disk disk,
      Scheduler replicaScheduler,
      RpcServer server,
      RpcClient rpc,
      StorageTopology topology,
      StorageSettings settings,
      MeterRegistry meters) {
    var unreadableFiles = new UnreadableJournalFiles(disk);
    return Futures.startOn(
            replicaScheduler,
            () ->
                DirectoryLoader.loadReplicas(disk, replicaScheduler, unreadableFiles)
                    .thenCombine(
                        disk.getUsableBytes(),
                        (replicas, freeBytes) ->
                            new ReplicaStore(
                                disk, replicaScheduler, replicas, freeBytes, settings, meters)))
        .thenApplyAsync(
            store -> {
              var node =
                  new StorageNode(
                      store,
                      unreadableFiles,
                      disk,
                      replicaScheduler,
                      rpc,
                      topology,
                      settings,
                      meters);
              node.registerHandlers(server, topology);
              node.registerGauges(meters);
              node.scrubber.start();
              return node;
            },
            replicaScheduler);
  }

  /** Returns whether a file with this name may hold acknowledged bytes. */
  public static boolean isDataFile(String name) {
    return switch (FileName.parse(name)) {
      case FileName.Format _, FileName.Free _, FileName.Cache _, FileName.Unknown _ -> false;
      default -> true;
    };
  }

  /** Any thread may call it. */
  public DiskUsage getDiskUsage() {
    return diskUsage;
  }

  /** Returns whether journal files are kept that the start could not read. Any thread may call. */
  public boolean hasUnreadableJournalFiles() {
    return !unreadableFiles.isEmpty();
  }

  /** Call it, on any thread, only once no extent can need the bytes of those files. */
  public void deleteUnreadableJournalFiles() {
    replicaScheduler.dispatch(unreadableFiles::deleteFiles);
  }

  /**
   * Clears the read cache, and starts to erase the other copies of the replicas that were deleted
   * {@code age} ago. Returns those that remain. Call it on the copier's scheduler.
   */
  public CompletableFuture<StaleFiles> eraseCopies(Duration age) {
    return cache
        .deleteAllFiles()
        .thenApplyAsync(
            _ -> store.eraseStaleFiles(replicaScheduler.getNanoTime() - age.toNanos()),
            replicaScheduler);
  }

  public ExtentReader getReader() {
    return reader;
  }

  public ExtentCopier getCopier() {
    return copier;
  }

  /** {@code listener} gets the locations that first appends carry, on the copier's scheduler. */
  public void setAnnouncementListener(Consumer<ExtentLocation> listener) {
    announcementListener = listener;
  }

  /** Stops the background work. Nothing needs flushing: every acknowledged byte is durable. */
  @Override
  public void close() {
    ticker.cancel();
    cacheTicker.cancel();
    cacheConnections.close();
    replicaScheduler.dispatch(scrubber::stop);
  }

  private void registerHandlers(RpcServer server, StorageTopology topology) {
    server.registerWithPayload(
        StorageMethods.APPEND,
        replicaScheduler,
        (_, request) -> {
          scheduleUsageUpdate();
          AppendRequest append = request.message();
          CompletableFuture<AppendResponse> response = store.append(append, request.payload());
          if (append.hasLocation()) {
            copyScheduler.execute(() -> announcementListener.accept(append.getLocation()));
          }
          return response.thenApply(Envelope::of);
        });
    server.register(
        StorageMethods.SEAL,
        replicaScheduler,
        (_, request) -> {
          store.sealReplica(ReplicaId.of(request.getKey()));
          return completedFuture(SealResponse.getDefaultInstance());
        });
    server.registerWithPayload(
        StorageMethods.READ,
        replicaScheduler,
        (nodeId, request) -> {
          request.payload().release();
          return reads.handleRead(request.message(), !topology.isInLocalRegion(nodeId));
        });
    server.registerWithPayload(
        StorageMethods.READ_CACHED,
        copyScheduler,
        (nodeId, request) -> {
          request.payload().release();
          return cache.handleRead(nodeId, request.message());
        });
    server.register(StorageMethods.PUSH, copyScheduler, (_, push) -> pusher.handlePush(push));
    server.registerWithPayload(
        StorageMethods.FILL_CACHE,
        copyScheduler,
        (nodeId, fill) ->
            completedFuture(Envelope.of(cache.handleFill(nodeId, fill.message(), fill.payload()))));
    server.register(
        StorageMethods.CHECK_BACKLOG,
        copyScheduler,
        (_, request) -> completedFuture(cache.handleBacklogCheck(request)));
    server.register(
        StorageMethods.CANCEL_READS,
        copyScheduler,
        (nodeId, request) -> completedFuture(cache.handleCancellation(nodeId, request)));
    server.registerWithPayload(
        StorageMethods.RECONSTRUCT,
        copyScheduler,
        (_, request) -> {
          request.payload().release();
          return reader.getPlacementReader().handleReconstruction(request.message());
        });
    server.register(
        StorageMethods.DELETE,
        replicaScheduler,
        (_, request) -> {
          request.getKeysList().forEach(key -> store.deleteReplica(ReplicaId.of(key)));
          scheduleUsageUpdate();
          return completedFuture(DeleteReplicasResponse.getDefaultInstance());
        });
    server.register(StorageMethods.LIST, replicaScheduler, (_, request) -> listReplicas(request));
    server.register(
        StorageMethods.INSPECT, replicaScheduler, (_, request) -> inspectReplicas(request));
  }

  private CompletableFuture<ListReplicasResponse> listReplicas(ListReplicasRequest request) {
    ListReplicasResponse page = store.listReplicas(request);
    List<StoredReplica> replicas =
        findReplicas(Lists.transform(page.getReplicasList(), ReplicaInfo::getKey));
    return reads
        .checkFileSizes(replicas)
        .thenApply(
            _ ->
                page.toBuilder()
                    .clearReplicas()
                    .addAllReplicas(Lists.transform(replicas, StoredReplica::toInfo))
                    .build());
  }

  private List<StoredReplica> findReplicas(List<ReplicaKey> keys) {
    return keys.stream()
        .map(key -> store.findReplica(ReplicaId.of(key)))
        .filter(Objects::nonNull)
        .toList();
  }

  private CompletableFuture<InspectReplicasResponse> inspectReplicas(
      InspectReplicasRequest request) {
    List<StoredReplica> replicas = findReplicas(request.getKeysList());
    CompletableFuture<Void> verified = reads.checkFileSizes(replicas);
    if (request.getVerify()) {
      for (StoredReplica replica : replicas) {
        verified =
            verified.thenComposeAsync(_ -> scrubber.verifyReplica(replica), replicaScheduler);
      }
    }
    return verified.thenApply(
        _ ->
            InspectReplicasResponse.newBuilder()
                .setHasDiskFault(request.getReportsDiskFault() && store.hasDiskFault())
                .addAllReplicas(replicas.stream().map(this::describeReplica).toList())
                .build());
  }

  private ReplicaInfo describeReplica(StoredReplica replica) {
    long nowNanos = replicaScheduler.getNanoTime();
    Duration age = Duration.ofNanos(nowNanos - replica.firstAppendNanos.orElse(nowNanos));
    return replica.toInfo().toBuilder()
        .setAgeMillis(age.toMillis())
        .addAllAppendAges(store.getAppendTimes().listAges(replica.id, nowNanos))
        .build();
  }

  private void registerGauges(MeterRegistry meters) {
    Gauge.builder("homeward.storage.stored.bytes", () -> diskUsage.storedBytes())
        .description("Bytes in this node's replicas")
        .register(meters);
    Gauge.builder("homeward.storage.free.bytes", () -> diskUsage.freeBytes())
        .description("Disk space left for replicas")
        .register(meters);
    Gauge.builder("homeward.storage.capacity.bytes", () -> diskUsage.capacityBytes())
        .description("Disk space that replicas may use")
        .register(meters);
    Gauge.builder("homeward.storage.failed.disks", () -> diskUsage.faults().size())
        .description("Storage directories that are absent, hang or return errors")
        .register(meters);
    Gauge.builder("homeward.storage.replicas", store::getReplicaCount)
        .description("Extent replicas on this node")
        .register(meters);
  }

  private void scheduleUsageUpdate() {
    if (!isUsageUpdateScheduled) {
      isUsageUpdateScheduled = true;
      replicaScheduler.schedule(
          Duration.ofMillis(100),
          () -> {
            isUsageUpdateScheduled = false;
            publishUsage();
          });
    }
  }

  private void publishUsage() {
    diskUsage = store.getDiskUsage();
    hasCacheSpace = store.getSpace().hasCacheSpace();
  }

  private void runPeriodicTasks() {
    store.runPeriodicTasks();
    publishUsage();
  }
}
