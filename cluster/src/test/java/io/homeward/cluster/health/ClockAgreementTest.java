package io.homeward.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.WallClock;
import io.homeward.protocol.cluster.Node;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 to 5 are the index nodes of sin, and nodes 6 to 10 the nodes of usw. */
class ClockAgreementTest {
  private static final int INDEX_NODE_COUNT = 5;
  private static final Duration SKEW = Duration.ofHours(1);

  private final SimulatedScheduler timeline = new SimulatedScheduler();
  private final SimulatedNetwork network = new SimulatedNetwork(timeline, new SplittableRandom(1));
  private final InMemoryClusterView view =
      new InMemoryClusterView(
          FeatureVersion.setLatest(TestMaps.createMap(5, 1, "sin", "usw").toBuilder()).build());
  private final Map<Integer, Duration> skews = new HashMap<>();
  private final Map<Integer, SimulatedScheduler> processes = new HashMap<>();
  private final Map<Integer, WallClock> clocks = new HashMap<>();
  private final Map<Integer, ClockAgreement> agreements = new HashMap<>();

  private final Map<Integer, MemoryStore> stores = new HashMap<>();
  private final Map<Integer, MemoryStore> agreedTimeStores = new HashMap<>();

  private static final class MemoryStore implements ClockJump.Store {
    private OptionalLong savedMillis = OptionalLong.empty();

    @Override
    public OptionalLong loadTrustedMillis() {
      return savedMillis;
    }

    @Override
    public void saveTrustedMillis(OptionalLong trustedMillis) {
      savedMillis = trustedMillis;
    }
  }

  @BeforeEach
  void startCluster() {
    restartNodes(1, 2, 3, 4, 5, 6, 7, 8, 9, 10);
    assertAgreedTime(Duration.ZERO);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void allowsNoEarlyDeletionWhileClocksAreFastAndResumesAfterwards(int fastCount) {
    setSkew(fastCount, SKEW);
    assertSuspended("minutes ahead of");

    setSkew(fastCount, Duration.ZERO);

    assertAgreedTime(Duration.ZERO);
  }

  @Test
  void aHomeThatStartsWithFastClocksComparesThemWithAnotherRegion() {
    setSkew(INDEX_NODE_COUNT, SKEW);

    restartNodes(1, 2, 3, 4, 5);

    assertSuspended("ahead of that of usw");
  }

  @Test
  void remembersTheClocksOfNodesThatFail() {
    skews.put(6, SKEW.negated());
    runChecked(Duration.ofSeconds(10));

    network.removeNode(6);
    runChecked(Duration.ofMinutes(5));

    assertSuspended("ahead of that of usw");
  }

  @Test
  void fastClocksThatRestartWithoutTheRightOnesStayWithinTheTolerance() {
    IntStream.rangeClosed(4, 10).forEach(this::stopNode);
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      IntStream.rangeClosed(1, 3).forEach(nodeId -> skews.put(nodeId, Duration.ofDays(8)));
      IntStream.rangeClosed(1, 3).forEach(this::startNode);
      timeline.runFor(Duration.ofMinutes(6));

      assertThat(clocks.values())
          .allSatisfy(
              clock ->
                  assertThat(clock.findAgreedMillis().orElseThrow())
                      .isLessThanOrEqualTo(
                          timeline.getEpochMillis() + Duration.ofMinutes(15).toMillis()));
    }
  }

  @Test
  void aShortRestartBesideADeadNodeDelaysNoDeletion() {
    stopNode(5);
    timeline.runFor(Duration.ofHours(1));

    restartNodes(1, 2, 3, 4);

    assertAgreedTime(Duration.ZERO);
  }

  @Test
  void trustsAJumpOfAllClocksOnlyAfterAsMuchTime() {
    setSkew(10, SKEW);
    restartNodes(1);
    assertSuspended("have jumped ahead");

    timeline.runFor(SKEW.plusMinutes(5));

    assertAgreedTime(SKEW);
  }

