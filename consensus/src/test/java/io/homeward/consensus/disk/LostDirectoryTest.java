package io.homeward.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import io.homeward.common.PrivateFiles;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.IdentityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica stops when its open files are no longer at their paths, and only then. */
class LostDirectoryTest {
  private final Path root;
  private final Path directory;
  private final Path logDevice;
  private final List<DiskException> failures = new ArrayList<>();
  private NodeDisk disk;
  private GroupDisk group;
  private RocksKeyValueStore rows;

  LostDirectoryTest(@TempDir Path root) throws IOException {
    this.root = root;
    directory = root.resolve("consensus");
    logDevice = Files.createDirectory(root.resolve("log-device"));
  }

  @AfterEach
  void closeDisk() {
    rows.close();
    disk.close();
  }

  @Test
  void refusesAnAppendAndCreatesNoDirectoryAfterADeletion() throws IOException {
    openReplica(Optional.empty());
    Directories.deleteIfExists(directory);

    assertThatThrownBy(() -> appendEntry(2)).hasMessageContaining("The Raft log is gone");

    assertThat(failures).hasSize(1);
    assertReopeningFails("The index's directory is gone");
    assertThat(directory).doesNotExist();
  }

  @Test
  void refusesAnAppendAfterTheFilesOfTheLogAreDeleted() throws IOException {
    openReplica(Optional.empty());
    for (Path file : Directories.listChildren(directory.resolve("log"))) {
      Files.delete(file);
    }

    assertThatThrownBy(() -> appendEntry(2)).hasMessageContaining("The Raft log is gone");
  }

  @Test
  void refusesAnotherDirectoryAndReopensTheOriginal() throws IOException {
    openReplica(Optional.empty());
    Path original = Files.move(directory, root.resolve("original"));
    Files.createDirectory(directory);

    assertReopeningFails("has replaced path=" + directory);
    assertThat(directory).isEmptyDirectory();

    Files.delete(directory);
    Files.move(original, directory);
    assertThat(disk.openGroup(1, _ -> {}).readSummary().lastId().getIndex()).isEqualTo(1);
  }

