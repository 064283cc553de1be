package io.homeward.cluster.health;

import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeReport;
import io.homeward.protocol.cluster.RegionReport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The latest report of every node in this node's region. Silence is counted in rounds in which this
 * node heard from the region, not in time, so its own pause or isolation marks nobody as down. A
 * node that hears no peer marks them as down only while another region confirms their silence.
 */
final class RegionTable {
  private static final int CONFIRMATION_LIFETIME_ROUND_COUNT = 10;

  private final String region;
  private final Map<Integer, NodeReport> reports = new TreeMap<>();
  private boolean hasContactInRound;
  private int roundsWithoutContact;
  private int remainingConfirmedRoundCount;

  RegionTable(String region) {
    this.region = region;
  }

  /** Begins a round with the region's current {@code nodes} and this node's {@code ownReport}. */
  void startRound(List<Node> nodes, NodeReport ownReport) {
    Set<Integer> nodeIds = nodes.stream().map(Node::getId).collect(Collectors.toSet());
    reports.keySet().retainAll(nodeIds);
    for (int nodeId : nodeIds) {
      reports.computeIfAbsent(nodeId, _ -> NodeReport.newBuilder().setNodeId(nodeId).build());
    }
    remainingConfirmedRoundCount =
        hasContactInRound ? 0 : Math.max(0, remainingConfirmedRoundCount - 1);
    if (hasContactInRound || remainingConfirmedRoundCount > 0) {
      reports.replaceAll(
          (_, report) ->
              report.toBuilder().setSilentRoundCount(report.getSilentRoundCount() + 1).build());
    }
    roundsWithoutContact = hasContactInRound ? 0 : roundsWithoutContact + 1;
    hasContactInRound = false;
    reports.put(ownReport.getNodeId(), ownReport);
  }

  /** Keeps {@code report} if it is newer than the known one. */
  void mergeReport(NodeReport report) {
    NodeReport known = reports.get(report.getNodeId());
    if (known == null) {
      return;
    }
    hasContactInRound = true;
    // Boot ids have no order, but an ended boot only ever gets more silent.
    boolean isNewer =
        known.getBootId() == report.getBootId()
            ? report.getSequence() > known.getSequence()
            : report.getBootId() != 0
                && (known.getBootId() == 0
                    || report.getSilentRoundCount() < known.getSilentRoundCount());
    if (isNewer) {
      reports.put(report.getNodeId(), report);
    }
  }

  /** Records that a hub has just heard from every node but {@code listedNodeIds}. */
  void confirmOmittedNodes(Set<Integer> listedNodeIds) {
    int silentRoundCount = PartialReports.MAX_HEALTHY_SILENT_ROUND_COUNT;
    reports.replaceAll(
        (nodeId, report) ->
            report.getSilentRoundCount() <= silentRoundCount || listedNodeIds.contains(nodeId)
                ? report
                : report.toBuilder().setSilentRoundCount(silentRoundCount).build());
  }

  /** Records that another region reaches no node of this one but {@code ownNodeId}. */
  void confirmSoleSurvivor(int ownNodeId) {
    if (hasContactInRound || !hasLostContact()) {
      return;
    }
    remainingConfirmedRoundCount = CONFIRMATION_LIFETIME_ROUND_COUNT;
    reports.replaceAll(
        (nodeId, report) ->
            nodeId == ownNodeId || HealthTable.isSilent(report)
                ? report
                : report.toBuilder().setSilentRoundCount(HealthTable.DOWN_ROUND_COUNT).build());
  }

  private boolean hasLostContact() {
    return roundsWithoutContact >= HealthTable.DOWN_ROUND_COUNT;
  }

  RegionReport createReport() {
    return RegionReport.newBuilder()
        .setRegion(region)
        .addAllNodes(reports.values())
        .setIsIsolated(hasLostContact() && remainingConfirmedRoundCount == 0)
        .build();
  }
}
