package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.GroupStatus;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.disk.CopyDetector;
import io.homeward.consensus.disk.FileDamage;
import io.homeward.consensus.disk.ReplicaImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportedReplicaTest {
  private static final List<Integer> NEW_NODE_IDS = List.of(6, 7, 8, 9, 10);

  @Test
  void newVotersResumeFromTheBestCopyOfTheRemovedVoters(@TempDir Path directory)
      throws IOException {
    try (var cluster = new RaftTestCluster(directory)) {
      cluster.createGroup();
      List.of(1, 5).forEach(cluster::stopNode);
      cluster.writeValues(400);
      awaitWithTimeout()
          .untilAsserted(
              () ->
                  assertThat(cluster.getDirectory(3).resolve("group-7/snapshots"))
                      .isDirectoryContaining("glob:**/snapshot_*"));
      cluster.writeValues(5);
      List.of(2, 3, 4).forEach(cluster::stopNode);
      // This import fails after it has taken the outdated replica of node 1.
      Path danglingLink =
          Files.createSymbolicLink(
              cluster.getDirectory(3).resolve("log/link"), directory.resolve("absent"));
      assertThatThrownBy(() -> importReplicas(cluster)).isInstanceOf(NoSuchFileException.class);
      Files.delete(danglingLink);

      assertThat(importReplicas(cluster)).isEqualTo(Map.of(7, cluster.getDirectory(3)));

      assertThat(importReplicas(cluster)).as("import over an existing replica").isEmpty();
      cluster.setPlacement(NEW_NODE_IDS);
      NEW_NODE_IDS.forEach(nodeId -> cluster.startNode(nodeId, false));
      awaitWithTimeout()
          .until(() -> cluster.getStatus(8).state() == GroupStatus.State.AWAITING_CONSENT);
      cluster.callAsync(8, ReplicatedGroup::forceResume).join();
      cluster.callLeader(group -> group.setVoters(NEW_NODE_IDS));
      cluster.awaitVoters(NEW_NODE_IDS);
      cluster.assertConsistent(NEW_NODE_IDS);
    }
  }

  @Test
  void aRestoredVoterTakesTheCommitsThatOnlyRemovedVotersHave(@TempDir Path directory)
      throws IOException {
    List<Integer> nodeIds = List.of(4, 5, 6, 7, 8);
    try (var cluster = new RaftTestCluster(directory)) {
      cluster.createGroup();
      cluster.assertConsistent(RaftTestCluster.FIVE_NODES);
      List.of(4, 5).forEach(cluster::stopNode);
      cluster.writeValues(10);
      List.of(1, 2, 3).forEach(cluster::stopNode);
      List<Path> sources = Stream.of(1, 2, 3).map(cluster::getDirectory).toList();
      Path target = cluster.getDirectory(4);
      assertThat(ReplicaImporter.importReplicas(target, ConsensusSettings.DEFAULTS, sources))
          .as("import into a node that was not restored")
          .satisfies(result -> assertThat(result.sourcesByGroupId()).isEmpty())
          .satisfies(result -> assertThat(result.omissions()).hasSize(3));

      CopyDetector.markRestored(target);
      assertThat(
              ReplicaImporter.importReplicas(target, ConsensusSettings.DEFAULTS, sources)
                  .sourcesByGroupId())
          .containsOnlyKeys(7);

      cluster.setPlacement(nodeIds);
      nodeIds.forEach(nodeId -> cluster.startNode(nodeId, false));
      awaitWithTimeout()
          .until(() -> cluster.getStatus(4).state() == GroupStatus.State.AWAITING_CONSENT);
      cluster.callAsync(4, ReplicatedGroup::forceResume).join();
      cluster.callLeader(group -> group.setVoters(nodeIds));
      cluster.awaitVoters(nodeIds);
      cluster.assertConsistent(nodeIds);
    }
  }

  @Test
  void reportsADamagedSourceAndImportsTheOthers(@TempDir Path directory) throws IOException {
    try (var cluster = new RaftTestCluster(directory)) {
      cluster.createGroup();
      cluster.writeValues(400);
      awaitWithTimeout()
          .untilAsserted(
              () ->
                  assertThat(cluster.getDirectory(3).resolve("group-7/snapshots"))
                      .isDirectoryContaining("glob:**/snapshot_*"));
      RaftTestCluster.FIVE_NODES.forEach(cluster::stopNode);
      for (Path table :
          FileDamage.listFiles(cluster.getDirectory(3), "group-7/snapshots/.*[.]sst")) {
        FileDamage.flipBit(table, 10);
      }

      ReplicaImporter.Result result =
          ReplicaImporter.importReplicas(
              cluster.getDirectory(8),
              ConsensusSettings.DEFAULTS,
              List.of(cluster.getDirectory(3), cluster.getDirectory(1)));

      assertThat(result.sourcesByGroupId()).isEqualTo(Map.of(7, cluster.getDirectory(1)));
      assertThat(result.omissions())
          .singleElement()
          .asString()
          .contains(cluster.getDirectory(3).toString(), "damaged");
    }
  }

  /** A cluster of one region has no witness, and its restored map names the former voters. */
  @Test
  void restoredFormerVotersResumeWithoutAnImportIfTheirSuccessorsAreEmpty(@TempDir Path directory)
      throws IOException {
    List<Integer> formerNodeIds = RaftTestCluster.FIVE_NODES;
    try (var cluster = new RaftTestCluster(directory)) {
      cluster.createGroup();
      cluster.writeValues(10);
      formerNodeIds.forEach(cluster::stopNode);
      for (int nodeId : formerNodeIds) {
        cluster.backUpDisk(nodeId);
        cluster.startNode(nodeId, false);
      }
      NEW_NODE_IDS.forEach(nodeId -> cluster.startNode(nodeId, false));
      cluster.callLeader(group -> group.setVoters(NEW_NODE_IDS));
      cluster.awaitVoters(NEW_NODE_IDS);
      formerNodeIds.forEach(cluster::stopNode);
      NEW_NODE_IDS.forEach(cluster::stopNode);

      for (int nodeId : NEW_NODE_IDS) {
        cluster.deleteDisk(nodeId);
        cluster.startNode(nodeId, false);
      }
      for (int nodeId : formerNodeIds) {
        cluster.restoreDisk(nodeId);
        cluster.startNode(nodeId, false);
      }

      cluster.awaitVoters(formerNodeIds);
      cluster.assertConsistent(formerNodeIds);
    }
  }

  private static Map<Integer, Path> importReplicas(RaftTestCluster cluster) throws IOException {
    return ReplicaImporter.importReplicas(
            cluster.getDirectory(8),
            ConsensusSettings.DEFAULTS,
            List.of(cluster.getDirectory(1), cluster.getDirectory(3), cluster.getDirectory(5)))
        .sourcesByGroupId();
  }
}
