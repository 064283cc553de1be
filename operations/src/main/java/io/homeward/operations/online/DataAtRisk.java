package io.homeward.operations.online;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.operations.LostKeyFinder;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.AdminMessages.LostKeyPage;
import io.homeward.operations.api.AdminMessages.LostRemoval;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Node;
import io.homeward.shard.api.ExtentTails;
import io.homeward.shard.client.standby.AwaitedCopies;
import io.homeward.shard.client.standby.ByteGapFinder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The bytes that only {@code nodes} are known to hold. Its calls block. */
record DataAtRisk(OperationsContext context, List<Node> nodes) {
  LostKeyPage listKeys(String cursor) {
    return new LostKeyFinder(context).listKeysAtRisk(getNodeIds(), cursor);
  }

  /** Throws if the removal may lose bytes and the operator has not accepted that. */
  void checkConsent(LostRemoval removal) {
    if (!removal.acceptDataLoss()) {
      int extentCount = fetchBytes().getExtentIds().size();
      checkArgument(
          extentCount == 0,
          "No running node has the bytes of %s extents of %s. Their objects and uploaded parts may be lost even if it returns; start the nodes that are down, or confirm with --accept-data-loss",
          extentCount,
          removal.name());
      List<AwaitedCopies> rows =
          context.callReplication(admin -> admin.findAwaitedRowsAtRisk(getNodeIds())).join();
      checkArgument(
          rows.isEmpty(),
          "No running node has the bytes that buckets=%s await from %s. Their objects may be lost even if it returns; start the nodes that are down, or confirm with --accept-data-loss",
          AwaitedCopies.listBucketNames(rows),
          removal.name());
    }
  }

  /**
   * Returns a sentence for each bucket that has one copy in {@code region}, and is not known to
   * have all its bytes in the other.
   */
  String describeRemainingCopies(String region) {
    List<CompletableFuture<String>> sentences = new ArrayList<>();
    for (Bucket bucket : context.getSnapshot().getBuckets()) {
      List<Bucket> remaining =
          Standbys.streamCopies(bucket)
              .filter(copy -> !copy.getHomeRegion().equals(region))
              .toList();
      if (Standbys.hasStandby(bucket) && remaining.size() == 1) {
        Bucket copy = remaining.getFirst();
        sentences.add(
            context
                .startCall(() -> new ByteGapFinder(context.router()).findGaps(copy))
                .thenApply(
                    gaps ->
                        gaps.isEmpty()
                            ? ""
                            : " The copy of bucket=%s in region=%s may need the one in %s: %s."
                                .formatted(
                                    copy.getName(),
                                    copy.getHomeRegion(),
                                    region,
                                    gaps.describe())));
      }
    }
    return String.join("", Futures.collectAll(sentences).join());
  }

  private ExtentTails fetchBytes() {
    return context.callReplication(admin -> admin.findBytesAtRisk(getNodeIds())).join();
  }

  private Set<Integer> getNodeIds() {
    return nodes.stream().map(Node::getId).collect(Collectors.toSet());
  }
}
