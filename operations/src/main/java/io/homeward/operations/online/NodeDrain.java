package io.homeward.operations.online;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.status.NodeReports;
import io.homeward.protocol.cluster.Node;
import io.homeward.relocation.ReplicationAdmin;
import io.homeward.relocation.ReplicationStatus.Totals;
import io.homeward.shard.client.standby.AwaitedCopies;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What still has to move off some nodes.
 *
 * @param staleNodeCount the nodes that still use a map from before the operation, and so may still
 *     write to them
 * @param awaitingBucketNames the buckets that await bytes of a lost home from them
 */
record NodeDrain(
    long extentReplicaCount,
    int indexReplicaCount,
    long staleNodeCount,
    long unreadableExtentCount,
    List<String> awaitingBucketNames) {
  /** Blocks, and fails with a 503 if a shard does not answer. */
  static Totals fetchTotals(OperationsContext context) {
    return context
        .callReplication(ReplicationAdmin::getStatus)
        .join()
        .totals()
        .orElseThrow(
            () -> new AdminException(AdminException.UNAVAILABLE, "A shard did not answer"));
  }

  static long countStaleNodes(OperationsContext context, long mapVersion) {
    return NodeReports.collect(context).states().values().stream()
        .filter(state -> state.getMapVersion() < mapVersion)
        .count();
  }

  /** Counts the replicas only after the map versions, so that none is registered in between. */
  static NodeDrain measure(OperationsContext context, List<Node> nodes, long mapVersion) {
    long staleNodeCount = countStaleNodes(context, mapVersion);
    Totals totals = fetchTotals(context);
    Set<Integer> nodeIds = nodes.stream().map(Node::getId).collect(Collectors.toSet());
    List<AwaitedCopies> awaitingRows =
        context.callReplication(admin -> admin.findRowsAwaitingNodes(nodeIds)).join();
    ClusterSnapshot snapshot = context.getSnapshot();
    return new NodeDrain(
        nodes.stream()
            .mapToLong(node -> totals.replicaCountsByNodeId().getOrDefault(node.getId(), 0L))
            .sum(),
        nodes.stream().mapToInt(node -> snapshot.getHostedGroupIds(node.getId()).size()).sum(),
        staleNodeCount,
        totals.unreadableExtentCount(),
        AwaitedCopies.listBucketNames(awaitingRows));
  }

  boolean isComplete() {
    return extentReplicaCount == 0
        && indexReplicaCount == 0
        && staleNodeCount == 0
        && awaitingBucketNames.isEmpty();
  }

  /** Returns a sentence to append to the progress message, or an empty string. */
  String describeObstacle() {
    if (!awaitingBucketNames.isEmpty()) {
      return " The buckets=%s have yet to copy bytes of a former home from there; `homeward lost-keys` lists those that cannot be read."
          .formatted(awaitingBucketNames);
    }
    return extentReplicaCount > 0 && unreadableExtentCount > 0
        ? " An extent that is unreadable through damaged or absent disks moves only once they return, or once its objects in `homeward lost-keys` are deleted."
        : "";
  }

  String describe() {
    return "%d extent replicas and %d index replicas are left to move"
        .formatted(extentReplicaCount, indexReplicaCount);
  }
}
