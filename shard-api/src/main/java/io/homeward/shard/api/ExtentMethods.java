package io.homeward.shard.api;

import io.homeward.protocol.erasure.EraseReplicasRequest;
import io.homeward.protocol.erasure.EraseReplicasResponse;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CreateInterimReplicaRequest;
import io.homeward.protocol.extents.CreateInterimReplicaResponse;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.extents.PlacementRecordList;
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

  public static final RpcMethod<PlacementRecord, RecordPlacementResponse> RECORD_PLACEMENT =
      new RpcMethod<>(
          470,
          "extents.record_placement",
          Callers.STORAGE_NODES,
          PlacementRecord.parser(),
          RecordPlacementResponse.parser());

  /** Answers with the receiver's records that differ afterwards. */
  public static final RpcMethod<PlacementRecordList, PlacementRecordList> EXCHANGE_PLACEMENTS =
      new RpcMethod<>(
          471,
          "extents.exchange_placements",
          Callers.STORAGE_NODES,
          PlacementRecordList.parser(),
          PlacementRecordList.parser());

  public static final RpcMethod<CreateInterimReplicaRequest, CreateInterimReplicaResponse>
      CREATE_INTERIM_REPLICA =
          new RpcMethod<>(
              472,
              "extents.create_interim_replica",
              Callers.STORAGE_NODES,
              CreateInterimReplicaRequest.parser(),
              CreateInterimReplicaResponse.parser());

  /** From feature version 4. */
  public static final RpcMethod<EraseReplicasRequest, EraseReplicasResponse> ERASE_REPLICAS =
      new RpcMethod<>(
          131,
          "extents.eraseReplicas",
          Callers.INDEX_NODES,
          EraseReplicasRequest.parser(),
          EraseReplicasResponse.parser());

  /**
   * Returns the locations that the node knows for these pending extents. Since feature version 4.
   */
  public static final RpcMethod<ExtentIdList, CatalogResponse> FIND_PENDING_LOCATIONS =
      new RpcMethod<>(
          110,
          "extents.find_pending_locations",
          Callers.MEMBERS,
          ExtentIdList.parser(),
          CatalogResponse.parser());

  private ExtentMethods() {}
}
