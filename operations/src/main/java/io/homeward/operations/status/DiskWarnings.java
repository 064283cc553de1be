package io.homeward.operations.status;

import io.homeward.cluster.topology.Topology;
import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.IndexSpace;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.operations.GroupState;
import io.homeward.protocol.operations.NodeStateResponse;
import java.util.ArrayList;
import java.util.List;

/** Says in sentences what the nodes report about their disks. */
final class DiskWarnings {
  /** Gateways refuse new uploads at about this level. */
  private static final double MIN_FREE_RATIO = 0.12;

  private DiskWarnings() {}

  static List<String> listWarnings(NodeReports reports, ClusterHealth health) {
    List<String> warnings = new ArrayList<>(reports.listStorageFaults());
    reports
        .states()
        .forEach(
            (nodeId, state) -> {
              String name = reports.snapshot().getNode(nodeId).getName();
              if (health.getHealth(nodeId).disk().isIndexFull()) {
                warnings.add("The index disk of %s is full.".formatted(name));
              }
              if (state.getDivergedCopyCount() > 0) {
                warnings.add(describeDivergedCopies(name, state.getDivergedCopyCount()));
              }
              for (GroupState group : state.getGroupsList()) {
                if (!group.getDiskFault().isEmpty()) {
                  warnings.add(
                      "The replica of group %d on %s has a disk fault and is recovering: %s"
                          .formatted(group.getGroupId(), name, group.getDiskFault()));
                }
              }
            });
    for (String region : reports.snapshot().getRegionNames()) {
      if (IndexSpace.isFull(reports.snapshot(), health, region)) {
        warnings.add(
"""
Uploads to buckets in %s are refused until its index disks have room. Delete objects, \
free space on those disks, or add index nodes.\
"""
                .formatted(region));
      }
      if (areExtentDisksFull(reports, health, region)) {
        warnings.add(
            "The extent disks in %s are nearly full, so it refuses new bytes. Add storage nodes, or delete objects."
                .formatted(region));
      }
    }
    return warnings;
  }

  private static String describeDivergedCopies(String nodeName, int copyCount) {
    return """
        %s has kept %d index replicas in consensus/diverged, because their groups resumed without \
        their last entries. If other disks were restored or rolled back, those may be acknowledged \
        writes: run `homeward lost-keys`, and repeat them. Then delete that directory to end this \
        warning.\
        """
        .formatted(nodeName, copyCount);
  }

  /** An extent needs three nodes with room, however much room fewer nodes have. */
  private static boolean areExtentDisksFull(
      NodeReports reports, ClusterHealth health, String region) {
    List<NodeStateResponse> states =
        reports.snapshot().getActiveNodes(region, Role.ROLE_STORAGE).stream()
            .filter(node -> !health.getHealth(node.getId()).disk().isStorageFailed())
            .flatMap(node -> reports.findState(node.getId()).stream())
            .toList();
    long fullCount = states.stream().filter(state -> isNearlyFull(List.of(state))).count();
    return isNearlyFull(states)
        || (fullCount > 0 && states.size() - fullCount < Topology.MIN_STORAGE_NODE_COUNT);
  }

  private static boolean isNearlyFull(List<NodeStateResponse> states) {
    return states.stream().mapToLong(NodeStateResponse::getFreeBytes).sum()
        < MIN_FREE_RATIO * states.stream().mapToLong(NodeStateResponse::getCapacityBytes).sum();
  }
}
