package io.homeward.cluster.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.topology.GroupPlacements;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Shard;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InitialMapTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7, 64})
  void coversEveryHashOnce(int shardCount) {
    var snapshot = new ClusterSnapshot(TestMaps.createMap(5, shardCount, "sin"));
    int expectedFirstHash = 0;
    for (Shard shard : snapshot.getShards("sin")) {
      assertThat(shard.getFirstHash()).isEqualTo(expectedFirstHash);
      assertThat(snapshot.getShardForHash("sin", shard.getFirstHash())).isEqualTo(shard);
      assertThat(snapshot.getShardForHash("sin", shard.getLastHash())).isEqualTo(shard);
      expectedFirstHash = shard.getLastHash() + 1;
    }
    assertThat(expectedFirstHash).isZero();
  }

  @Test
  void spreadsVotersOverFailureDomainsAndNodes() {
    List<Node> nodes =
        IntStream.rangeClosed(1, 10)
            .mapToObj(
                id ->
                    TestMaps.createNode(id, "sin", id, true).toBuilder()
                        .setFailureDomain("rack-" + (id - 1) / 2)
                        .build())
            .toList();

    var snapshot = new ClusterSnapshot(InitialMap.create("test", nodes, "sin", 8, List.of()));

    for (Shard shard : snapshot.getShards()) {
      assertThat(shard.getPlacement().getVoterNodeIdsList())
          .map(id -> snapshot.getNode(id).getFailureDomain())
          .hasSize(5)
          .doesNotHaveDuplicates();
    }
    assertThat(nodes)
        .allMatch(node -> GroupPlacements.countGroups(snapshot.getMap(), node.getId()) == 4);
  }
}