  @Test
  void reopensAsDamagedAtTheRestartAfterOnlyTheLogIsDeleted() throws IOException {
    openReplica(Optional.empty());
    Directories.deleteIfExists(directory.resolve("log"));

    disk.failLostFiles();

    assertThat(failures).hasSize(1);
    rows.close();
    disk.close();
    createDisk(Optional.empty());
    GroupDisk reopened = disk.openGroup(1, _ -> {});
    assertThat(reopened.isDamaged()).isTrue();
    reopened.startRebuild();
    disk.failLostFiles();
    reopened.getLog().raiseTerm(6);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "group-1"})
  void waitsForARenamedDirectoryAndKeepsItsHistory(String name) throws IOException {
    openReplica(Optional.empty());
    Path renamed = Files.move(directory.resolve(name), root.resolve("renamed"));
    disk.failLostFiles();
    rows.close();

    assertReopeningFails("Restore it, or restart the node");
    assertThat(directory.resolve(name)).doesNotExist();

    Files.move(renamed, directory.resolve(name));
    GroupDisk reopened = disk.openGroup(1, _ -> {});
    assertThat(reopened.isDamaged()).isFalse();
    assertThat(reopened.readSummary().lastId().getIndex()).isEqualTo(1);
  }

  @Test
  void doesNotRecreateADirectoryThatIsRenamedDuringTheReopening() throws IOException {
    openReplica(Optional.empty());
    rows.close();
    GroupDisk reopened = disk.openGroup(1, _ -> {});
    Files.move(directory.resolve("group-1"), root.resolve("renamed"));

    try {
      rows = reopened.openRows();
    } catch (DiskException _) {
      // A refusal is the correct outcome.
    }

    assertThat(directory.resolve("group-1")).as("directory of the renamed group").doesNotExist();
  }

  @Test
  void ignoresARowsDirectoryWithoutANumber() throws IOException {
    openReplica(Optional.empty());
    rows.close();
    Files.move(directory.resolve("group-1/rows-1"), directory.resolve("group-1/rows-1.renamed"));

    assertThatCode(() -> disk.openGroup(1, _ -> {}).openRows().close()).doesNotThrowAnyException();
  }

  @Test
  void stopsALogOnAnotherDeviceAfterItsPointerIsDeleted() throws IOException {
    openReplica(Optional.of(logDevice));
    Files.delete(directory.resolve("log-location"));

    disk.failLostFiles();

    assertThatThrownBy(() -> appendEntry(2)).hasMessageContaining("log-location is missing");
    assertReopeningFails("log-location is missing");
  }

  @Test
  void aLogOnAnotherDeviceRefusesTheFirstAppendAfterTheDirectoryIsDeleted() throws IOException {
    openReplica(Optional.of(logDevice));
    Directories.deleteIfExists(directory);

    assertThatThrownBy(() -> appendEntry(2)).hasMessageContaining("The index's directory is gone");
  }

  @ParameterizedTest
  @ValueSource(strings = {"group-1", "group-1/snapshots"})
  void keepsAHistoryWhoseDirectoryIsRenamedBetweenTwoOpenings(String name) throws IOException {
    openReplica(Optional.empty());
    rows.close();
    Path renamed = Files.move(directory.resolve(name), directory.resolve(name + ".renamed"));

    assertReopeningFails("Restore it, or restart the node");
    assertThatThrownBy(group::diagnoseFailure).isInstanceOf(DiskException.class);
    assertThatThrownBy(group::openRows).isInstanceOf(DiskException.class);

    Files.move(renamed, directory.resolve(name));
    assertThat(disk.openGroup(1, _ -> {}).readSummary().lastId().getIndex()).isEqualTo(1);
  }

  @Test
  void refusesASnapshotWithoutANumberUntilItIsMovedAway() throws IOException {
    openReplica(Optional.empty());
    rows.close();
    Path renamed = Files.createDirectory(group.getSnapshotDirectory().resolve("snapshot_9.old"));

    assertReopeningFails(renamed + " is not named like a snapshot");

    Files.delete(renamed);
    assertThat(disk.openGroup(1, _ -> {}).readSummary().lastId().getIndex()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {".*\\.sst", "MANIFEST-.*", "CURRENT"})
  void stopsAReplicaWhoseRowsLackAFile(String pattern) throws IOException {
    openReplica(Optional.empty());
    disk.eraseDeletedRows(rows, 1);
    FileDamage.deleteFiles(directory.resolve("group-1/rows-1"), pattern);

    disk.failLostFiles();

    assertThat(failures).singleElement().asString().contains("is missing");
  }

  @Test
  void refusesAnAppendAfterTheLogDeviceIsGone() throws IOException {
    openReplica(Optional.of(logDevice));
    Directories.deleteIfExists(logDevice);

    assertThatThrownBy(() -> appendEntry(2)).hasMessageContaining("The Raft log is gone");

    assertReopeningFails("Mount its device");
  }

  @Test
  void stopsALogOnAnotherDeviceAfterTheDirectoryIsDeleted() throws IOException {
    openReplica(Optional.of(logDevice));
    Directories.deleteIfExists(directory);

    disk.failLostFiles();

    assertThatThrownBy(() -> appendEntry(2)).hasMessageContaining("The index's directory is gone");
    assertReopeningFails("The index's directory is gone");
    assertThat(directory).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"group-1", "group-1/rows-1"})
  void stopsOnlyTheReplicaWhoseRowsAreDeleted(String name) throws IOException {
    openReplica(Optional.empty());
    Directories.deleteIfExists(directory.resolve(name));

    disk.failLostFiles();

    assertThat(failures).singleElement().asString().contains("index's rows is gone");
    disk.openGroup(2, _ -> {}).getLog().raiseTerm(6);
  }

  @Test
  void stopsAfterTheIdentityFileIsDeletedButNotAfterItIsRewritten() throws IOException {
    Path identityFile = root.resolve(IdentityFiles.IDENTITY_FILE_NAME);
    PrivateFiles.write(identityFile, "format_version: 2");
    openReplica(Optional.empty());
    PrivateFiles.write(identityFile, "format_version: 3");
    disk.failLostFiles();
    assertThat(failures).isEmpty();

    Files.delete(identityFile);
    disk.failLostFiles();

    assertThat(failures).hasSize(1);
    assertReopeningFails(identityFile + " is missing");
  }

  @Test
  void aLostDirectoryIsNotFull() throws IOException {
    openReplica(Optional.empty());
    Directories.deleteIfExists(directory);

    assertThat(disk.measureSpace().isFull()).isFalse();
  }

  @Test
  void aFailedStatIsNoLoss() throws IOException {
    openReplica(Optional.empty());
    FileDamage.makeInaccessible(directory);

    disk.failLostFiles();
    appendEntry(2);

    FileDamage.restoreFile(directory);
    assertThat(failures).isEmpty();
  }

  @Test
  void ownChangesBehindASymbolicLinkAreNoLoss() throws IOException {
    Files.createSymbolicLink(directory, Files.createDirectory(root.resolve("target")));
    openReplica(Optional.empty());

    disk.eraseDeletedEntries();
    disk.eraseDeletedRows(rows, 1);
    disk.failLostFiles();
    rows.close();
    group.erase();
    disk.failLostFiles();
    rows = group.openRows();
    disk.failLostFiles();
    appendEntry(1);

    assertThat(failures).isEmpty();
  }

  private void createDisk(Optional<Path> logDirectory) {
    disk =
        new NodeDisk(
            directory,
            new ConsensusSettings(
                Duration.ofSeconds(1), Duration.ZERO, 1 << 20, 1 << 20, 1 << 20, logDirectory));
  }

  private void openReplica(Optional<Path> logDirectory) throws IOException {
    createDisk(logDirectory);
    group = disk.openGroup(1, failures::add);
    rows = group.openRows();
    appendEntry(1);
  }

  private void appendEntry(long index) {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
    entry.setId(new LogId(index, 5));
    group.getLog().appendEntries(List.of(entry));
  }

  private void assertReopeningFails(String expectedMessage) {
    assertThatThrownBy(() -> disk.openGroup(1, _ -> {}))
        .isInstanceOf(DiskException.class)
        .hasMessageContaining(expectedMessage);
  }
}
