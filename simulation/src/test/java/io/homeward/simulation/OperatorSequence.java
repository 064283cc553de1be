package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.Standbys;
import io.homeward.operations.api.AdminMessages.FsckRequest;
import io.homeward.operations.api.AdminMethods;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.relocation.FsckReport;
import io.homeward.simulation.SimulatedCli.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Runs random commands of an operator on three buckets, beside writes, faults and backlogs. A
 * command without consent must lose nothing, one with consent only what it has named, and {@code
 * lost-keys} must list whatever is unreadable.
 */
final class OperatorSequence {
  private static final int STEP_COUNT = 12;

  private enum Step {
    ADD_STANDBY,
    REMOVE_STANDBY,
    RESYNC,
    FAILOVER,
    MOVE,
    FORCED_FAILOVER,
    RECOVER,
    DISCARD_LOST_WRITES,
    GIVE_UP_STANDBY,
    CHANGE_RULES,
    DELETE_LOST_KEYS,
    BACKUP,
    RESTORE,
    RESTORE_SOME_HOMES,
    DECOMMISSION_NODE,
    LOSE_NODES,
    REMOVE_REGION,
    LOSE_NEARBY_REGION,
    LOSE_HOME
  }

  /** The steps that a seed favors, so that they often follow each other. */
  private static final List<Set<Step>> FAVORED_STEPS =
      List.of(
          Set.of(),
          Set.of(Step.FORCED_FAILOVER),
          Set.of(Step.LOSE_HOME, Step.REMOVE_REGION, Step.DECOMMISSION_NODE),
          Set.of(Step.LOSE_NEARBY_REGION, Step.LOSE_NODES, Step.MOVE),
          Set.of(Step.BACKUP, Step.RESTORE, Step.RESTORE_SOME_HOMES, Step.MOVE));

  private final long seed;
  private final OperatedCluster system;
  private final SimulatedCluster cluster;
  private final StandbySteps standbys;
  private final BackupSteps backups;
  private final TopologySteps topology;
  private final Set<Step> favoredSteps;
  private final List<Step> steps = new ArrayList<>();

  /** Consecutive steps mostly share these, so that each meets what the last has left. */
  private BucketModel bucket;

  private String uploadRegion = "syd";

  OperatorSequence(long seed) {
    this.seed = seed;
    system = new OperatedCluster(seed);
    cluster = system.cluster;
    standbys = new StandbySteps(system);
    backups = new BackupSteps(system, standbys);
    topology = new TopologySteps(system, standbys, backups);
    favoredSteps = FAVORED_STEPS.get(Math.floorMod(seed, FAVORED_STEPS.size()));
  }

