package io.homeward.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.disk.GroupLog;
import io.homeward.consensus.disk.NodeDisk;
import io.homeward.testkit.KnownBug;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedLogServicesTest {
  /** A leader's replicator throws while it holds its lock if an entry of the log has no term. */
  @Test
  @KnownBug(failureMessage = "entry after the failure")
  void keepsTheTermOfAnEntryAfterTheLogHasFailed(@TempDir Path directory) throws IOException {
    var settings =
        new ConsensusSettings(
            Duration.ofSeconds(1), Duration.ZERO, 1 << 20, 1 << 20, 1 << 20, Optional.empty());
    try (var disk = new NodeDisk(directory, settings)) {
      var entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
      entry.setId(new LogId(1, 5));
      disk.openGroup(1, _ -> {}).getLog().appendEntries(List.of(entry));
      // Reopened, so that the entry is not among the recent ones in memory.
      GroupLog log = disk.openGroup(1, _ -> {}).getLog();
      LogStorage storage =
          new SharedLogServices(log, _ -> {}, new SimpleMeterRegistry())
              .createLogStorage("", new RaftOptions());
      assertThat(storage.getEntry(1).getId().getTerm()).isEqualTo(5);

      Files.delete(directory.resolve("log/LOCK"));
      disk.failLostFiles();

      assertThat(storage.getEntry(1)).as("entry after the failure").isNotNull();
    }
  }
}
