package io.homeward.extents;

import io.homeward.protocol.extents.TaskHint;
import io.homeward.protocol.extents.TaskHintResponse;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.auth.Callers;

/** The calls from shard leaders to relocation workers. */
public final class ExtentMethods {
  public static final RpcMethod<TaskHint, TaskHintResponse> HINT_TASK =
      new RpcMethod<>(
          400,
          "extents.hint_task",
          Callers.INDEX_NODES,
          TaskHint.parser(),
          TaskHintResponse.parser());

  private ExtentMethods() {}
}
