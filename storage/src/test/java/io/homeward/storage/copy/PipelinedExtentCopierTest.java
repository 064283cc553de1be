package io.homeward.storage.copy;

import static io.homeward.protocol.storage.WritePurpose.WRITE_PURPOSE_MAINTENANCE;
import static io.homeward.protocol.storage.WritePurpose.WRITE_PURPOSE_RELOCATION;
import static io.homeward.storage.Placements.REPLICATED;
import static io.homeward.storage.Placements.createRange;
import static io.homeward.storage.SimulatedStorageCluster.HOME_CLIENT;
import static io.homeward.storage.SimulatedStorageCluster.NEARBY_CLIENT;
import static io.homeward.storage.SimulatedStorageCluster.withReplicas;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Packing;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.storage.CopySource;
import io.homeward.storage.Placements;
import io.homeward.storage.SimulatedStorageCluster;
import io.homeward.storage.disk.BlockFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PipelinedExtentCopierTest {
  private static final int LENGTH = 8_000_000;
  private static final List<ByteRange> ALL_BYTES = List.of(createRange(0, LENGTH));

  private final SimulatedStorageCluster cluster = new SimulatedStorageCluster(1);
  private final byte[] data = cluster.createBytes(LENGTH);

  private static Layout getWriterLayout(boolean isCoded) {
    return isCoded ? Placements.createWriterLayout(4, 2) : REPLICATED;
  }

  /** Returns the last {@code 1 / 2} of each of {@code count} equal parts. */
  private static List<ByteRange> createLiveRanges(int count) {
    long step = LENGTH / count;
    return IntStream.range(0, count)
        .mapToObj(i -> createRange(i * step + step / 2, step / 2))
        .toList();
  }

  private CompletableFuture<Placement> startCopy(
      ExtentLocation source, List<ByteRange> ranges, boolean isCoded) {
    Layout layout =
        isCoded
            ? Placements.createRelocatedLayout(6, 2, Placements.sumLengths(ranges))
            : REPLICATED;
    return cluster
        .getNode(1)
        .getCopier()
        .copyExtent(
            new CopySource(source),
            ranges,
            layout,
            cluster.createReplicas(layout, 1),
            WRITE_PURPOSE_RELOCATION);
  }

  private ExtentLocation copyHome(ExtentLocation source, List<ByteRange> ranges, boolean isCoded) {
    Placement placement = cluster.scheduler.await(startCopy(source, ranges, isCoded));
    return source.toBuilder().setRegion("home").setPlacement(placement).build();
  }

  private void assertReadable(int clientNodeId, ExtentLocation extent, List<ByteRange> ranges) {
    for (ByteRange range : ranges) {
      assertThat(cluster.read(clientNodeId, extent, range.getOffset(), range.getLength()))
          .isEqualTo(
              Arrays.copyOfRange(
                  data, (int) range.getOffset(), (int) Placements.getEndOffset(range)));
    }
  }

  @ParameterizedTest
  @CsvSource({"false,false,1", "false,true,5", "true,true,100", "true,false,100", "false,true,1"})
  void copiesOnlyLiveBytesOnceAndSurvivesTwoLosses(
      boolean isSourceCoded, boolean isTargetCoded, int rangeCount) {
    ExtentLocation source = cluster.writeExtent(getWriterLayout(isSourceCoded), data);
    List<ByteRange> ranges = createLiveRanges(rangeCount);

    ExtentLocation home = copyHome(source, ranges, isTargetCoded);
    cluster.stopNode(1);
    cluster.restartWithEmptyDisk(2);
    cluster.restartAfterPowerLoss(3);

    assertThat(cluster.getCrossRegionBytes()).isEqualTo(LENGTH / 2);
    assertReadable(HOME_CLIENT, home, ranges);
    assertThatThrownBy(() -> cluster.read(HOME_CLIENT, home, ranges.getFirst().getOffset() - 1, 2))
        .hasMessageContaining("dropped");
  }

  @Test
  void compactsCompactedExtentAgain() {
    List<ByteRange> ranges = createLiveRanges(100);
    ExtentLocation home = copyHome(cluster.writeExtent(REPLICATED, data), ranges, true);

    ExtentLocation compacted = copyHome(home, ranges.subList(20, 70), true);

    assertReadable(NEARBY_CLIENT, compacted, ranges.subList(20, 70));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 65_536, 3_145_729, LENGTH})
  void codesWithMinimalPadding(int length) {
    List<ByteRange> ranges = List.of(createRange(0, length));
    ExtentLocation home = copyHome(cluster.writeExtent(REPLICATED, data), ranges, true);
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    long storedBytes =
        IntStream.rangeClosed(1, 10)
            .mapToLong(id -> cluster.getNode(id).getDiskUsage().storedBytes())
            .sum();

    assertThat(storedBytes).isBetween(length * 4L / 3, length * 4L / 3 + 32);
    assertReadable(HOME_CLIENT, home, ranges);
  }

  @Test
  void smallReadOfCodedExtentTouchesOneNode() {
    ExtentLocation home = copyHome(cluster.writeExtent(REPLICATED, data), ALL_BYTES, true);
    cluster.takeReadNodeIds();

    assertReadable(HOME_CLIENT, home, List.of(createRange(1_000_000, 20_000)));

    assertThat(cluster.takeReadNodeIds()).hasSize(1);
  }

  @Test
  void rebuildsOnlyMissingCodeIndexes() {
    List<ByteRange> ranges = createLiveRanges(100);
    ExtentLocation home = copyHome(cluster.writeExtent(REPLICATED, data), ranges, true);
    cluster.stopNode(1);
    cluster.stopNode(8);
    List<Replica> rebuilt = List.of(cluster.createReplica(9, 0), cluster.createReplica(10, 7));

    cluster.scheduler.await(
        cluster
            .getNode(9)
            .getCopier()
            .rebuildReplicas(home, 0, rebuilt, WRITE_PURPOSE_MAINTENANCE));

    List<Replica> remaining = new ArrayList<>(rebuilt);
    remaining.addAll(home.getPlacement().getReplicasList().subList(3, 7));
    assertReadable(HOME_CLIENT, withReplicas(home, remaining), ranges);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesPrefixOfOpenExtent(boolean isCoded) {
    Layout layout = getWriterLayout(isCoded);
    ExtentLocation open = cluster.createNearbyExtent(layout);
    cluster.append(open, 0, Arrays.copyOf(data, 1_000_000));
    cluster.pauseNode(11, Duration.ofMinutes(5));
    Replica target = cluster.createReplica(16, 0);

    long prefixLength =
        cluster.scheduler.await(
            cluster.getNode(16).getCopier().copyOpenPrefix(open, List.of(target)));

    assertThat(prefixLength).isEqualTo(Placements.getPaddedLength(layout, 1_000_000));
    List<Replica> replicas = new ArrayList<>(open.getPlacement().getReplicasList());
    replicas.subList(0, 3).clear();
    replicas.add(target.toBuilder().setPrefixLength(prefixLength).build());
    assertReadable(NEARBY_CLIENT, withReplicas(open, replicas), List.of(createRange(0, 1_000_000)));
  }

  @Test
  void avoidsPausedSource() {
    ExtentLocation source = cluster.writeExtent(REPLICATED, data);
    cluster.pauseNode(12, Duration.ofMinutes(5));

    CompletableFuture<Placement> copy = startCopy(source, ALL_BYTES, false);
    cluster.scheduler.runFor(Duration.ofSeconds(4));

    assertThat(copy).isCompleted();
  }

  @Test
  void namesFailedSide() {
    ExtentLocation source = cluster.writeExtent(REPLICATED, data);
    cluster.getDisk(2).setFailingWrites(true);
    assertThatThrownBy(() -> copyHome(source, ALL_BYTES, false))
        .hasMessageContaining("TARGET_FAILED")
        .hasMessageContaining("nodeId=2");

    List.of(11, 12, 13).forEach(cluster::restartWithEmptyDisk);
    assertThatThrownBy(() -> copyHome(source, ALL_BYTES, false))
        .hasMessageContaining("SOURCE_DAMAGED");

    cluster.stopNode(12);
    assertThatThrownBy(() -> copyHome(source, ALL_BYTES, false))
        .hasMessageContaining("SOURCE_UNREACHABLE");
  }

  @Test
  void stopsReadingWhenCancelled() {
    ExtentLocation source = cluster.writeExtent(REPLICATED, data);

    startCopy(source, ALL_BYTES, false).cancel(false);
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getCrossRegionBytes()).isLessThan(LENGTH);
    assertReadable(HOME_CLIENT, copyHome(source, ALL_BYTES, false), ALL_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void combinesDamagedReplicasWhileAnotherNodeIsDown(boolean isCoded) {
    ExtentLocation source = cluster.writeExtent(getWriterLayout(isCoded), data);
    cluster.client.seal(source);
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    cluster.getDisk(11).flipBit(cluster.getReplicaFileName(11), 5 * BlockFormat.BLOCK_SIZE + 100);
    cluster.getDisk(12).flipBit(cluster.getReplicaFileName(12), 9 * BlockFormat.BLOCK_SIZE + 100);
    cluster.stopNode(13);

    assertReadable(HOME_CLIENT, copyHome(source, ALL_BYTES, /* isCoded= */ false), ALL_BYTES);
  }

  @Test
  void combinesReplicasWithDifferentBadBlocksInTheRangeMap() {
    List<ByteRange> ranges = createLiveRanges(5000);
    ExtentLocation home = copyHome(cluster.writeExtent(REPLICATED, data), ranges, false);
    cluster.scheduler.runFor(Duration.ofSeconds(3));
    Packing packing = home.getPlacement().getPacking();
    assertThat(packing.getRangeMapSize()).isGreaterThan(4 * BlockFormat.PAYLOAD_SIZE);
    long firstBlock = packing.getPackedLength() / BlockFormat.PAYLOAD_SIZE;
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster
          .getDisk(nodeId)
          .flipBit(
              cluster.getReplicaFileName(nodeId),
              (firstBlock + nodeId) * BlockFormat.BLOCK_SIZE + 100);
    }
    List<Replica> rebuilt = List.of(cluster.createReplica(9, 0));

    cluster.scheduler.await(
        cluster
            .getNode(9)
            .getCopier()
            .rebuildReplicas(home, 0, rebuilt, WRITE_PURPOSE_MAINTENANCE));

    assertReadable(HOME_CLIENT, withReplicas(home, rebuilt), ranges.subList(4990, 5000));
  }
}