  /** Returns a summary that depends on every step, or throws an error that names the seed. */
  String run() {
    try {
      setUpBuckets();
      while (steps.size() < STEP_COUNT && !system.buckets.isEmpty()) {
        runRandomStep();
      }
      checkBothCopies();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "%s%nat %.3f s of seed=%d, after:%n%s"
              .formatted(
                  e.getMessage(),
                  system.getNanoTime() / 1e9,
                  seed,
                  String.join("\n", system.faults.getLog())),
          e);
    }
    return "seed=%d steps=%s virtualSeconds=%d nextRandom=%x"
        .formatted(
            seed,
            steps,
            Duration.ofNanos(system.getNanoTime()).toSeconds(),
            cluster.random.nextInt());
  }

  private void setUpBuckets() {
    cluster.waitUntil("a spread map", cluster::isMapSpread);
    ExpiryWorkload.shortenDay(cluster);
    for (Bucket initial : cluster.initialMap.getBucketsList()) {
      bucket = new BucketModel(initial.getName(), cluster.random.nextBoolean());
      system.buckets.add(bucket);
      if (bucket.isVersioned) {
        system.workload.enableVersioning(bucket);
      }
      if (cluster.random.nextBoolean()) {
        system.workload.setRules(bucket, /* hasRules= */ true);
      }
      system.writeObjects(bucket, initial.getHomeRegion());
      if (cluster.random.nextInt(5) > 0) {
        standbys.addStandby(bucket);
      }
    }
    cluster.runFor(Duration.ofSeconds(5));
  }

  private void runRandomStep() {
    if (!system.buckets.contains(bucket) || cluster.random.nextInt(4) == 0) {
      bucket = cluster.choose(system.buckets);
    } else if (cluster.random.nextBoolean()) {
      // The buckets of a home share its shards and extents.
      List<String> names =
          system.getSnapshot().listBucketNames(system.getPrimary(bucket).getHomeRegion());
      bucket = cluster.choose(system.buckets.stream().filter(b -> names.contains(b.name)).toList());
    }
    List<String> regions = system.getSnapshot().getRegionNames();
    if (!regions.contains(uploadRegion) || cluster.random.nextInt(4) == 0) {
      boolean isNearby = !system.listNearbyRegions().isEmpty() && cluster.random.nextBoolean();
      uploadRegion = cluster.choose(isNearby ? system.listNearbyRegions() : regions);
    }
    Step step = cluster.choose(listPossibleSteps());
    steps.add(step);
    system.faults.record(
        "%s, with bucket=%s in %s and uploads in %s"
            .formatted(step, bucket.name, system.getPrimary(bucket).getHomeRegion(), uploadRegion));
    // The standby of a quiet bucket has heard nothing of the earlier steps.
    if (cluster.random.nextInt(step == Step.FORCED_FAILOVER ? 2 : 6) > 0) {
      startBacklog(step);
      system.writeObjects(bucket, uploadRegion);
    }
    runStep(step);
    // Otherwise the next command meets the faults, backlogs and background work of this one.
    if (cluster.random.nextInt(system.hasBacklog() ? 3 : 2) == 0) {
      system.checkBuckets();
    }
  }

  /** A step is as likely as it is frequent in the result. */
  private List<Step> listPossibleSteps() {
    List<Step> possible = new ArrayList<>(List.of(Step.CHANGE_RULES));
    String standbyRegion = standbys.getStandby(bucket).getHomeRegion();
    if (standbyRegion.isEmpty()) {
      possible.addAll(Collections.nCopies(8, Step.ADD_STANDBY));
      possible.addAll(Collections.nCopies(2, Step.MOVE));
    } else if (system.getSnapshot().isRegionLost(standbyRegion)) {
      possible.addAll(Collections.nCopies(3, Step.GIVE_UP_STANDBY));
      possible.addAll(List.of(Step.REMOVE_STANDBY, Step.FAILOVER));
    } else if (standbys.getStandby(bucket).hasAbandonment()) {
      possible.addAll(Collections.nCopies(8, Step.RECOVER));
      possible.addAll(Collections.nCopies(2, Step.DISCARD_LOST_WRITES));
      possible.addAll(List.of(Step.REMOVE_STANDBY, Step.RESYNC, Step.FAILOVER, Step.MOVE));
    } else {
      possible.addAll(Collections.nCopies(5, Step.FAILOVER));
      possible.addAll(Collections.nCopies(5, Step.FORCED_FAILOVER));
      possible.addAll(Collections.nCopies(3, Step.MOVE));
      possible.addAll(List.of(Step.REMOVE_STANDBY, Step.RESYNC));
    }
    if (standbys.mayHaveDamagedCopies) {
      possible.add(Step.DELETE_LOST_KEYS);
    }
    if (!topology.listRegionsWithSpareNode().isEmpty()) {
      possible.addAll(List.of(Step.DECOMMISSION_NODE, Step.LOSE_NODES));
    }
    // Without another region, a restore would return the map to the backup's too.
    if (!system.listNearbyRegions().isEmpty()) {
      possible.addAll(
          backups.hasBackup()
              ? List.of(Step.RESTORE, Step.RESTORE_SOME_HOMES)
              : Collections.nCopies(3, Step.BACKUP));
      possible.addAll(List.of(Step.REMOVE_REGION, Step.LOSE_NEARBY_REGION));
    }
    if (system.getSnapshot().getHomeRegionNames().size() > 2) {
      possible.add(Step.LOSE_HOME);
    }
    return possible.stream()
        .flatMap(step -> Collections.nCopies(favoredSteps.contains(step) ? 5 : 1, step).stream())
        .toList();
  }

  private void startBacklog(Step step) {
    String home = system.getPrimary(bucket).getHomeRegion();
    List<String> regions = system.getSnapshot().getRegionNames();
    boolean isLoss =
        Set.of(Step.LOSE_NODES, Step.LOSE_NEARBY_REGION, Step.LOSE_HOME).contains(step);
    switch (cluster.random.nextInt(isLoss ? 5 : 12)) {
      case 0 -> system.holdRows(home);
      case 1 -> regions.forEach(region -> system.holdBytes(region, regions));
      case 2, 3 -> system.holdExtents(uploadRegion, home);
      case 4 -> system.holdBytes(uploadRegion, List.of(home));
      default -> {}
    }
  }

  private void runStep(Step step) {
    switch (step) {
      case ADD_STANDBY -> runWithFaults(() -> standbys.addStandby(bucket));
      case REMOVE_STANDBY -> runWithFaults(() -> standbys.removeStandby(bucket));
      case RESYNC -> runWithFaults(() -> standbys.resyncStandby(bucket));
      case FAILOVER -> runWithFaults(() -> standbys.failOver(bucket, standbys.chooseTimeout()));
      case MOVE -> runWithFaults(() -> standbys.moveBucket(bucket));
      case FORCED_FAILOVER -> standbys.forceFailoverOfIsolatedHome(bucket);
      case RECOVER -> standbys.reconcileFormerPrimary(bucket, /* recovers= */ true);
      case DISCARD_LOST_WRITES -> standbys.reconcileFormerPrimary(bucket, /* recovers= */ false);
      case GIVE_UP_STANDBY -> standbys.removeLostStandby(bucket);
      case CHANGE_RULES -> {
        system.awaitQuiescence();
        system.workload.setRules(bucket, !system.getPrimary(bucket).getSettings().hasLifecycle());
      }
      case DELETE_LOST_KEYS -> {
        system.checkBuckets();
        standbys.deleteLostKeys(bucket);
      }
      case BACKUP -> backups.takeBackup(bucket);
      case RESTORE -> backups.restoreAllHomes();
      case RESTORE_SOME_HOMES -> backups.restoreSomeHomes();
      case DECOMMISSION_NODE -> runWithFaults(topology::decommissionNode);
      case LOSE_NODES -> topology.loseNodes(chooseRegion(topology.listRegionsWithSpareNode()));
      case REMOVE_REGION ->
          runWithFaults(() -> topology.removeRegion(chooseRegion(system.listNearbyRegions())));
      case LOSE_NEARBY_REGION ->
          topology.loseNearbyRegion(chooseRegion(system.listNearbyRegions()));
      case LOSE_HOME ->
          topology.loseHome(
              cluster.random.nextInt(4) > 0
                  ? system.getPrimary(bucket).getHomeRegion()
                  : cluster.choose(system.getSnapshot().getHomeRegionNames()));
    }
  }

  private void runWithFaults(Runnable command) {
    system.disturbCommand(bucket, system.faults::injectFault);
    command.run();
  }

  private String chooseRegion(List<String> candidates) {
    return candidates.contains(uploadRegion) ? uploadRegion : cluster.choose(candidates);
  }

  /**
   * The manual's remedies must lead to a clean {@code fsck}, and to standbys that can take over.
   */
  private void checkBothCopies() {
    system.checkBuckets();
    for (BucketModel each : system.buckets) {
      if (system.getSnapshot().isRegionLost(standbys.getStandby(each).getHomeRegion())) {
        standbys.removeLostStandby(each);
      }
      standbys.reconcileFormerPrimary(each, /* recovers= */ true);
    }
    system.checkBuckets();
    system.buckets.forEach(standbys::deleteLostKeys);
    for (BucketModel each : system.buckets) {
      // The former copy of a bucket that has moved may disappear at any time.
      if (Standbys.hasStandby(system.getPrimary(each))
          && !standbys.getStandby(each).getIsLeaving()) {
        assertThat(standbys.failOver(each, SimulatedCli.LONG_TIMEOUT))
            .as("the last failover of bucket=%s", each.name)
            .isEqualTo(Outcome.DONE);
      }
    }
    system.checkBuckets();
    long endNanos = system.getNanoTime() + SimulatedCli.LONG_TIMEOUT.toNanos();
    for (FsckReport report = checkDisks(); !report.isClean(); report = checkDisks()) {
      assertThat(system.getNanoTime()).as("fsck reports %s", report).isLessThan(endNanos);
      cluster.runFor(Duration.ofSeconds(20));
    }
  }

  private FsckReport checkDisks() {
    return system.cli.runQuery(
        AdminMethods.CHECK_CONSISTENCY,
        new FsckRequest(/* verifyBlocks= */ true, /* skipStandbys= */ false));
  }
}
