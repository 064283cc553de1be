package io.homeward.shard.leader.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.protocol.storage.Layout;
import io.homeward.shard.leader.ExtentSettings;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPolicyTest {
  private static final long EXTENT_BYTES = 128 << 20;

  private final InMemoryClusterHealth health = new InMemoryClusterHealth();

  @ParameterizedTest
  @CsvSource({
    "5, 5, 0, 0",
    "6, 6, 2, 2",
    "8, 8, 4, 2",
    "10, 10, 6, 2",
    "10, 3, 4, 2",
    "10, 2, 6, 2",
    "100, 100, 10, 3",
    "100, 3, 6, 3"
  })
  void widthFollowsNodeAndDomainCount(
      int nodeCount, int domainCount, int expectedDataCount, int expectedParityCount) {
    Layout layout = createPolicy(nodeCount, domainCount).chooseLayout(EXTENT_BYTES, nodeCount);

    assertThat(layout.getDataCount()).isEqualTo(expectedDataCount);
    assertThat(layout.getParityCount()).isEqualTo(expectedParityCount);
  }

  @Test
  void replicatesSmallExtentsAndNarrowsWhenNodesAreUnavailable() {
    PlacementPolicy policy = createPolicy(10, 10);

    assertThat(policy.chooseLayout(20_000, 10).getDataCount()).isZero();
    assertThat(policy.chooseLayout(EXTENT_BYTES, 7).getDataCount()).isEqualTo(5);
  }

  @Test
  void choosesFailureDomainsThatTheExtentDoesNotUse() {
    PlacementPolicy policy = createPolicy(9, 3);

    for (int i = 0; i < 50; i++) {
      assertThat(policy.chooseNodes(policy.listCandidates("home", 0), 1, List.of(1, 2), 4))
          .allMatch(nodeId -> nodeId % 3 == 0);
    }
  }

  @Test
  void fillsDisksInProportionToTheirFreeSpace() {
    PlacementPolicy policy = createPolicy(40, 40);
    for (int nodeId = 1; nodeId <= 40; nodeId++) {
      long bytes = nodeId <= 20 ? 3L << 40 : 1L << 40;
      health.setHealth(
          nodeId,
          new NodeHealth(
              NodeHealth.Liveness.ALIVE, 1, Duration.ZERO, new DiskUsage(bytes, bytes, 0)));
    }

    long largeDiskCount =
        IntStream.range(0, 1000)
            .mapToObj(_ -> policy.chooseNodes(policy.listCandidates("home", 0), 3, List.of(), 0))
            .flatMap(List::stream)
            .filter(nodeId -> nodeId <= 20)
            .count();

    assertThat(largeDiskCount).isBetween(2100L, 2400L);
  }

  private PlacementPolicy createPolicy(int nodeCount, int domainCount) {
    var view = new InMemoryClusterView(TestMaps.createMap(nodeCount, 1, "home"));
    view.update(
        map ->
            map.getNodesBuilderList()
                .forEach(node -> node.setFailureDomain("rack-" + node.getId() % domainCount)));
    var scheduler = new SimulatedScheduler();
    var random = new Random(1);
    return new PlacementPolicy(
        new LeaderEnvironment(
            new SimulatedNetwork(scheduler, random).addNode(1, scheduler),
            /* router= */ null,
            view,
            health,
            random,
            ExtentSettings.DEFAULTS,
            new SimpleMeterRegistry()),
        "home");
  }
}
