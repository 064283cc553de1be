package io.homeward.shard.leader.placement;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FailureDomains;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.TaskKind;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.WritePurpose;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.ReplicaSpread;
import io.homeward.shard.api.TaskPriority;
import io.homeward.shard.leader.catalog.CatalogLog;
import io.homeward.shard.leader.catalog.NodeStates;
import io.homeward.shard.leader.catalog.OpenExtentReports;
import io.homeward.shard.leader.task.Task;
import io.homeward.shard.leader.task.Task.Action;
import io.homeward.storage.Placements;
import java.util.List;
import java.util.Optional;

/** Turns a task into a lease: chooses the layout and the targets, for one worker. */
public final class LeasePlanner {
  /** With the default settings, a busy extent stays open for this long. */
  private static final int EXPECTED_STREAM_SECONDS = 30;

  private static final long MAX_EXPECTED_STREAM_BYTES = 128 << 20;

  private final PlacementPolicy policy;
  private final NodeStates nodes;
  private final CompactionPlanner compactions;
  private final CatalogLog log;
  private final OpenExtentReports reports;

  public LeasePlanner(
      PlacementPolicy policy, NodeStates nodes, CatalogLog log, OpenExtentReports reports) {
    this.reports = reports;
    this.log = log;
    this.policy = policy;
    this.nodes = nodes;
    compactions = new CompactionPlanner(policy, nodes, policy.createHeadroomWindow(log));
  }

  /** Returns whether the extent's region has a node for each of {@code replaced}. */
  public boolean canReplace(ExtentRow row, List<Replica> replaced, boolean mayUseHeadroom) {
    return listSubstitutes(row, replaced, mayUseHeadroom).size() >= replaced.size();
  }

  /** Returns whether {@code replaced} can move without concentrating the home extent further. */
  public boolean canMove(ExtentRow row, List<Replica> replaced) {
    int excessCount = getSpread(row).listExcessReplicas().size();
    return findSpreadAfterMove(row, replaced)
        .filter(
            spread ->
                spread.listExcessReplicas().size() <= excessCount
                    || !spread.isConcentrated(ExtentRows.getRegion(row)))
        .isPresent();
  }

  /** Returns the excess replicas for which another failure domain has room now. */
  public List<Replica> listMovableExcessReplicas(ExtentRow row) {
    List<Replica> excess = getSpread(row).listExcessReplicas();
    for (int count = excess.size(); count > 0; count--) {
      List<Replica> replaced = excess.subList(0, count);
      if (findSpreadAfterMove(row, replaced)
          .filter(spread -> spread.listExcessReplicas().size() == excess.size() - replaced.size())
          .isPresent()) {
        return replaced;
      }
    }
    return List.of();
  }

  /** Returns the best spread that the present substitutes allow, if there are enough of them. */
  private Optional<ReplicaSpread> findSpreadAfterMove(ExtentRow row, List<Replica> replaced) {
    List<Node> candidates = listSubstitutes(row, replaced, /* mayUseHeadroom= */ false);
    if (candidates.size() < replaced.size()) {
      return Optional.empty();
    }
    List<Integer> targetNodeIds =
        policy.chooseLowestNodes(
            candidates, replaced.size(), listKeptNodeIds(row, replaced), Node::getId);
    return Optional.of(getSpread(row).moveReplicas(replaced, targetNodeIds));
  }

  public ReplicaSpread getSpread(ExtentRow row) {
    return new ReplicaSpread(nodes.view().getSnapshot(), row);
  }

  /** Returns whether enough nodes of {@code region} have free space for a minimal extent. */
  public boolean hasFreeSpace(String region) {
    return policy.listCandidates(region, 1).size()
        >= PlacementPolicy.getReplicaCount(Placements.REPLICATED);
  }

  public long getReportedLength(ExtentRow row) {
    return reports.getLatestReport(ExtentRows.getId(row)).getLength();
  }

  /** Returns no lease if too few nodes have room. */
  public Optional<TaskLease> planLease(ExtentRow row, Task task, int workerNodeId) {
    TaskLease.Builder lease =
        TaskLease.newBuilder()
            .setWorkerNodeId(workerNodeId)
            .setTargetRegion(task.route().workerRegion())
            .setPurpose(choosePurpose(task));
    if (task.action() == Action.COMPACT
        && lease.getPurpose() == WritePurpose.WRITE_PURPOSE_HOME_REPAIR) {
      return compactions.planLease(row, lease.build());
    }
    return task.replaced().isEmpty()
        ? planRewrite(row, task, lease)
        : planRebuild(row, task, lease);
  }

  private WritePurpose choosePurpose(Task task) {
    if (!TaskPriority.isRepair(task.rank()) && task.action() != Action.COMPACT) {
      return WritePurpose.WRITE_PURPOSE_RELOCATION;
    }
    return policy.isHomeRegion(task.route().workerRegion())
        ? WritePurpose.WRITE_PURPOSE_HOME_REPAIR
        : WritePurpose.WRITE_PURPOSE_MAINTENANCE;
  }

