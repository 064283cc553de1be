package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.Leadership;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeaderRelayTest {
  @Test
  void tellsTheGatewayThatItsLogHasRefusedAWrite() {
    var scheduler = new SimulatedScheduler();
    var relay =
        new LeaderRelay(
            1,
            new SimulatedNetwork(scheduler, new Random(1)).addNode(1, scheduler),
            () -> new Leadership(1, 1, /* isLeader= */ true),
            _ ->
                CompletableFuture.failedFuture(
                    new ConsensusException(ConsensusException.Reason.OVERLOADED, "test")));
    var request = ShardRequest.newBuilder();
    request.getCommandBuilder().getWriteBuilder().getDeleteObjectsBuilder();

    assertThat(scheduler.await(relay.relayRequest(request.build())).message().getIsOverloaded())
        .isTrue();
  }
}
