package io.homeward.shard.leader;

import static io.homeward.shard.leader.SimulatedIndex.hash;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.testkit.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A write whose caller stops waiting while the commit is in the network. */
class AbandonedWriteTest {
  @Test
  @KnownBug(failureMessage = "version after an abandoned write")
  void abandonedWriteDoesNotOvertakeLaterWrite() {
    var cluster = new SimulatedIndex();
    SimulatedIndex.Client first = cluster.new Client(6);
    SimulatedIndex.Client second = cluster.new Client(7);
    cluster.network.setExtraDelay(
        message -> Duration.ofSeconds(message.sourceNodeId() == first.nodeId ? 1 : 0));

    first.startPut(first.createPut("key", "old")).answer().cancel(false);
    second.put("key", "new");
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(second.getMd5("key")).as("version after an abandoned write").isEqualTo(hash("new"));
  }
}
