package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogId;
import com.google.protobuf.StringValue;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.GroupStatus;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.disk.NodeDisk;
import io.homeward.consensus.disk.ReplicaImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica keeps a copy of the entries that its group's lineage excludes. */
class DivergedCopyTest {
  @TempDir private Path directory;
  private RaftTestCluster cluster;

  @BeforeEach
  void createCluster() {
    cluster = new RaftTestCluster(directory);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void aFormerVoterKeepsAnImportableCopyOfLostCommits() throws IOException {
    cluster.createGroup();
    List<Integer> restoredNodeIds = List.of(1, 2, 3, 4);
    FIVE_NODES.forEach(cluster::stopNode);
    for (int nodeId : restoredNodeIds) {
      cluster.backUpDisk(nodeId);
    }
    startNodes();
    cluster.writeValues(400);
    awaitWithTimeout()
        .untilAsserted(
            () ->
                assertThat(cluster.getDirectory(5).resolve("group-7/snapshots"))
                    .isDirectoryContaining("glob:**/snapshot_*"));
    cluster.assertConsistent(FIVE_NODES);
    FIVE_NODES.forEach(cluster::stopNode);
    detachDisk(5);
    for (int nodeId : restoredNodeIds) {
      cluster.restoreDisk(nodeId);
    }
    startNodes();
    List<Integer> movedNodeIds = List.of(1, 2, 3, 4, 6);
    cluster.callLeader(group -> group.setVoters(movedNodeIds));
    cluster.startNode(6, false);
    cluster.awaitVoters(movedNodeIds);
    cluster.stopNode(5);
    reattachDisk(5);

    cluster.startNode(5, false);
    awaitWithTimeout()
        .until(
            () ->
                cluster
                    .callAsync(5, ReplicatedGroup::confirmDeparture)
                    .exceptionally(_ -> false)
                    .join());
    cluster.callAsync(5, ReplicatedGroup::destroy).join();

    cluster.stopNode(5);
    movedNodeIds.forEach(cluster::stopNode);
    assertThat(cluster.getDivergedDirectory(5)).isNotEmptyDirectory();
    for (int nodeId : restoredNodeIds) {
      assertThat(cluster.getDivergedDirectory(nodeId)).doesNotExist();
      cluster.deleteDisk(nodeId);
      try (var copies = Files.list(cluster.getDivergedDirectory(5))) {
        ReplicaImporter.importReplicas(
            cluster.getDirectory(nodeId),
            ConsensusSettings.DEFAULTS,
            copies.map(copy -> copy.resolve("consensus")).toList());
      }
    }
    startNodes();
    awaitWithTimeout()
        .until(() -> cluster.getStatus(1).state() == GroupStatus.State.AWAITING_CONSENT);
    cluster.callAsync(1, ReplicatedGroup::forceResume).join();
    cluster.assertConsistent(FIVE_NODES);
  }

  @Test
  void anUncommittedTailIsCopiedAndNeedsNoConsent() throws IOException {
    int leader = cluster.createGroup();
    // A leader may step down before it has appended the entry.
    while (!stopWithUncommittedEntry(leader)) {
      startNodes();
      leader = cluster.awaitVoters(FIVE_NODES);
    }
    detachDisk(leader);
    startNodes();
    cluster.assertConsistent(FIVE_NODES);
    FIVE_NODES.forEach(cluster::stopNode);
    reattachDisk(leader);

    startNodes();

    awaitWithTimeout()
        .failFast(() -> cluster.getStatus(1).state() == GroupStatus.State.AWAITING_CONSENT)
        .until(() -> !cluster.listLeaders().isEmpty());
    cluster.assertConsistent(FIVE_NODES);
    assertThat(FIVE_NODES)
        .filteredOn(nodeId -> Files.exists(cluster.getDivergedDirectory(nodeId)))
        .containsExactly(leader);
  }

  @Test
  void eachResumeExtendsTheLineage() throws IOException {
    cluster.createGroup();
    assertThat(stopAndCountSegments()).isZero();

    startNodes();
    assertThat(stopAndCountSegments()).isGreaterThanOrEqualTo(2);

    startNodes();
    assertThat(stopAndCountSegments()).isGreaterThanOrEqualTo(3);
  }

  /** Checks the rows, stops the nodes, and returns the number of segments in a stored lineage. */
  private int stopAndCountSegments() throws IOException {
    cluster.assertConsistent(FIVE_NODES);
    FIVE_NODES.forEach(cluster::stopNode);
    assertThat(FIVE_NODES).map(cluster::getDivergedDirectory).noneMatch(Files::exists);
    try (var disk = new NodeDisk(cluster.getDirectory(2), ConsensusSettings.DEFAULTS)) {
      return disk.openGroup(7, _ -> {}).getLog().readLineage().getSegmentEndsCount();
    }
  }

  /** Stops the nodes, and returns whether the log of {@code leader} is ahead of all others. */
  private boolean stopWithUncommittedEntry(int leader) throws IOException {
    List<Integer> followers = FIVE_NODES.stream().filter(nodeId -> nodeId != leader).toList();
    // The two other followers cannot elect a leader.
    followers.subList(0, 2).forEach(cluster::stopNode);
    cluster.isolate(leader);
    assertThat(
            cluster.callAsync(
                leader, group -> group.propose(StringValue.of("" + System.nanoTime()))))
        .failsWithin(Duration.ofMinutes(1));
    cluster.stopNode(leader);
    followers.subList(2, 4).forEach(cluster::stopNode);
    cluster.isolate();
    for (int follower : followers) {
      if (readLastId(follower).compareTo(readLastId(leader)) >= 0) {
        return false;
      }
    }
    return true;
  }

  private LogId readLastId(int nodeId) throws IOException {
    try (var disk = new NodeDisk(cluster.getDirectory(nodeId), ConsensusSettings.DEFAULTS)) {
      return disk.openGroup(7, _ -> {}).readSummary().lastId();
    }
  }

  private void startNodes() {
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
  }

  private void detachDisk(int nodeId) throws IOException {
    Files.move(cluster.getDirectory(nodeId), directory.resolve("detached"));
  }

  private void reattachDisk(int nodeId) throws IOException {
    cluster.deleteDisk(nodeId);
    Files.move(directory.resolve("detached"), cluster.getDirectory(nodeId));
  }
}
