package io.homeward.simulation;

import static io.homeward.simulation.SimulatedCli.LONG_TIMEOUT;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.Standbys;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMessages.LostKey;
import io.homeward.operations.api.AdminMethod;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import io.homeward.operations.api.StandbyStatus;
import io.homeward.operations.api.StandbyStatus.FailoverStep;
import io.homeward.operations.api.StandbyStatus.LostWrite;
import io.homeward.operations.api.StandbyStatus.NewStandby;
import io.homeward.operations.api.StandbyStatus.StandbyChange;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.object.ListedObject;
import io.homeward.simulation.SimulatedCli.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The operator's commands for standbys. Those without consent leave the models unchanged. */
final class StandbySteps {
  private static final Pattern COMPLETE_TIME = Pattern.compile("acknowledged before (\\S+Z)");

  private final OperatedCluster system;
  private final SimulatedCluster cluster;
  private final SimulatedCli cli;

  /** Whether a restore or a loss of nodes may have damaged a former primary. */
  boolean mayHaveDamagedCopies;

  StandbySteps(OperatedCluster system) {
    this.system = system;
    cluster = system.cluster;
    cli = system.cli;
  }

  void addStandby(BucketModel bucket) {
    cli.runCommand(
        AdminMethods.ADD_STANDBY,
        new NewStandby(bucket.name, chooseOtherHome(bucket)),
        chooseTimeout());
  }

  void removeStandby(BucketModel bucket) {
    changeStandby(AdminMethods.REMOVE_STANDBY, bucket, /* acceptsLoss= */ false, chooseTimeout());
  }

  void resyncStandby(BucketModel bucket) {
    changeStandby(AdminMethods.RESYNC_STANDBY, bucket, /* acceptsLoss= */ false, chooseTimeout());
  }

  Outcome failOver(BucketModel bucket, Duration timeout) {
    return swapCopies(
        AdminMethods.FAIL_OVER, bucket, chooseTarget(bucket), /* acceptsLoss= */ false, timeout);
  }

  void moveBucket(BucketModel bucket) {
    swapCopies(
        AdminMethods.MOVE_BUCKET,
        bucket,
        chooseTarget(bucket),
        /* acceptsLoss= */ false,
        chooseTimeout());
  }

  /**
   * Cuts the bucket's home off, and fails it over with consent, and at times that home's other
   * buckets. Then that home returns.
   */
  void forceFailoverOfIsolatedHome(BucketModel bucket) {
    system.awaitQuiescence();
    String home = system.getPrimary(bucket).getHomeRegion();
    if (system.getSnapshot().getHomeRegionNames().size() > 2) {
      cluster.waitUntil("a spread map", cluster::isMapSpread);
    }
    system.isolateRegion(home);
    // The home acknowledges writes until its lease ends.
    system.writeObjects(bucket, home);
    system.workload.startWrites(bucket, home, 4, Duration.ofSeconds(50));
    if (forceFailover(bucket, system.faults::injectFault) && system.hasIsolatedRegion()) {
      system.writeObjects(bucket, system.getPrimary(bucket).getHomeRegion());
      system.checkRows(bucket);
      if (!system.hasBacklog()) {
        system.checkBytes(List.of(bucket), /* isFormerHomeAway= */ true);
      }
      for (BucketModel other : system.buckets) {
        if (system.hasIsolatedRegion() && cluster.random.nextBoolean()) {
          runCommandWhileAway(other, home);
        }
      }
    }
    system.reconnectRegion();
  }

