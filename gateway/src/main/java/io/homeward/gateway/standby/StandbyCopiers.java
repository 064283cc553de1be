package io.homeward.gateway.standby;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.placement.RegionSelector;
import io.homeward.gateway.read.SourceReader;
import io.homeward.gateway.upload.UploadService;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.encryption.BucketEncryption;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.IndexClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Runs this event loop's share of the copiers of the standbys in its region, and of the former
 * standbys that may still await bytes. Each standby shard has one among the gateways that are not
 * down. Two gateways may briefly disagree about that, which only copies some bytes twice.
 */
public final class StandbyCopiers {
  private record Assignment(Bucket standby, int shardId) {}

  private final GatewayContext context;
  private final IndexClient index;
  private final ExtentCatalogClient catalog;
  private final AwaitedTransfer transfer;
  private final Map<Assignment, ShardCopier> copiers = new LinkedHashMap<>();
  private int nodeCopierCount = 1;

  public StandbyCopiers(
      GatewayContext context,
      IndexClient index,
      RegionSelector regions,
      UploadService uploads,
      SourceReader sources) {
    this.context = context;
    this.index = index;
    catalog = sources.catalog();
    transfer = new AwaitedTransfer(context, index, regions, uploads, sources);
  }

  /** Starts and stops copiers. Call it periodically. */
  public void maintainCopiers(ClusterSnapshot snapshot) {
    List<Assignment> assignments = listAssignments(snapshot);
    for (Assignment assignment : List.copyOf(copiers.keySet())) {
      if (!assignments.contains(assignment)) {
        Objects.requireNonNull(copiers.remove(assignment)).cancel();
      }
    }
    for (Assignment assignment : assignments) {
      copiers.computeIfAbsent(
          assignment,
          _ ->
              ShardCopier.start(
                  context.getScheduler(),
                  index,
                  catalog,
                  transfer,
                  assignment.standby(),
                  assignment.shardId(),
                  context.linkState().standbyWindows(),
                  () -> nodeCopierCount));
    }
  }

  public void stopCopiers() {
    copiers.values().forEach(ShardCopier::cancel);
    copiers.clear();
  }

  /**
   * The result is equal before and after a promotion, and no write to it follows a failover. It
   * requires encryption, because the copy of a plaintext object may arrive after its erasure.
   */
  private static Bucket createTarget(Bucket bucket) {
    return Bucket.newBuilder()
        .setId(bucket.getId())
        .setName(bucket.getName())
        .setHomeRegion(bucket.getHomeRegion())
        .setSettings(
            BucketSettings.newBuilder()
                .setIsStandby(true)
                .setEncryption(BucketEncryption.getDefaultInstance()))
        .build();
  }

  private List<Assignment> listAssignments(ClusterSnapshot snapshot) {
    List<Bucket> buckets = Standbys.listAwaitingCopies(snapshot, context.region());
    if (buckets.isEmpty()) {
      return List.of();
    }
    List<Integer> nodeIds =
        snapshot.getActiveNodes(context.region(), Role.ROLE_GATEWAY).stream()
            .map(Node::getId)
            .filter(nodeId -> !context.health().isDown(nodeId))
            .toList();
    int nodeIndex = nodeIds.indexOf(context.nodeId());
    List<Assignment> assignments = new ArrayList<>();
    int turn = 0;
    for (Bucket bucket : buckets) {
      for (Shard shard : snapshot.getShards(context.region())) {
        // The first loop serves the small uploads, so its turn comes last.
        if (nodeIndex >= 0
            && turn % nodeIds.size() == nodeIndex
            && turn / nodeIds.size() % context.loopCount()
                == context.loopCount() - 1 - context.loopIndex()) {
          assignments.add(new Assignment(createTarget(bucket), shard.getId()));
        }
        turn++;
      }
    }
    nodeCopierCount = Math.ceilDiv(Math.max(1, turn), Math.max(1, nodeIds.size()));
    return assignments;
  }
}
