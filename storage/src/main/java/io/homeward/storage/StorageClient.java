package io.homeward.storage;

import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.AppendResponse;
import io.homeward.protocol.storage.DeleteReplicasRequest;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.InspectReplicasRequest;
import io.homeward.protocol.storage.InspectReplicasResponse;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ListReplicasResponse;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.protocol.storage.SealRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.storage.coding.StripeEncoder;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Appends to, lists and deletes replicas. It has no state and never retries. Futures complete on
 * the scheduler of the {@link RpcClient}, and fail with an {@code RpcException}.
 */
public final class StorageClient {
  /** From this fill ratio, a node keeps its remaining space for the appends of small uploads. */
  public static final float MAX_LARGE_UPLOAD_FILL_RATIO = 0.96f;

  private static final CallOptions CONTROL_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(10));
  private static final CallOptions VERIFY_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofMinutes(5));

  private final RpcClient rpc;

  public StorageClient(RpcClient rpc) {
    this.rpc = rpc;
  }

  /**
   * Sends {@code data} to every replica of an open extent, and takes ownership of it.
   *
   * <p>The append at offset 0 creates the replicas. The next one starts at {@code offset +
   * Placements.getPaddedLength(layout, length)}: a coded layout pads with zeros to whole stripes,
   * and the writer releases that padding. Appends may be pipelined, but those of one extent must
   * use one traffic class, so that they arrive in order. After any outcome but {@code OK} the
   * replica may refuse all later appends, so the writer seals the extent.
   *
   * @return one outcome per replica, in the placement's order. {@code OK} means that these bytes
   *     and all before them are synced on that replica.
   */
  public List<CompletableFuture<AppendResponse>> append(
      ExtentLocation extent, long offset, ByteBuf data, CallOptions options) {
    Layout layout = extent.getPlacement().getLayout();
    List<ByteBuf> payloads = StripeEncoder.encode(layout, data);
    List<CompletableFuture<AppendResponse>> outcomes = new ArrayList<>();
    for (Replica replica : extent.getPlacement().getReplicasList()) {
      AppendRequest.Builder request =
          AppendRequest.newBuilder()
              .setExtentId(extent.getExtentId())
              .setReplicaId(replica.getReplicaId())
              .setOffset(Placements.getReplicaLength(layout, offset))
              .setIsSmall(options.trafficClass() == TrafficClass.SMALL_WRITE);
      if (offset == 0 && extent.getNeedsAnnouncement()) {
        request.setLocation(extent.toBuilder().clearNeedsAnnouncement());
      }
      ByteBuf payload = payloads.get(replica.getCodeIndex()).retainedDuplicate();
      outcomes.add(appendToReplica(replica.getNodeId(), request.build(), payload, options));
    }
    payloads.forEach(ByteBuf::release);
    return outcomes;
  }

  /** Sends one append in the replica's own offsets, and takes ownership of {@code payload}. */
  public CompletableFuture<AppendResponse> appendToReplica(
      int nodeId, AppendRequest request, ByteBuf payload, CallOptions options) {
    return rpc.callWithPayload(
            nodeId, StorageMethods.APPEND, new Envelope<>(request, payload), options)
        .thenApply(Envelope::message);
  }

  /**
   * Tells the replicas that no append follows, so that they close their files. Nothing depends on
   * its arrival: a node also closes a replica that has been idle for a minute.
   */
  public void seal(ExtentLocation extent) {
    for (Replica replica : extent.getPlacement().getReplicasList()) {
      ReplicaKey key = Placements.createKey(extent.getExtentId(), replica.getReplicaId());
      rpc.call(
          replica.getNodeId(),
          StorageMethods.SEAL,
          SealRequest.newBuilder().setKey(key).build(),
          CONTROL_OPTIONS);
    }
  }

  /** Deletes replicas whose ids the index has retired. Absent ones are ignored. */
  public CompletableFuture<Void> deleteReplicas(int nodeId, List<ReplicaKey> keys) {
    var request = DeleteReplicasRequest.newBuilder().addAllKeys(keys).build();
    return rpc.call(nodeId, StorageMethods.DELETE, request, CONTROL_OPTIONS).thenApply(_ -> null);
  }

  /** Returns one page of a node's inventory. */
  public CompletableFuture<ListReplicasResponse> listReplicas(
      int nodeId, ListReplicasRequest request) {
    return rpc.call(nodeId, StorageMethods.LIST, request, CONTROL_OPTIONS);
  }

  /** Returns those of {@code keys} that the node holds; {@code verify} checks every block first. */
  public CompletableFuture<List<ReplicaInfo>> inspectReplicas(
      int nodeId, List<ReplicaKey> keys, boolean verify) {
    var request = InspectReplicasRequest.newBuilder().addAllKeys(keys).setVerify(verify).build();
    return rpc.call(
            nodeId, StorageMethods.INSPECT, request, verify ? VERIFY_OPTIONS : CONTROL_OPTIONS)
        .thenApply(InspectReplicasResponse::getReplicasList);
  }
}
