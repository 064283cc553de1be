package io.homeward.shard.leader.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.common.Cancellable;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.PartPage;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.ExtentTails;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.leader.write.PartFragments;
import io.homeward.shard.state.ShardQueries;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Serves ListParts. It omits the parts whose bytes are lost, so that clients send them again. */
public final class PartLister {
  /** While an extent's shard does not answer, its parts are listed; a completion checks them. */
  private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(1);

  private record Page(QueryResult result, PartFragments fragments) {}

  private final ShardLoop loop;
  private final ReplicatedGroup<Command, CommandResult> group;

  public PartLister(ShardLoop loop, ReplicatedGroup<Command, CommandResult> group) {
    this.loop = loop;
    this.group = group;
  }

  public CompletableFuture<QueryResult> listParts(Query query) {
    return group
        .readInBackground(ReadSize.MANY_ROWS, store -> readPage(store, query))
        .thenCompose(
            page ->
                findLostBytes(page)
                    .thenCompose(lostBytes -> omitLostParts(query, page, lostBytes)));
  }

  private static Page readPage(KeyValueReader store, Query query) {
    QueryResult result = ShardQueries.runQuery(store, query);
    List<Integer> partNumbers =
        result.getParts().getPartsList().stream().map(PartInfo::getPartNumber).toList();
    return new Page(
        result, PartFragments.read(store, query.getListParts().getUploadId(), partNumbers));
  }

  private CompletableFuture<ExtentTails> findLostBytes(Page page) {
    List<Long> extentIds =
        page.fragments().listFragments().stream().map(Fragment::getExtentId).toList();
    CompletableFuture<ExtentTails> lostBytes =
        loop.createCatalogClient().findLostBytes(extentIds).exceptionally(_ -> ExtentTails.NONE);
    Cancellable timer =
        loop.router()
            .getScheduler()
            .schedule(CATALOG_TIMEOUT, () -> lostBytes.complete(ExtentTails.NONE));
    return lostBytes.whenComplete((_, _) -> timer.cancel());
  }

  private CompletableFuture<QueryResult> omitLostParts(
      Query query, Page page, ExtentTails lostBytes) {
    Set<Integer> lostNumbers = Set.copyOf(page.fragments().listPartNumbersIn(lostBytes));
    if (lostNumbers.isEmpty()) {
      return completedFuture(page.result());
    }
    PartPage parts = page.result().getParts();
    List<PartInfo> keptParts =
        parts.getPartsList().stream()
            .filter(part -> !lostNumbers.contains(part.getPartNumber()))
            .toList();
    if (keptParts.isEmpty() && parts.getTruncated()) {
      // A client continues after the last part of a page, so a truncated page needs one.
      Query.Builder next = query.toBuilder();
      next.getListPartsBuilder()
          .setPartNumberMarker(parts.getPartsList().getLast().getPartNumber());
      return listParts(next.build());
    }
    return completedFuture(
        page.result().toBuilder()
            .setParts(parts.toBuilder().clearParts().addAllParts(keptParts))
            .build());
  }
}
