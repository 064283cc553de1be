package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.HOME;
import static io.homeward.relocation.SimulatedCluster.NEARBY;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.extents.ExtentSeal;
import io.homeward.protocol.extents.ExtentSpec;
import io.homeward.protocol.extents.OpenExtentReport;
import io.homeward.protocol.extents.UpdateExtents;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A gateway's thread, as the catalog sees it: it registers, fills, reports and seals extents. */
final class BurstWriter {
  static final Duration STEP_INTERVAL = Duration.ofMillis(500);

  private static final long MAX_EXTENT_BYTES = 128 << 20;
  private static final int SPARE_EXTENT_COUNT = 2;

  private final BurstCluster cluster;
  private final int nodeId;
  private final Scheduler scheduler;
  private final ExtentCatalogClient catalog;
  private final long sessionId;

  /** The first one is being written. */
  private final Queue<ExtentLocation> extents = new ArrayDeque<>();

  private CompletableFuture<?> registration = CompletableFuture.completedFuture(null);
  private long registrationCount;
  private long length;

  BurstWriter(BurstCluster cluster, int nodeId, int writerIndex) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    BurstCluster.NodeProcess process = cluster.processes.get(nodeId);
    scheduler = process.scheduler();
    catalog =
        new ExtentCatalogClient(cluster.createRouter(process.rpc()), cluster.view, cluster.random);
    sessionId =
        cluster.scheduler.await(
            catalog.openSession(HOME, SessionIds.createSlot(nodeId, writerIndex)));
    scheduler.scheduleRepeatedly(
        ExtentCatalogClient.RENEWAL_INTERVAL, () -> catalog.renewSession(HOME, sessionId));
    registerExtents();
  }

  boolean isRunning() {
    return cluster.processes.containsKey(nodeId);
  }

  /** Returns how many of one step's {@code byteCount} bytes have found an extent. */
  long writeBytes(long byteCount) {
    while (!extents.isEmpty() && (length >= MAX_EXTENT_BYTES || !hasAllNodes(extents.element()))) {
      sealExtent();
    }
    registerExtents();
    ExtentLocation extent = extents.peek();
    if (extent == null) {
      return 0;
    }
    for (Replica replica : extent.getPlacement().getReplicasList()) {
      cluster
          .processes
          .get(replica.getNodeId())
          .store()
          .addBytes(Placements.createKey(extent.getExtentId(), replica.getReplicaId()), byteCount);
    }
    length += byteCount;
    cluster.ownedBytesByExtentId.put(extent.getExtentId(), length);
    if (length > byteCount) {
      var report =
          OpenExtentReport.newBuilder()
              .setExtentId(extent.getExtentId())
              .setLength(length)
              .setBytesPerSecond(byteCount * 1000 / STEP_INTERVAL.toMillis());
      catalog.reportOpenExtents(List.of(report.build()));
    }
    return byteCount;
  }

  void sealAllExtents() {
    registration.thenRun(
        () -> {
          while (!extents.isEmpty()) {
            sealExtent();
          }
        });
  }

  private boolean hasAllNodes(ExtentLocation extent) {
    return extent.getPlacement().getReplicasList().stream()
        .allMatch(replica -> cluster.processes.containsKey(replica.getNodeId()));
  }

  private void sealExtent() {
    long extentId = extents.remove().getExtentId();
    UpdateExtents update =
        UpdateExtents.newBuilder()
            .setSessionId(sessionId)
            .addSeals(ExtentSeal.newBuilder().setExtentId(extentId).setLength(length))
            .addSettledExtentIds(extentId)
            .build();
    length = 0;
    callUntilAnswered(() -> catalog.updateExtents(HOME, update))
        .thenRun(() -> cluster.ownedBytesByExtentId.remove(extentId));
  }

  private void registerExtents() {
    if (!registration.isDone() || extents.size() > SPARE_EXTENT_COUNT) {
      return;
    }
    List<ExtentSpec> specs = new ArrayList<>();
    while (extents.size() + specs.size() <= SPARE_EXTENT_COUNT) {
      List<Integer> peerIds = new ArrayList<>(cluster.listRunningNodeIds(NEARBY));
      peerIds.removeIf(id -> id == nodeId);
      Collections.shuffle(peerIds, cluster.random);
      specs.add(
          ExtentSpec.newBuilder()
              .setRegion(NEARBY)
              .setLayout(Placements.REPLICATED)
              .addNodeIds(nodeId)
              .addAllNodeIds(peerIds.subList(0, 2))
              .build());
    }
    long sequence = ++registrationCount;
    registration =
        callUntilAnswered(() -> catalog.registerExtents(HOME, sessionId, sequence, specs))
            .thenAccept(extents::addAll);
  }

  private <T> CompletableFuture<T> callUntilAnswered(Supplier<CompletableFuture<T>> call) {
    return call.get()
        .exceptionallyCompose(
            _ -> Futures.sleep(scheduler, STEP_INTERVAL).thenCompose(_ -> callUntilAnswered(call)));
  }
}
