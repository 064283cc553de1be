package io.homeward.consensus.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.store.KeyValueBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deleted entries and rows leave the files. */
class ErasureTest {
  private static final String SECRET = "q8vnc04mzx7tkd1h";
  private static final Duration QUERY_DURATION = Duration.ofSeconds(1);

  @TempDir Path directory;

  @Test
  void entriesOfAnErasedGroupLeaveTheSharedLog() throws IOException {
    try (var node = new NodeDisk(directory, ConsensusSettings.DEFAULTS)) {
      GroupDisk erased = node.openGroup(0, _ -> {});
      GroupLog kept = node.openGroup(1, _ -> {}).getLog();
      appendEntry(erased.getLog(), "x".repeat(1000) + SECRET);
      appendEntry(kept, "kept");
      erased.erase();
      assertThat(listFilesWithSecret()).isNotEmpty();

      node.eraseDeletedEntries();

      assertThat(listFilesWithSecret()).isEmpty();
      assertThat(kept.findLastEntry()).isNotNull();
    }
  }

  @Test
  void aStartDeletesTheStagedLogOfAnInterruptedImport() throws IOException {
    Path staging = directory.resolve("importing");
    try (var staged = new NodeDisk(staging, ConsensusSettings.DEFAULTS)) {
      appendEntry(staged.openGroup(1, _ -> {}).getLog(), SECRET);
    }
    assertThat(listFilesWithSecret()).isNotEmpty();

    try (var node = new NodeDisk(directory, ConsensusSettings.DEFAULTS)) {
      List<Path> reportedCopies = node.listIndexCopies(Duration.ZERO);

      node.finishErasures();

      assertThat(listFilesWithSecret()).isEmpty();
      assertThat(reportedCopies).containsExactly(staging);
    }
  }

  @Test
  void aDeletedKeyLeavesTheTablesAndTheManifest() throws IOException {
    try (var node = new NodeDisk(directory, ConsensusSettings.DEFAULTS);
        RocksKeyValueStore rows = node.openGroup(1, _ -> {}).openRows()) {
      KeyValueBatch put = rows.createBatch();
      put.put(SECRET.getBytes(ISO_8859_1), new byte[1]);
      rows.write(put);
      rows.createCheckpoint(directory.resolve("first"));
      Directories.deleteIfExists(directory.resolve("first"));
      KeyValueBatch delete = rows.createBatch();
      delete.delete(SECRET.getBytes(ISO_8859_1));
      rows.write(delete);

      node.eraseDeletedRows(rows, 1);
      rows.createCheckpoint(directory.resolve("second"));

      assertThat(listFilesWithSecret()).as("files with the deleted key").isEmpty();
    }
  }

  /** A query's snapshot is opened before it waits in the queue of the read threads. */
  @Test
  void aDeletedRowLeavesTheTablesAlthoughAnEarlierSnapshotIsOpen() throws Exception {
    byte[] key = SECRET.getBytes(ISO_8859_1);
    try (var node = new NodeDisk(directory, ConsensusSettings.DEFAULTS);
        RocksKeyValueStore rows = node.openGroup(1, _ -> {}).openRows()) {
      KeyValueBatch put = rows.createBatch();
      put.put(key, new byte[1]);
      rows.write(put);
      var erasure =
          new FutureTask<>(
              () -> {
                node.eraseDeletedRows(rows, 1);
                return listFilesWithSecret();
              });

      try (var snapshot = rows.openSnapshot()) {
        KeyValueBatch delete = rows.createBatch();
        delete.delete(key);
        rows.write(delete);
        Thread.ofPlatform().start(erasure).join(QUERY_DURATION);
        assertThat(snapshot.get(key)).isNotNull();
      }

      assertThat(erasure.get()).as("files with the deleted key").isEmpty();
    }
  }

  private static void appendEntry(GroupLog log, String data) {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(1, 1));
    entry.setData(ByteBuffer.wrap(data.getBytes(ISO_8859_1)));
    log.appendEntries(List.of(entry));
  }

  private List<Path> listFilesWithSecret() throws IOException {
    return FileSearch.listFilesContaining(directory, SECRET);
  }
}
