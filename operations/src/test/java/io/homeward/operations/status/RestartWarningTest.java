package io.homeward.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.ClusterMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RestartWarningTest {
  @Test
  void namesTheNodeThatARollingRestartKeepsUnready() {
    ClusterMap.Builder map = TestMaps.createMap(5, 1, "sin").toBuilder();
    assertThat(listWarnings(map.build())).isEmpty();

    map.getNodesBuilder(1).setIsRestartImminent(true);

    assertThat(listWarnings(map.build())).singleElement().asString().contains("sin-2", "--cancel");
  }

  @Test
  void namesTheNodesThatARunAwaitsBetweenTwoRestarts() {
    ClusterMap.Builder map = TestMaps.createMap(5, 1, "sin").toBuilder();
    map.getNodesBuilder(3).setRestartBootId(7);
    map.getNodesBuilder(4).setRestartBootId(8);

    assertThat(listWarnings(map.build()))
        .singleElement()
        .asString()
        .contains("sin-4, sin-5", "--cancel");
  }

  private static List<String> listWarnings(ClusterMap map) {
    var reports = new NodeReports(new ClusterSnapshot(map), Map.of());
    return Warnings.listWarnings(
        reports, Map.of(), List.of(), List.of(), List.of(), Optional.empty(), true);
  }
}
