package io.homeward.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.store.KeyValueBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupDiskTest {
  private static final byte[] KEY = {1};

  @TempDir Path directory;

  @Test
  void keepsTheGroupsOfOneLogApartAcrossARestart() throws IOException {
    try (NodeDisk disk = openDisk()) {
      for (int groupId = 0; groupId < 3; groupId++) {
        GroupLog log = disk.openGroup(groupId, _ -> {}).getLog();
        log.raiseTerm(10 + groupId);
        log.appendEntries(List.of(createEntry(1, "a"), createEntry(2, "b"), createEntry(3, "c")));
        log.deleteEntries(groupId + 1, Long.MAX_VALUE);
        assertThat(log.findEntry(3)).isNull();
      }
    }
    try (NodeDisk disk = openDisk()) {
      assertThat(disk.openGroup(0, _ -> {}).readSummary())
          .isEqualTo(new LogSummary(new LogId(0, 0), List.of(), List.of()));
      GroupDisk group = disk.openGroup(2, _ -> {});
      assertThat(group.getLog().getTerm()).isEqualTo(12);
      assertThat(group.readSummary())
          .isEqualTo(new LogSummary(new LogId(2, 5), List.of(new PeerId("b", 1)), List.of()));
    }
  }

  @Test
  void storesAnAdvancedTermWithTheNextChangeOfTheEntries() throws IOException {
    try (NodeDisk disk = openDisk()) {
      GroupLog appended = disk.openGroup(1, _ -> {}).getLog();
      appended.advanceTerm(7);
      appended.appendEntries(List.of(createEntry(1, "a")));
      GroupLog truncated = disk.openGroup(2, _ -> {}).getLog();
      truncated.advanceTerm(8);
      truncated.deleteEntries(1, Long.MAX_VALUE);
    }
    try (NodeDisk disk = openDisk()) {
      assertThat(disk.openGroup(1, _ -> {}).getLog().getTerm()).isEqualTo(7);
      assertThat(disk.openGroup(2, _ -> {}).getLog().getTerm()).isEqualTo(8);
    }
  }

  @Test
  void erasesALogWhoseSnapshotIsMissing() throws IOException {
    try (NodeDisk disk = openDisk()) {
      disk.openGroup(1, _ -> {}).getLog().appendEntries(List.of(createEntry(8, "a")));

      assertThat(disk.openGroup(1, _ -> {}).readSummary().lastId().getIndex()).isZero();
    }
  }

  @Test
  void startsOverFromDamagedRowsAndRestoresACheckpoint() throws IOException {
    try (NodeDisk disk = openDisk()) {
      GroupDisk group = disk.openGroup(1, _ -> {});
      Path checkpoint = directory.resolve("checkpoint");
      try (RocksKeyValueStore rows = group.openRows()) {
        KeyValueBatch batch = rows.createBatch();
        batch.put(KEY, KEY);
        rows.write(batch);
        rows.createCheckpoint(checkpoint);
        Files.writeString(rows.getDirectory().resolve("CURRENT"), "damaged");
      }
      RocksKeyValueStore emptyRows = group.openRows();
      assertThat(emptyRows.get(KEY)).isNull();

      group.restoreRows(checkpoint).close();
      group.deleteRows(emptyRows);
      try (RocksKeyValueStore rows = group.openRows()) {
        assertThat(rows.get(KEY)).isEqualTo(KEY);
      }
    }
  }

  private NodeDisk openDisk() throws IOException {
    return new NodeDisk(directory, ConsensusSettings.DEFAULTS);
  }

  private static LogEntry createEntry(long index, String voterHost) {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(new LogId(index, 5));
    entry.setPeers(List.of(new PeerId(voterHost, 1)));
    return entry;
  }
}
