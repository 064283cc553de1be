package io.homeward.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.google.common.primitives.Longs;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.store.KeyValueBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What verification finds in a replica's files, and what is kept of them. */
class DamageDetectionTest {
  private static final int ROW_COUNT = 300;
  private static final int ENTRY_COUNT = 50;

  /** RocksDB's footer checksum leaves out no byte that it uses, but it has unused ones. */
  private static final int TABLE_FOOTER_BYTES = 53;

  @TempDir Path directory;

  @BeforeAll
  static void allowJraftMessages() {
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
  }

  @Test
  void findsAFlippedBitAnywhereInASnapshot() throws IOException {
    try (NodeDisk disk = openDisk()) {
      SnapshotFiles snapshot = createSnapshot(disk.openGroup(1, _ -> {}));
      List<String> undetected = new ArrayList<>();
      for (Path file : FileDamage.listFiles(snapshot.directory(), ".*")) {
        long length = Files.size(file) - (TableFiles.isTable(file) ? TABLE_FOOTER_BYTES : 0);
        for (long offset = 0; offset < length; offset += length > 1000 ? 13 : 1) {
          FileDamage.flipBit(file, offset);
          if (!isDamaged(snapshot) && !hasSameDescription(snapshot, file, offset)) {
            undetected.add(file.getFileName() + "@" + offset);
          }
          FileDamage.flipBit(file, offset);
        }
      }

      assertThat(undetected).isEmpty();
      assertThat(isDamaged(snapshot)).isFalse();
    }
  }

  @Test
  void keepsADamagedHistoryUntilItsRebuildHasFinished() throws IOException {
    List<DiskException> failures = new ArrayList<>();
    try (NodeDisk disk = openDisk()) {
      GroupDisk group = disk.openGroup(1, failures::add);
      Path table = createSnapshot(group).listTables().getFirst();
      FileDamage.flipBit(table, 100);

      assertThat(group.verifyFiles(_ -> {})).get().asString().contains(table.toString());
      assertThat(failures).hasSize(1);
      group.diagnoseFailure();
    }
    try (NodeDisk disk = openDisk()) {
      GroupDisk group = disk.openGroup(1, failures::add);
      assertThat(group.readSummary().lastId().getIndex()).isZero();
      assertThat(FileDamage.listFiles(directory, "group-1/snapshots/.*sst")).hasSize(1);

      group.startRebuild();
      assertThat(FileDamage.listFiles(directory, "group-1.quarantine/snapshots/.*sst")).hasSize(1);
      assertThat(disk.openGroup(1, failures::add).findUnrepairedDamage()).isPresent();

      group.finishRebuild();
      assertThat(FileDamage.listFiles(directory, "group-1.*")).isEmpty();
    }
  }

