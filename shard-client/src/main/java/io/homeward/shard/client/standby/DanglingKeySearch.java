package io.homeward.shard.client.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.FoundKey;
import io.homeward.shard.client.routing.IndexRouter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Searches one copy of a bucket for a row that lost commits or a forced failover have left without
 * bytes. It scans all rows of the copy's home. Call it on the router's scheduler.
 */
public record DanglingKeySearch(IndexRouter router, Bucket copy) {
  /** Describes the first such row, or a shard that does not answer. Never fails. */
  public CompletableFuture<Optional<String>> findGap() {
    return Futures.collectAll(
            router.getClusterView().getSnapshot().getShards(copy.getHomeRegion()).stream()
                .map(
                    shard ->
                        scanShard(shard.getId(), ByteString.EMPTY)
                            .exceptionally(
                                _ ->
                                    Optional.of(
                                        "shardId=%d does not answer".formatted(shard.getId()))))
                .toList())
        .thenApply(gaps -> gaps.stream().flatMap(Optional::stream).findFirst());
  }

  private CompletableFuture<Optional<String>> scanShard(int shardId, ByteString cursor) {
    return router
        .findDanglingKeys(shardId, cursor)
        .thenCompose(
            page -> {
              Optional<String> gap =
                  page.getKeysList().stream()
                      .filter(key -> key.getBucketId() == copy.getId())
                      .map(FoundKey::getKey)
                      .findFirst()
                      .map(
                          "lost commits or a forced failover have left key=%s without bytes"
                              ::formatted);
              return gap.isPresent() || page.getNextCursor().isEmpty()
                  ? completedFuture(gap)
                  : scanShard(shardId, page.getNextCursor());
            });
  }
}
