package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.NEARBY;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RepairInPartitionTest {
  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);

  @Test
  void pendingExtentSurvivesThreeSpacedLossesDuringPartition() {
    cluster.health.setRegionReachable(NEARBY, false);
    writer.writeExtent(100_000, 11, 12, 13);
    cluster.setDropFilter(DrainTest::crossesLink);

    for (int nodeId = 11; nodeId <= 13; nodeId++) {
      cluster.kill(nodeId);
      cluster.runForSeconds(25);
    }

    assertThat(cluster.getStoredBytes(NEARBY))
        .as("bytes on the surviving nearby nodes")
        .isPositive();
    cluster.setDropFilter(_ -> false);
    cluster.health.setRegionReachable(NEARBY, true);
    cluster.assertHealthyAfter(60);
    writer.assertAllReadable();
  }

  @Test
  void pendingExtentSurvivesSpacedLossesAfterAPowerCutThatFollowsItsFirstAppend() {
    long extentId = writer.writeOpenExtent(100_000, 11, 12, 13);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(extentId, 0, 100_000));
    cluster.health.setRegionReachable(NEARBY, false);
    cluster.setDropFilter(DrainTest::crossesLink);
    for (int nodeId = 11; nodeId <= 13; nodeId++) {
      cluster.start(nodeId, cluster.getDisk(nodeId), SimulatedCluster.CAPACITY_BYTES);
    }

    for (int nodeId = 11; nodeId <= 13; nodeId++) {
      cluster.kill(nodeId);
      cluster.runForSeconds(25);
    }

    cluster.setDropFilter(_ -> false);
    cluster.health.setRegionReachable(NEARBY, true);
    cluster.runForSeconds(30);
    writer.assertAllReadable();
  }
}
