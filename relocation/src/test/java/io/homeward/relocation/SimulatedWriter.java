package io.homeward.relocation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.homeward.common.Futures;
import io.homeward.protocol.extents.ExtentSeal;
import io.homeward.protocol.extents.ExtentSpec;
import io.homeward.protocol.extents.UpdateExtents;
import io.homeward.protocol.storage.AppendResponse;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Layout;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.storage.ExtentStream;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Does what a gateway does with extents, one step at a time, and remembers their bytes. */
final class SimulatedWriter {
  private static final CallOptions APPEND_OPTIONS =
      new CallOptions(TrafficClass.WRITE, Duration.ofSeconds(5));

  final ExtentCatalogClient catalog;
  final long sessionId;
  boolean isAnnouncing = true;
  private final SimulatedCluster cluster;
  private final int nodeId;
  private final StorageClient storage;
  private final Map<Long, byte[]> bytesByExtentId = new HashMap<>();
  private final Map<Long, ExtentLocation> registeredLocationsByExtentId = new HashMap<>();
  private long registrationCount;

  SimulatedWriter(SimulatedCluster cluster, int nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    RpcClient rpc = cluster.getRpc(nodeId);
    storage = new StorageClient(rpc);
    catalog = new ExtentCatalogClient(cluster.createRouter(rpc), cluster.view, cluster.random);
    sessionId = await(catalog.openSession(SimulatedCluster.HOME, SessionIds.createSlot(nodeId, 0)));
    rpc.getScheduler()
        .scheduleRepeatedly(
            ExtentCatalogClient.RENEWAL_INTERVAL,
            () -> catalog.renewSession(SimulatedCluster.HOME, sessionId));
  }

  /** Returns an open extent with {@code length} random bytes on each of {@code nodeIds}. */
  long writeOpenExtent(int length, Integer... nodeIds) {
    return writeOpenExtent(Placements.REPLICATED, length, nodeIds);
  }

  /** Under a code, {@code length} is a number of whole stripes. */
  long writeOpenExtent(Layout layout, int length, Integer... nodeIds) {
    long extentId = registerExtent(layout, nodeIds);
    appendBytes(extentId, length);
    return extentId;
  }

  /** Returns an open extent without bytes. */
  long registerExtent(Layout layout, Integer... nodeIds) {
    String region = cluster.view.getSnapshot().getNode(nodeIds[0]).getRegion();
    var spec =
        ExtentSpec.newBuilder()
            .setRegion(region)
            .setLayout(layout)
            .addAllNodeIds(List.of(nodeIds))
            .build();
    ExtentLocation location =
        await(
                catalog.registerExtents(
                    SimulatedCluster.HOME, sessionId, ++registrationCount, List.of(spec)))
            .getFirst();
    long extentId = location.getExtentId();
    registeredLocationsByExtentId.put(
        extentId, isAnnouncing ? location : location.toBuilder().clearNeedsAnnouncement().build());
    return extentId;
  }

  /** Returns the extent's new length. */
  int appendBytes(long extentId, int length) {
    byte[] bytes = new byte[length];
    cluster.random.nextBytes(bytes);
    int endOffset = bytesByExtentId.merge(extentId, bytes, Bytes::concat).length;
    assertThat(
            await(
                Futures.collectAll(
                    storage.append(
                        registeredLocationsByExtentId.get(extentId),
                        endOffset - length,
                        Unpooled.wrappedBuffer(bytes),
                        APPEND_OPTIONS))))
        .extracting(AppendResponse::getStatus)
        .containsOnly(AppendStatus.APPEND_STATUS_OK);
    return endOffset;
  }

  /** Returns a sealed and settled extent. */
  long writeExtent(int length, Integer... nodeIds) {
    long extentId = writeOpenExtent(length, nodeIds);
    sealExtent(extentId, length);
    return extentId;
  }

  /** Appended bytes past {@code length} are reported as a discarded tail. */
  void sealExtent(long extentId, int length) {
    sealExtent(extentId, length, bytesByExtentId.get(extentId).length - length);
  }

  void sealExtent(long extentId, int length, int discardedTailBytes) {
    storage.seal(cluster.getRow(extentId).getLocation());
    var seal =
        ExtentSeal.newBuilder()
            .setExtentId(extentId)
            .setLength(length)
            .setDiscardedTailBytes(discardedTailBytes);
    var update =
        UpdateExtents.newBuilder()
            .setSessionId(sessionId)
            .addSeals(seal)
            .addSettledExtentIds(extentId);
    await(catalog.updateExtents(SimulatedCluster.HOME, update.build()));
  }

  void release(long extentId, long offset, long length) {
    await(catalog.releaseRanges(List.of(createFragment(extentId, offset, length))));
  }

  static Fragment createFragment(long extentId, long offset, long length) {
    return Fragment.newBuilder().setExtentId(extentId).setOffset(offset).setLength(length).build();
  }

  void assertAllReadable() {
    bytesByExtentId.forEach((extentId, bytes) -> assertReadable(nodeId, extentId, 0, bytes.length));
  }

  void assertReadable(int readerNodeId, long extentId, int offset, int length) {
    var actual = new ByteArrayOutputStream();
    try (ExtentStream stream =
        cluster
            .getStorage(readerNodeId)
            .getReader()
            .openStream(
                List.of(createFragment(extentId, offset, length)),
                List.of(),
                id -> CompletableFuture.completedFuture(cluster.getRow(id).getLocation()))) {
      while (stream.hasNext()) {
        ByteBuf chunk = await(stream.readNext());
        actual.writeBytes(ByteBufUtil.getBytes(chunk));
        chunk.release();
      }
    }
    assertThat(actual.toByteArray())
        .isEqualTo(Arrays.copyOfRange(bytesByExtentId.get(extentId), offset, offset + length));
  }

  private <T> T await(CompletableFuture<T> future) {
    return cluster.scheduler.await(future);
  }
}
