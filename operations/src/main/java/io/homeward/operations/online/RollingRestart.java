package io.homeward.operations.online;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.consensus.GroupStatus.State;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.AdminMessages.RestartStep;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import io.homeward.operations.api.Progress;
import io.homeward.operations.api.Progress.RestartTarget;
import io.homeward.operations.http.AdminRouter;
import io.homeward.operations.status.NodeReports;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.operations.NodeStateResponse;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The steps of a rolling restart. They block. The map holds the progress: a node is pending while
 * it runs with its {@code restart_boot_id}, and the next one is marked {@code is_restart_imminent}.
 * The checkpoint is 0 until the restart has begun, and then a map version that all nodes must have.
 */
public final class RollingRestart {
  /** The checkpoint of a run that has seen its last node restart. */
  private static final long ALL_RESTARTED = -1;

  /**
   * The {@code restart_boot_id} of the last node, from its restart until the cluster is healthy, so
   * that another run resumes that wait.
   */
  private static final long AWAITING_HEALTH_BOOT_ID = -1;

  private final OperationsContext context;

  public RollingRestart(OperationsContext context) {
    this.context = context;
  }

  public void registerRoutes(AdminRouter router) {
    router.addMethod(AdminMethods.ROLLING_RESTART, this::runStep);
    router.addMethod(
        AdminMethods.CANCEL_ROLLING_RESTART,
        _ -> {
          changeNodes(RollingRestart::clearMarks);
          return Progress.createDone("No rolling restart is in progress.");
        });
  }

  /** Returns whether an unfinished run has yet to see {@code node} restart. */
  public static boolean isAwaitingRestart(Node node) {
    return node.getRestartBootId() != 0 && node.getRestartBootId() != AWAITING_HEALTH_BOOT_ID;
  }

  private Progress runStep(RestartStep step) {
    NodeReports reports = NodeReports.collect(context);
    List<Node> pending =
        reports.snapshot().getNodes().stream()
            .filter(node -> node.getRestartBootId() != 0)
            .toList();
    if (reports.snapshot().getVersion() < step.checkpoint()) {
      return Progress.createRunning("Waiting for the cluster map.", step.checkpoint());
    }
    if (pending.isEmpty() || step.checkpoint() == ALL_RESTARTED) {
      return step.checkpoint() == 0
          ? beginRestart(reports, step.name())
          : finishRestart(reports, step);
    }
    Set<String> pendingRegions = pending.stream().map(Node::getRegion).collect(Collectors.toSet());
    checkArgument(
        step.name().isEmpty() || pendingRegions.equals(Set.of(step.name())),
        "An unfinished rolling restart awaits nodes=%s, not all of which are in region=%s; resume it with its own options, or end it with --cancel",
        pending.stream().map(Node::getName).toList(),
        step.name());
    boolean isClusterWide =
        pendingRegions.size() > 1 || pending.getFirst().getIsRestartClusterWide();
    if (step.checkpoint() == 0 && step.name().isEmpty() && !isClusterWide) {
      return beginRestart(reports, step.name());
    }
    Node node =
        pending.stream().filter(Node::getIsRestartImminent).findAny().orElse(pending.getFirst());
    String prefix = "%s (%d left): ".formatted(node.getName(), pending.size());
    long version = step.checkpoint() == 0 ? reports.snapshot().getVersion() : step.checkpoint();
    if (pending.size() == 1 && node.getRestartBootId() == AWAITING_HEALTH_BOOT_ID) {
      // An outdated copy of the map may still have the mark of a run that has completed.
      return context.cluster().getView().refresh().join().getNode(node.getId()).equals(node)
          ? finishWhenHealthy(
              reports,
              version,
              "The unfinished rolling restart is complete. Its nodes had all restarted before; run the command again for a new one.")
          : Progress.createRunning("Waiting for the cluster map.", step.checkpoint());
    }
    Optional<NodeStateResponse> state = reports.findState(node.getId());
    if (state.isPresent() && state.get().getBootId() != node.getRestartBootId()) {
      if (!node.getIsRestartImminent()
          || (step.reportsCommand() && step.commandBootId() != node.getRestartBootId())) {
        // The operator's command, which may also upgrade the node, has not run yet.
        return Progress.createRunning(
            prefix + "It has rebooted before the command ran.",
            changeNode(node, entry -> entry.setRestartBootId(state.get().getBootId())));
      }
      long bootId = pending.size() == 1 ? AWAITING_HEALTH_BOOT_ID : 0;
      version = changeNode(node, entry -> clearMarks(entry).setRestartBootId(bootId));
      return Progress.createRunning(
          prefix + "Restarted.", pending.size() == 1 ? ALL_RESTARTED : version);
    }
    Optional<String> obstacle = findObstacle(reports);
    if (state.isEmpty() || obstacle.isPresent()) {
      return Progress.createRunning(prefix + obstacle.orElseThrow(), version);
    }
    if (!node.getIsRestartImminent()) {
      version = changeNode(node, entry -> entry.setIsRestartImminent(true));
    }
    if (!node.getIsRestartImminent() || isInUse(reports, state.get(), version)) {
      return Progress.createRunning(prefix + "Handing over its work.", version);
    }
    return new Progress(
        false,
        prefix + "Restarting.",
        version,
        new RestartTarget(node.getName(), node.getHost(), node.getRestartBootId()));
  }

