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

  private static final int SOURCE_CHANGE_ROUND_COUNT = 3;
  private static final int ROUND_TRIP_SAMPLE_COUNT = 8;

  private final Queue<Long> roundTripMicros = EvictingQueue.create(ROUND_TRIP_SAMPLE_COUNT);
  private int ageRoundCount = UNREACHABLE_ROUND_COUNT;
  private int sourceNodeId;

  /** The consecutive reports of the source without a live peer, since another node answered. */
  private int soleReportCount;

  private @Nullable RegionReport fetchedReport;
  private int fetchedAgeRoundCount = UNREACHABLE_ROUND_COUNT;

  void startRound() {
    ageRoundCount++;
    fetchedAgeRoundCount++;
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

  /** Returns whether the source hears none of its peers, so that every round probes them all. */
  boolean isSourceAlone() {
    return soleReportCount > 0;
  }

  /** Returns whether those probes have been unanswered for long enough to mark a node as down. */
  boolean isSourceSoleSurvivor() {
    return soleReportCount >= HealthBoard.DOWN_ROUND_COUNT;
  }

  /**
   * Records a report that this node fetched itself, and adds the round trip to it. Returns nothing
   * if {@code authorNodeId} hears no peer and another source answers.
   */
  Optional<RegionReport> acceptFetchedReport(
      int authorNodeId, RegionReport report, long elapsedMicros) {
    boolean isAuthorAlone = hasOnlySilentPeers(report);
    if (isAuthorAlone && authorNodeId != sourceNodeId && !isSourceFailing()) {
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

  private static boolean hasOnlySilentPeers(RegionReport report) {
    int peerCount = report.getNodesCount() - 1;
    return peerCount > 0
        && (report.getIsIsolated()
            || report.getNodesList().stream().filter(HealthBoard::isSilent).count() == peerCount);
  }

  /** Returns whether a report that a hub relayed is newer than the known one. */
  boolean acceptRelayedReport(RegionReport report) {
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
