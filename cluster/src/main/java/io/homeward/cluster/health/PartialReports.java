package io.homeward.cluster.health;

import io.homeward.protocol.cluster.NodeReport;
import io.homeward.protocol.cluster.RegionReport;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps a heartbeat's size independent of the region's. A partial report lists every node that is
 * not healthy, and a rotating window of the others. See journal/decisions/failure-detection.md.
 */
final class PartialReports {
  private static final int WINDOW_NODE_COUNT = 16;

  /** A node's rounds are out of phase with its hub's. */
  static final int MAX_HEALTHY_SILENT_ROUND_COUNT = 1;

  private PartialReports() {}

  /** Consecutive values of {@code windowNumber} list every node in turn. */
  static RegionReport omitHealthyNodes(RegionReport report, long windowNumber) {
    int windowCount = Math.ceilDiv(report.getNodesCount(), WINDOW_NODE_COUNT);
    if (windowCount <= 1 || report.getIsIsolated()) {
      return report;
    }
    RegionReport.Builder partial = report.toBuilder().clearNodes().setIsPartial(true);
    for (int index = 0; index < report.getNodesCount(); index++) {
      NodeReport node = report.getNodes(index);
      if (index % windowCount == windowNumber % windowCount || !isHealthy(node)) {
        partial.addNodes(node);
      }
    }
    return partial.build();
  }

  static Set<Integer> getNodeIds(List<NodeReport> nodes) {
    return nodes.stream().map(NodeReport::getNodeId).collect(Collectors.toSet());
  }

  private static boolean isHealthy(NodeReport node) {
    return node.getBootId() != 0
        && node.getSilentRoundCount() <= MAX_HEALTHY_SILENT_ROUND_COUNT
        && !node.getIsIndexFull()
        && !node.getIsStorageFailed()
        && node.getFailureSecondsByGroupIdCount() == 0;
  }
}