  private Progress finishRestart(NodeReports reports, RestartStep step) {
    checkArgument(
        step.checkpoint() == ALL_RESTARTED,
        "The rolling restart has ended before this command saw its last node restart; it may have been cancelled");
    return finishWhenHealthy(reports, ALL_RESTARTED, "The rolling restart is complete.");
  }

  private Progress finishWhenHealthy(NodeReports reports, long checkpoint, String doneMessage) {
    Optional<String> obstacle = findObstacle(reports);
    if (obstacle.isPresent()) {
      return Progress.createRunning(obstacle.get(), checkpoint);
    }
    changeNodes(
        node -> node.getRestartBootId() == AWAITING_HEALTH_BOOT_ID ? clearMarks(node) : node);
    return Progress.createDone(doneMessage);
  }

  private Progress beginRestart(NodeReports reports, String region) {
    checkArgument(
        region.isEmpty() || reports.snapshot().getRegionNames().contains(region),
        "region=%s does not exist",
        region);
    Optional<String> obstacle = findObstacle(reports);
    if (obstacle.isPresent()) {
      return Progress.createRunning(obstacle.get());
    }
    long version =
        changeNodes(
            node ->
                region.isEmpty() || node.getRegion().equals(region)
                    ? node.setIsRestartClusterWide(region.isEmpty())
                        .setRestartBootId(
                            reports
                                .findState(node.getId())
                                .map(NodeStateResponse::getBootId)
                                .orElse(0L))
                    : node);
    return Progress.createRunning("Started a rolling restart.", version);
  }

  /** A restart uses up one of the two tolerated failures, so nothing else may be failing. */
  private Optional<String> findObstacle(NodeReports reports) {
    // The survey precedes the totals, so they include what a finished inventory has reported.
    return findNodeObstacle(reports, context.cluster().getHealth())
        .or(
            () ->
                NodeDrain.fetchTotals(context).underReplicatedExtentCount() > 0
                    ? Optional.of("Waiting for the repair of under-replicated extents.")
                    : Optional.empty());
  }

  static Optional<String> findNodeObstacle(NodeReports reports, ClusterHealth health) {
    List<String> absentNames =
        reports.snapshot().getNodes().stream()
            .filter(node -> reports.findState(node.getId()).isEmpty())
            .map(Node::getName)
            .toList();
    if (!absentNames.isEmpty()) {
      return Optional.of("Waiting for %s to run.".formatted(String.join(", ", absentNames)));
    }
    for (Node node : reports.snapshot().getNodes()) {
      if (health.getHealth(node.getId()).disk().isStorageFailed()) {
        return Optional.of(
            "Waiting for %s to have a usable storage disk; `homeward status` names the fault."
                .formatted(node.getName()));
      }
    }
    if (!reports.describeGroups().stream()
        .allMatch(group -> group.state().equals(GroupStatus.HEALTHY))) {
      return Optional.of("Waiting for every shard to have all its voters.");
    }
    return reports.states().values().stream().anyMatch(NodeStateResponse::getIsInventoryPending)
        ? Optional.of("Waiting for the inventory of a node that has just started.")
        : Optional.empty();
  }

  private static boolean isInUse(NodeReports reports, NodeStateResponse state, long mapVersion) {
    return reports.states().values().stream().anyMatch(other -> other.getMapVersion() < mapVersion)
        || state.getGroupsList().stream()
            .anyMatch(
                group ->
                    group.getState().equals(State.LEADER.name())
                        && group.getVoterNodeIdsCount() > 1);
  }

  private long changeNode(Node node, UnaryOperator<Node.Builder> change) {
    return changeNodes(restrictToPendingNode(node.getId(), change));
  }

  /** A cancellation may have cleared the node's marks since the step read the map. */
  static UnaryOperator<Node.Builder> restrictToPendingNode(
      int nodeId, UnaryOperator<Node.Builder> change) {
    return entry ->
        entry.getId() == nodeId && entry.getRestartBootId() != 0 ? change.apply(entry) : entry;
  }

  /** Returns a map version that has the change. */
  private long changeNodes(UnaryOperator<Node.Builder> change) {
    return context.services().topology().changeNodes(change).join().getVersion();
  }

  private static Node.Builder clearMarks(Node.Builder node) {
    return node.clearRestartBootId().clearIsRestartImminent().clearIsRestartClusterWide();
  }
}
