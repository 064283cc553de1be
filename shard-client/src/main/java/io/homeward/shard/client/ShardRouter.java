package io.homeward.shard.client;

import com.google.protobuf.ByteString;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.protocol.index.AwaitedPage;
import io.homeward.protocol.index.AwaitedPageRequest;
import io.homeward.protocol.index.FoundKeys;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reaches the leader of any shard. A router belongs to one scheduler, on which its futures
 * complete. It retries across leader changes, and fails after a few seconds without an answer; the
 * operation may then still take effect.
 */
public interface ShardRouter {
  /** Passes an idempotent request to the shard's {@code CatalogLeader}. */
  CompletableFuture<CatalogResponse> callCatalog(int shardId, CatalogRequest request);

  /**
   * Returns the locations of those of the shard's extents that exist, for a read. While the shard
   * has no leader they may be outdated, which gives the right bytes or a failure (I5). Of a shard
   * that is lost, or silent while another home awaits its bytes, it returns those that can be
   * found. The default asks only the leader.
   */
  default CompletableFuture<List<ExtentLocation>> locateForRead(int shardId, List<Long> extentIds) {
    var ids = ExtentIdList.newBuilder().addAllExtentIds(extentIds);
    return callCatalog(shardId, CatalogRequest.newBuilder().setLocateExtents(ids).build())
        .thenApply(CatalogResponse::getLocationsList);
  }

  /** Reads the next rows whose bytes a bucket awaits. The default suits shards without standbys. */
  default CompletableFuture<AwaitedPage> readAwaitedPage(
      int shardId, long bucketId, AwaitedPageRequest request) {
    return CompletableFuture.completedFuture(AwaitedPage.getDefaultInstance());
  }

  /**
   * Logs that the shard accepts no more writes of this session or of earlier ones of its slot.
   * Returns whether a forced resume of the shard may have lost commits of the session.
   */
  CompletableFuture<Boolean> fenceSession(int shardId, long sessionId);

  /**
   * Scans the shard's next objects for those that refer to a missing extent or a released range.
   * {@code cursor} is empty at the start.
   */
  CompletableFuture<FoundKeys> findDanglingKeys(int shardId, ByteString cursor);

  /** Returns all of the shard's owner rows for the extent, by linearizable reads. */
  CompletableFuture<List<ByteRange>> listOwnedRanges(int shardId, long extentId);

  /**
   * Like {@link #listOwnedRanges}, but adds the ranges whose release has yet to reach the catalog.
   * The default suits shards that queue no releases.
   */
  default CompletableFuture<List<ByteRange>> listUnreleasedRanges(int shardId, long extentId) {
    return listOwnedRanges(shardId, extentId);
  }
}
