package io.homeward.storage.node;

import static io.homeward.protocol.storage.AppendStatus.APPEND_STATUS_CLOSED;
import static io.homeward.protocol.storage.AppendStatus.APPEND_STATUS_OK;
import static io.homeward.storage.SimulatedStorageCluster.NEARBY_CLIENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.storage.Placements;
import io.homeward.storage.SimulatedStorageCluster;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.disk.BlockFormat;
import io.homeward.storage.testing.InMemoryDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FilePoolTest {
  private static final int NODE = 11;
  private static final int LONG_LENGTH = 16 << 20;
  private static final int SHORT_LENGTH = 300_000;

  private final SimulatedStorageCluster cluster =
      new SimulatedStorageCluster(1, StorageSettings.DEFAULTS.withCapacityBytes(1 << 30));
  private final byte[] shortData = cluster.createBytes(SHORT_LENGTH);

  private InMemoryDisk getDisk() {
    return cluster.getDisk(NODE);
  }

  private ExtentLocation createExtent() {
    return SimulatedStorageCluster.withReplicas(
        cluster.createNearbyExtent(Placements.REPLICATED), List.of(cluster.createReplica(NODE, 0)));
  }

  private ExtentLocation writeReplica(byte[] chunk, int chunkCount) {
    ExtentLocation extent = createExtent();
    for (long i = 0; i < chunkCount; i++) {
      assertThat(cluster.append(extent, i * chunk.length, chunk)).containsOnly(APPEND_STATUS_OK);
    }
    cluster.client.seal(extent);
    cluster.scheduler.runFor(Duration.ofMillis(100));
    return extent;
  }

  private ExtentLocation writeLongReplica() {
    return writeReplica(new byte[1 << 20], LONG_LENGTH >> 20);
  }

  private void deleteReplica(ExtentLocation extent) {
    long replicaId = extent.getPlacement().getReplicas(0).getReplicaId();
    cluster.client.deleteReplicas(
        NODE, List.of(Placements.createKey(extent.getExtentId(), replicaId)));
    cluster.scheduler.runFor(Duration.ofMillis(100));
  }

  private ExtentLocation writeShortReplicaIntoLongFile() {
    deleteReplica(writeLongReplica());
    return writeReplica(shortData, 1);
  }

  @Test
  void returnsTheWholeFileOfAShortReplica() {
    deleteReplica(writeShortReplicaIntoLongFile());
    writeLongReplica();

    assertThat(getDisk().getMaxFreedBytes()).isZero();
    assertThat(getDisk().getUsedBytes()).isEqualTo(BlockFormat.getFileSize(LONG_LENGTH));
  }

  @Test
  void keepsSpareFilesWhileReplicasUseThePool() {
    List.of(writeLongReplica(), writeLongReplica(), writeLongReplica())
        .forEach(this::deleteReplica);
    for (int i = 0; i < 3; i++) {
      cluster.scheduler.runFor(Duration.ofSeconds(8));
      writeLongReplica();
    }

    assertThat(getDisk().getMaxFreedBytes()).isZero();
    assertThat(getDisk().getUsedBytes()).isEqualTo(3 * BlockFormat.getFileSize(LONG_LENGTH));
  }

  @Test
  void deletesAnUnusedFileInSteps() {
    deleteReplica(writeLongReplica());
    cluster.scheduler.runFor(Duration.ofSeconds(15));

    assertThat(getDisk().getFileNames()).containsExactly("format-1");
    assertThat(getDisk().getMaxFreedBytes()).isEqualTo(FileTrimmer.STEP_BYTES);
  }

  @Test
  void trimsTheSurplusOfAReplicaThatStays() {
    ExtentLocation extent = writeShortReplicaIntoLongFile();
    assertThat(cluster.append(extent, SHORT_LENGTH, shortData)).containsOnly(APPEND_STATUS_CLOSED);
    assertThat(cluster.read(NEARBY_CLIENT, extent, 0, SHORT_LENGTH)).isEqualTo(shortData);

    cluster.scheduler.runFor(Duration.ofSeconds(35));

    assertThat(getDisk().getMaxFreedBytes()).isEqualTo(FileTrimmer.STEP_BYTES);
    verifyOnlyShortReplicaRemains(extent);
  }

  private void verifyOnlyShortReplicaRemains(ExtentLocation extent) {
    assertThat(getDisk().getUsedBytes(cluster.getReplicaFileName(NODE)))
        .isEqualTo(getDisk().getUsedBytes())
        .isEqualTo(BlockFormat.getFileSize(SHORT_LENGTH));
    assertThat(cluster.read(NEARBY_CLIENT, extent, 0, SHORT_LENGTH)).isEqualTo(shortData);
  }

  @Test
  void erasesDeletedBytesThatShortReplicasKeepReusing() {
    ExtentLocation extent = writeShortReplicaIntoLongFile();
    for (int i = 0; i < 35; i++) {
      cluster.scheduler.runFor(Duration.ofSeconds(1));
      deleteReplica(extent);
      extent = writeReplica(shortData, 1);
    }

    verifyOnlyShortReplicaRemains(extent);
  }

  @Test
  void skipsThePausesOnADiskTooSlowToKeepUp() {
    deleteReplica(writeLongReplica());
    getDisk().setLatency(Duration.ofSeconds(3));
    cluster.scheduler.runFor(Duration.ofSeconds(30).plus(FileTrimmer.MAX_WAIT));

    assertThat(getDisk().getFileNames()).containsExactly("format-1");
  }

  /** The power fails before the trim, or after some of its steps. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4, 7})
  void keepsTheReplicaAndErasesItsSurplusAfterAPowerLoss(int stepCount) {
    ExtentLocation extent = writeShortReplicaIntoLongFile();
    runTrimSteps(stepCount);

    cluster.restartAfterPowerLoss(NODE);
    cluster.scheduler.runFor(Duration.ofSeconds(1));

    verifyOnlyShortReplicaRemains(extent);
  }

  @Test
  void deletesAReplicaDuringItsTrim() {
    ExtentLocation extent = writeShortReplicaIntoLongFile();
    runTrimSteps(1);

    deleteReplica(extent);
    assertThat(getDisk().getFileNames()).noneMatch(name -> name.startsWith("open-"));
    cluster.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(getDisk().getFileNames()).containsExactly("format-1");
  }

  @Test
  void reportsAndErasesTheSurplusOnRequest() {
    ExtentLocation extent = writeShortReplicaIntoLongFile();
    long surplusBytes = getDisk().getUsedBytes() - BlockFormat.getFileSize(SHORT_LENGTH);

    assertThat(eraseCopies()).isEqualTo(new StaleFiles(1, surplusBytes));
    cluster.scheduler.runFor(Duration.ofMillis(100));

    assertThat(eraseCopies()).isEqualTo(new StaleFiles(0, 0));
    verifyOnlyShortReplicaRemains(extent);
  }

  private StaleFiles eraseCopies() {
    return cluster.scheduler.await(cluster.getNode(NODE).eraseCopies(Duration.ZERO));
  }

  private void runTrimSteps(int stepCount) {
    long expectedBytes = BlockFormat.getFileSize(LONG_LENGTH) - stepCount * FileTrimmer.STEP_BYTES;
    for (int i = 0; i < 40_000 && getDisk().getUsedBytes() > expectedBytes; i++) {
      cluster.scheduler.runFor(Duration.ofMillis(1));
    }
    assertThat(getDisk().getUsedBytes()).isEqualTo(expectedBytes);
  }
}
