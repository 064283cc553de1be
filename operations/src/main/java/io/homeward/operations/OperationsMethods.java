package io.homeward.operations;

import io.homeward.protocol.operations.ForceResumeRequest;
import io.homeward.protocol.operations.ForceResumeResponse;
import io.homeward.protocol.operations.NodeStateRequest;
import io.homeward.protocol.operations.NodeStateResponse;
import io.homeward.rpc.RpcMethod;

/** The remote operations of this module. */
public final class OperationsMethods {
  public static final RpcMethod<NodeStateRequest, NodeStateResponse> GET_NODE_STATE =
      new RpcMethod<>(
          800, "operations.getNodeState", NodeStateRequest.parser(), NodeStateResponse.parser());
  public static final RpcMethod<ForceResumeRequest, ForceResumeResponse> FORCE_RESUME =
      new RpcMethod<>(
          801, "operations.forceResume", ForceResumeRequest.parser(), ForceResumeResponse.parser());

  private OperationsMethods() {}
}
