package io.homeward.relocation;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.protocol.erasure.EraseReplicasRequest;
import io.homeward.protocol.erasure.EraseReplicasResponse;
import io.homeward.protocol.extents.TaskHintResponse;
import io.homeward.relocation.interim.InterimRepair;
import io.homeward.relocation.interim.InterimReplicas;
import io.homeward.relocation.interim.PendingPlacements;
import io.homeward.relocation.interim.ShardProbe;
import io.homeward.relocation.inventory.InventoryReconciler;
import io.homeward.relocation.placement.PlacementRecords;
import io.homeward.relocation.placement.PlacementStore;
import io.homeward.relocation.worker.RelocationWorker;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.shard.api.ExtentMethods;
import io.homeward.shard.client.ShardRouter;
import io.homeward.storage.ExtentCopier;
import io.homeward.storage.node.StorageNode;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * The background work of a storage node: relocation tasks, inventory and interim repair. {@code
 * rpc}, {@code router} and the copier of {@code storage} belong to one scheduler; any thread may
 * start and close it.
 */
public final class ReplicationService implements AutoCloseable {
  private static final Duration TICK_INTERVAL = Duration.ofSeconds(2);

  private final RpcServer server;
  private final Scheduler scheduler;
  private final PlacementRecords placements;
  private final StorageNode storage;
  private final PendingPlacements pendingPlacements;
  private final InterimReplicas interimReplicas;
  private final InterimRepair interimRepair;
  private final RelocationWorker worker;
  private final InventoryReconciler inventory;
  private final JournalCleanup journalCleanup;
  private final LostHomeCleanup lostHomeCleanup;
  private volatile Cancellable ticker = () -> {};

  public ReplicationService(
      int nodeId,
      RpcServer server,
      RpcClient rpc,
      ShardRouter router,
      StorageNode storage,
      PlacementStore placementStore,
      PlacementStore pendingPlacementStore,
      ClusterView view,
      ClusterHealth health,
      RandomGenerator random,
      MeterRegistry registry) {
    this.server = server;
    this.storage = storage;
    scheduler = rpc.getScheduler();
    ExtentCopier copier = storage.getCopier();
    placements =
        new PlacementRecords(
            nodeId, placementStore, rpc, router, () -> !storage.getDiskUsage().faults().isEmpty());

    worker = new RelocationWorker(nodeId, scheduler, router, copier, placements, registry);
    var probe = new ShardProbe(scheduler, router, view, health);
    pendingPlacements = new PendingPlacements(nodeId, pendingPlacementStore, rpc);
    interimReplicas =
        new InterimReplicas(
            nodeId, rpc, router, copier, pendingPlacements, probe, random, registry);
    lostHomeCleanup = new LostHomeCleanup(nodeId, rpc, router, view);
    interimRepair =
        new InterimRepair(
            nodeId,
            rpc,
            pendingPlacements,
            probe,
            lostHomeCleanup::mayBeAwaited,
            view,
            health,
            random);
    journalCleanup = new JournalCleanup(nodeId, rpc, router, view, storage);
    inventory =
        new InventoryReconciler(
            nodeId,
            rpc,
            router,
            placements,
            pendingPlacements,
            interimReplicas,
            view,
            random,
            registry);
  }

  /** Call it once this node's storage role serves requests. */
  public void start() {
    server.register(
        ExtentMethods.HINT_TASK,
        scheduler,
        (_, hint) -> {
          worker.handleHint(hint);
          return CompletableFuture.completedFuture(TaskHintResponse.getDefaultInstance());
        });
    server.register(
        ExtentMethods.ERASE_REPLICAS, scheduler, (_, request) -> eraseReplicas(request));
    placements.registerHandler(server);
    pendingPlacements.registerHandler(server);
    interimReplicas.registerHandler(server);
    storage.setAnnouncementListener(pendingPlacements::addLocation);
    scheduler.execute(inventory::tick);
    scheduler.execute(pendingPlacements::tick);
    ticker =
        scheduler.scheduleRepeatedly(
            TICK_INTERVAL,
            () -> {
              worker.renewLeases();
              inventory.tick();
              placements.deleteObsoleteRecords();
              pendingPlacements.tick();
              interimRepair.tick();
              journalCleanup.tick();
              lostHomeCleanup.deleteNextReplicas();
            });
  }

  private CompletableFuture<EraseReplicasResponse> eraseReplicas(EraseReplicasRequest request) {
    Duration age = Duration.ofMillis(request.getAgeMillis());
    CompletableFuture<EraseReplicasResponse.Builder> progress =
        request.getErasesCopies()
            ? storage
                .eraseCopies(age)
                .thenApplyAsync(
                    stale ->
                        EraseReplicasResponse.newBuilder()
                            .setStaleFileCount(stale.fileCount())
                            .setProgress(stale.byteCount()),
                    scheduler)
            : lostHomeCleanup
                .countReplicas()
                .thenApply(
                    count -> {
                      EraseReplicasResponse.Builder response = inventory.requestComparisons(age);
                      return response.setUncatalogedReplicaCount(
                          response.getUncatalogedReplicaCount() + count);
                    });
    return progress.thenApply(
        response -> {
          if (storage.hasUnreadableJournalFiles()) {
            response.addFaults("it keeps journal files that it cannot read");
          }
          return response.addAllFaults(storage.getDiskUsage().faults()).build();
        });
  }

  @Override
  public void close() {
    ticker.cancel();
    scheduler.dispatch(worker::close);
    scheduler.dispatch(interimRepair::close);
  }
}
