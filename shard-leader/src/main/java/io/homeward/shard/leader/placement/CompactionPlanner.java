package io.homeward.shard.leader.placement;

import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.TaskKind;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.WritePurpose;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.leader.catalog.NodeStates;
import io.homeward.storage.HeadroomShare;
import io.homeward.storage.Placements;
import java.util.List;
import java.util.Optional;

/**
 * Plans the rewrite of a home extent so that it fits in the {@link HeadroomShare} of each target.
 */
public final class CompactionPlanner {
  private final PlacementPolicy policy;
  private final NodeStates nodes;
  private final HeadroomWindow window;

  CompactionPlanner(PlacementPolicy policy, NodeStates nodes, HeadroomWindow window) {
    this.window = window;
    this.policy = policy;
    this.nodes = nodes;
  }

  /** Returns the share that {@code nodeId} grants to its replica of {@code lease}. */
  public static HeadroomShare getShare(ExtentRow row, TaskLease lease, int nodeId) {
    boolean isReplacement =
        lease.getKind() == TaskKind.TASK_KIND_REWRITE
            && Placements.getReplicaLength(lease.getLayout(), getRewrittenBytes(row))
                <= ExtentRows.getReplicaLength(row)
            && listHolderNodeIds(row).contains(nodeId);
    return HeadroomShare.of(lease.getPurpose(), isReplacement);
  }

  /** Completes {@code template}, or returns no lease if too few nodes have room now. */
  Optional<TaskLease> planLease(ExtentRow row, TaskLease template) {
    Optional<TaskLease> lease = planOnWorkingNodes(row, template);
    if (lease.isEmpty() || listFullTargets(row, lease.get()).isEmpty()) {
      return lease;
    }
    if (!window.isOpen()) {
      return Optional.empty();
    }
    if (window.isRecovering()) {
      lease = planReplacement(row, template);
    }
    lease.ifPresent(_ -> window.recordAttempt(row));
    return lease;
  }

  /**
   * Plans a lease that leaves every full target with more space. Other leases may never fit, and
   * would keep those that do from running, since the under-replicated extents have priority.
   */
  private Optional<TaskLease> planReplacement(ExtentRow row, TaskLease template) {
    List<Integer> holderNodeIds = listHolderNodeIds(row);
    long replicaLength = ExtentRows.getReplicaLength(row);
    List<Node> candidates =
        nodes.listWorkingNodes(template.getTargetRegion()).stream()
            .filter(
                node ->
                    holderNodeIds.contains(node.getId())
                        || policy.hasRoom(node.getId(), replicaLength))
            .filter(node -> !policy.hasJustFailed(node.getId(), HeadroomShare.OVERCOMMITTED))
            .toList();
    return planOnNodes(row, template, candidates)
        .filter(
            lease ->
                listFullTargets(row, lease).stream()
                    .allMatch(id -> getShare(row, lease, id) == HeadroomShare.OVERCOMMITTED));
  }

  private List<Integer> listFullTargets(ExtentRow row, TaskLease lease) {
    long replicaLength = Placements.getReplicaLength(lease.getLayout(), getRewrittenBytes(row));
    return lease.getTargetsList().stream()
        .map(Replica::getNodeId)
        .filter(id -> !policy.hasRoom(id, replicaLength))
        .toList();
  }

  /**
   * First includes the nodes that have only failed writes with a smaller share, as full ones do.
   */
  private Optional<TaskLease> planOnWorkingNodes(ExtentRow row, TaskLease template) {
    String region = template.getTargetRegion();
    List<Integer> holderNodeIds = listHolderNodeIds(row);
    List<Node> candidates =
        nodes.listWorkingNodes(region).stream()
            .filter(
                node ->
                    !policy.hasJustFailed(
                        node.getId(),
                        HeadroomShare.of(
                            WritePurpose.WRITE_PURPOSE_COMPACTION,
                            holderNodeIds.contains(node.getId()))))
            .toList();
    return planOnNodes(row, template, candidates)
        .filter(
            lease ->
                lease.getTargetsList().stream()
                    .map(Replica::getNodeId)
                    .noneMatch(id -> policy.hasJustFailed(id, getShare(row, lease, id))))
        .or(() -> planOnNodes(row, template, policy.listCandidates(region, 0)));
  }

  private Optional<TaskLease> planOnNodes(
      ExtentRow row, TaskLease template, List<Node> candidates) {
    long bytes = getRewrittenBytes(row);
    Layout layout = policy.chooseLayout(bytes, policy.countUsableNodes(candidates));
    if (Placements.isCoded(ExtentRows.getPlacement(row).getLayout())
        && !policy.hasRoom(candidates, layout, bytes)) {
      // Three copies of a small remainder may take more space than the whole extent did.
      layout = policy.chooseCode(bytes, policy.countUsableNodes(candidates));
    }
    int replicaCount = PlacementPolicy.getReplicaCount(layout);
    if (candidates.size() < replicaCount) {
      return Optional.empty();
    }
    List<Integer> nodeIds =
        policy.chooseCompactionNodes(
            candidates, layout, bytes, listHolderNodeIds(row), template.getWorkerNodeId());
    return Optional.of(
        template.toBuilder()
            .setKind(TaskKind.TASK_KIND_REWRITE)
            .setPurpose(
                addsBytes(row, layout)
                    ? WritePurpose.WRITE_PURPOSE_HOME_REPAIR
                    : WritePurpose.WRITE_PURPOSE_COMPACTION)
            .setLayout(layout)
            .addAllTargets(PlacementPolicy.createTargets(layout, nodeIds))
            .build());
  }

  /** Returns whether {@code layout} would take more space than the intact replicas. */
  private boolean addsBytes(ExtentRow row, Layout layout) {
    long intactCount =
        ExtentRows.getPlacement(row).getReplicasList().stream()
            .filter(replica -> nodes.isIntact(row, replica))
            .count();
    return PlacementPolicy.getReplicaCount(layout)
            * Placements.getReplicaLength(layout, getRewrittenBytes(row))
        > intactCount * ExtentRows.getReplicaLength(row);
  }

  private static long getRewrittenBytes(ExtentRow row) {
    return ExtentRows.getLiveBytes(row) - row.getLostBytes();
  }

  /** A damaged replica may be missing, and then frees nothing on its node. */
  private static List<Integer> listHolderNodeIds(ExtentRow row) {
    return ExtentRows.getPlacement(row).getReplicasList().stream()
        .filter(replica -> !ExtentRows.isDamaged(row, replica))
        .map(Replica::getNodeId)
        .toList();
  }
}
