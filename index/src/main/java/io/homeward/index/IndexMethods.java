package io.homeward.index;

import io.homeward.protocol.index.GetLeadersRequest;
import io.homeward.protocol.index.GetLeadersResponse;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.rpc.RpcMethod;

/** The remote operations of an index node. */
public final class IndexMethods {
  public static final RpcMethod<ShardRequest, ShardResponse> CALL_SHARD =
      new RpcMethod<>(500, "index.callShard", ShardRequest.parser(), ShardResponse.parser());

  public static final RpcMethod<GetLeadersRequest, GetLeadersResponse> GET_LEADERS =
      new RpcMethod<>(
          501, "index.getLeaders", GetLeadersRequest.parser(), GetLeadersResponse.parser());

  private IndexMethods() {}
}
