package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Deadlines;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway cannot call some index nodes, which still reach each other and keep their shards. */
class UnreachableLeaderTest {
  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedIndex.Client client = cluster.new Client(6);

  @ParameterizedTest(name = "blockedNodeCount={0}")
  @ValueSource(ints = {1, 2})
  void reachesIdleShardsThroughFollowers(int blockedNodeCount) {
    blockIndexNodes(blockedNodeCount);

    for (int elapsedMillis = 0; elapsedMillis < 60_000; elapsedMillis += 100) {
      cluster.scheduler.runFor(Duration.ofMillis(100));
      assertThat(cluster.view.getSnapshot().getShards("sin"))
          .as("every shard has answered at elapsedMillis=%d", elapsedMillis)
          .allMatch(
              shard -> client.index.hasAnsweredWithin(shard.getId(), Deadlines.MAX_HOME_SILENCE));
    }
    for (int index = 0; index < 20; index++) {
      client.put("key" + index, "content");
      assertThat(client.getMd5("key" + index)).isEqualTo(SimulatedIndex.hash("content"));
    }
  }

  @Test
  void reportsHomeAsUnreachableWithoutAnyReplica() {
    blockIndexNodes(SimulatedIndex.HOME_NODE_IDS.size());

    cluster.scheduler.runFor(Deadlines.UNREACHABLE_SILENCE.plus(SimulatedIndex.ROUND_TRIP));

    assertThat(client.index.isReachable("sin")).isFalse();
  }

  private void blockIndexNodes(int nodeCount) {
    cluster.network.setDropFilter(
        message -> message.sourceNodeId() == client.nodeId && message.targetNodeId() <= nodeCount);
  }
}
