package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FailureDomains;
import io.homeward.protocol.cluster.ClusterMap;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The map's voters start on nodes 1 to 5 of seven. */
class VoterSpreadTest {
  private SimulatedCluster cluster;

  @Test
  void movesMajorityOutOfOneRackWithoutCommand() {
    startCluster("aaabbcc");

    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(listVoterRacks()).containsExactly("a", "a", "b", "b", "c");
  }

  @Test
  void rebalancingSpreadsMapVotersOverMoreRacks() {
    startCluster("aabbcde");
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    for (int round = 0; round < 3; round++) {
      cluster.scheduler.await(cluster.getNode(7).getTopology().startBalancingMove());
      cluster.scheduler.runFor(Duration.ofSeconds(15));
    }

    assertThat(listVoterRacks()).containsExactly("a", "b", "c", "d", "e");
  }

  @Test
  void reportsAMajorityThatNoMoveCanSpread() {
    assertThat(listConcentratedGroupIds("aaabc")).containsExactly(0, 1);
    assertThat(listConcentratedGroupIds("aaabb")).containsExactly(0, 1);
    assertThat(listConcentratedGroupIds("aabbc")).isEmpty();
  }

  private static List<Integer> listConcentratedGroupIds(String racks) {
    return FailureDomains.listConcentratedGroupIds(new ClusterSnapshot(createMap(racks)));
  }

  private void startCluster(String racks) {
    cluster = new SimulatedCluster(createMap(racks), 1);
  }

  /** {@code racks} has one character for each node. */
  private static ClusterMap createMap(String racks) {
    ClusterMap.Builder map = TestMaps.createMap(racks.length(), 1, "sin").toBuilder();
    map.getNodesBuilderList()
        .forEach(node -> node.setFailureDomain(racks.substring(node.getId() - 1, node.getId())));
    map.getMapPlacementBuilder().clearVoterNodeIds().addAllVoterNodeIds(List.of(1, 2, 3, 4, 5));
    return map.build();
  }

  private List<String> listVoterRacks() {
    ClusterSnapshot snapshot = cluster.getSnapshot(7);
    return ClusterSnapshot.getHostNodeIds(snapshot.getMap().getMapPlacement()).stream()
        .map(id -> snapshot.getNode(id).getFailureDomain())
        .sorted()
        .toList();
  }
}
