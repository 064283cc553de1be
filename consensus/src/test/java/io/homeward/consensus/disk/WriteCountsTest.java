package io.homeward.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteCountsTest {
  @TempDir private Path logDirectory;
  @TempDir private Path backupDirectory;

  @Test
  void leavesAHardLinkedBackupUnchanged() throws IOException {
    try (var counts = new WriteCounts(logDirectory)) {
      counts.recordCounts(Map.of(1, 10L, 2, 20L));
    }
    Files.createLink(
        backupDirectory.resolve(WriteCounts.FILE_NAME),
        logDirectory.resolve(WriteCounts.FILE_NAME));

    try (var counts = new WriteCounts(logDirectory)) {
      assertThat(WriteCounts.readAcknowledgedCount(logDirectory, 2)).isEqualTo(20);
      counts.recordCounts(Map.of(1, 11L));
    }

    assertThat(WriteCounts.readAcknowledgedCount(backupDirectory, 1)).isEqualTo(10);
    assertThat(WriteCounts.readAcknowledgedCount(logDirectory, 1)).isEqualTo(11);
  }
}
