package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.CAPACITY_BYTES;
import static io.homeward.relocation.SimulatedCluster.NEARBY;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.storage.Layout;
import io.homeward.storage.Placements;
import io.homeward.storage.testing.InMemoryDisk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A nearby gateway has an extent open at home, and cannot seal it. */
class UnattendedExtentTest {
  private static final int EXTENT_BYTES = 4 << 16;
  private static final int READER_NODE_ID = 10;
  private static final List<Integer> HOLDER_NODE_IDS = List.of(1, 2, 3);

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);

  private long writeCommittedExtent(Layout layout, Integer... nodeIds) {
    long extentId = writer.writeOpenExtent(layout, EXTENT_BYTES, nodeIds);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(extentId, 0, EXTENT_BYTES));
    return extentId;
  }

  private void setCutOff(boolean isCutOff) {
    cluster.health.setRegionReachable(NEARBY, !isCutOff);
    cluster.setDropFilter(message -> isCutOff && DrainTest.crossesLink(message));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesThreeSpacedEmptyDisks(boolean isCoded) {
    Layout code =
        Layout.newBuilder().setDataCount(4).setParityCount(2).setCellSize(16 << 10).build();
    long extentId =
        isCoded
            ? writeCommittedExtent(code, 1, 2, 3, 4, 5, 6)
            : writeCommittedExtent(Placements.REPLICATED, 1, 2, 3);
    setCutOff(true);

    for (int nodeId : HOLDER_NODE_IDS) {
      cluster.startEmpty(nodeId, CAPACITY_BYTES);
      cluster.replaceLeaders();
      cluster.runForSeconds(20);
    }

    writer.assertReadable(READER_NODE_ID, extentId, 0, EXTENT_BYTES);
  }

  @Test
  void survivesThreeSpacedNodeLosses() {
    long extentId = writeCommittedExtent(Placements.REPLICATED, 1, 2, 3);
    setCutOff(true);

    for (int nodeId : HOLDER_NODE_IDS) {
      cluster.kill(nodeId);
      cluster.runForSeconds(45);
    }

    writer.assertReadable(READER_NODE_ID, extentId, 0, EXTENT_BYTES);
  }

  @Test
  void repairsAReplicaThatReturnsShort() {
    long extentId = writer.writeOpenExtent(1000, 1, 2, 3);
    InMemoryDisk oldDisk = cluster.getDisk(1).takeSnapshot(cluster.scheduler);
    int length = writer.appendBytes(extentId, EXTENT_BYTES);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(extentId, 0, length));
    setCutOff(true);

    cluster.start(1, oldDisk, CAPACITY_BYTES);
    cluster.runForSeconds(20);
    cluster.kill(2);
    cluster.kill(3);

    writer.assertReadable(READER_NODE_ID, extentId, 0, length);
  }

  @Test
  void survivesSpacedEmptyDisksOnFiveNodesWhileAShardBlocksTheRecovery() {
    cluster.setState(
        node -> node.getId() > 5 && SimulatedCluster.isHome(node.getId()),
        NodeState.NODE_STATE_DECOMMISSIONING);
    long extentId = writeCommittedExtent(Placements.REPLICATED, 1, 2, 3);
    cluster.isFencingPossible = false;
    cluster.kill(20);

    for (int nodeId : HOLDER_NODE_IDS) {
      cluster.startEmpty(nodeId, CAPACITY_BYTES);
      cluster.runForSeconds(20);
    }

    assertThat(cluster.getRow(extentId).getSealed()).isFalse();
    assertThat(cluster.getNodeIds(extentId)).contains(4, 5);
    writer.assertReadable(READER_NODE_ID, extentId, 0, EXTENT_BYTES);
  }

  /** The append past the committed bytes has reached only node 1. */
  private long writeExtentWithUnevenTail() {
    long extentId = writeCommittedExtent(Placements.REPLICATED, 1, 2, 3);
    Map<Integer, InMemoryDisk> disks = new TreeMap<>();
    List.of(2, 3).forEach(id -> disks.put(id, cluster.getDisk(id).takeSnapshot(cluster.scheduler)));
    writer.appendBytes(extentId, EXTENT_BYTES);
    disks.forEach((id, disk) -> cluster.start(id, disk, CAPACITY_BYTES));
    return extentId;
  }

  @Test
  void keepsTheSessionAndTheReplicasThatLackOnlyAnUncommittedAppend() {
    long extentId = writeExtentWithUnevenTail();
    setCutOff(true);

    cluster.runForSeconds(30);

    assertThat(cluster.getRow(extentId).getDamagedReplicaIdsList()).isEmpty();
    assertThat(cluster.getRow(extentId).getSealed()).isFalse();
  }

  @Test
  void marksNoReplicaThatLacksOnlyAnUncommittedAppendWhileAShardBlocksTheRecovery() {
    long extentId = writeExtentWithUnevenTail();
    cluster.isFencingPossible = false;
    cluster.kill(20);

    cluster.runForSeconds(30);

    assertThat(cluster.getRow(extentId).getSealed()).isFalse();
    assertThat(cluster.getRow(extentId).getDamagedReplicaIdsList()).isEmpty();
  }

  @Test
  void copiesAnExtentWithShortReplicasWhileAShardBlocksTheRecovery() {
    long extentId = writeExtentWithUnevenTail();
    cluster.ownedFragments.add(
        SimulatedWriter.createFragment(extentId, EXTENT_BYTES, EXTENT_BYTES));
    cluster.isFencingPossible = false;
    cluster.kill(20);

    cluster.runForSeconds(30);
    cluster.kill(1);

    writer.assertReadable(READER_NODE_ID, extentId, 0, 2 * EXTENT_BYTES);
  }

  @Test
  void keepsTheSessionAfterARestartOfAHolderAndTheLossOfAnUnusedExtent() {
    long extentId = writeCommittedExtent(Placements.REPLICATED, 1, 2, 3);
    writer.registerExtent(Placements.REPLICATED, 4, 5, 6);
    setCutOff(true);
    cluster.runForSeconds(10);

    cluster.kill(4);
    cluster.kill(1);
    cluster.runForSeconds(15);
    cluster.start(1, cluster.getDisk(1), CAPACITY_BYTES);
    cluster.runForSeconds(90);
    setCutOff(false);

    assertThat(cluster.getRow(extentId).getSealed()).isFalse();
    writer.sealExtent(extentId, EXTENT_BYTES);
    assertThat(cluster.getRow(extentId).getSealed()).isTrue();
  }
}
