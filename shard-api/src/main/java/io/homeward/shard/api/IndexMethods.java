package io.homeward.shard.api;

import io.homeward.protocol.erasure.EraseIndexFilesRequest;
import io.homeward.protocol.erasure.EraseIndexFilesResponse;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.protocol.index.GetLeadersRequest;
import io.homeward.protocol.index.GetLeadersResponse;
import io.homeward.protocol.index.GetWitnessedCommitsRequest;
import io.homeward.protocol.index.ShardCommit;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.protocol.index.VerifyCommitResponse;
import io.homeward.protocol.index.WitnessedCommits;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.auth.Callers;

/** The remote operations of an index node. */
public final class IndexMethods {
  public static final RpcMethod<ShardRequest, ShardResponse> CALL_SHARD =
      new RpcMethod<>(
          500,
          "index.callShard",
          ShardCallers::permitsCall,
          ShardRequest.parser(),
          ShardResponse.parser());

  public static final RpcMethod<GetLeadersRequest, GetLeadersResponse> GET_LEADERS =
      new RpcMethod<>(
          501,
          "index.getLeaders",
          Callers.MEMBERS,
          GetLeadersRequest.parser(),
          GetLeadersResponse.parser());

  /**
   * Returns the locations that the node's own replicas have for these extents, which may be
   * outdated. It needs no leader. From feature version 4.
   */
  public static final RpcMethod<ExtentIdList, CatalogResponse> FIND_LOCATIONS =
      new RpcMethod<>(
          505,
          "index.findLocations",
          Callers.MEMBERS,
          ExtentIdList.parser(),
          CatalogResponse.parser());

  /** From feature version 4. */
  public static final RpcMethod<EraseIndexFilesRequest, EraseIndexFilesResponse> ERASE_FILES =
      new RpcMethod<>(
          130,
          "index.eraseFiles",
          Callers.INDEX_NODES,
          EraseIndexFilesRequest.parser(),
          EraseIndexFilesResponse.parser());

  /** Every node serves this one. */
  public static final RpcMethod<GetWitnessedCommitsRequest, WitnessedCommits>
      GET_WITNESSED_COMMITS =
          new RpcMethod<>(
              510,
              "index.getWitnessedCommits",
              Callers.INDEX_NODES,
              GetWitnessedCommitsRequest.parser(),
              WitnessedCommits.parser());

  /** Only the shard's leader answers. */
  public static final RpcMethod<ShardCommit, VerifyCommitResponse> VERIFY_COMMIT =
      new RpcMethod<>(
          511,
          "index.verifyCommit",
          Callers.MEMBERS,
          ShardCommit.parser(),
          VerifyCommitResponse.parser());

  private IndexMethods() {}
}
