package io.homeward.consensus.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import io.homeward.consensus.ConsensusSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogLocationTest {
  private static final LogOwner OWNER = new LogOwner("cluster", 1);

  @TempDir Path directory;
  @TempDir Path device;

  @BeforeEach
  void writeOneEntry() throws IOException {
    try (NodeDisk disk = openDisk(Optional.empty())) {
      GroupDisk group = disk.openGroup(1, _ -> {});
      group.openRows().close();
      var entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
      entry.setId(new LogId(1, 5));
      group.getLog().appendEntries(List.of(entry));
    }
  }

  @Test
  void movesTheLogWhenTheSettingChanges() throws IOException {
    assertThat(readLastIndex(Optional.of(device))).isEqualTo(1);
    assertThat(directory.resolve("log")).doesNotExist();
    assertThat(readLastIndex(Optional.of(device))).isEqualTo(1);

    assertThat(readLastIndex(Optional.empty())).isEqualTo(1);
    assertThat(FileDamage.listFiles(device, ".*")).isEmpty();
  }

  @Test
  void anEmptyDataDirectoryAdoptsNoEarlierLog() throws IOException {
    readLastIndex(Optional.of(device));
    Directories.deleteIfExists(directory);

    assertThat(readLastIndex(Optional.of(device))).isZero();
  }

  @Test
  void waitsForAMissingDeviceAndTakesAnEmptyOneForDamage() throws IOException {
    readLastIndex(Optional.of(device));
    Path parent = Directories.listChildren(device).getFirst();
    Directories.deleteIfExists(parent);

    try (NodeDisk disk = openDisk(Optional.of(device))) {
      assertThatThrownBy(() -> disk.openGroup(1, _ -> {}))
          .isInstanceOf(DiskException.class)
          .hasMessageContaining("Mount its device");
      Files.createDirectory(parent);
      assertThat(disk.openGroup(1, _ -> {}).isDamaged()).isTrue();
    }
  }

  @Test
  void erasesOneGroupFromTheOrphanedLogsOfOnlyThisNode() throws IOException {
    createOrphanedLog(OWNER, "own-secret", "own-key-name");
    createOrphanedLog(new LogOwner("cluster", 2), "other-secret");
    createOrphanedLog(new LogOwner("other-cluster", 1), "foreign-secret");

    try (NodeDisk disk = openDisk(Optional.of(device), Optional.of(OWNER))) {
      appendEntry(disk, 0, "current-secret");
      disk.eraseOrphanedEntries(0);
    }

    assertThat(readDeviceContent())
        .doesNotContain("own-secret")
        .contains("own-key-name", "other-secret", "foreign-secret", "current-secret");
  }

  @Test
  void erasesAnOrphanedLogBesideAnOwnerFileThatIsNotValidUtf8() throws IOException {
    createOrphanedLog(OWNER, "own-secret");
    Path otherDirectory = Files.createDirectory(device.resolve("raft-other"));
    Files.write(otherDirectory.resolve("owner"), new byte[] {(byte) 0xff});

    try (NodeDisk disk = openDisk(Optional.of(device), Optional.of(OWNER))) {
      disk.eraseOrphanedEntries(0);
    }

    assertThat(readDeviceContent()).doesNotContain("own-secret");
  }

  @Test
  void rewritesItsOwnerFileIfThatIsNotValidUtf8() throws IOException {
    readLastIndex(Optional.of(device));
    Path ownerFile = Directories.listChildren(device).getFirst().resolve("owner");
    Files.write(ownerFile, new byte[] {(byte) 0xff});

    new LogLocation(directory, Optional.of(device)).recordOwner(OWNER);

    assertThat(ownerFile).content().startsWith("cluster 1 ");
  }

  @Test
  void erasesKeyNamesFromAnOrphanedLog() throws IOException {
    var orphanedLogs = new OrphanedLogs(directory, device, OWNER);
    createLog(OWNER, "first-history-key-name");
    orphanedLogs.listDueLogs(/* historyId= */ 7, Duration.ZERO);
    createLog(OWNER, "own-secret", "own-key-name");
    try (NodeDisk disk = openDisk(Optional.of(device), Optional.of(OWNER))) {
      disk.openGroup(1, _ -> {}).openRows().close();
    }
    assertThat(orphanedLogs.listDueLogs(8, Duration.ZERO)).isEmpty();
    Path unmounted = Files.move(directory, directory.resolveSibling(directory + "-unmounted"));
    assertThat(orphanedLogs.listDueLogs(8, Duration.ZERO)).isEmpty();
    createLog(OWNER, "current-key-name");

    assertThat(orphanedLogs.listDueLogs(8, Duration.ofHours(1))).isEmpty();
    OrphanedLogs.deleteLogs(orphanedLogs.listDueLogs(8, Duration.ZERO));

    assertThat(readDeviceContent().contains("own-key-name"))
        .as("key name in an orphaned log")
        .isFalse();
    assertThat(readDeviceContent()).contains("first-history-key-name", "current-key-name");
    Directories.deleteIfExists(directory);
    Files.move(unmounted, directory);
    try (NodeDisk disk = openDisk(Optional.of(device), Optional.of(OWNER))) {
      assertThat(disk.openGroup(1, _ -> {}).isDamaged()).isTrue();
    }
  }

  /**
   * Logs one of {@code contents} for each group id from 0, in a data directory that is then lost.
   */
  private void createOrphanedLog(LogOwner owner, String... contents) throws IOException {
    createLog(owner, contents);
    Directories.deleteIfExists(directory);
  }

  private void createLog(LogOwner owner, String... contents) throws IOException {
    Directories.deleteIfExists(directory);
    try (NodeDisk disk = openDisk(Optional.of(device), Optional.of(owner))) {
      for (int groupId = 0; groupId < contents.length; groupId++) {
        appendEntry(disk, groupId, contents[groupId]);
      }
    }
  }

  private static GroupLog appendEntry(NodeDisk disk, int groupId, String content)
      throws IOException {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(1, 5));
    entry.setData(ByteBuffer.wrap(content.getBytes(ISO_8859_1)));
    GroupLog log = disk.openGroup(groupId, _ -> {}).getLog();
    log.appendEntries(List.of(entry));
    return log;
  }

  private String readDeviceContent() throws IOException {
    var content = new StringBuilder();
    for (Path file : FileDamage.listFiles(device, ".*")) {
      content.append(Files.readString(file, ISO_8859_1));
    }
    return content.toString();
  }

  private long readLastIndex(Optional<Path> logDirectory) throws IOException {
    try (NodeDisk disk = openDisk(logDirectory)) {
      return disk.openGroup(1, _ -> {}).readSummary().lastId().getIndex();
    }
  }

  private NodeDisk openDisk(Optional<Path> logDirectory) {
    return openDisk(logDirectory, Optional.empty());
  }

  private NodeDisk openDisk(Optional<Path> logDirectory, Optional<LogOwner> owner) {
    ConsensusSettings defaults = ConsensusSettings.DEFAULTS;
    return new NodeDisk(
        directory,
        new ConsensusSettings(
            defaults.electionTimeout(),
            defaults.batchInterval(),
            defaults.snapshotIntervalBytes(),
            defaults.blockCacheBytes(),
            defaults.writeBufferBytes(),
            logDirectory),
        owner,
        List.of());
  }
}
