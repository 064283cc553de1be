package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.testing.InMemoryConsensus;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.shard.client.PendingWrite;
import io.homeward.shard.leader.SimulatedIndex.Client;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The home's lease ends between the arrival of a write and its commit. */
class LeaseExpiryTest {
  private static final Duration COMMIT_DELAY = Duration.ofMillis(200);

  private final SimulatedIndex cluster =
      new SimulatedIndex(_ -> {}, scheduler -> new InMemoryConsensus(scheduler, COMMIT_DELAY));
  private final Client client = cluster.new Client(6);
  private PendingWrite<?> write;

  @BeforeEach
  void endLeaseDuringACommit() {
    write = client.startPut(client.createPut("key", "content"));
    cluster.scheduler.runFor(SimulatedIndex.ROUND_TRIP.plus(COMMIT_DELAY).dividedBy(2));
    cluster.view.setMayServeHome(false);
  }

  @Test
  void acknowledgesNoWriteAfterTheLeaseHasEnded() {
    cluster.assertStatus(write.answer(), IndexStatus.INDEX_STATUS_UNAVAILABLE);
    assertThat(write.resolution()).isNotDone();

    cluster.view.setMayServeHome(true);

    assertThat(cluster.scheduler.await(write.resolution()))
        .isEqualTo(PendingWrite.Resolution.ACCEPTED);
  }

  @Test
  void acknowledgesTheWriteIfTheLeaseReturnsInTime() {
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(write.answer()).isNotDone();

    cluster.view.setMayServeHome(true);

    cluster.scheduler.await(write.answer());
    assertThat(client.getMd5("key")).isEqualTo(SimulatedIndex.hash("content"));
  }
}
