package io.homeward.cluster;

import io.homeward.cluster.access.AccessEnforcer;
import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.bucket.BucketDeleter;
import io.homeward.cluster.bucket.CopyReconciler;
import io.homeward.cluster.bucket.StandbyFailover;
import io.homeward.cluster.bucket.StandbyService;
import io.homeward.cluster.health.HealthTable;
import io.homeward.cluster.map.HomeLease;
import io.homeward.cluster.topology.MapVoterPlanner;
import io.homeward.cluster.topology.Topology;
import io.homeward.cluster.topology.VoterPlanner;
import io.homeward.cluster.topology.VoterPlanner.VoterMove;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.MapSpread;
import io.homeward.cluster.view.Standbys;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The periodic work of the map's leader. Everything that it has to do follows from the map, so a
 * new leader continues where the old one stopped. Runs on one scheduler.
 */
final class MapMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(MapMaintenance.class);

  /** A deletion attempt is left to its coordinator for this many rounds. */
  private static final int DELETION_TAKEOVER_ROUND_COUNT = 6;

  /** The unpaced calls to primaries' shards in one round. With more standbys, they take turns. */
  private static final int MAX_ROUND_CALL_COUNT = 48;

  private record DeletionAttempt(long bucketId, long number) {}

  private final ClusterSettings settings;
  private final HealthTable health;
  private final Topology topology;
  private final BucketDeleter deleter;
  private final AccessKeys accessKeys;
  private final AccessEnforcer enforcer;
  private final StandbyService standbys;
  private final StandbyFailover failover;
  private final CopyReconciler reconciler;
  private final BackgroundTasks tasks = new BackgroundTasks();
  private Map<DeletionAttempt, Integer> deletionRoundCounts = Map.of();
  private int nextPrimaryIndex;

  MapMaintenance(
      ClusterSettings settings,
      HealthTable health,
      Topology topology,
      BucketDeleter deleter,
      AccessKeys accessKeys,
      AccessEnforcer enforcer,
      StandbyService standbys,
      StandbyFailover failover,
      CopyReconciler reconciler) {
    this.settings = settings;
    this.health = health;
    this.topology = topology;
    this.deleter = deleter;
    this.accessKeys = accessKeys;
    this.enforcer = enforcer;
    this.standbys = standbys;
    this.failover = failover;
    this.reconciler = reconciler;
  }

  void runRound(ClusterSnapshot snapshot, long epochMillis) {
    tasks.startUnlessRunning("raise the minimum map version", enforcer::enforceRequiredVersion);
    abortStalledDeletions(snapshot);
    reconciler.runRound(snapshot);
    for (String home : snapshot.getHomeRegionNames()) {
      if (HomeLease.getRemovalVersion(snapshot, home) != 0 && !health.isRegionSilent(home)) {
        tasks.startUnlessRunning(
            "cancel the removal of region=" + home, () -> topology.cancelRemoval(home));
      }
    }
    for (Bucket bucket : snapshot.getBuckets()) {
      if (bucket.getSettings().getStandby().getFailoverAttempt() != 0) {
        // Clients wait, so the leader does not first find out whether the coordinator has failed.
        tasks.startUnlessRunning(
            "finish the failover of bucket=" + bucket.getName(),
            () -> failover.finishAttempt(bucket));
      }
    }
    checkStandbys(snapshot);
    for (AccessKey key : snapshot.getMap().getAccessKeysList()) {
      if (ClusterSnapshot.isExpired(key, epochMillis)) {
        tasks.startUnlessRunning(
            "revoke key=" + key.getId(), () -> accessKeys.revokeKey(key.getId()));
      }
    }
    var planner = new VoterPlanner(snapshot, health);
    Duration replacementDelay =
        snapshot
            .findSharedSettings()
            .map(shared -> Duration.ofMillis(shared.getVoterReplacementDelayMillis()))
            .orElse(settings.voterReplacementDelay());
    boolean isMapSpreadEnabled = MapSpread.isEnabled(snapshot);
    if (isMapSpreadEnabled) {
      new MapVoterPlanner(snapshot, health)
          .findMove(replacementDelay)
          .ifPresent(move -> replaceVoter("move a voter of the map", move));
    }
    // One at a time, so that each choice of a spare sees the load of the previous ones.
    snapshot.getGroupIds().stream()
        .filter(id -> id != ClusterSnapshot.MAP_GROUP_ID || !isMapSpreadEnabled)
        .flatMap(id -> planner.findReplacement(id, replacementDelay).stream())
        .findFirst()
        .or(planner::findSpreadingMove)
        .ifPresent(move -> replaceVoter("replace a voter", move));
  }

  private void checkStandbys(ClusterSnapshot snapshot) {
    List<Bucket> primaries =
        snapshot.getBuckets().stream()
            .filter(Standbys::hasStandby)
            .filter(bucket -> bucket.getSettings().getStandby().getFailoverAttempt() == 0)
            .toList();
    int callCount = 0;
    for (int count = 0; count < primaries.size() && callCount < MAX_ROUND_CALL_COUNT; count++) {
      nextPrimaryIndex %= primaries.size();
      Bucket primary = primaries.get(nextPrimaryIndex++);
      callCount += snapshot.getShards(primary.getHomeRegion()).size();
      tasks.startUnlessRunning(
          "check the standby of bucket=" + primary.getName(),
          () -> standbys.maintainStandby(primary));
    }
  }

  private void abortStalledDeletions(ClusterSnapshot snapshot) {
    Map<DeletionAttempt, Integer> roundCounts = new HashMap<>();
    for (Bucket bucket : snapshot.getBuckets()) {
      if (bucket.hasDeletion()) {
        var attempt = new DeletionAttempt(bucket.getId(), bucket.getDeletion().getAttempt());
        int roundCount = deletionRoundCounts.getOrDefault(attempt, 0) + 1;
        roundCounts.put(attempt, roundCount);
        if (roundCount >= DELETION_TAKEOVER_ROUND_COUNT) {
          tasks.startUnlessRunning(
              "abort the deletion of bucket=" + bucket.getName(),
              () -> deleter.abortAttempt(bucket));
        }
      }
    }
    deletionRoundCounts = roundCounts;
  }

  private void replaceVoter(String taskName, VoterMove move) {
    tasks.startUnlessRunning(
        taskName,
        () -> {
          LOG.info("Replacing a voter: {}", move);
          return topology.moveVoter(move.groupId(), move.sourceNodeId(), move.targetNodeId());
        });
  }
}