  private Optional<TaskLease> planRewrite(ExtentRow row, Task task, TaskLease.Builder lease) {
    String region = lease.getTargetRegion();
    boolean isStream = task.action() == Action.STREAM;
    long bytesPerSecond = reports.getLatestReport(ExtentRows.getId(row)).getBytesPerSecond();
    long bytes =
        isStream
            ? Math.min(bytesPerSecond * EXPECTED_STREAM_SECONDS, MAX_EXPECTED_STREAM_BYTES)
            : ExtentRows.getLiveBytes(row);
    // Disk reports leave out the headroom, so a compaction tries even a disk that looks full.
    boolean needsFreeSpace = isStream || task.action() == Action.RELOCATE;
    List<Node> candidates = policy.listCandidates(region, 0);
    Layout layout;
    int previousCount;
    // Fewer nodes mean a narrower layout, whose larger replicas may fit on fewer nodes again.
    do {
      previousCount = candidates.size();
      layout = policy.chooseLayout(bytes, policy.countUsableNodes(candidates));
      if (needsFreeSpace) {
        candidates = policy.listCandidates(region, Placements.getReplicaLength(layout, bytes));
      }
    } while (candidates.size() < previousCount);
    int replicaCount = PlacementPolicy.getReplicaCount(layout);
    if (candidates.size() < replicaCount) {
      return Optional.empty();
    }
    List<Integer> nodeIds =
        policy.chooseNodes(candidates, replicaCount, List.of(), lease.getWorkerNodeId());
    lease.addAllTargets(PlacementPolicy.createTargets(layout, nodeIds));
    return Optional.of(
        lease
            .setKind(isStream ? TaskKind.TASK_KIND_STREAM : TaskKind.TASK_KIND_REWRITE)
            .setLayout(isStream ? Placements.createStreamLayout(layout, bytesPerSecond) : layout)
            .build());
  }

  private Optional<TaskLease> planRebuild(ExtentRow row, Task task, TaskLease.Builder lease) {
    List<Replica> replaced = task.replaced();
    List<Node> candidates = listSubstitutes(row, replaced, task.action() != Action.MOVE);
    if (candidates.size() < replaced.size()) {
      return Optional.empty();
    }
    List<Integer> nodeIds =
        task.action() == Action.MOVE
            ? chooseMoveTargets(row, replaced, candidates, new NodeLoad(log.getLocalState(), nodes))
            : policy.chooseNodes(
                candidates,
                replaced.size(),
                listKeptNodeIds(row, replaced),
                lease.getWorkerNodeId());
    boolean isPrefixCopy = task.action() == Action.COPY_PREFIX;
    for (int i = 0; i < replaced.size(); i++) {
      lease.addTargets(
          Replica.newBuilder()
              .setNodeId(nodeIds.get(i))
              .setCodeIndex(replaced.get(i).getCodeIndex()));
      if (!isPrefixCopy) {
        lease.addReplacedReplicaIds(replaced.get(i).getReplicaId());
      }
    }
    return Optional.of(
        lease
            .setKind(isPrefixCopy ? TaskKind.TASK_KIND_COPY_PREFIX : TaskKind.TASK_KIND_REBUILD)
            .setRepairsHomePrefix(task.action() == Action.REPAIR_HOME_PREFIX)
            .build());
  }

  /**
   * Returns the node to which {@code replica} would move, if the nodes were as {@code load}. Its
   * failure domain has no more of the other replicas than the present one.
   */
  Optional<Integer> findMoveTarget(ExtentRow row, Replica replica, NodeLoad load) {
    List<Replica> replaced = List.of(replica);
    ClusterSnapshot snapshot = nodes.view().getSnapshot();
    List<Node> keptNodes =
        listKeptNodeIds(row, replaced).stream()
            .flatMap(id -> snapshot.findNode(id).stream())
            .toList();
    long maxSharedCount =
        FailureDomains.countInSameDomain(keptNodes, snapshot.getNode(replica.getNodeId()));
    List<Node> candidates =
        listSubstitutes(row, replaced, /* mayUseHeadroom= */ false).stream()
            .filter(node -> FailureDomains.countInSameDomain(keptNodes, node) <= maxSharedCount)
            .toList();
    return candidates.isEmpty()
        ? Optional.empty()
        : Optional.of(chooseMoveTargets(row, replaced, candidates, load).getFirst());
  }

  private List<Integer> chooseMoveTargets(
      ExtentRow row, List<Replica> replaced, List<Node> candidates, NodeLoad load) {
    long length = ExtentRows.getReplicaLength(row);
    return policy.chooseLowestNodes(
        candidates,
        replaced.size(),
        listKeptNodeIds(row, replaced),
        node -> load.getFillRatio(node.getId(), length));
  }

  private static List<Integer> listKeptNodeIds(ExtentRow row, List<Replica> replaced) {
    return ExtentRows.getPlacement(row).getReplicasList().stream()
        .filter(replica -> !replaced.contains(replica))
        .map(Replica::getNodeId)
        .toList();
  }

  /** A node may hold one replica of an extent, or the substitute for its own damaged one. */
  private List<Node> listSubstitutes(
      ExtentRow row, List<Replica> replaced, boolean mayUseHeadroom) {
    long requiredBytes = mayUseHeadroom ? 0 : ExtentRows.getReplicaLength(row);
    List<Integer> occupiedNodeIds =
        ExtentRows.getPlacement(row).getReplicasList().stream()
            .filter(
                replica ->
                    !(row.getSealed()
                        && replaced.contains(replica)
                        && !nodes.isIntact(row, replica)))
            .map(Replica::getNodeId)
            .toList();
    return policy.listCandidates(ExtentRows.getRegion(row), requiredBytes).stream()
        .filter(node -> !occupiedNodeIds.contains(node.getId()))
        .toList();
  }
}
