package io.homeward.cluster.health;

import com.google.common.collect.EvictingQueue;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.RegionReport;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The latest report of another region, and the choice of the node from which a hub fetches it. */
final class RemoteRegion {
  /** Long enough to try three sources, of which two may be down. */
  private static final int UNREACHABLE_ROUND_COUNT = 10;

  /** Long enough for a node whose hubs lack the route to have fetched a report itself. */
  private static final int SILENT_ROUND_COUNT = 7;

  private static final int SOURCE_CHANGE_ROUND_COUNT = 3;

  /** Above the age that relayed reports reach while the hubs' routes work. */
  private static final int RELAY_TIMEOUT_ROUND_COUNT = 6;

  private static final int ROUND_TRIP_SAMPLE_COUNT = 8;

  private final Queue<Long> roundTripMicros = EvictingQueue.create(ROUND_TRIP_SAMPLE_COUNT);
  private int ageRoundCount = UNREACHABLE_ROUND_COUNT;
  private int relayedAgeRoundCount;
  private int sourceNodeId;

  /** The consecutive reports of the source without a live peer, since another node answered. */
  private int soleReportCount;

  private @Nullable RegionReport fetchedReport;
  private int fetchedAgeRoundCount = UNREACHABLE_ROUND_COUNT;

  void startRound() {
    ageRoundCount++;
    fetchedAgeRoundCount++;
    relayedAgeRoundCount++;
  }

  /** Returns whether the hubs have no recent report, perhaps because only they lack the route. */
  boolean isRelayOverdue() {
    return relayedAgeRoundCount >= RELAY_TIMEOUT_ROUND_COUNT;
  }

  int getAgeRoundCount() {
    return ageRoundCount;
  }

  boolean isSilent() {
    return ageRoundCount >= SILENT_ROUND_COUNT;
  }

  boolean isReachable() {
    return ageRoundCount < UNREACHABLE_ROUND_COUNT;
  }

  /** Returns whether the source has failed to answer, so that every round probes another. */
  boolean isSourceFailing() {
    return fetchedAgeRoundCount > SOURCE_CHANGE_ROUND_COUNT;
  }

  int chooseSource(List<Node> nodes) {
    int sourceIndex = nodes.stream().map(Node::getId).toList().indexOf(sourceNodeId);
    if (isSourceFailing() || sourceIndex < 0) {
      sourceNodeId = nodes.get((Math.max(0, sourceIndex) + 1) % nodes.size()).getId();
      soleReportCount = 0;
    }
    return sourceNodeId;
  }

  /**
   * Returns whether the source hears no majority of its region, so that every round probes its
   * peers.
   */
  boolean isSourceInMinority() {
    return fetchedReport != null
        && !isSourceFailing()
        && 2 * countHeardNodes(fetchedReport) <= fetchedReport.getNodesCount();
  }

  /** Returns whether those probes have been unanswered for long enough to mark a node as down. */
  boolean isSourceSoleSurvivor() {
    return soleReportCount >= HealthTable.DOWN_ROUND_COUNT;
  }

  /**
   * Records a report that this node fetched itself, and adds the round trip to it. Returns nothing
   * if {@code authorNodeId} hears no more nodes than the source, and that still answers.
   */
  Optional<RegionReport> acceptFetchedReport(
      int authorNodeId, RegionReport report, long elapsedMicros) {
    boolean isAuthorAlone = report.getNodesCount() > 1 && countHeardNodes(report) == 1;
    if (authorNodeId != sourceNodeId
        && !isSourceFailing()
        && fetchedReport != null
        && countHeardNodes(report) <= countHeardNodes(fetchedReport)) {
      soleReportCount = Math.min(soleReportCount, 1);
      return Optional.empty();
    }
    soleReportCount = isAuthorAlone ? soleReportCount + 1 : 0;
    sourceNodeId = authorNodeId;
    roundTripMicros.add(elapsedMicros);
    ageRoundCount = 0;
    fetchedAgeRoundCount = 0;
    fetchedReport = report.toBuilder().setRoundTripMicros(Collections.min(roundTripMicros)).build();
    return Optional.of(fetchedReport);
  }

  /** Includes the author. */
  private static long countHeardNodes(RegionReport report) {
    return report.getIsIsolated()
        ? 1
        : report.getNodesList().stream().filter(node -> !HealthTable.isSilent(node)).count();
  }

  /** Returns whether a report that a hub relayed is newer than the known one. */
  boolean acceptRelayedReport(RegionReport report) {
    relayedAgeRoundCount = Math.min(relayedAgeRoundCount, report.getAgeRoundCount());
    if (report.getAgeRoundCount() >= Math.min(ageRoundCount, UNREACHABLE_ROUND_COUNT)) {
      return false;
    }
    ageRoundCount = report.getAgeRoundCount();
    return true;
  }

  /** Only fetched reports are relayed: two hubs would otherwise keep an old one alive. */
  Optional<RegionReport> findReportToRelay() {
    return Optional.ofNullable(fetchedReport)
        .filter(_ -> fetchedAgeRoundCount < UNREACHABLE_ROUND_COUNT)
        .map(report -> report.toBuilder().setAgeRoundCount(fetchedAgeRoundCount).build());
  }
}
