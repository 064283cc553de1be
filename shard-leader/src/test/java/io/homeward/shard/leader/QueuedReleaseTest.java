package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.extents.ExtentRow;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.state.catalog.CatalogReader;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class QueuedReleaseTest {
  private final SimulatedIndex cluster = new SimulatedIndex();

  @Test
  void recoveryKeepsARangeWhoseReleaseIsStillQueued() {
    var client = cluster.new Client(6);
    int catalogShardId = ExtentIds.getShardId(client.extentId);
    client.put("kept", "12345");
    client.put("replaced", "678");
    var successor = cluster.new Client(7);

    successor.startPut(successor.createPut("replaced", "9"));
    cluster.scheduler.runFor(Duration.ofMillis(20));
    cluster.scheduler.await(client.catalog.closeSession("sin", client.sessionId));

    assertThat(client.awaitReleasedBytes()).isEqualTo(3);
    ExtentRow row =
        new CatalogReader(cluster.consensus.getLatestState(catalogShardId))
            .findExtent(client.extentId)
            .orElseThrow();
    assertThat(row.getSealed()).isTrue();
    assertThat(row.getLength()).isEqualTo(8);
  }
}