  /** Objects from that period have dates that are too early. */
  @Test
  void waitsAfterSlowClocksAreCorrected() {
    setSkew(3, SKEW.negated());

    setSkew(3, Duration.ZERO);

    assertSuspended("have jumped ahead");
    for (int nodeId = 1; nodeId <= INDEX_NODE_COUNT; nodeId++) {
      stores.remove(nodeId);
      restartNodes(nodeId);
    }
    assertSuspended("have jumped ahead");
    restartNodes(1, 2, 3, 4, 5);
    assertSuspended("have jumped ahead");

    timeline.runFor(SKEW.plusMinutes(5));
    assertAgreedTime(Duration.ZERO);
    assertThat(stores.values()).allMatch(store -> store.loadTrustedMillis().isEmpty());
  }

  @Test
  void followsTheSlowestClockWithinTheTolerance() {
    skews.put(7, Duration.ofMinutes(-5));
    setSkew(3, Duration.ofMinutes(5));

    assertAgreedTime(Duration.ofMinutes(-5));
  }

  private void setSkew(int lastNodeId, Duration skew) {
    for (int nodeId = 1; nodeId <= lastNodeId; nodeId++) {
      skews.put(nodeId, skew);
    }
    runChecked(Duration.ofSeconds(15));
  }

  private void restartNodes(int... nodeIds) {
    IntStream.of(nodeIds).forEach(this::startNode);
    runChecked(Duration.ofSeconds(15));
  }

  private void stopNode(int nodeId) {
    SimulatedScheduler process = processes.remove(nodeId);
    if (process != null) {
      process.stop();
      network.removeNode(nodeId);
    }
    clocks.remove(nodeId);
    agreements.remove(nodeId);
  }

  private void startNode(int nodeId) {
    stopNode(nodeId);
    SimulatedScheduler process = timeline.createProcess(Duration.ZERO);
    processes.put(nodeId, process);
    var clock =
        new WallClock(
            () -> timeline.getEpochMillis() + skews.getOrDefault(nodeId, Duration.ZERO).toMillis(),
            timeline::getNanoTime);
    SimulatedNetwork.Endpoint endpoint = network.addNode(nodeId, process);
    Node node = view.getSnapshot().getNode(nodeId);
    var agreement =
        new ClockAgreement(
            node,
            view::getSnapshot,
            clock,
            endpoint,
            stores.computeIfAbsent(nodeId, _ -> new MemoryStore()),
            agreedTimeStores.computeIfAbsent(nodeId, _ -> new MemoryStore()));
    agreement.start(endpoint, new SimpleMeterRegistry());
    if (nodeId <= INDEX_NODE_COUNT) {
      new ClockSynchronizer(node, view::getSnapshot, clock, endpoint).start(endpoint);
      clocks.put(nodeId, clock);
      agreements.put(nodeId, agreement);
    }
  }

  /** At no moment may a node delete by a time that has not come. */
  private void runChecked(Duration duration) {
    Duration step = Duration.ofMillis(100);
    for (long index = 0; index < duration.dividedBy(step); index++) {
      for (WallClock clock : clocks.values()) {
        assertThat(clock.findAgreedMillis().orElse(0))
            .isLessThanOrEqualTo(timeline.getEpochMillis() + 5000);
      }
      timeline.runFor(step);
    }
  }

  private void assertSuspended(String expectedFault) {
    assertThat(clocks.values()).allMatch(clock -> clock.findAgreedMillis().isEmpty());
    assertThat(List.copyOf(agreements.values()))
        .map(ClockAgreement::describeFault)
        .allSatisfy(fault -> assertThat(fault).contains(expectedFault));
  }

  private void assertAgreedTime(Duration expectedSkew) {
    for (WallClock clock : clocks.values()) {
      assertThat(clock.findAgreedMillis().orElse(0))
          .isCloseTo(timeline.getEpochMillis() + expectedSkew.toMillis(), within(1000L));
    }
    assertThat(agreements.values()).allMatch(agreement -> agreement.describeFault().isEmpty());
  }
}
