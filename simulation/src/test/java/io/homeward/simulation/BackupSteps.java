package io.homeward.simulation;

import static io.homeward.simulation.SimulatedCli.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.StandbyStatus;
import io.homeward.operations.api.StandbyStatus.FailoverStep;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.simulation.SimulatedNode.DiskState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The operator's backup of all homes, and the restores of all or some. */
final class BackupSteps {
  /** The disks' contents are kept by their nodes. */
  private record Backup(long nanoTime, ClusterSnapshot map, Map<Integer, Integer> commitCounts) {}

  private final OperatedCluster system;
  private final SimulatedCluster cluster;
  private final StandbySteps standbys;
  private @Nullable Backup backup;

  BackupSteps(OperatedCluster system, StandbySteps standbys) {
    this.system = system;
    this.standbys = standbys;
    cluster = system.cluster;
  }

  boolean hasBackup() {
    return backup != null;
  }

  void discardBackup() {
    backup = null;
  }

  /** The standby of {@code bucket} may lag in the backup, or be about to take over. */
  void takeBackup(BucketModel bucket) {
    drainPendingBytes();
    String home = system.getPrimary(bucket).getHomeRegion();
    switch (cluster.random.nextInt(4)) {
      case 0 -> system.holdRows(home);
      case 1 -> system.holdBytes(home, system.getSnapshot().getHomeRegionNames());
      default -> {}
    }
    system.workload.writeLocally(bucket, home, 4);
    StandbyBucket standby = standbys.getStandby(bucket);
    if (standby.getId() != 0 && cluster.random.nextBoolean()) {
      system.cli.startCall(
          cluster.choose(List.of(AdminMethods.FAIL_OVER, AdminMethods.MOVE_BUCKET)),
          new FailoverStep(
              bucket.name, standby.getHomeRegion(), /* acceptDataLoss= */ false, standby.getId()));
      cluster.runFor(Duration.ofMillis(cluster.random.nextInt(4000)));
    }
    List<SimulatedNode> nodes = stopHomes(system.getSnapshot().getHomeRegionNames());
    nodes.forEach(SimulatedNode::takeBackup);
    backup =
        new Backup(
            system.getNanoTime(),
            system.getSnapshot(),
            Maps.toMap(system.getSnapshot().getGroupIds(), cluster.consensus::getCommitCount));
    system.buckets.forEach(BucketModel::takeBackup);
    nodes.forEach(node -> node.start(DiskState.CURRENT));
    cluster.runFor(Duration.ofSeconds(10));
  }

  /** Every bucket must then be as it was at the backup. */
  void restoreAllHomes() {
    system.awaitQuiescence();
    system.buckets.forEach(BucketModel::restoreBackup);
    restoreHomes(system.getSnapshot().getHomeRegionNames());
    system.buckets.forEach(system::checkRows);
  }

  /**
   * The buckets of the other homes must keep their rows, and their standbys the writes that a
   * restored primary has lost.
   */
  void restoreSomeHomes() {
    List<String> homes = new ArrayList<>(system.getSnapshot().getHomeRegionNames());
    Collections.shuffle(homes, cluster.random);
    List<String> restored = homes.subList(0, cluster.random.nextInt(1, homes.size()));
    drainPendingBytes();
    cluster.runFor(Duration.ofSeconds(10));
    List<BucketModel> rolledBack = new ArrayList<>();
    for (BucketModel bucket : system.buckets) {
      StandbyStatus status = standbys.findStatus(bucket);
      Bucket primary = system.getPrimary(bucket);
      boolean isStandbyRestored = status != null && restored.contains(status.standby());
      if (restored.contains(primary.getHomeRegion())) {
        rolledBack.add(bucket);
        String formerHome = backup.map().findBucket(bucket.name).orElseThrow().getHomeRegion();
        bucket.recordRollback(
            restored.contains(formerHome) ? backup.nanoTime() : 0,
            status != null && !isStandbyRestored && isComplete(status, primary)
                ? system.parseNodeTime(status.rowsCompleteUntil())
                : 0);
        bucket.allowAllLostBytes();
      } else if (isStandbyRestored) {
        bucket.forgetFormerPrimary();
        if (!Objects.equals(status.primaryAwaitedBytes(), 0L)) {
          bucket.allowAllLostBytes();
        }
      }
    }
    restoreHomes(restored);
    rolledBack.forEach(standbys::recoverFromStandby);
    system.checkBuckets();
  }

  private static boolean isComplete(StandbyStatus status, Bucket primary) {
    return status.state().equals("FOLLOWING")
        && status.rowsCompleteUntil() != null
        && !primary.getSettings().getStandby().getIsLeaving();
  }

  private void drainPendingBytes() {
    system.releaseBacklogs();
    system.awaitQuiescence();
    long endNanos = system.getNanoTime() + LONG_TIMEOUT.toNanos();
    while (!system.cli.runQuery(AdminMethods.GET_STATUS, new Empty()).regions().values().stream()
        .allMatch(region -> Objects.equals(region.pendingBytes(), 0L))) {
      assertThat(system.getNanoTime()).as("the wait for pending_bytes=0").isLessThan(endNanos);
      cluster.runFor(Duration.ofSeconds(3));
    }
  }

  private void restoreHomes(List<String> homes) {
    List<SimulatedNode> nodes = stopHomes(homes);
    if (homes.containsAll(system.getSnapshot().getHomeRegionNames())) {
      rollBackGroup(ClusterSnapshot.MAP_GROUP_ID);
    }
    for (String home : homes) {
      for (Shard shard : system.getSnapshot().getShards(home)) {
        rollBackGroup(shard.getId());
        cluster.invariants.rollBackShard(shard.getId(), backup.commitCounts().get(shard.getId()));
      }
    }
    standbys.mayHaveDamagedCopies = true;
    nodes.forEach(node -> node.start(DiskState.OLD));
    system.injectFaults(system.faults::injectNetworkFault, Duration.ofSeconds(5));
    // The map's leader may point a bucket back at another copy.
    cluster.runFor(Duration.ofSeconds(40));
    system.awaitQuiescence();
  }

  private void rollBackGroup(int groupId) {
    cluster.consensus.resumeGroup(
        groupId, backup.commitCounts().get(groupId), /* isForced= */ true);
  }

  private List<SimulatedNode> stopHomes(List<String> homes) {
    system.faults.record("stop " + homes);
    List<SimulatedNode> nodes =
        homes.stream().flatMap(home -> cluster.listNodes(home).stream()).toList();
    nodes.forEach(SimulatedNode::crash);
    // Unlike a connection, the simulated network would deliver a message to the next process.
    cluster.runFor(Duration.ofSeconds(5));
    return nodes;
  }
}