  /** Returns whether the standby has taken over. */
  boolean forceFailover(BucketModel bucket, Runnable injectFault) {
    Bucket former = system.getPrimary(bucket);
    system.disturbCommand(bucket, injectFault);
    Outcome outcome =
        swapCopies(
            AdminMethods.FAIL_OVER,
            bucket,
            chooseTarget(bucket),
            /* acceptsLoss= */ true,
            Duration.ofMinutes(1));
    system.awaitQuiescence();
    if (outcome == Outcome.INTERRUPTED) {
      // After the restart of another voter, the map resumes only with those of the isolated home.
      system.reconnectRegion();
      cluster.runFor(Duration.ofSeconds(10));
    }
    cluster.waitUntil(
        "the end of the failover", () -> getStandby(bucket).getFailoverAttempt() == 0);
    if (system.getPrimary(bucket).getId() == former.getId()) {
      return false;
    }
    if (outcome != Outcome.DONE) {
      String region = system.getPrimary(bucket).getHomeRegion();
      assertThat(
              swapCopies(
                  AdminMethods.FAIL_OVER, bucket, region, /* acceptsLoss= */ true, LONG_TIMEOUT))
          .as("the repeated failover")
          .isEqualTo(Outcome.DONE);
    }
    findCutoffNanos(cli.lastOutput).ifPresent(bucket::recordForcedFailover);
    // It also refers to lost-keys for the bytes that only the former primary had.
    boolean isFormerHomeLost = system.getSnapshot().isRegionLost(former.getHomeRegion());
    List<LostKey> lostKeys =
        listLostKeys(bucket).stream()
            .filter(key -> isFormerHomeLost || key.mayRecover() == null)
            .toList();
    system.faults.record("lost-keys: " + lostKeys);
    system.allowLostBytes(lostKeys);
    return true;
  }

  /**
   * Makes a former primary the standby again. With {@code recovers} no write may be lost, and
   * otherwise only those that {@code lost-writes} lists.
   */
  void reconcileFormerPrimary(BucketModel bucket, boolean recovers) {
    system.releaseBacklogs();
    system.awaitQuiescence();
    if (!getStandby(bucket).hasAbandonment()
        || system.getSnapshot().isRegionLost(getStandby(bucket).getHomeRegion())) {
      return;
    }
    cluster.waitUntil("the former primary", () -> findStatus(bucket).state().equals("FROZEN"));
    List<LostWrite> writes =
        new ArrayList<>(cli.readLostWrites(AdminMethods.LIST_LOST_WRITES, bucket.name));
    Set<String> lostStates = Set.of("UNKNOWN", "UNREADABLE");
    if (recovers) {
      repeatDeletes(bucket, writes);
      bucket.allowAbsentWrites();
      system.disturbCommand(bucket, system.faults::injectFault);
      writes.addAll(cli.readLostWrites(AdminMethods.RECOVER_LOST_WRITES, bucket.name));
      system.workload.awaitWrites();
    }
    assertThat(writes)
        .noneMatch(write -> write.state().equals("CONFLICT"))
        .noneMatch(write -> !mayHaveDamagedCopies && lostStates.contains(write.state()));
    bucket.recordRecovery(
        writes.stream()
            .filter(
                write ->
                    recovers
                        ? lostStates.contains(write.state())
                        : !write.state().equals("SUPERSEDED"))
            .map(LostWrite::key)
            .collect(toSet()),
        system.getNanoTime());
    Duration timeout = Duration.ofSeconds(30);
    if (changeStandby(AdminMethods.RESYNC_STANDBY, bucket, /* acceptsLoss= */ true, timeout)
        != Outcome.DONE) {
      system.checkBuckets();
      deleteLostKeys(bucket);
      assertThat(
              changeStandby(
                  AdminMethods.RESYNC_STANDBY, bucket, /* acceptsLoss= */ true, LONG_TIMEOUT))
          .as("the resync")
          .isEqualTo(Outcome.DONE);
    }
    bucket.recordResync();
  }

  /** Brings back what only the standby has kept in a rollback of the primary. */
  void recoverFromStandby(BucketModel bucket) {
    if (!getStandby(bucket).hasAbandonment()) {
      StandbyStatus status = findStatus(bucket);
      bucket.recordRecoveryByFailover();
      if (status != null && status.state().equals("FROZEN") && !forceFailover(bucket, () -> {})) {
        // Without a lease, a standby cannot replace a primary that runs.
        bucket.recordForcedFailover(0);
        bucket.forgetFormerPrimary();
        changeStandby(AdminMethods.RESYNC_STANDBY, bucket, /* acceptsLoss= */ true, LONG_TIMEOUT);
      }
    }
    reconcileFormerPrimary(bucket, /* recovers= */ true);
  }

