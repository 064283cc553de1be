package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.gateway.read.VersionReader;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ReadIntent;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.state.catalog.CatalogReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A download takes two grace periods, and its object is deleted when it begins. */
class SlowDownloadSimulationTest {
  private static final int OBJECT_BYTES = 4 << 20;

  private final SimulatedCluster cluster = new SimulatedCluster(6, RemovedFence.NONE);

  /** The extent is dropped without a neighbor, and compacted with one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finishesAndThenFreesTheBytes(boolean hasNeighbor) {
    cluster.timeline.runFor(Duration.ofSeconds(5));
    CheckedClient client =
        cluster.timeline.await(
            CheckedClient.connect(
                cluster, cluster.nodes.getFirst().findProcess(), TestMaps.BUCKET_NAME));
    for (String key : hasNeighbor ? List.of("key", "neighbor") : List.of("key")) {
      cluster.timeline.await(
          client.putObject(key, OBJECT_BYTES, WriteCondition.getDefaultInstance(), Duration.ZERO));
    }
    cluster.timeline.runFor(Duration.ofSeconds(40));
    Duration gracePeriod = SimulatedNode.EXTENT_SETTINGS.gracePeriod();
    var received = new ByteArrayOutputStream();
    Fragment firstFragment;

    try (ObjectReader reader =
        cluster.timeline.await(
            client
                .getStore()
                .openObject(
                    client.createAccess(), "key", new ByteSelection.All(), ReadIntent.PREFETCH))) {
      firstFragment = ((VersionReader) reader).getLookup().getFragments(0);
      cluster.timeline.await(client.deleteObject("key"));
      for (int readCount = 0; received.size() < OBJECT_BYTES; readCount++) {
        ByteBuf bytes = cluster.timeline.await(reader.read());
        received.writeBytes(ByteBufUtil.getBytes(bytes));
        bytes.release();
        if (readCount < 4) {
          // A stalled viewer returns its read-ahead.
          reader.suspend(0);
          cluster.timeline.runFor(gracePeriod.dividedBy(2));
        }
      }
      assertThat(received.toByteArray())
          .isEqualTo(
              cluster
                  .histories
                  .getWrite(reader.getInfo().getMetadata().getContentType())
                  .createContent());
    }

    cluster.timeline.runFor(gracePeriod.plusSeconds(20));
    var catalog =
        new CatalogReader(
            cluster.consensus.getLatestState(ExtentIds.getShardId(firstFragment.getExtentId())));
    assertThat(
            catalog
                .findExtent(firstFragment.getExtentId())
                .map(ExtentRows::getStoredBytes)
                .orElse(0L))
        .isEqualTo(hasNeighbor ? OBJECT_BYTES : 0);
    cluster.violations.throwIfAny();
  }
}
