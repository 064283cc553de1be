package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.objectapi.ByteSelection;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.api.ExtentRows;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tenth of an encrypted extent is deleted, which alone causes no rewrite. */
class CiphertextCompactionSimulationTest {
  private static final Duration DEADLINE = SimulatedNode.EXTENT_SETTINGS.eraseDeadline();
  private static final int OBJECT_BYTES = 20_000;

  private final SimulatedCluster cluster = new SimulatedCluster(1, RemovedFence.NONE);
  private CheckedClient client;

  @BeforeEach
  void deleteOneOfTenObjects() {
    cluster.timeline.runFor(Duration.ofSeconds(5));
    client =
        await(
            CheckedClient.connect(
                cluster, cluster.listProcesses().getLast(), TestMaps.BUCKET_NAME));
    for (int index = 0; index < 10; index++) {
      await(
          client.putObject(
              "key" + index, OBJECT_BYTES, WriteCondition.getDefaultInstance(), Duration.ZERO));
    }
    cluster.timeline.runFor(DEADLINE);
    await(client.deleteObject("key0"));
    cluster.timeline.runFor(DEADLINE.multipliedBy(3));
    assertThat(getStoredBytes()).isEqualTo(10 * OBJECT_BYTES);
  }

  @Test
  void isRewrittenByTheDeadlineWhileANodeKeepsACopyOfTheIndex() {
    List<Path> copies = cluster.nodes.getFirst().indexCopies;
    copies.add(Path.of("diverged/group-1"));
    await(client.deleteObject("key1"));
    cluster.timeline.runFor(DEADLINE);
    assertThat(getStoredBytes()).isEqualTo(8 * OBJECT_BYTES);

    copies.clear();
    await(client.deleteObject("key2"));
    cluster.timeline.runFor(DEADLINE.multipliedBy(3));

    assertThat(getStoredBytes()).isEqualTo(8 * OBJECT_BYTES);
    await(client.readObject("key9", new ByteSelection.All()));
  }

  @Test
  void isRewrittenByTheDeadlineWhileTheHomeIsShortOfSpace() {
    cluster.nodes.forEach(node -> node.getDisk().setDeviceSize(16L << 30));

    cluster.timeline.runFor(DEADLINE);

    assertThat(getStoredBytes()).isEqualTo(9 * OBJECT_BYTES);
  }

  private long getStoredBytes() {
    var key = new KeyHistories.ObjectKey(TestMaps.BUCKET_ID, "key9");
    ExtentRow row =
        cluster
            .invariants
            .findExtent(cluster.invariants.lookUp(key).getFragments(0).getExtentId())
            .orElseThrow();
    return ExtentRows.getStoredBytes(row);
  }

  private <T> T await(CompletableFuture<T> future) {
    cluster.timeline.runUntil(
        () -> cluster.violations.throwIfAny() || future.isDone(), Duration.ofMinutes(1));
    return future.join();
  }
}
