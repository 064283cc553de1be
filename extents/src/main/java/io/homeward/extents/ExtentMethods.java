package io.homeward.extents;

import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.extents.RecordPlacementResponse;
import io.homeward.protocol.extents.TaskHint;
import io.homeward.protocol.extents.TaskHintResponse;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.auth.Callers;

/** The calls to the relocation workers of storage nodes. */
public final class ExtentMethods {
  public static final RpcMethod<TaskHint, TaskHintResponse> HINT_TASK =
      new RpcMethod<>(
          400,
          "extents.hint_task",
          Callers.INDEX_NODES,
          TaskHint.parser(),
          TaskHintResponse.parser());

  /** Since feature version 3. */
  public static final RpcMethod<PlacementRecord, RecordPlacementResponse> RECORD_PLACEMENT =
      new RpcMethod<>(
          470,
          "extents.record_placement",
          Callers.STORAGE_NODES,
          PlacementRecord.parser(),
          RecordPlacementResponse.parser());

  private ExtentMethods() {}
}
