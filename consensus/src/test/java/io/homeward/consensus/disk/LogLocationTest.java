package io.homeward.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import io.homeward.consensus.ConsensusSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogLocationTest {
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

  private long readLastIndex(Optional<Path> logDirectory) throws IOException {
    try (NodeDisk disk = openDisk(logDirectory)) {
      return disk.openGroup(1, _ -> {}).readSummary().lastId().getIndex();
    }
  }

  private NodeDisk openDisk(Optional<Path> logDirectory) {
    ConsensusSettings defaults = ConsensusSettings.DEFAULTS;
    return new NodeDisk(
        directory,
        new ConsensusSettings(
            defaults.electionTimeout(),
            defaults.batchInterval(),
            defaults.snapshotIntervalBytes(),
            defaults.blockCacheBytes(),
            defaults.writeBufferBytes(),
            logDirectory));
  }
}
