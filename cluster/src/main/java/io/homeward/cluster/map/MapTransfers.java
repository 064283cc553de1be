package io.homeward.cluster.map;

import io.homeward.cluster.ClusterMethods;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.MapCopyRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Fetches other nodes' copies of the map, one at a time. Runs on the client's scheduler. */
public final class MapTransfers {
  /** A transfer that times out still occupies the link, so its timeout assumes a slow one. */
  private static final long MIN_BYTES_PER_SECOND = 256 << 10;

  private final MapCopy copy;
  private final RpcClient client;
  private CompletableFuture<?> lastTransfer = CompletableFuture.completedFuture(null);
  private int announcedSizeBytes;

  public MapTransfers(MapCopy copy, RpcClient client) {
    this.copy = copy;
    this.client = client;
  }

  /** Records the size of the leader's map, which may be far larger than this node's. */
  void setAnnouncedSize(int sizeBytes) {
    announcedSizeBytes = sizeBytes;
  }

  /**
   * Waits for the running transfer and then, if {@code isNeeded} still holds, passes the copy of
   * {@code nodeId} to {@code install}. The time that the map's size needs is added to {@code
   * baseTimeout}.
   */
  CompletableFuture<Void> fetchCopy(
      int nodeId, Duration baseTimeout, BooleanSupplier isNeeded, Consumer<ClusterMap> install) {
    if (!isNeeded.getAsBoolean()) {
      return CompletableFuture.completedFuture(null);
    }
    if (!lastTransfer.isDone()) {
      return lastTransfer.thenCompose(_ -> fetchCopy(nodeId, baseTimeout, isNeeded, install));
    }
    int sizeBytes = Math.max(announcedSizeBytes, copy.getSnapshot().getMap().getSerializedSize());
    var options =
        new CallOptions(
            TrafficClass.CONTROL, baseTimeout.plusSeconds(sizeBytes / MIN_BYTES_PER_SECOND));
    CompletableFuture<Void> transfer =
        client
            .call(nodeId, ClusterMethods.GET_MAP_COPY, MapCopyRequest.getDefaultInstance(), options)
            .thenAccept(install);
    lastTransfer = transfer.exceptionally(_ -> null);
    return transfer;
  }
}
