package io.homeward.relocation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.index.FoundKeys;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import io.homeward.shard.client.ShardRouter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/**
 * Reaches the {@link SimulatedShard}s, which all run on one process and have no object rows.
 *
 * @param ownedRanges stands in for the owner rows, by shard id and extent id
 */
record SimulatedRouter(
    RpcClient rpc,
    BooleanSupplier isFencingPossible,
    BiFunction<Integer, Long, List<ByteRange>> ownedRanges)
    implements ShardRouter {
  static final int INDEX_NODE_ID = 100;

  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));

  static RpcMethod<CatalogRequest, CatalogResponse> createMethod(int shardId) {
    return new RpcMethod<>(
        900 + shardId,
        "test.catalog",
        Callers.MEMBERS,
        CatalogRequest.parser(),
        CatalogResponse.parser());
  }

  @Override
  public CompletableFuture<CatalogResponse> callCatalog(int shardId, CatalogRequest request) {
    return rpc.call(INDEX_NODE_ID, createMethod(shardId), request, OPTIONS);
  }

  @Override
  public CompletableFuture<FoundKeys> findDanglingKeys(int shardId, ByteString cursor) {
    return completedFuture(FoundKeys.getDefaultInstance());
  }

  @Override
  public CompletableFuture<Boolean> fenceSession(int shardId, long sessionId) {
    return isFencingPossible.getAsBoolean()
        ? completedFuture(false)
        : failedFuture(new IllegalStateException("The shard is unavailable"));
  }

  @Override
  public CompletableFuture<List<ByteRange>> listOwnedRanges(int shardId, long extentId) {
    return completedFuture(ownedRanges.apply(shardId, extentId));
  }

  @Override
  public CompletableFuture<List<ByteRange>> listUnreleasedRanges(int shardId, long extentId) {
    return isFencingPossible.getAsBoolean()
        ? listOwnedRanges(shardId, extentId)
        : failedFuture(new IllegalStateException("The shard is unavailable"));
  }
}
