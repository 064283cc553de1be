package io.homeward.storage.read;

import static io.homeward.storage.Placements.REPLICATED;
import static io.homeward.storage.SimulatedStorageCluster.HOME_CLIENT;
import static io.homeward.storage.SimulatedStorageCluster.NEARBY_CLIENT;
import static io.homeward.storage.SimulatedStorageCluster.createFragment;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.homeward.common.Futures;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.WritePurpose;
import io.homeward.storage.CopySource;
import io.homeward.storage.ExtentStream;
import io.homeward.storage.Placements;
import io.homeward.storage.SimulatedStorageCluster;
import io.homeward.storage.StorageException;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterExtentReaderTest {
  private final SimulatedStorageCluster cluster = new SimulatedStorageCluster(1);
  private final byte[] data = cluster.createBytes(1_500_000);

  private Duration measureVirtualTime(Runnable action) {
    long startNanos = cluster.scheduler.getNanoTime();
    action.run();
    return Duration.ofNanos(cluster.scheduler.getNanoTime() - startNanos);
  }

  @Test
  void joinsFragmentsAndResolvesUnknownExtents() {
    ExtentLocation first = cluster.writeExtent(REPLICATED, data);
    ExtentLocation second = cluster.writeExtent(Placements.createWriterLayout(4, 2), data);

    ExtentStream stream =
        cluster
            .getReader(HOME_CLIENT)
            .openStream(
                List.of(createFragment(first, 7, 900_000), createFragment(second, 30_001, 999_999)),
                List.of(first),
                _ -> completedFuture(second));

    assertThat(cluster.readToEnd(stream))
        .isEqualTo(
            Bytes.concat(
                Arrays.copyOfRange(data, 7, 900_007), Arrays.copyOfRange(data, 30_001, 1_030_000)));
  }

  @Test
  void readsNothingAheadForNearbyViewerThatStalls() {
    ExtentLocation extent = cluster.writeExtent(REPLICATED, data);

    try (ExtentStream stream = cluster.openStream(NEARBY_CLIENT, extent, 0, data.length)) {
      cluster.scheduler.await(stream.readNext()).release();
      cluster.scheduler.runFor(Duration.ofSeconds(1));
    }

    assertThat(cluster.takeReadNodeIds()).hasSize(1);
  }

  @Test
  void fillsALongLinkInTheSecondRoundTripOfAFastDownload() {
    byte[] expected = cluster.createBytes(40 << 20);
    ExtentLocation extent = cluster.writeExtent(REPLICATED, expected);

    Duration duration =
        measureVirtualTime(
            () ->
                assertThat(cluster.read(HOME_CLIENT, extent, 0, expected.length))
                    .isEqualTo(expected));

    assertThat(duration).isLessThan(Duration.ofMillis(450));
  }

  @Test
  void failsOverToLastGoodCopyThenFails() {
    ExtentLocation extent = cluster.writeExtent(REPLICATED, data);
    cluster.stopNode(11);
    cluster.getDisk(12).flipBit(cluster.getReplicaFileName(12), 100);
    for (int i = 0; i < 3; i++) {
      assertThat(cluster.read(NEARBY_CLIENT, extent, 0, data.length)).isEqualTo(data);
    }

    cluster.restartWithEmptyDisk(13);

    assertThatThrownBy(() -> cluster.read(NEARBY_CLIENT, extent, 0, data.length))
        .hasRootCauseInstanceOf(StorageException.class);
  }

  @Test
  void hedgesAroundPausedNodes() {
    ExtentLocation extent = cluster.writeExtent(REPLICATED, data);
    cluster.pauseNode(11, Duration.ofMinutes(1));
    cluster.pauseNode(12, Duration.ofMinutes(1));

    Duration duration =
        measureVirtualTime(
            () -> assertThat(cluster.read(NEARBY_CLIENT, extent, 0, data.length)).isEqualTo(data));

    assertThat(duration).isLessThan(Duration.ofMillis(300));
  }

  @Test
  void servesCachedBytesOfCutOffRegionAndFailsSoonOnOthers() {
    ExtentLocation extent = cluster.writeExtent(REPLICATED, data);
    cluster.read(HOME_CLIENT, extent, 0, 1000);
    cluster.partitionRegions();

    assertThat(cluster.read(HOME_CLIENT, extent, 0, 1000)).isEqualTo(Arrays.copyOf(data, 1000));
    Duration duration =
        measureVirtualTime(
            () ->
                assertThatThrownBy(() -> cluster.read(HOME_CLIENT, extent, 1000, 1000))
                    .hasMessageContaining("SOURCE_UNREACHABLE"));

    assertThat(duration).isLessThan(Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @CsvSource({"11,12", "12,11", "11,13", "13,11", "12,13", "13,12"})
  void replacesFailedHedge(int pausedNodeId, int stoppedNodeId) {
    ExtentLocation extent = cluster.writeExtent(REPLICATED, data);
    cluster.pauseNode(pausedNodeId, Duration.ofMinutes(1));
    cluster.stopNode(stoppedNodeId);

    Duration duration =
        measureVirtualTime(
            () -> assertThat(cluster.read(NEARBY_CLIENT, extent, 0, data.length)).isEqualTo(data));

    assertThat(duration).isLessThan(Duration.ofMillis(300));
  }

  @Test
  void repeatsFewReadsOnCongestedLink() {
    int length = 200_000;
    ExtentLocation extent = cluster.writeExtent(REPLICATED, cluster.createBytes(150 * length));
    cluster.setReadTransmissionTime(Duration.ofMillis(150));
    List<CompletableFuture<ByteBuf>> reads = new ArrayList<>();

    for (long i = 0; i < 150; i++) {
      reads.add(cluster.openStream(HOME_CLIENT, extent, i * length, length).readNext());
      cluster.scheduler.runFor(Duration.ofMillis(50));
    }
    cluster.scheduler.await(Futures.collectAll(reads)).forEach(ByteBuf::release);

    assertThat(cluster.getCrossRegionBytes()).isLessThan(150L * length * 5 / 4);
  }

  @Test
  void readsAroundPausedCacheNodes() {
    ExtentLocation extent = cluster.writeExtent(REPLICATED, data);
    IntStream.rangeClosed(1, 10)
        .forEach(nodeId -> cluster.pauseNode(nodeId, Duration.ofMinutes(5)));

    Duration duration =
        measureVirtualTime(
            () -> assertThat(cluster.read(HOME_CLIENT, extent, 0, data.length)).isEqualTo(data));

    assertThat(duration).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void reconstructsCodedExtentAfterAnyTwoLosses() {
    for (int first = 11; first <= 16; first++) {
      for (int second = first + 1; second <= 16; second++) {
        ExtentLocation extent = cluster.writeExtent(Placements.createWriterLayout(4, 2), data);
        cluster.restartWithEmptyDisk(first);
        cluster.restartWithEmptyDisk(second);

        assertThat(cluster.read(NEARBY_CLIENT, extent, 0, data.length)).isEqualTo(data);
      }
    }
  }

  @Test
  void followsExtentThatMovesDuringRead() {
    byte[] large = cluster.createBytes(20 << 20);
    ExtentLocation pending = cluster.writeExtent(REPLICATED, large);
    var copy =
        cluster
            .getNode(1)
            .getCopier()
            .copyExtent(
                new CopySource(pending),
                List.of(Placements.createRange(0, large.length)),
                REPLICATED,
                cluster.createReplicas(REPLICATED, 1),
                WritePurpose.WRITE_PURPOSE_RELOCATION);
    ExtentLocation home = pending.toBuilder().setPlacement(cluster.scheduler.await(copy)).build();
    ExtentStream stream =
        cluster
            .getReader(NEARBY_CLIENT)
            .openStream(
                List.of(createFragment(pending, 0, large.length)),
                List.of(pending),
                _ -> completedFuture(home));
    int firstLength = cluster.scheduler.await(stream.readNext()).readableBytes();

    List.of(11, 12, 13).forEach(cluster::restartWithEmptyDisk);

    assertThat(cluster.readToEnd(stream))
        .isEqualTo(Arrays.copyOfRange(large, firstLength, large.length));
  }

  @Test
  void readsBoundedAmountAheadOfStalledConsumer() {
    ExtentLocation extent = cluster.writeExtent(REPLICATED, cluster.createBytes(20 << 20));

    try (ExtentStream stream = cluster.openStream(HOME_CLIENT, extent, 0, 20 << 20)) {
      cluster.scheduler.await(stream.readNext()).release();
      cluster.scheduler.runFor(Duration.ofMinutes(1));
    }

    assertThat(cluster.getCrossRegionBytes()).isLessThanOrEqualTo(8 << 20);
  }

  @Test
  void growsWindowOnLongLink() {
    ExtentLocation extent = cluster.writeExtent(REPLICATED, cluster.createBytes(48 << 20));

    Duration duration = measureVirtualTime(() -> cluster.read(HOME_CLIENT, extent, 0, 48 << 20));

    // 8 MiB in every round trip would take six.
    assertThat(duration).isLessThan(Duration.ofMillis(4 * 180 + 90));
  }
}
