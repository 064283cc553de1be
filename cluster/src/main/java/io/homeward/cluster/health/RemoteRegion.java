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
  private int sourceIndex;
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
    if (isSourceFailing()) {
      sourceIndex++;
    }
    return nodes.get(Math.floorMod(sourceIndex, nodes.size())).getId();
  }

  /** Records a report that this node fetched itself, and adds the round trip to it. */
  RegionReport acceptFetchedReport(RegionReport report, long elapsedMicros) {
    roundTripMicros.add(elapsedMicros);
    ageRoundCount = 0;
    fetchedAgeRoundCount = 0;
    if (report.getIsIsolated()) {
      sourceIndex++;
    }
    fetchedReport = report.toBuilder().setRoundTripMicros(Collections.min(roundTripMicros)).build();
    return fetchedReport;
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
