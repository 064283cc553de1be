package io.homeward.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.operations.GroupState;
import io.homeward.protocol.operations.NodeStateResponse;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardLoadWarningsTest {
  @Test
  void acceptsTheLoadThatGeneratePlansFor() {
    assertThat(listWarnings(25_000_000_000L, 10_000)).isEmpty();
  }

  @Test
  void warnsOncePerHomeOfLargeShards() {
    assertThat(listWarnings(60_000_000_000L, 0))
        .singleElement()
        .asString()
        .contains("largest shard of sin");
  }

  @Test
  void warnsOncePerHomeOfBusyShards() {
    assertThat(listWarnings(0, 16_000))
        .singleElement()
        .asString()
        .contains("sin", "16000 commands");
  }

  private static List<String> listWarnings(long rowBytes, long commandsPerSecond) {
    var replica =
        GroupState.newBuilder().setRowBytes(rowBytes).setCommandsPerSecond(commandsPerSecond);
    NodeStateResponse state =
        NodeStateResponse.newBuilder()
            .addGroups(replica.setGroupId(1))
            .addGroups(replica.setGroupId(2))
            .build();
    var snapshot = new ClusterSnapshot(TestMaps.createMapOfHomes(5, 2, "sin", "fra"));
    return ShardLoadWarnings.listWarnings(new NodeReports(snapshot, Map.of(1, state)));
  }
}