  @Test
  void damageToTheSharedLogCostsOnlyTheGroupThatItHits() throws IOException {
    try (NodeDisk disk = openDisk()) {
      for (int groupId = 1; groupId <= 2; groupId++) {
        GroupDisk group = disk.openGroup(groupId, _ -> {});
        group.openRows().close();
        group
            .getLog()
            .appendEntries(
                LongStream.rangeClosed(1, ENTRY_COUNT).mapToObj(this::createEntry).toList());
      }
    }
    try (NodeDisk disk = openDisk()) {
      List<DiskException> failures = new ArrayList<>();
      GroupDisk first = disk.openGroup(1, failures::add);
      GroupDisk second = disk.openGroup(2, _ -> {});
      Path table = FileDamage.listFiles(directory, "log/.*sst").getLast();
      FileDamage.flipBit(table, Files.size(table) * 3 / 4);

      assertThat(second.verifyFiles(_ -> {})).isPresent();

      assertThat(failures).hasSize(1);
      assertThatThrownBy(() -> first.getLog().raiseTerm(9)).hasCauseInstanceOf(DiskException.class);
      GroupDisk reopened = disk.openGroup(1, _ -> {});
      reopened.diagnoseFailure();
      assertThat(reopened.readSummary().lastId().getIndex()).isEqualTo(ENTRY_COUNT);
      assertThat(disk.openGroup(2, _ -> {}).isDamaged()).isTrue();
      assertThat(directory.resolve("log.damaged-1").resolve(table.getFileName())).exists();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot_9/rows/.*sst", ".*"})
  void deletedFilesOfASnapshotStopItsReplicaAtOnce(String pattern) throws IOException {
    createHistory();
    try (NodeDisk disk = openDisk()) {
      List<DiskException> failures = new ArrayList<>();
      GroupDisk group = disk.openGroup(1, failures::add);
      try (RocksKeyValueStore _ = group.openRows()) {
        disk.failLostFiles();
        assertThat(failures).isEmpty();
        FileDamage.deleteFiles(group.getSnapshotDirectory(), pattern);

        disk.failLostFiles();

        assertThat(failures).hasSize(1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot_9/rows/.*sst", ".*"})
  void aReopeningRestoresTheDeletedFilesOfASnapshot(String pattern) throws IOException {
    createHistory();
    try (NodeDisk disk = openDisk()) {
      GroupDisk group = disk.openGroup(1, _ -> {});
      try (RocksKeyValueStore _ = group.openRows()) {
        disk.failLostFiles();
        FileDamage.deleteFiles(group.getSnapshotDirectory(), pattern);
      }

      GroupDisk reopened = disk.openGroup(1, _ -> {});

      reopened.diagnoseFailure();
      assertThat(reopened.isDamaged()).isFalse();
      assertThat(reopened.verifyFiles(_ -> {})).isEmpty();
    }
  }

  @Test
  void anEmptiedLogDirectoryIsDamage() throws IOException {
    createHistory();
    FileDamage.deleteFiles(directory, "log/.*");
    try (NodeDisk disk = openDisk()) {
      assertThat(disk.openGroup(1, _ -> {}).isDamaged()).isTrue();
    }
  }

  @Test
  void aMissingEntryIsDamage() throws IOException {
    try (NodeDisk disk = openDisk()) {
      GroupDisk group = disk.openGroup(1, _ -> {});
      group.getLog().appendEntries(List.of(createEntry(1), createEntry(3)));

      group.diagnoseFailure();

      assertThat(group.isDamaged()).isTrue();
    }
  }

  @Test
  void aBriefReadErrorMarksNothing() throws IOException {
    createHistory();
    FileDamage.makeUnreadable(directory.resolve("log/CURRENT"));
    var settings =
        new ConsensusSettings(
            Duration.ofHours(1), Duration.ZERO, 1 << 20, 1 << 20, 1 << 20, Optional.empty());
    try (var disk = new NodeDisk(directory, settings)) {
      for (int attempt = 0; attempt < 3; attempt++) {
        assertThatThrownBy(() -> disk.openGroup(1, _ -> {})).isInstanceOf(DiskException.class);
      }
      FileDamage.restoreFile(directory.resolve("log/CURRENT"));

      assertThat(disk.openGroup(1, _ -> {}).readSummary().lastId().getIndex()).isEqualTo(10);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "group-1", "group-1/snapshots"})
  void aFailedStatIsNoMissingFile(String name) throws IOException {
    createHistory();
    FileDamage.makeInaccessible(directory.resolve(name));
    try (NodeDisk disk = openDisk()) {
      assertThatThrownBy(() -> disk.openGroup(1, _ -> {})).isInstanceOf(DiskException.class);
      FileDamage.restoreFile(directory.resolve(name));

      assertThat(disk.openGroup(1, _ -> {}).readSummary().lastId().getIndex()).isEqualTo(10);
    }
  }

  @Test
  void aFailedListingOfSnapshotsIsADiskFailure() throws IOException {
    createHistory();
    try (NodeDisk disk = openDisk()) {
      GroupDisk group = disk.openGroup(1, _ -> {});
      FileDamage.makeInaccessible(group.getSnapshotDirectory());

      assertThatThrownBy(group::readSummary).isInstanceOf(DiskException.class);
    }
  }

  @Test
  void aMissingLogIsNeverTakenBack() throws IOException {
    createHistory();
    Directories.deleteIfExists(directory.resolve("log"));
    try (NodeDisk disk = openDisk()) {
      GroupDisk group = disk.openGroup(1, _ -> {});

      group.diagnoseFailure();

      assertThat(group.isDamaged()).isTrue();
    }
  }

  @Test
  void aDamagedLogIsTakenBackOnlyOnceItVerifies() throws IOException {
    createHistory();
    FileDamage.flipBit(directory.resolve("log/CURRENT"), 2);
    try (NodeDisk disk = openDisk()) {
      assertThatThrownBy(() -> disk.openGroup(1, _ -> {})).isInstanceOf(DiskException.class);
      GroupDisk group = disk.openGroup(1, _ -> {});
      group.diagnoseFailure();
      assertThat(group.isDamaged()).isTrue();

      FileDamage.flipBit(directory.resolve("log.damaged-1/CURRENT"), 2);
      group.diagnoseFailure();

      assertThat(group.readSummary().lastId().getIndex()).isEqualTo(10);
      assertThat(group.getLog().getTerm()).isEqualTo(6);
    }
  }

  /** Gives group 1 a snapshot up to index 9, the entry 10 and the term 6. */
  private void createHistory() throws IOException {
    try (NodeDisk disk = openDisk()) {
      GroupDisk group = disk.openGroup(1, _ -> {});
      createSnapshot(group);
      group.getLog().appendEntries(List.of(createEntry(10)));
      group.getLog().raiseTerm(6);
    }
  }

  private NodeDisk openDisk() {
    return new NodeDisk(directory, ConsensusSettings.DEFAULTS);
  }

  private static boolean isDamaged(SnapshotFiles snapshot) {
    try {
      snapshot.verify();
      return false;
    } catch (DiskException e) {
      return e.getKind() == DiskException.Kind.DAMAGED;
    }
  }

  /** A flipped tag of an empty field turns it into another empty field. */
  private static boolean hasSameDescription(SnapshotFiles snapshot, Path file, long offset)
      throws IOException {
    if (!file.endsWith(Snapshot.JRAFT_SNAPSHOT_META_FILE)) {
      return false;
    }
    LocalSnapshotMetaTable flipped = snapshot.readDescription();
    FileDamage.flipBit(file, offset);
    LocalSnapshotMetaTable original = snapshot.readDescription();
    FileDamage.flipBit(file, offset);
    return flipped.getMeta().equals(original.getMeta())
        && flipped.listFiles().equals(original.listFiles());
  }

  private static SnapshotFiles createSnapshot(GroupDisk group) throws IOException {
    var snapshot = new SnapshotFiles(group.getSnapshotDirectory().resolve("snapshot_9"));
    try (RocksKeyValueStore rows = group.openRows()) {
      KeyValueBatch batch = rows.createBatch();
      for (long row = 0; row < ROW_COUNT; row++) {
        batch.put(Longs.toByteArray(row), Longs.toByteArray(row * 0x9E3779B97F4A7C15L));
      }
      rows.write(batch);
      Files.createDirectories(snapshot.directory());
      rows.createCheckpoint(snapshot.getCheckpointDirectory());
    }
    var description = new LocalSnapshotMetaTable(new RaftOptions());
    description.setMeta(
        SnapshotMeta.newBuilder()
            .setLastIncludedIndex(9)
            .setLastIncludedTerm(5)
            .addPeers("1-a:1")
            .build());
    for (String name : snapshot.writeChecksum(description.getMeta())) {
      description.addFile(name, LocalFileMeta.getDefaultInstance());
    }
    description.saveToFile(
        snapshot.directory().resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE).toString());
    return snapshot;
  }

  private LogEntry createEntry(long index) {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, 5));
    entry.setData(ByteBuffer.allocate(5000));
    return entry;
  }
}
