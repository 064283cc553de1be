package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Cancellable;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.shard.api.ExtentRows;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Steady uploads through the nearby gateways, with and without copies of open extents. */
class SteadyUploadSimulationTest {
  private static final Duration DURATION = Duration.ofSeconds(65);
  private static final Duration UPLOAD_INTERVAL = Duration.ofMillis(25);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** {@code longestIdleSeconds} is the longest time without a read across the link. */
  private record Result(
      double homeDelayP99Seconds, double longestIdleSeconds, double meanExtentBytes) {}

  private record PendingUpload(Fragment fragment, long acknowledgedNanos) {}

  @Test
  void uploadsReachHomeSoonerInExtentsOfTheSameSize() {
    Result afterSeal = new Run(/* dropsReports= */ true).measure();
    Result streamed = new Run(/* dropsReports= */ false).measure();

    System.out.printf("after the seal: %s%nstreamed: %s%n", afterSeal, streamed);
    assertThat(afterSeal.homeDelayP99Seconds()).isGreaterThan(25);
    assertThat(streamed.homeDelayP99Seconds()).isLessThan(10);
    assertThat(streamed.longestIdleSeconds()).isLessThan(5);
    assertThat(streamed.meanExtentBytes()).isGreaterThan(0.95 * afterSeal.meanExtentBytes());
  }

  /** The state of one measurement. */
  private static final class Run {
    private final SimulatedCluster cluster = new SimulatedCluster(1, RemovedFence.NONE);
    private final List<PendingUpload> pendingUploads = new ArrayList<>();
    private final List<Long> homeDelayNanos = new ArrayList<>();

    private long lastReadNanos;
    private long longestIdleNanos;
    private int uploadCount;

    Run(boolean dropsReports) {
      cluster.dropRules.add(
          message -> {
            if (message.body() instanceof ReadRequest
                && cluster
                    .getRegion(message.targetNodeId())
                    .equals(SimulatedCluster.NEARBY_REGION)) {
              recordRead();
            }
            return dropsReports
                && message.body() instanceof ShardRequest request
                && request.getQuery().getCatalog().hasReportOpenExtents();
          });
    }

    Result measure() {
      cluster.timeline.runFor(Duration.ofSeconds(5));
      lastReadNanos = cluster.timeline.getNanoTime();
      Cancellable uploads = cluster.timeline.scheduleRepeatedly(UPLOAD_INTERVAL, this::startUpload);
      cluster.timeline.scheduleRepeatedly(
          POLL_INTERVAL, () -> pendingUploads.removeIf(this::recordIfHome));
      cluster.timeline.runFor(DURATION);
      uploads.cancel();
      double longestIdleSeconds = longestIdleNanos / 1e9;
      cluster.timeline.runFor(Duration.ofSeconds(15));

      cluster.violations.throwIfAny();
      assertThat(homeDelayNanos).hasSize(uploadCount);
      return new Result(
          Quantiles.percentiles().index(99).compute(homeDelayNanos) / 1e9,
          longestIdleSeconds,
          cluster.invariants.listExtents().stream()
              .mapToLong(ExtentRows::getLiveBytes)
              .filter(bytes -> bytes > 0)
              .average()
              .orElseThrow());
    }

    private void startUpload() {
      List<SimulatedNode> gateways =
          cluster.nodes.stream()
              .filter(node -> node.self.getRegion().equals(SimulatedCluster.NEARBY_REGION))
              .toList();
      SimulatedNode.NodeProcess process = gateways.get(uploadCount % gateways.size()).findProcess();
      String key = "clip-" + uploadCount++;
      int size = cluster.random.nextInt(1, 40_000);
      CheckedClient.connect(cluster, process, TestMaps.BUCKET_NAME)
          .thenCompose(
              client ->
                  client.putObject(key, size, WriteCondition.getDefaultInstance(), Duration.ZERO))
          .thenRun(
              () ->
                  pendingUploads.add(
                      new PendingUpload(findFragment(key), cluster.timeline.getNanoTime())));
    }

    private Fragment findFragment(String key) {
      return cluster.histories.listLiveVersions().stream()
          .filter(live -> live.getKey().name().equals(key))
          .findFirst()
          .orElseThrow()
          .getValue()
          .fragments()
          .getFirst();
    }

    private boolean recordIfHome(PendingUpload upload) {
      ExtentLocation extent =
          cluster
              .invariants
              .findExtent(upload.fragment().getExtentId())
              .orElseThrow()
              .getLocation();
      return Placements.preferHomePrefix(extent, Placements.getFragmentEnd(upload.fragment()))
              .getRegion()
              .equals(SimulatedCluster.HOME_REGION)
          && homeDelayNanos.add(cluster.timeline.getNanoTime() - upload.acknowledgedNanos());
    }

    private void recordRead() {
      long nowNanos = cluster.timeline.getNanoTime();
      longestIdleNanos = Math.max(longestIdleNanos, nowNanos - lastReadNanos);
      lastReadNanos = nowNanos;
    }
  }
}
