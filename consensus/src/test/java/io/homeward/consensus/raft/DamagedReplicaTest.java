package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.GroupStatus;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.disk.FileDamage;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica with a damaged file stops, reports it and rebuilds itself. No process ends. */
class DamagedReplicaTest {
  private static final String SNAPSHOT_TABLES = "group-7/snapshots/snapshot_.*sst";

  private RaftTestCluster cluster;

  @BeforeEach
  void createGroup(@TempDir Path directory) {
    cluster = new RaftTestCluster(directory);
    cluster.createGroup();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void aLeaderThatReadsDamagedRowsGivesWay() throws IOException {
    takeSnapshots(FIVE_NODES, 1);
    int leader = cluster.awaitLeader();
    damageFiles(leader, SNAPSHOT_TABLES);

    cluster.assertConsistent(List.of());

    assertRecovered();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void keepsAllRowsAfterTheTablesOfEveryVoterAreDeleted() throws IOException {
    // The second snapshot truncates the log, which has finished once the third exists.
    takeSnapshots(FIVE_NODES, 3);
    awaitWithTimeout()
        .ignoreExceptions()
        .until(() -> listSnapshots(FIVE_NODES).stream().allMatch(listOpenFiles()::containsAll));

    for (int nodeId : FIVE_NODES) {
      FileDamage.deleteFiles(cluster.getDirectory(nodeId), "group-7/.*sst");
    }

    for (int nodeId : FIVE_NODES) {
      awaitWithTimeout()
          .ignoreExceptions()
          .until(() -> !listFiles(nodeId, SNAPSHOT_TABLES).isEmpty());
    }
    cluster.awaitVoters(FIVE_NODES);
    assertRecovered();
  }

  @Test
  void aDamagedSnapshotIsNotPassedOn() throws IOException {
    cluster.stopNode(1);
    cluster.deleteDisk(1);
    // The second snapshot truncates the log, which has finished once the third exists.
    takeSnapshots(List.of(2, 3, 4, 5), 3);
    int leader = cluster.awaitLeader();
    damageFiles(leader, SNAPSHOT_TABLES);

    cluster.startNode(1, false);

    // Only the download reads the leader's damaged blocks.
    cluster.awaitVoters(FIVE_NODES);
    for (int nodeId : FIVE_NODES) {
      awaitWithTimeout().until(() -> findFault(nodeId).isEmpty());
      assertThat(verifyFiles(nodeId)).isEmpty();
    }
    assertRecovered();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SNAPSHOT_TABLES,
        "group-7/snapshots/snapshot_.*/__raft_snapshot_meta",
        "group-7/snapshots/snapshot_.*/MANIFEST.*",
        "group-7/rows-.*/MANIFEST.*",
        "log/MANIFEST.*",
        "log/CURRENT"
      })
  void resumesAfterAPowerLossWithADamagedFile(String pattern) throws IOException {
    takeSnapshots(FIVE_NODES, 1);
    FIVE_NODES.forEach(cluster::stopNode);
    // The highest node id wins among equal logs.
    damageFiles(5, pattern);

    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));

    cluster.awaitVoters(FIVE_NODES);
    verifyFiles(5);
    assertRecovered();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log/CURRENT", "group-7/snapshots/snapshot_.*/checksum"})
  void resumesOnceReadErrorsOnEveryNodeHaveEnded(String pattern) throws IOException {
    takeSnapshots(FIVE_NODES, 1);
    FIVE_NODES.forEach(cluster::stopNode);
    for (int nodeId : FIVE_NODES) {
      for (Path file : listFiles(nodeId, pattern)) {
        FileDamage.makeUnreadable(file);
      }
    }
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
    for (int nodeId : FIVE_NODES) {
      awaitWithTimeout()
          .until(() -> Files.exists(cluster.getDirectory(nodeId).resolve("group-7.damaged")));
    }
    // Node 5 must recover after a restart, and the others without one.
    cluster.stopNode(5);

    for (int nodeId : FIVE_NODES) {
      // The node may rename the log's directory meanwhile.
      awaitWithTimeout()
          .ignoreExceptions()
          .untilAsserted(
              () -> {
                List<Path> backups = listFiles(nodeId, ".*/backup-.*");
                assertThat(backups).hasSize(1);
                FileDamage.restoreFile(
                    Path.of(backups.getFirst().toString().replace("/backup-", "/")));
              });
    }
    cluster.startNode(5, false);

    cluster.awaitVoters(FIVE_NODES);
    assertRecovered();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log/CURRENT", "group-7/snapshots/snapshot_.*/checksum"})
  void rebuildsAReplicaWithAPermanentReadError(String pattern) throws IOException {
    takeSnapshots(FIVE_NODES, 1);
    FIVE_NODES.forEach(cluster::stopNode);
    for (Path file : listFiles(5, pattern)) {
      FileDamage.makeUnreadable(file);
    }

    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));

