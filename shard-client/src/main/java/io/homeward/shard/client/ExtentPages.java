package io.homeward.shard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ListExtents;
import io.homeward.shard.api.ExtentRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Pages through the extent rows of a shard. */
public final class ExtentPages {
  private static final int PAGE_SIZE = 256;

  private ExtentPages() {}

  public static CompletableFuture<Void> forEachRow(
      ShardRouter router, int shardId, ListExtents.Filter filter, Consumer<ExtentRow> consumer) {
    return forEachPage(
        router,
        shardId,
        ListExtents.newBuilder().setFilter(filter),
        rows -> {
          rows.forEach(consumer);
          return completedFuture(null);
        });
  }

  /** Passes each page to {@code handler}, and waits for it before the next page. */
  public static CompletableFuture<Void> forEachPage(
      ShardRouter router,
      int shardId,
      ListExtents.Builder request,
      Function<List<ExtentRow>, CompletableFuture<Void>> handler) {
    var done = new CompletableFuture<Void>();
    readPage(router, shardId, request.setLimit(PAGE_SIZE), handler, done);
    return done;
  }

  private static void readPage(
      ShardRouter router,
      int shardId,
      ListExtents.Builder request,
      Function<List<ExtentRow>, CompletableFuture<Void>> handler,
      CompletableFuture<Void> done) {
    router
        .callCatalog(shardId, CatalogRequest.newBuilder().setListExtents(request).build())
        .thenCompose(page -> handler.apply(page.getRowsList()).thenApply(_ -> page))
        .thenAccept(
            page -> {
              if (page.getHasMore()) {
                request.setStartAfterExtentId(ExtentRows.getId(page.getRowsList().getLast()));
                readPage(router, shardId, request, handler, done);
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
