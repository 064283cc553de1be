package io.homeward.relocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.storage.testing.InMemoryDisk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes start with an unreadable block in the journal file that holds all bytes of an extent. */
class UnreadableJournalTest {
  private static final int LENGTH = 10_000;
  private static final List<Integer> NODE_IDS = List.of(11, 12, 13);
  private static final int ERASE_DEADLINE_SECONDS =
      (int) SimulatedCluster.SETTINGS.eraseDeadline().toSeconds();

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);
  private final long extentId = writer.writeOpenExtent(LENGTH, 11, 12, 13);
  private final Map<Integer, String> fileNamesByNodeId = new TreeMap<>();

  @Test
  void deletesTheFileOnceOtherReplicasHaveReplacedItsBytes() {
    restartWithUnreadableBlock(11);
    writer.sealExtent(extentId, LENGTH);
    // An open extent without a commit, like a gateway's standby extent, delays nothing.
    writer.writeOpenExtent(1, 11, 12, 13);

    cluster.runForSeconds(ERASE_DEADLINE_SECONDS);

    assertThat(countKeptFiles()).isZero();
    assertThat(cluster.getStorage(11).getDiskUsage().faults()).isEmpty();
    writer.assertAllReadable();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheLastCopyOfCommittedBytes(boolean isSealed) {
    cluster.ownedFragments.add(SimulatedWriter.createFragment(extentId, 0, LENGTH));
    NODE_IDS.forEach(this::restartWithUnreadableBlock);
    if (isSealed) {
      writer.sealExtent(extentId, LENGTH);
    }

    cluster.runForSeconds(ERASE_DEADLINE_SECONDS);

    assertThat(countKeptFiles()).isEqualTo(3);
    cluster.start(11, cluster.getDisk(11), SimulatedCluster.CAPACITY_BYTES);
    writer.assertAllReadable();
  }

  @Test
  void reportsTheExtentAsUnreadableAndNeverAsLost() {
    NODE_IDS.forEach(this::restartWithUnreadableBlock);
    writer.sealExtent(extentId, LENGTH);
    cluster.runUntil(() -> cluster.getRow(extentId).getUnreadable(), 60);

    assertThat(getTotals().lostExtentCount()).isZero();
    assertThat(getTotals().unreadableExtentCount()).isOne();

    cluster.start(11, cluster.getDisk(11), SimulatedCluster.CAPACITY_BYTES);
    cluster.runUntil(() -> !cluster.getRow(extentId).getUnreadable(), 60);
    assertThat(getTotals().unreadableExtentCount()).isZero();
    writer.assertAllReadable();
  }

  @Test
  void keepsTheFileWhileHomeIsUnreachable() {
    cluster.setDropFilter(DrainTest::crossesLink);
    restartWithUnreadableBlock(11);

    cluster.runForSeconds(ERASE_DEADLINE_SECONDS);

    assertThat(countKeptFiles()).isOne();
  }

  @Test
  void deletesTheLastCopyOfDeletedBytes() {
    NODE_IDS.forEach(this::restartWithUnreadableBlock);
    writer.sealExtent(extentId, LENGTH);
    cluster.runForSeconds(ERASE_DEADLINE_SECONDS);

    writer.release(extentId, 0, LENGTH);
    cluster.runForSeconds(ERASE_DEADLINE_SECONDS);

    assertThat(countKeptFiles()).isZero();
  }

  private void restartWithUnreadableBlock(int nodeId) {
    InMemoryDisk original = cluster.getDisk(nodeId);
    String name =
        original.getFileNames().stream()
            .filter(each -> each.startsWith("journal-"))
            .findAny()
            .orElseThrow();
    fileNamesByNodeId.put(nodeId, name);
    cluster.restartWithDiskFault(nodeId, original, disk -> disk.setUnreadablePosition(name, 0));
    assertThat(cluster.getStorage(nodeId).getDiskUsage().faults()).hasSize(1);
  }

  private ReplicationStatus.Totals getTotals() {
    return cluster.getStatus().totals().orElseThrow();
  }

  private long countKeptFiles() {
    return fileNamesByNodeId.entrySet().stream()
        .filter(entry -> cluster.getDisk(entry.getKey()).getFileNames().contains(entry.getValue()))
        .count();
  }
}
