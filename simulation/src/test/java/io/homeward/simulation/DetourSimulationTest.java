package io.homeward.simulation;

import static io.homeward.simulation.SimulatedCluster.HOME_REGION;
import static io.homeward.simulation.SimulatedCluster.NEARBY_REGION;
import static io.homeward.simulation.SimulatedCluster.THIRD_REGION;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Cancellable;
import io.homeward.objectapi.ByteSelection;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.rpc.detour.NetworkPath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Cut links between three regions. */
class DetourSimulationTest {
  private static final Duration MAX_WAIT = Duration.ofMillis(1200);

  static LongStream listSeeds() {
    return SimulationTest.listSeeds().limit(Long.getLong("simulation.seedCount", 1));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsInvariantsWhileLinksAndForwardersFail(long seed) {
    System.out.println(new Simulation(seed, FaultInjector.Mix.DETOURS, RemovedFence.NONE).run());
  }

  /** Uploads and reads in usw, of a bucket in sin. Every request must succeed. */
  @Nested
  class SteadyLoad {
    private final SimulatedCluster cluster =
        new SimulatedCluster(
            1,
            RemovedFence.NONE,
            /* hasMixedDeadlines= */ false,
            FeatureVersion.LATEST,
            SimulatedCluster.Layout.THREE_HOMES_WITH_DETOURS);
    private final List<SimulatedNode> gateways = listNodes(NEARBY_REGION);
    private int uploadCount;

    @BeforeEach
    void startCluster() {
      cluster.timeline.runFor(Duration.ofSeconds(5));
      measureWaits(Duration.ofSeconds(2), () -> {});
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void takesTheDetourUntilTheLinkHasBeenHealthyForTenSeconds(boolean toHome, boolean fromHome) {
      assertThat(measureWaits(Duration.ofSeconds(3), () -> setDown(toHome, fromHome)))
          .allMatch(wait -> wait.compareTo(MAX_WAIT) <= 0);
      List<Duration> waits = measureWaits(Duration.ofSeconds(2), () -> {});
      assertThat(waits.get(waits.size() / 2))
          .isBetween(Duration.ofMillis(300), Duration.ofMillis(320));

      setDown(false, false);
      cluster.timeline.runFor(Duration.ofSeconds(9));
      assertThat(listPaths()).allMatch(path -> path.transitRegion().equals(THIRD_REGION));
      assertThat(measureWaits(Duration.ofSeconds(5), () -> {}).getLast())
          .isLessThan(Duration.ofMillis(700));
      assertThat(listPaths()).containsOnly(NetworkPath.DIRECT);
    }

    @Test
    void noticesACutThatFollowsAFalseAlarm() {
      Runnable pauseHomeAndCut =
          () -> {
            listNodes(HOME_REGION).forEach(node -> node.pause(Duration.ofMillis(150)));
            cluster.timeline.schedule(Duration.ofMillis(200), () -> setDown(true, false));
          };
      assertThat(measureWaits(Duration.ofSeconds(3), pauseHomeAndCut).getLast())
          .isLessThanOrEqualTo(MAX_WAIT);
    }

    @Test
    void staysOnTheDetourWhileTheLinkFlaps() {
      for (int index = 0; index < 12; index++) {
        boolean isDown = index % 2 == 0;
        assertThat(measureWaits(Duration.ofSeconds(2), () -> setDown(isDown, isDown)))
            .allMatch(wait -> wait.compareTo(MAX_WAIT) <= 0);
        assertThat(listPaths()).doesNotContain(NetworkPath.DIRECT);
      }
    }

    @Test
    void replacesForwardersThatCrashOrPause() {
      measureWaits(Duration.ofSeconds(4), () -> setDown(true, true));
      measureWaits(Duration.ofSeconds(6), () -> getForwarder().crash());
      measureWaits(Duration.ofSeconds(4), () -> getForwarder().pause(Duration.ofMinutes(1)));
    }

    @Test
    void findsAForwarderWhileAllButTwoArePaused() {
      measureWaits(Duration.ofSeconds(4), () -> setDown(true, true));
      measureWaits(
          Duration.ofSeconds(8),
          () ->
              listNodes(THIRD_REGION).stream()
                  .skip(2)
                  .forEach(node -> node.pause(Duration.ofMinutes(1))));
    }

    @Test
    void keepsTheDirectPathWhenTheTransitRegionOrAllOfHomeFails() {
      Runnable pauseTransitRegion =
          () -> listNodes(THIRD_REGION).forEach(node -> node.pause(Duration.ofSeconds(12)));
      assertThat(measureWaits(Duration.ofSeconds(15), pauseTransitRegion).getLast())
          .isLessThan(Duration.ofMillis(400));
      assertThat(listPaths()).containsOnly(NetworkPath.DIRECT);

      measureWaits(
          Duration.ofSeconds(3),
          () -> listNodes(HOME_REGION).forEach(node -> node.pause(Duration.ofSeconds(1))));
      assertThat(listPaths()).containsOnly(NetworkPath.DIRECT);
    }

    private void setDown(boolean toHome, boolean fromHome) {
      cluster.setLinkDown(NEARBY_REGION, HOME_REGION, toHome);
      cluster.setLinkDown(HOME_REGION, NEARBY_REGION, fromHome);
    }

    private List<SimulatedNode> listNodes(String region) {
      return cluster.nodes.stream().filter(node -> node.self.getRegion().equals(region)).toList();
    }

    private List<NetworkPath> listPaths() {
      int homeNodeId = listNodes(HOME_REGION).getFirst().self.getId();
      return gateways.stream()
          .map(node -> cluster.network.getActivePath(node.self.getId(), homeNodeId))
          .toList();
    }

    private SimulatedNode getForwarder() {
      return cluster.getNode(listPaths().getFirst().forwarderNodeId());
    }

    /** Runs {@code fault} one second into the load. Returns the waits in ascending order. */
    private List<Duration> measureWaits(Duration duration, Runnable fault) {
      List<CompletableFuture<Duration>> waits = new ArrayList<>();
      Cancellable load =
          cluster.timeline.scheduleRepeatedly(
              Duration.ofMillis(20), () -> waits.add(startRequest()));
      cluster.timeline.schedule(Duration.ofSeconds(1), fault);
      cluster.timeline.runFor(duration);
      load.cancel();
      List<Duration> sortedWaits = waits.stream().map(cluster.timeline::await).sorted().toList();
      cluster.violations.throwIfAny();
      return sortedWaits;
    }

    /** After the first hundred, every seventh request reads an early upload. */
    private CompletableFuture<Duration> startRequest() {
      long startNanos = cluster.timeline.getNanoTime();
      int index = uploadCount++;
      SimulatedNode.NodeProcess process = gateways.get(index % gateways.size()).findProcess();
      return CheckedClient.connect(cluster, process, TestMaps.BUCKET_NAME)
          .thenCompose(
              client ->
                  index > 100 && index % 7 == 0
                      ? client.readObject("clip-" + index % 50, new ByteSelection.All())
                      : client.putObject(
                          "clip-" + index,
                          2000,
                          WriteCondition.getDefaultInstance(),
                          Duration.ZERO))
          .thenApply(_ -> Duration.ofNanos(cluster.timeline.getNanoTime() - startNanos));
    }
  }
}
