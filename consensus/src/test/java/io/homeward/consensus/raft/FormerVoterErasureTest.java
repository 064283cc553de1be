package io.homeward.consensus.raft;

import static io.homeward.consensus.disk.FileSearch.listFilesContaining;
import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.disk.GroupDisk;
import io.homeward.consensus.disk.NodeDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A destroyed replica's entries leave the shared log of a node that runs no erasure cycle. */
class FormerVoterErasureTest {
  private static final int GROUP_ID = 7;
  private static final String SECRET = "q8vnc04mzx7tkd1h";

  @TempDir Path directory;

  @BeforeEach
  void storeReplica() throws IOException {
    try (var disk = new NodeDisk(directory, ConsensusSettings.DEFAULTS)) {
      GroupDisk group = disk.openGroup(GROUP_ID, _ -> {});
      group.openRows().close();
      var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(1, 1));
      entry.setData(ByteBuffer.wrap(("x".repeat(1000) + SECRET).getBytes(ISO_8859_1)));
      group.getLog().appendEntries(List.of(entry));
    }
  }

  @Test
  void erasesEntriesWhenTheLastReplicaIsDestroyed() throws IOException {
    assertErasure(
        node -> {
          Scheduler scheduler = node.loops().getScheduler(0);
          var options = new GroupOptions(GROUP_ID, FIVE_NODES, false);
          var group = node.host().openGroup(options, scheduler, new ListStateMachine());
          Futures.startOn(scheduler, group::destroy).join();
        });
  }

  @Test
  void erasesEntriesAtTheStartAfterACrashBeforeTheCompaction() throws IOException {
    try (var disk = new NodeDisk(directory, ConsensusSettings.DEFAULTS)) {
      disk.openGroup(GROUP_ID, _ -> {}).erase();
    }

    assertErasure(node -> assertThat(node.host().listStoredGroupIds().join()).isEmpty());
  }

  @Test
  void erasesEntriesAtTheStartAfterACrashBeforeTheirDeletion() throws IOException {
    Path erased = Files.move(directory.resolve("group-7"), directory.resolve("group-7.erased"));

    assertErasure(node -> assertThat(node.host().listStoredGroupIds().join()).isEmpty());

    assertThat(erased).doesNotExist();
  }

  @Test
  void keepsEntriesOfAReplicaThatWasCreatedAfterAnInterruptedErasure() throws IOException {
    Path erased = Files.createDirectory(directory.resolve("group-7.erased"));

    runNode(node -> assertThat(node.host().listStoredGroupIds().join()).containsExactly(GROUP_ID));

    assertThat(erased).doesNotExist();
    try (var disk = new NodeDisk(directory, ConsensusSettings.DEFAULTS)) {
      assertThat(disk.openGroup(GROUP_ID, _ -> {}).getLog().findLastEntry()).isNotNull();
    }
  }

  private void assertErasure(Consumer<LoopbackNetwork.Node> action) throws IOException {
    assertThat(listFilesContaining(directory, SECRET)).isNotEmpty();
    runNode(action);
    assertThat(listFilesContaining(directory, SECRET)).as("files with the entry").isEmpty();
  }

  private void runNode(Consumer<LoopbackNetwork.Node> action) {
    var network = new LoopbackNetwork();
    LoopbackNetwork.Node node =
        network.startNode(1, directory, ConsensusSettings.DEFAULTS, _ -> {});
    try {
      action.accept(node);
    } finally {
      network.stopNode(node);
    }
  }
}
