package io.homeward.shard.api;

import static io.homeward.cluster.view.FailureDomains.MIN_DOMAIN_COUNT;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FailureDomains;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Replica;
import io.homeward.storage.Placements;
import java.util.List;

/** The distribution of one extent's replicas over the failure domains of its region. */
public record ReplicaSpread(ClusterSnapshot snapshot, ExtentRow row) {

  /** Returns the most replicas that a code with {@code parityCount} may have on {@code nodes}. */
  public static int getMaxWidth(List<Node> nodes, int parityCount) {
    return FailureDomains.countDomains(nodes) >= MIN_DOMAIN_COUNT
        ? FailureDomains.countUsableNodes(nodes, parityCount)
        : nodes.size();
  }

  /**
   * Returns whether the extent is in {@code homeRegion} and would not survive the loss of one
   * domain, although the active nodes allow a placement that would.
   */
  public boolean isConcentrated(String homeRegion) {
    return ExtentRows.hasReadableBytes(row)
        && ExtentRows.getRegion(row).equals(homeRegion)
        && !listExcessReplicas().isEmpty()
        && (needsNarrowerCode()
            || FailureDomains.countUsableNodes(listActiveNodes(), getDomainLimit())
                >= listReplicas().size());
  }

  /** Returns whether only a narrower code can survive the loss of one domain. */
  public boolean needsNarrowerCode() {
    List<Node> activeNodes = listActiveNodes();
    return FailureDomains.countDomains(activeNodes) >= MIN_DOMAIN_COUNT
        && getMaxWidth(activeNodes, getDomainLimit()) < listReplicas().size();
  }

  /** Returns the replicas that must leave their domain for the extent to survive its loss. */
  public List<Replica> listExcessReplicas() {
    List<Node> nodes =
        listReplicas().stream()
            .flatMap(replica -> snapshot.findNode(replica.getNodeId()).stream())
            .toList();
    List<Integer> excessNodeIds =
        FailureDomains.listExcessNodes(nodes, getDomainLimit()).stream().map(Node::getId).toList();
    return listReplicas().stream()
        .filter(replica -> excessNodeIds.contains(replica.getNodeId()))
        .toList();
  }

  /** Returns the spread after {@code replaced} have moved to {@code targetNodeIds}. */
  public ReplicaSpread moveReplicas(List<Replica> replaced, List<Integer> targetNodeIds) {
    ExtentRow.Builder moved = row.toBuilder();
    for (int i = 0; i < replaced.size(); i++) {
      moved
          .getLocationBuilder()
          .getPlacementBuilder()
          .getReplicasBuilder(listReplicas().indexOf(replaced.get(i)))
          .setNodeId(targetNodeIds.get(i));
    }
    return new ReplicaSpread(snapshot, moved.build());
  }

  private int getDomainLimit() {
    Layout layout = ExtentRows.getPlacement(row).getLayout();
    return Placements.isCoded(layout)
        ? layout.getParityCount()
        : ExtentRows.TOLERATED_FAILURE_COUNT;
  }

  private List<Replica> listReplicas() {
    return ExtentRows.getPlacement(row).getReplicasList();
  }

  private List<Node> listActiveNodes() {
    return snapshot.getActiveNodes(ExtentRows.getRegion(row), Role.ROLE_STORAGE);
  }
}
