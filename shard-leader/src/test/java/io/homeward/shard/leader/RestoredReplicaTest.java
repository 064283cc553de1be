package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.index.GetLeadersRequest;
import io.homeward.protocol.index.ShardLeader;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.IndexMethods;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** As after the restore of a cold copy, the map has voter moves that the shard's log lacks. */
class RestoredReplicaTest {
  private final SimulatedIndex cluster = new SimulatedIndex();
  private final RpcClient client = cluster.network.addNode(6, cluster.scheduler);

  @Test
  void keepsAReplicaWhileTheNewVotersHaveNoData() {
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(fetchShardIds(1)).contains(1);

    cluster.view.update(
        map ->
            map.getShardsBuilder(0)
                .getPlacementBuilder()
                .clearVoterNodeIds()
                .addAllVoterNodeIds(List.of(4, 5, 8, 9, 10)));
    cluster.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(fetchShardIds(1)).as("shards of the former voter").contains(1);
  }

  @Test
  void keepsAReplicaIfAllItsVotersAreRemovedAndTheNewVotersHaveNoData() {
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(fetchShardIdsOfHome()).contains(1);

    cluster.view.update(
        map -> {
          map.getShardsBuilder(0)
              .getPlacementBuilder()
              .clearVoterNodeIds()
              .addAllVoterNodeIds(List.of(6, 7, 8, 9, 10));
          map.getNodesBuilderList().stream()
              .filter(node -> SimulatedIndex.HOME_NODE_IDS.contains(node.getId()))
              .forEach(node -> node.setState(NodeState.NODE_STATE_REMOVED));
        });
    cluster.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(fetchShardIdsOfHome()).as("shards of the removed voters").contains(1);
  }

  @Test
  void deletesAReplicaOnceTheGroupRunsWithoutIt() {
    List<Integer> movedNodeIds = List.of(2, 3, 4, 5, 7);
    cluster.startIndexNode(7);
    cluster.view.update(
        map ->
            map.getShardsBuilder(0)
                .getPlacementBuilder()
                .clearVoterNodeIds()
                .addAllVoterNodeIds(movedNodeIds));
    cluster.scheduler.runFor(Duration.ofSeconds(3));
    assertThat(fetchShardIds(1)).contains(1);

    cluster.consensus.setVoters(1, movedNodeIds);
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(fetchShardIds(1)).containsExactly(2, 3, 4);
  }

  private List<Integer> fetchShardIdsOfHome() {
    return SimulatedIndex.HOME_NODE_IDS.stream()
        .flatMap(nodeId -> fetchShardIds(nodeId).stream())
        .toList();
  }

  private List<Integer> fetchShardIds(int nodeId) {
    var options = new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(5));
    var response =
        client.call(
            nodeId, IndexMethods.GET_LEADERS, GetLeadersRequest.getDefaultInstance(), options);
    return cluster.scheduler.await(response).getLeadersList().stream()
        .map(ShardLeader::getShardId)
        .toList();
  }
}
