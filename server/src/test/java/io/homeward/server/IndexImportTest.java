package io.homeward.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.homeward.cluster.map.FileMapStore;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.disk.GroupDisk;
import io.homeward.consensus.disk.NodeDisk;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexImportTest {
  private static final int GROUP_ID = 3;

  @TempDir private Path root;

  @BeforeAll
  static void enableJraftMessages() {
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
  }

  @Test
  void importsADivergedCopyThatHasBeenMoved() throws IOException {
    Path copy = Files.move(createDivergedCopy(7), root.resolve("moved"));

    assertThat(IndexImport.importReplicas(createConfig(), List.of(copy)).sourcesByGroupId())
        .containsOnlyKeys(GROUP_ID);
  }

  @Test
  void recordsASourceWithoutALaterReplica() throws IOException {
    NodeConfig config = createConfig();
    Path source = root.resolve("removed");
    try (var data = DataDirectory.open(source, "cluster", 4);
        var disk = new NodeDisk(data.prepareConsensusDirectory(), ConsensusSettings.DEFAULTS)) {
      disk.openGroup(GROUP_ID, _ -> {});
    }
    assertThat(IndexImport.readImportedNodeIds(config.dataDirectory())).isEmpty();

    assertThat(IndexImport.importReplicas(config, List.of(source)).sourcesByGroupId()).isEmpty();

    assertThat(IndexImport.readImportedNodeIds(config.dataDirectory())).containsExactly(4);
  }

  @Test
  void refusesDivergedCopiesOfTwoHistories() throws IOException {
    List<Path> copies = List.of(createDivergedCopy(7), createDivergedCopy(8));

    assertThatThrownBy(() -> IndexImport.importReplicas(createConfig(), copies))
        .hasMessageContaining("another founding");
  }

  @Test
  void marksAStoppedNodeAsRestored() throws IOException {
    NodeConfig config = createConfig();
    assertThatThrownBy(() -> IndexRestore.markRestored(config))
        .hasMessageContaining("Mount the restored disk");
    assertThat(isPossiblyOld(config)).isFalse();

    IndexRestore.markRestored(config);

    assertThat(isPossiblyOld(config)).isTrue();
  }

  @Test
  void refusesABackupThatWasCopiedOverLaterFiles() throws IOException {
    NodeConfig config = createConfig();
    Path backup = root.resolve("backup");
    assertThat(isPossiblyOld(config)).isFalse();
    copyFiles(config.dataDirectory(), backup);
    assertThat(isPossiblyOld(config)).isFalse();

    copyFiles(backup, config.dataDirectory());

    assertThatThrownBy(() -> IndexRestore.markRestored(config))
        .hasMessageContaining("Empty all directories");
    assertThatThrownBy(() -> isPossiblyOld(config)).hasMessageContaining("Empty all directories");
    MoreFiles.deleteDirectoryContents(config.dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    copyFiles(backup, config.dataDirectory());
    assertThat(isPossiblyOld(config)).isTrue();
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path copy = target.resolve(source.relativize(file));
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private static boolean isPossiblyOld(NodeConfig config) throws IOException {
    try (var data = DataDirectory.open(config.dataDirectory(), "cluster", 1);
        var disk = new NodeDisk(data.prepareConsensusDirectory(), ConsensusSettings.DEFAULTS)) {
      disk.openGroup(GROUP_ID, _ -> {});
      return disk.getCopyDetector().isPossiblyOld(GROUP_ID, List.of());
    }
  }

  private Path createDivergedCopy(long historyId) throws IOException {
    try (var data = DataDirectory.open(root.resolve("source-" + historyId), "cluster", 2);
        var disk = new NodeDisk(data.prepareConsensusDirectory(), ConsensusSettings.DEFAULTS)) {
      new FileMapStore(data.getPath().resolve(FileMapStore.FILE_NAME)).saveHistoryId(historyId);
      GroupDisk group = disk.openGroup(GROUP_ID, _ -> {});
      var entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
      entry.setId(new LogId(1, 5));
      group.getLog().appendEntries(List.of(entry));
      return group.copyDivergedHistory();
    }
  }

  private NodeConfig createConfig() throws IOException {
    ClusterMap map = ClusterMap.newBuilder().setClusterId("cluster").build();
    Files.write(root.resolve("map"), map.toByteArray());
    String yaml =
        """
        node: {id: 1, name: sin-1, region: sin, host: 127.0.0.1, roles: [index]}
        cluster: {ca_certificate_file: unused, initial_map_file: map, peers_file: unused}
        tls: {certificate_file: unused, private_key_file: unused}
        data_directory: data
        """;
    return NodeConfig.read(Files.writeString(root.resolve("node.yaml"), yaml));
  }
}