  /** Call it after a check, which shows that the operator has accepted these losses. */
  void deleteLostKeys(BucketModel bucket) {
    for (LostKey key : listLostKeys(bucket)) {
      system.faults.record("delete " + key);
      system.workload.deleteVersion(bucket, key.key(), key.versionId());
    }
  }

  /** Gives up a standby in a removed region. */
  void removeLostStandby(BucketModel bucket) {
    bucket.forgetFormerPrimary();
    changeStandby(AdminMethods.REMOVE_STANDBY, bucket, /* acceptsLoss= */ true, LONG_TIMEOUT);
    cluster.waitUntil("the removal", () -> !Standbys.hasStandby(system.getPrimary(bucket)));
  }

  StandbyBucket getStandby(BucketModel bucket) {
    return system.getPrimary(bucket).getSettings().getStandby();
  }

  /** Returns null without a standby. */
  @Nullable StandbyStatus findStatus(BucketModel bucket) {
    return cli.runQuery(AdminMethods.GET_STATUS, new Empty()).standbys().stream()
        .filter(status -> status.bucket().equals(bucket.name))
        .findAny()
        .orElse(null);
  }

  /** A short one interrupts the command, so that the next meets its background work. */
  Duration chooseTimeout() {
    return Duration.ofSeconds(cluster.choose(List.of(2, 15, 15, 40)));
  }

  private void runCommandWhileAway(BucketModel bucket, String absentHome) {
    if (!Standbys.hasStandby(system.getPrimary(bucket))) {
      addStandby(bucket);
    } else if (system.getPrimary(bucket).getHomeRegion().equals(absentHome)
        && cluster.random.nextBoolean()) {
      forceFailover(bucket, system.faults::injectNetworkFault);
    } else {
      cluster
          .<Consumer<BucketModel>>choose(
              List.of(this::removeStandby, this::resyncStandby, this::moveBucket))
          .accept(bucket);
    }
  }

  private List<LostKey> listLostKeys(BucketModel bucket) {
    return cli.listLostKeys().stream().filter(key -> key.bucket().equals(bucket.name)).toList();
  }

  private void repeatDeletes(BucketModel bucket, List<LostWrite> writes) {
    List<ListedObject> listing = system.workload.listVersions(bucket);
    for (LostWrite write : writes) {
      if (write.state().equals("DELETION")) {
        bucket.checkWasDeleted(write.key(), write.versionId(), listing);
        system.workload.deleteVersion(bucket, write.key(), write.versionId());
      }
    }
  }

  private Outcome changeStandby(
      AdminMethod<StandbyChange, ?> method,
      BucketModel bucket,
      boolean acceptsLoss,
      Duration timeout) {
    return cli.runCommand(method, new StandbyChange(bucket.name, acceptsLoss), timeout);
  }

  private Outcome swapCopies(
      AdminMethod<FailoverStep, Progress> method,
      BucketModel bucket,
      String region,
      boolean acceptsLoss,
      Duration timeout) {
    return cli.runOperation(
        method,
        checkpoint -> new FailoverStep(bucket.name, region, acceptsLoss, checkpoint),
        timeout);
  }

  /** Returns from when a failover with this {@code output} may have lost writes, if at all. */
  private OptionalLong findCutoffNanos(String output) {
    Matcher matcher = COMPLETE_TIME.matcher(output);
    if (!matcher.find()) {
      return output.contains("may be missing") ? OptionalLong.of(0) : OptionalLong.empty();
    }
    return OptionalLong.of(system.parseNodeTime(matcher.group(1)));
  }

  private String chooseTarget(BucketModel bucket) {
    return Standbys.hasStandby(system.getPrimary(bucket))
        ? getStandby(bucket).getHomeRegion()
        : chooseOtherHome(bucket);
  }

  private String chooseOtherHome(BucketModel bucket) {
    String home = system.getPrimary(bucket).getHomeRegion();
    return cluster.choose(
        system.getSnapshot().getHomeRegionNames().stream()
            .filter(region -> !region.equals(home))
            .toList());
  }
}
