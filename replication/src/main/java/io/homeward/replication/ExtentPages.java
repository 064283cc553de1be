package io.homeward.replication;

import io.homeward.extents.ExtentRows;
import io.homeward.extents.ShardRouter;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ListExtents;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Pages through the extent rows of a shard. */
final class ExtentPages {
  private static final int PAGE_SIZE = 256;

  private ExtentPages() {}

  static CompletableFuture<Void> forEachRow(
      ShardRouter router, int shardId, ListExtents.Filter filter, Consumer<ExtentRow> consumer) {
    var done = new CompletableFuture<Void>();
    var request = ListExtents.newBuilder().setFilter(filter).setLimit(PAGE_SIZE);
    readPage(router, shardId, request, consumer, done);
    return done;
  }

  private static void readPage(
      ShardRouter router,
      int shardId,
      ListExtents.Builder request,
      Consumer<ExtentRow> consumer,
      CompletableFuture<Void> done) {
    router
        .callCatalog(shardId, CatalogRequest.newBuilder().setListExtents(request).build())
        .thenAccept(
            page -> {
              page.getRowsList().forEach(consumer);
              if (page.getHasMore()) {
                request.setStartAfterExtentId(ExtentRows.getId(page.getRowsList().getLast()));
                readPage(router, shardId, request, consumer, done);
              } else {
                done.complete(null);
              }
            })
        .exceptionally(
            failure -> {
              done.completeExceptionally(failure);
              return null;
            });
  }
}
