package io.homeward.operations;

import io.homeward.protocol.erasure.ClearMemoryCachesRequest;
import io.homeward.protocol.erasure.ClearMemoryCachesResponse;
import io.homeward.protocol.operations.CheckIndexFilesRequest;
import io.homeward.protocol.operations.CheckIndexFilesResponse;
import io.homeward.protocol.operations.ForceResumeRequest;
import io.homeward.protocol.operations.ForceResumeResponse;
import io.homeward.protocol.operations.NodeStateRequest;
import io.homeward.protocol.operations.NodeStateResponse;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.auth.Callers;

/** The remote operations of this module. */
public final class OperationsMethods {
  public static final RpcMethod<NodeStateRequest, NodeStateResponse> GET_NODE_STATE =
      new RpcMethod<>(
          800,
          "operations.getNodeState",
          Callers.MEMBERS,
          NodeStateRequest.parser(),
          NodeStateResponse.parser());
  public static final RpcMethod<ForceResumeRequest, ForceResumeResponse> FORCE_RESUME =
      new RpcMethod<>(
          801,
          "operations.forceResume",
          Callers.INDEX_NODES,
          ForceResumeRequest.parser(),
          ForceResumeResponse.parser());

  /** Ends a witness's report that a shard has lost commits. */
  public static final RpcMethod<ForceResumeRequest, ForceResumeResponse> ACCEPT_LOSS =
      new RpcMethod<>(
          802,
          "operations.acceptLoss",
          Callers.INDEX_NODES,
          ForceResumeRequest.parser(),
          ForceResumeResponse.parser());

  public static final RpcMethod<CheckIndexFilesRequest, CheckIndexFilesResponse> CHECK_INDEX_FILES =
      new RpcMethod<>(
          820,
          "operations.checkIndexFiles",
          Callers.MEMBERS,
          CheckIndexFilesRequest.parser(),
          CheckIndexFilesResponse.parser());

  /** Since feature version 4. */
  public static final RpcMethod<ClearMemoryCachesRequest, ClearMemoryCachesResponse>
      CLEAR_MEMORY_CACHES =
          new RpcMethod<>(
              260,
              "operations.clearMemoryCaches",
              Callers.INDEX_NODES,
              ClearMemoryCachesRequest.parser(),
              ClearMemoryCachesResponse.parser());

  private OperationsMethods() {}
}
