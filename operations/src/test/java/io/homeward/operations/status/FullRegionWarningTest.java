package io.homeward.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.protocol.operations.NodeStateResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullRegionWarningTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "2, 1", "3, 0"})
  void warnsUntilThreeNodesHaveRoom(int emptyNodeCount, int expectedWarningCount) {
    Map<Integer, NodeStateResponse> states = new TreeMap<>();
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      states.put(
          nodeId,
          NodeStateResponse.newBuilder()
              .setCapacityBytes(1000)
              .setFreeBytes(nodeId <= emptyNodeCount ? 1000 : 0)
              .build());
    }
    var reports = new NodeReports(new ClusterSnapshot(TestMaps.createMap(6, 1, "sin")), states);

    assertThat(DiskWarnings.listWarnings(reports, new InMemoryClusterHealth()))
        .filteredOn(warning -> warning.startsWith("The extent disks in sin are nearly full"))
        .hasSize(expectedWarningCount);
  }

  @Test
  void failedDisksAreNotFull() {
    Map<Integer, NodeStateResponse> states = new TreeMap<>();
    var health = new InMemoryClusterHealth();
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      DiskUsage disk =
          new DiskUsage(1000, nodeId > 2 ? 0 : 1000, 0).withFaults(nodeId > 2, List.of());
      health.setHealth(nodeId, new NodeHealth(NodeHealth.Liveness.ALIVE, 1, Duration.ZERO, disk));
      states.put(
          nodeId,
          NodeStateResponse.newBuilder()
              .setCapacityBytes(disk.capacityBytes())
              .setFreeBytes(disk.freeBytes())
              .build());
    }
    var reports = new NodeReports(new ClusterSnapshot(TestMaps.createMap(6, 1, "sin")), states);

    assertThat(DiskWarnings.listWarnings(reports, health)).isEmpty();
  }
}
