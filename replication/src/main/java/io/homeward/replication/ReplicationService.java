package io.homeward.replication;

import io.homeward.cluster.ClusterView;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.extents.ExtentMethods;
import io.homeward.extents.ShardRouter;
import io.homeward.protocol.extents.TaskHintResponse;
import io.homeward.replication.inventory.InventoryReconciler;
import io.homeward.replication.placement.PlacementRecords;
import io.homeward.replication.placement.PlacementStore;
import io.homeward.replication.worker.RelocationWorker;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.storage.ExtentCopier;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * The background work of a storage node: relocation tasks and inventory. {@code rpc}, {@code
 * router} and {@code copier} belong to one scheduler; any thread may start and close it.
 */
public final class ReplicationService implements AutoCloseable {
  private static final Duration TICK_INTERVAL = Duration.ofSeconds(2);

  private final RpcServer server;
  private final Scheduler scheduler;
  private final PlacementRecords placements;
  private final RelocationWorker worker;
  private final InventoryReconciler inventory;
  private volatile Cancellable ticker = () -> {};

  public ReplicationService(
      int nodeId,
      RpcServer server,
      RpcClient rpc,
      ShardRouter router,
      ExtentCopier copier,
      PlacementStore placementStore,
      ClusterView view,
      RandomGenerator random,
      MeterRegistry registry) {
    this.server = server;
    scheduler = rpc.getScheduler();
    placements = new PlacementRecords(nodeId, placementStore, rpc, router, view);
    worker = new RelocationWorker(nodeId, scheduler, router, copier, placements, registry);
    inventory = new InventoryReconciler(nodeId, rpc, router, placements, view, random, registry);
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
    placements.registerHandler(server);
    scheduler.execute(inventory::tick);
    ticker =
        scheduler.scheduleRepeatedly(
            TICK_INTERVAL,
            () -> {
              worker.renewLeases();
              inventory.tick();
              placements.deleteObsoleteRecords();
            });
  }

  @Override
  public void close() {
    ticker.cancel();
    scheduler.dispatch(worker::close);
  }
}
