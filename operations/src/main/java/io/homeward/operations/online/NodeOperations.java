package io.homeward.operations.online;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.AdminMessages.LostRemoval;
import io.homeward.operations.api.AdminMessages.Step;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import io.homeward.operations.erase.NodeErasure;
import io.homeward.operations.http.AdminRouter;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Role;
import io.homeward.relocation.ReplicationStatus.Totals;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The steps that add and remove nodes. They block. */
public final class NodeOperations {
  private static final Duration INDEX_DELETION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration INDEX_DELETION_POLL_INTERVAL = Duration.ofMillis(200);

  private final OperationsContext context;

  public NodeOperations(OperationsContext context) {
    this.context = context;
  }

  public void registerRoutes(AdminRouter router) {
    router.addMethod(AdminMethods.ADD_NODE, this::addNode);
    router.addMethod(AdminMethods.DECOMMISSION_NODE, this::decommissionNode);
    router.addMethod(AdminMethods.CANCEL_DECOMMISSION, this::cancelDecommission);
    router.addMethod(AdminMethods.REMOVE_LOST_NODE, this::removeLostNode);
    router.addMethod(AdminMethods.CONFIRM_WIPED_NODE, this::confirmWipedNode);
    router.addMethod(
        AdminMethods.LIST_NODE_KEYS_AT_RISK,
        request ->
            new DataAtRisk(context, List.of(context.getNode(request.name())))
                .listKeys(request.cursor()));
  }

  private Progress addNode(Step step) {
    Optional<Node> node = context.getSnapshot().findNode(step.name()).filter(this::isAlive);
    if (node.isEmpty()) {
      return Progress.createRunning(
          "Waiting for node %s to start; it joins by itself.".formatted(step.name()));
    }
    return new GroupOperations(context)
        .rebalanceRegions(
            List.of(node.get().getRegion()),
            "Node %s has joined and has its share.".formatted(step.name()));
  }

  /** The checkpoint is a map version in which the node is decommissioning. */
  private Progress decommissionNode(Step step) {
    Node node = context.getNode(step.name());
    if (node.getState() == NodeState.NODE_STATE_ACTIVE) {
      checkArgument(step.checkpoint() == 0, "The decommission was cancelled");
      context.services().topology().startDecommission(node.getId()).join();
    }
    if (node.getState() != NodeState.NODE_STATE_REMOVED) {
      long version =
          step.checkpoint() == 0 ? context.getSnapshot().getVersion() : step.checkpoint();
      NodeDrain drain = NodeDrain.measure(context, List.of(node), version);
      if (!drain.isComplete()) {
        return Progress.createRunning(
            "Decommissioning %s: %s.%s"
                .formatted(node.getName(), drain.describe(), drain.describeObstacle()),
            version);
      }
      context
          .services()
          .topology()
          .finishDecommission(node.getId(), awaitDeletedIndex(node))
          .join();
    }
    return Progress.createDone("Node %s is removed and can be stopped.".formatted(node.getName()));
  }

  /** Returns whether the node confirms in time that its last replica of the index is deleted. */
  private boolean awaitDeletedIndex(Node node) {
    if (!node.getRolesList().contains(Role.ROLE_INDEX)) {
      return false;
    }
    var erasure = new NodeErasure(context.rpc(), node);
    Scheduler scheduler = context.rpc().getScheduler();
    long endNanos = scheduler.getNanoTime() + INDEX_DELETION_TIMEOUT.toNanos();
    while (isAlive(node) && scheduler.getNanoTime() - endNanos < 0) {
      if (context.startCall(erasure::hasDeletedIndex).join()) {
        return true;
      }
      context.startCall(() -> Futures.sleep(scheduler, INDEX_DELETION_POLL_INTERVAL)).join();
    }
    return false;
  }

  private Progress confirmWipedNode(Step step) {
    context.services().topology().markNodeWiped(context.getNode(step.name()).getName()).join();
    return Progress.createDone("Erasures now count node %s as wiped.".formatted(step.name()));
  }

  private Progress cancelDecommission(Step step) {
    context.services().topology().cancelDecommission(context.getNode(step.name()).getId()).join();
    return Progress.createDone("Node %s is active.".formatted(step.name()));
  }

  private Progress removeLostNode(LostRemoval removal) {
    Node node = context.getNode(removal.name());
    if (node.getState() != NodeState.NODE_STATE_REMOVED) {
      checkArgument(
          removal.force()
              || context.cluster().getHealth().getHealth(node.getId()).isDownFor(Duration.ZERO),
          "node=%s is not known to be down; use `node decommission` for a node that runs, or --force for one that is not trusted",
          node.getName());
      new DataAtRisk(context, List.of(node)).checkConsent(removal);
      context.services().topology().removeNode(node.getId()).join();
      return Progress.createRunning("Node %s is removed.".formatted(node.getName()));
    }
    // A shard counts the node's replicas as failed only once its leader knows of the removal.
    if (NodeDrain.countStaleNodes(context, context.getSnapshot().getVersion()) > 0) {
      return Progress.createRunning("Node %s is removed.".formatted(node.getName()));
    }
    Totals totals = NodeDrain.fetchTotals(context);
    int indexReplicaCount = context.getSnapshot().getHostedGroupIds(node.getId()).size();
    if (totals.underReplicatedExtentCount() > 0 || indexReplicaCount > 0) {
      return Progress.createRunning(
          "Repairing %d extents. %d index replicas are waiting for or moving to a spare index node."
              .formatted(totals.underReplicatedExtentCount(), indexReplicaCount));
    }
    return Progress.createDone(
        "The repair is complete; %d extents are lost.".formatted(totals.lostExtentCount()));
  }

  private boolean isAlive(Node node) {
    return context.cluster().getHealth().getHealth(node.getId()).isAlive();
  }
}