    cluster.awaitVoters(FIVE_NODES);
    assertRecovered();
  }

  @Test
  void aDownloadedSnapshotIsDeletedAfterTheNextOne() throws IOException {
    cluster.stopNode(1);
    cluster.deleteDisk(1);
    takeSnapshots(List.of(2, 3, 4, 5), 3);
    cluster.startNode(1, false);
    cluster.awaitVoters(FIVE_NODES);
    Path downloaded =
        awaitWithTimeout()
            .ignoreExceptions()
            .until(() -> listSnapshots(List.of(1)).getFirst().getFirst(), _ -> true);

    takeSnapshots(List.of(1), 1);

    assertThat(downloaded).doesNotExist();
  }

  @Test
  void verificationFindsDamageInTheLeadersLog() throws IOException {
    cluster.writeValues(50);
    // A start turns the log's write-ahead file into a table.
    FIVE_NODES.forEach(cluster::stopNode);
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
    int leader = cluster.awaitVoters(FIVE_NODES);
    damageFiles(leader, "log/.*sst");
    cluster.startWrites(100);

    assertThat(verifyFiles(leader)).get().asString().contains("checksum mismatch");

    assertRecovered();
  }

  @Test
  void deletesNothingWhileNoOtherReplicaAnswers() throws IOException {
    takeSnapshots(FIVE_NODES, 1);
    cluster.isolate(5);
    awaitWithTimeout().until(() -> !cluster.getStatus(5).leadership().isLeader());
    List<Path> tables = damageFiles(5, SNAPSHOT_TABLES);
    assertThat(verifyFiles(5)).isPresent();
    awaitWithTimeout()
        .until(() -> Files.exists(cluster.getDirectory(5).resolve("group-7.damaged")));
    cluster.stopNode(5);

    cluster.startNode(5, true);

    awaitWithTimeout()
        .during(Duration.ofSeconds(2))
        .until(
            () ->
                findFault(5).isPresent()
                    && cluster.getStatus(5).state() != GroupStatus.State.FOLLOWER
                    && tables.stream().allMatch(Files::exists));
    cluster.isolate();
    assertRecovered();
  }

  private void assertRecovered() {
    cluster.writeValues(10);
    for (int nodeId : FIVE_NODES) {
      awaitWithTimeout().until(() -> verifyFiles(nodeId).isEmpty());
      awaitWithTimeout()
          .ignoreException(UncheckedIOException.class)
          .until(() -> listFiles(nodeId, ".*(damaged|quarantine).*").isEmpty());
    }
    cluster.awaitVoters(FIVE_NODES);
    cluster.assertConsistent(FIVE_NODES);
  }

  /** Writes until each of {@code nodeIds} has taken {@code count} snapshots. */
  private void takeSnapshots(List<Integer> nodeIds, int count) {
    for (int round = 0; round < count; round++) {
      List<List<Path>> before =
          awaitWithTimeout().ignoreExceptions().until(() -> listSnapshots(nodeIds), _ -> true);
      cluster.writeValues(400);
      awaitWithTimeout()
          .ignoreExceptions()
          .until(
              () ->
                  listSnapshots(nodeIds).stream()
                      .allMatch(files -> files.size() == 1 && !before.contains(files)));
    }
  }

  private static List<Path> listOpenFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (File descriptor : new File("/proc/self/fd").listFiles()) {
      files.add(descriptor.getCanonicalFile().toPath());
    }
    return files;
  }

  private List<List<Path>> listSnapshots(List<Integer> nodeIds) {
    return nodeIds.stream().map(id -> listFiles(id, ".*/snapshot_.*/checksum")).toList();
  }

  private List<Path> listFiles(int nodeId, String pattern) {
    try {
      return FileDamage.listFiles(cluster.getDirectory(nodeId), pattern);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Path> damageFiles(int nodeId, String pattern) throws IOException {
    List<Path> files = listFiles(nodeId, pattern);
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      FileDamage.flipBit(file, Math.min(70, Files.size(file) - 2));
    }
    return files;
  }

  private Optional<String> verifyFiles(int nodeId) {
    return cluster.callAsync(nodeId, ReplicatedGroup::verifyFiles).join();
  }

  private Optional<String> findFault(int nodeId) {
    return cluster.callAsync(nodeId, group -> completedFuture(group.findDiskFault())).join();
  }
}
