package io.homeward.shard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.shard.api.ExtentRows;
import io.homeward.storage.Placements;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Determines the length of an extent from the index alone. */
public final class ExtentLengths {
  private ExtentLengths() {}

  /** An open extent ends with its last committed range. Most have none. */
  public static CompletableFuture<Long> fetchEndOffset(
      ShardRouter router, ClusterSnapshot snapshot, Shard shard, ExtentRow row) {
    if (row.getSealed()) {
      return completedFuture(row.getLength());
    }
    return Futures.collectAll(
            snapshot.getShards(shard.getHomeRegion()).stream()
                .map(owner -> router.listOwnedRanges(owner.getId(), ExtentRows.getId(row)))
                .toList())
        .thenApply(
            rangesByShard ->
                rangesByShard.stream()
                    .flatMap(List::stream)
                    .mapToLong(Placements::getEndOffset)
                    .max()
                    .orElse(0));
  }
}
