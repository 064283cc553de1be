package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.index.GetLeadersRequest;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.client.routing.SharedPolls;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four routers stand for the event loops of one distant gateway. */
class SharedPollsTest {
  private static final int FIRST_ROUTER_ID = 20;
  private static final Duration MAX_SAMPLE_AGE = Duration.ofMillis(3300);

  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SharedPolls polls = new SharedPolls();
  private final List<IndexRouter> routers =
      IntStream.range(FIRST_ROUTER_ID, FIRST_ROUTER_ID + 4)
          .mapToObj(id -> cluster.network.addNode(id, cluster.scheduler))
          .map(endpoint -> new IndexRouter(endpoint, cluster.view, cluster.health, polls))
          .toList();
  private int pollCount;

  private void assertClocksStayCurrent(List<IndexRouter> expectedRouters) {
    for (int step = 0; step < 200; step++) {
      cluster.scheduler.runFor(Duration.ofMillis(100));
      for (int shardId = 1; shardId <= SimulatedIndex.SHARD_COUNT; shardId++) {
        for (IndexRouter router : expectedRouters) {
          assertThat(router.hasAnsweredWithin(shardId, MAX_SAMPLE_AGE)).isTrue();
        }
      }
    }
  }

  @Test
  void pollsEachIdleLeaderOnceForAllRouters() {
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    cluster.network.setDropFilter(
        message -> {
          if (message.body() instanceof GetLeadersRequest
              && message.sourceNodeId() >= FIRST_ROUTER_ID) {
            pollCount++;
          }
          return false;
        });

    assertClocksStayCurrent(routers);
    assertThat(pollCount).isLessThanOrEqualTo(10 * SimulatedIndex.SHARD_COUNT);
  }

  @Test
  void otherRoutersPollWhileThePollersCallsAreLost() {
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    cluster.network.setDropFilter(message -> message.sourceNodeId() == FIRST_ROUTER_ID);

    assertClocksStayCurrent(routers.subList(1, routers.size()));
  }
}
