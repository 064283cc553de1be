package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.storage.StorageMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs random commands of an operator on one bucket, between uploads and deletes, while rows or
 * bytes lag. A command may be refused, but none may lose an object: a forced failover is followed
 * by a recovery, and a restore must return every object of its backup.
 */
final class OneBucketOperatorSequence extends RestoreScenario {
  private static final int STEP_COUNT = 14;
  private static final List<String> HOMES = List.of("sin", "fra");

  private enum Step {
    ADD_STANDBY,
    REMOVE_STANDBY,
    FAILOVER,
    MOVE,
    FORCED_FAILOVER,
    RESYNC,
    POWER_CUT,
    BACKUP,
    RESTORE
  }

  private final long seed;
  private final List<String> log = new ArrayList<>();
  private final Set<String> liveKeys = new TreeSet<>(KEYS);
  private final Set<String> deletedKeys = new TreeSet<>();

  /** The keys that the backup has, and that no client has deleted since. */
  private @Nullable Set<String> backupKeys;

  OneBucketOperatorSequence(long seed) {
    super(
        new SimulatedCluster(
            seed,
            RemovedFence.NONE,
            /* hasMixedDeadlines= */ false,
            FeatureVersion.LATEST,
            SimulatedCluster.Layout.THREE_HOMES));
    this.seed = seed;
  }

  /** Returns the steps, or throws an error that names them. */
  List<String> run() {
    try {
      putObjects();
      for (int index = 0; index < STEP_COUNT; index++) {
        runStep(cluster.choose(listPossibleSteps()));
        cluster.dropRules.clear();
        // The next command may meet the background work of this one.
        if (cluster.random.nextBoolean()) {
          checkObjects();
        }
      }
      checkObjects();
      if (Standbys.hasStandby(operator.getPrimary())) {
        operator.waitForEqualCopy();
      }
      return log;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed=%d, after %s: %s".formatted(seed, log, e.getMessage()), e);
    }
  }

  private List<Step> listPossibleSteps() {
    List<Step> steps =
        new ArrayList<>(List.of(Step.POWER_CUT, backupKeys == null ? Step.BACKUP : Step.RESTORE));
    steps.addAll(
        Standbys.hasStandby(operator.getPrimary())
            ? List.of(
                Step.REMOVE_STANDBY,
                Step.FAILOVER,
                Step.FAILOVER,
                Step.MOVE,
                Step.FORCED_FAILOVER,
                Step.RESYNC)
            : List.of(Step.ADD_STANDBY, Step.ADD_STANDBY, Step.ADD_STANDBY));
    return steps;
  }

  private void runStep(Step step) {
    String home = operator.getPrimary().getHomeRegion();
    String other = HOMES.get(1 - HOMES.indexOf(home));
    log.add(step + " at " + home);
    if (step == Step.FORCED_FAILOVER) {
      cluster.timeline.runFor(Duration.ofSeconds(10));
    }
    if (step != Step.BACKUP) {
      startLag(home);
    }
    changeObjects(home);
    var standbys = operator.getProcess(home).standbys();
    switch (step) {
      case ADD_STANDBY -> runCommand(standbys.addStandby(TestMaps.BUCKET_NAME, other));
      case REMOVE_STANDBY ->
          runCommand(standbys.removeStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ false));
      case FAILOVER -> runCommand(operator.failOver(other));
      case MOVE -> runCommand(operator.moveBucket(other));
      case FORCED_FAILOVER -> forceFailover(home);
      case RESYNC ->
          runCommand(standbys.resyncStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ false));
      case POWER_CUT -> operator.cutPower(cluster.choose(HOMES));
      case BACKUP -> {
        takeBackup();
        backupKeys = new TreeSet<>(liveKeys);
      }
      case RESTORE -> restoreHomes();
    }
  }

  private void startLag(String home) {
    switch (cluster.random.nextInt(4)) {
      case 0 -> {
        log.add("rows lag");
        dropBatches(home);
      }
      case 1 -> {
        log.add("bytes lag");
        cluster.dropRules.add(
            message ->
                message.isRequest()
                    && message.methodName().equals(StorageMethods.READ.name())
                    && !cluster
                        .getRegion(message.sourceNodeId())
                        .equals(cluster.getRegion(message.targetNodeId())));
      }
      default -> {}
    }
  }

  private void changeObjects(String home) {
    String newKey = "step" + log.size();
    String region = cluster.choose(List.of(home, "usw"));
    repeatUntilSuccess("the upload", () -> operator.putObject(region, newKey));
    liveKeys.add(newKey);
    if (cluster.random.nextBoolean()) {
      String key = cluster.choose(List.copyOf(liveKeys));
      repeatUntilSuccess("the delete", () -> operator.connect(region).deleteObject(key));
      liveKeys.remove(key);
      deletedKeys.add(key);
      if (backupKeys != null) {
        backupKeys.remove(key);
      }
    }
  }

  private void forceFailover(String home) {
    cluster.dropRules.add(cluster.createIsolation(home));
    // A move may have ended meanwhile.
    if (Standbys.hasStandby(operator.getPrimary())
        && runCommand(operator.requestForcedFailover())) {
      cluster.timeline.runFor(Duration.ofMinutes(1));
      // A recovery repeats no lost delete.
      deletedKeys.clear();
    }
    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofSeconds(20));
    recoverIfFrozen();
  }

  private void restoreHomes() {
    cluster.dropRules.clear();
    restoreBackup("sin", "fra");
    liveKeys.retainAll(backupKeys);
    deletedKeys.clear();
    backupKeys = null;
    recoverIfFrozen();
    operator.adoptVersionsOfPrimary();
  }

  private void recoverIfFrozen() {
    if (!Standbys.hasStandby(operator.getPrimary())
        || await(operator.inspectStandby()).getState() != StandbyState.FROZEN) {
      return;
    }
    var process = operator.getProcess(operator.getPrimary().getHomeRegion());
    if (operator.getPrimary().getSettings().getStandby().hasAbandonment()) {
      log.add("recovery " + await(operator.readLostWrites(process, /* recovers= */ true)));
    }
    repeatUntilSuccess(
        "the resync",
        () -> process.standbys().resyncStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ true));
  }

  private void checkObjects() {
    cluster.timeline.runFor(Duration.ofSeconds(30));
    assertThat(cluster.invariants.listVersions(operator.getPrimary().getId()))
        .map(version -> version.key().getKey())
        .containsAll(liveKeys)
        .noneMatch(deletedKeys::contains);
    liveKeys.forEach(key -> await(operator.readObject("usw", key)));
  }

  private void repeatUntilSuccess(String description, Supplier<CompletableFuture<?>> request) {
    cluster.waitUntil(
        description, () -> await(request.get().handle((_, failure) -> failure == null)));
  }

  /** Returns false after a refusal. */
  private boolean runCommand(CompletableFuture<?> command) {
    boolean isAccepted = await(command.handle((_, failure) -> failure == null));
    if (!isAccepted) {
      log.add("refused");
    }
    return isAccepted;
  }
}
