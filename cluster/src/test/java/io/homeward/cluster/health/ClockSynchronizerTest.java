package io.homeward.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.WallClock;
import io.homeward.protocol.cluster.Node;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 to 5 are the index nodes of one region. */
class ClockSynchronizerTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, new SplittableRandom(1));
  private final InMemoryClusterView view = new InMemoryClusterView(TestMaps.createMap(5, 1, "sin"));
  private final Map<Integer, Integer> skewDays = new HashMap<>();
  private final Map<Integer, WallClock> clocks = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {8, -8})
  void threeClocksOutvoteTwo(int dayCount) {
    skewDays.putAll(Map.of(1, dayCount, 2, dayCount));

    startNodes(1, 2, 3, 4, 5);

    assertCorrectTime(1, 2, 3, 4, 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, -8})
  void ignoresAStepBeforeTheNextSurvey(int dayCount) {
    startNodes(1, 2, 3);

    skewDays.put(1, dayCount);

    assertCorrectTime(1);
    scheduler.runFor(Duration.ofMinutes(1));
    assertCorrectTime(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void twoWrongClocksStayOutvotedWhileCorrectOnesAreDown(int downCount) {
    skewDays.putAll(Map.of(1, 8, 2, 8));
    startNodes(1, 2, 3, 4, 5);

    List.of(4, 5).subList(0, downCount).forEach(network::removeNode);
    scheduler.runFor(Duration.ofMinutes(1));

    assertCorrectTime(1, 2, 3);
  }

  @Test
  void aStartingNodeAdoptsTheCorrectedTimeOfItsPeers() {
    skewDays.putAll(Map.of(1, 8, 2, 8));
    startNodes(1, 2, 3, 4, 5);
    List.of(1, 5).forEach(network::removeNode);

    startNodes(1);
    scheduler.runFor(Duration.ofMinutes(1));

    assertCorrectTime(1, 2, 3, 4);
  }

  @Test
  void followsTheCorrectionOfAllClocksWhileANodeIsDown() {
    skewDays.putAll(Map.of(1, 8, 2, 8, 3, 8, 4, 8));
    startNodes(1, 2, 3, 4);

    skewDays.clear();
    scheduler.runFor(Duration.ofSeconds(10));

    assertCorrectTime(1, 2, 3, 4);
  }

  @Test
  void oneWrongClockDoesNotChangeAnother() {
    skewDays.put(1, 8);

    startNodes(1, 2);

    assertCorrectTime(2);
  }

  @Test
  void confirmsAClockOnlyOnceTwoPeersHaveAnswered() {
    skewDays.put(1, 8);
    startNodes(1, 2);
    assertThat(clocks.values()).noneMatch(WallClock::isConfirmed);

    startNodes(3);

    assertThat(clocks.values()).allMatch(WallClock::isConfirmed);
    assertCorrectTime(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRegionWithTooFewIndexNodesReadsTheClocksOfOtherRegions(int nodeCount) {
    int[] nodeIds = IntStream.rangeClosed(6, 5 + nodeCount).toArray();
    for (int nodeId : nodeIds) {
      view.update(map -> map.addNodes(TestMaps.createNode(nodeId, "usw", nodeId, true)));
    }
    skewDays.put(6, 8);
    startNodes(1, 2, 3, 4, 5);

    startNodes(nodeIds);

    assertThat(clocks.values()).allMatch(WallClock::isConfirmed);
    assertCorrectTime(nodeIds);
  }

  private void startNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      var clock =
          new WallClock(
              () ->
                  scheduler.getEpochMillis()
                      + Duration.ofDays(skewDays.getOrDefault(nodeId, 0)).toMillis(),
              scheduler::getNanoTime);
      clocks.put(nodeId, clock);
      SimulatedNetwork.Endpoint endpoint = network.addNode(nodeId, scheduler);
      Node node = view.getSnapshot().getNode(nodeId);
      new ClockSynchronizer(node, view::getSnapshot, clock, endpoint).start(endpoint);
    }
    scheduler.runFor(Duration.ofSeconds(3));
  }

  private void assertCorrectTime(int... nodeIds) {
    for (int nodeId : nodeIds) {
      assertThat(clocks.get(nodeId).getEpochMillis())
          .as("the time of nodeId=%d", nodeId)
          .isCloseTo(scheduler.getEpochMillis(), within(100L));
    }
  }
}
