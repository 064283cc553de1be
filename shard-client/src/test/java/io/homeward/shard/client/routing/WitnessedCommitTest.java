package io.homeward.shard.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.index.ShardLeader;
import org.junit.jupiter.api.Test;

class WitnessedCommitTest {
  private final ShardRoute route = createRoute();

  @Test
  void aLateResponseDoesNotLowerTheLastCommit() {
    route.observeLeader(createLeader(20), /* sentNanos= */ 2, /* receivedNanos= */ 3);
    route.observeLeader(createLeader(10), /* sentNanos= */ 1, /* receivedNanos= */ 4);

    assertThat(route.findLastCommit()).map(LogPosition::getIndex).hasValue(20L);
  }

  @Test
  void aLaterRequestShowsARollback() {
    route.observeLeader(createLeader(20), /* sentNanos= */ 1, /* receivedNanos= */ 2);
    route.observeLeader(createLeader(10), /* sentNanos= */ 3, /* receivedNanos= */ 4);

    assertThat(route.findLastCommit()).map(LogPosition::getIndex).hasValue(10L);
  }

  private static ShardRoute createRoute() {
    Shard.Builder shard = Shard.newBuilder();
    shard.getPlacementBuilder().addVoterNodeIds(1);
    return new ShardRoute(shard.build(), /* health= */ null, /* queueDelays= */ null);
  }

  private static ShardLeader createLeader(long commitIndex) {
    return ShardLeader.newBuilder()
        .setLastCommit(LogPosition.newBuilder().setIndex(commitIndex))
        .build();
  }
}
