package io.homeward.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.LogStorage;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.disk.GroupLog;
import io.homeward.consensus.disk.NodeDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader's replicator throws while it holds its lock if an entry of the log has no term. */
class SharedLogServicesTest {
  private final List<Throwable> failures = new ArrayList<>();
  @TempDir private Path directory;
  private NodeDisk disk;
  private LogStorage storage;
  private LogManager manager;

  @BeforeEach
  void startManager() throws IOException {
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
    disk = new NodeDisk(directory, ConsensusSettings.DEFAULTS);
    GroupLog earlierLog = disk.openGroup(1, _ -> {}).getLog();
    earlierLog.appendEntries(createEntries(1, 2, 5));
    earlierLog.appendEntries(createEntries(3, 40, 7));
    // Reopened, so that the entries are not among the recent ones in memory.
    GroupLog log = disk.openGroup(1, _ -> {}).getLog();
    log.deleteEntries(0, 2);
    storage =
        new SharedLogServices(log, failures::add, new SimpleMeterRegistry())
            .createLogStorage("", new RaftOptions());
    manager = TestLogManagers.startManager("group", storage);
  }

  @AfterEach
  void stopManager() throws InterruptedException {
    manager.shutdown();
    manager.join();
    disk.close();
  }

  @Test
  void keepsTheTermOfAnEntryAfterTheLogHasFailed() throws IOException {
    failLog();

    assertThat(listTerms(2, 4)).as("terms after the failure").containsExactly(5L, 7L, 7L);
    assertThat(failures).isNotEmpty();
    assertThat(manager.getEntry(2)).as("entry to send or apply").isNull();
  }

  @Test
  void keepsTheTermsOfReplacedEntriesAfterTheLogIsClosed() {
    storage.truncateSuffix(3);
    storage.appendEntries(createEntries(4, 40, 8));
    storage.truncatePrefix(3);

    disk.close();

    assertThat(listTerms(3, 5)).containsExactly(7L, 8L, 8L);
  }

  private void failLog() throws IOException {
    Files.delete(directory.resolve("log/LOCK"));
    disk.failLostFiles();
  }

  private List<Long> listTerms(long firstIndex, long lastIndex) {
    return LongStream.rangeClosed(firstIndex, lastIndex).mapToObj(manager::getTerm).toList();
  }

  /** Like every leader, it begins its term with a configuration entry. */
  private static List<LogEntry> createEntries(long firstIndex, long lastIndex, long term) {
    List<LogEntry> entries = new ArrayList<>();
    for (long index = firstIndex; index <= lastIndex; index++) {
      var entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
      entry.setId(new LogId(index, term));
      entries.add(entry);
    }
    entries.getFirst().setType(EntryType.ENTRY_TYPE_CONFIGURATION);
    entries.getFirst().setPeers(List.of(new PeerId("localhost", 1)));
    return entries;
  }
}
