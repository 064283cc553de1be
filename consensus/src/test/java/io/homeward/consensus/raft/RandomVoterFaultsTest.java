package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Interrupts elections, resumes, catch-ups and membership changes with further faults. For a longer
 * run: {@code bin/test RandomVoterFaultsTest -Dfaults.count=200 -Dfaults.seed=$RANDOM}.
 */
class RandomVoterFaultsTest {
  private static final long SEED = Long.getLong("faults.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("faults.count", 3);
  private static final int FAULTS_PER_ROUND = 6;
  private static final int MAX_FAULT_INTERVAL_MILLIS = 400;

  private final Random random = new Random(SEED);

  @Test
  void losesNoAcknowledgedWrite(@TempDir Path directory) throws IOException, InterruptedException {
    try (var cluster = new RaftTestCluster(directory)) {
      cluster.createGroup();
      for (int round = 0; round < ROUND_COUNT; round++) {
        // At most two disks are lost before the group is whole again.
        List<Integer> fragileNodeIds = drawNodeIds(2);
        for (int fault = 0; fault < FAULTS_PER_ROUND; fault++) {
          cluster.startWrites(50);
          Thread.sleep(random.nextInt(10));
          injectFault(cluster, fragileNodeIds);
          cluster.startWrites(50);
          Thread.sleep(random.nextInt(MAX_FAULT_INTERVAL_MILLIS));
        }
        cluster.isolate();
        cluster.writeValues(1);
        cluster.awaitVoters(FIVE_NODES);
        cluster.assertConsistent(FIVE_NODES);
      }
    }
  }

  private void injectFault(RaftTestCluster cluster, List<Integer> fragileNodeIds)
      throws IOException {
    if (random.nextInt(3) == 0) {
      cluster.isolate(drawNodeIds(random.nextInt(3)).toArray(Integer[]::new));
      return;
    }
    List<Integer> nodeIds = drawNodeIds(random.nextInt(4) == 0 ? 1 + random.nextInt(5) : 1);
    nodeIds.forEach(cluster::stopNode);
    for (int nodeId : nodeIds) {
      if (fragileNodeIds.contains(nodeId) && random.nextBoolean()) {
        cluster.deleteDisk(nodeId);
      }
      cluster.startNode(nodeId, true);
    }
  }

  private List<Integer> drawNodeIds(int count) {
    List<Integer> nodeIds = new ArrayList<>(FIVE_NODES);
    Collections.shuffle(nodeIds, random);
    return nodeIds.subList(0, count);
  }
}
