package io.homeward.storage;

import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.AppendResponse;
import io.homeward.protocol.storage.CacheReadRequest;
import io.homeward.protocol.storage.CancelReadsRequest;
import io.homeward.protocol.storage.CancelReadsResponse;
import io.homeward.protocol.storage.CheckBacklogRequest;
import io.homeward.protocol.storage.CheckBacklogResponse;
import io.homeward.protocol.storage.DeleteReplicasRequest;
import io.homeward.protocol.storage.DeleteReplicasResponse;
import io.homeward.protocol.storage.FillCacheRequest;
import io.homeward.protocol.storage.InspectReplicasRequest;
import io.homeward.protocol.storage.InspectReplicasResponse;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ListReplicasResponse;
import io.homeward.protocol.storage.PushRequest;
import io.homeward.protocol.storage.PushResponse;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.protocol.storage.ReadResponse;
import io.homeward.protocol.storage.ReconstructRequest;
import io.homeward.protocol.storage.SealRequest;
import io.homeward.protocol.storage.SealResponse;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.auth.Callers;

/** The remote operations of the storage role. */
public final class StorageMethods {
  /** The most bytes that one read may request. */
  public static final int MAX_READ_BYTES = 8 << 20;

  public static final RpcMethod<AppendRequest, AppendResponse> APPEND =
      new RpcMethod<>(
          300, "storage.append", Callers.MEMBERS, AppendRequest.parser(), AppendResponse.parser());
  public static final RpcMethod<SealRequest, SealResponse> SEAL =
      new RpcMethod<>(
          301, "storage.seal", Callers.MEMBERS, SealRequest.parser(), SealResponse.parser());
  public static final RpcMethod<ReadRequest, ReadResponse> READ =
      new RpcMethod<>(
          302, "storage.read", Callers.MEMBERS, ReadRequest.parser(), ReadResponse.parser());
  public static final RpcMethod<CacheReadRequest, ReadResponse> READ_CACHED =
      new RpcMethod<>(
          303,
          "storage.read_cached",
          Callers.MEMBERS,
          CacheReadRequest.parser(),
          ReadResponse.parser());
  public static final RpcMethod<DeleteReplicasRequest, DeleteReplicasResponse> DELETE =
      new RpcMethod<>(
          304,
          "storage.delete",
          Callers.INDEX_NODES,
          DeleteReplicasRequest.parser(),
          DeleteReplicasResponse.parser());
  public static final RpcMethod<ListReplicasRequest, ListReplicasResponse> LIST =
      new RpcMethod<>(
          305,
          "storage.list",
          Callers.MEMBERS,
          ListReplicasRequest.parser(),
          ListReplicasResponse.parser());
  public static final RpcMethod<InspectReplicasRequest, InspectReplicasResponse> INSPECT =
      new RpcMethod<>(
          306,
          "storage.inspect",
          Callers.MEMBERS,
          InspectReplicasRequest.parser(),
          InspectReplicasResponse.parser());

  public static final RpcMethod<ReconstructRequest, ReadResponse> RECONSTRUCT =
      new RpcMethod<>(
          320,
          "storage.reconstruct",
          Callers.MEMBERS,
          ReconstructRequest.parser(),
          ReadResponse.parser());

  public static final RpcMethod<CheckBacklogRequest, CheckBacklogResponse> CHECK_BACKLOG =
      new RpcMethod<>(
          330,
          "storage.check_backlog",
          Callers.MEMBERS,
          CheckBacklogRequest.parser(),
          CheckBacklogResponse.parser());

  public static final RpcMethod<CancelReadsRequest, CancelReadsResponse> CANCEL_READS =
      new RpcMethod<>(
          331,
          "storage.cancel_reads",
          Callers.MEMBERS,
          CancelReadsRequest.parser(),
          CancelReadsResponse.parser());

  public static final RpcMethod<PushRequest, PushResponse> PUSH =
      new RpcMethod<>(
          340, "storage.push", Callers.INDEX_NODES, PushRequest.parser(), PushResponse.parser());

  public static final RpcMethod<FillCacheRequest, PushResponse> FILL_CACHE =
      new RpcMethod<>(
          341,
          "storage.fill_cache",
          Callers.STORAGE_NODES,
          FillCacheRequest.parser(),
          PushResponse.parser());

  private StorageMethods() {}
}
