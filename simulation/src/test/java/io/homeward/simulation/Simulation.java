package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.objectapi.ByteSelection;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.relocation.FsckReport;
import io.homeward.shard.api.ExtentRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * One run. Each episode injects faults under load, heals, and waits until every live byte is home
 * with full redundancy. At the end every object is deleted, and every disk must become empty.
 */
final class Simulation {
  private static final int EPISODE_COUNT = 2;
  private static final Duration EPISODE_DURATION = Duration.ofSeconds(40);
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(50);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  private final long seed;
  private final FaultInjector.Mix mix;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final VersionWorkload versionWorkload;
  private final FaultInjector faults;
  private boolean usesVersions;

  Simulation(long seed, FaultInjector.Mix mix, RemovedFence removedFence) {
    this.seed = seed;
    this.mix = mix;
    cluster =
        new SimulatedCluster(
            seed,
            removedFence,
            mix == FaultInjector.Mix.CHANGING_DEADLINES,
            mix == FaultInjector.Mix.UPGRADE ? FeatureVersion.V3 : FeatureVersion.LATEST);
    workload = new Workload(cluster);
    versionWorkload = new VersionWorkload(cluster, workload);
    faults = new FaultInjector(cluster, mix);
  }

  /** Like {@link #run}, with requests to a versioned bucket beside the others. */
  String runWithVersions() {
    usesVersions = true;
    return run();
  }

  /** Returns a summary that depends on every step, or throws an error that names the seed. */
  String run() {
    try {
      // It must hold the version from the start.
      HeldUpgrade upgrade = mix == FaultInjector.Mix.UPGRADE ? new HeldUpgrade(cluster) : null;
      runFor(Duration.ofSeconds(5));
      if (usesVersions) {
        await(versionWorkload.createBucket());
      }
      if (mix == FaultInjector.Mix.LOST_COMMITS) {
        runWithLostCommits();
      } else if (mix == FaultInjector.Mix.UPGRADE) {
        runUpgrade(upgrade);
      } else {
        runWithinToleratedLosses();
      }
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "%s%nat %.3f s of seed=%d, after:%n%s"
              .formatted(
                  e.getMessage(),
                  cluster.timeline.getNanoTime() / 1e9,
                  seed,
                  String.join("\n", faults.getLog())),
          e);
    }
    return "seed=%d successCount=%d virtualSeconds=%d nextRandom=%x"
        .formatted(
            seed,
            workload.getSuccessCount(),
            Duration.ofNanos(cluster.timeline.getNanoTime()).toSeconds(),
            cluster.random.nextInt());
  }

  /** Runs an episode at feature version 3, and lets the version rise during the next. */
  private void runUpgrade(HeldUpgrade upgrade) {

    runEpisode();
    awaitRecovery();
    readEverything();
    assertThat(upgrade.hasRisen()).as("the held version has risen").isFalse();

    cluster.timeline.schedule(Duration.ofMillis(cluster.random.nextInt(20_000)), upgrade::release);
    runEpisode();
    awaitCondition(upgrade::hasRisen, () -> "The feature version did not rise");
    awaitRecovery();
    readEverything();
    deleteEverything();
  }

  private void startRandomRequests() {
    workload.startRandomRequest();
    if (usesVersions) {
      versionWorkload.startRandomRequest();
    }
  }

  private void runWithinToleratedLosses() {
    for (int episode = 0; episode < EPISODE_COUNT; episode++) {
      runEpisode();
      awaitRecovery();
      readEverything();
    }
    deleteEverything();
  }

  /**
   * The shards fall back to one state twice. Only later writes must survive, but no read may lie.
   */
  private void runWithLostCommits() {
    Cancellable load =
        cluster.timeline.scheduleRepeatedly(REQUEST_INTERVAL, this::startRandomRequests);
    runFor(Duration.ofMillis(cluster.random.nextInt(10_000)));
    Map<Integer, Integer> commitCounts =
        Maps.toMap(
            cluster.initialMap.getShardsList().stream().map(Shard::getId).toList(),
            cluster.consensus::getCommitCount);
    for (int episode = 0; episode < EPISODE_COUNT; episode++) {
      faults.injectFault();
      runFor(Duration.ofMillis(cluster.random.nextInt(15_000)));
      faults.loseCommits(commitCounts);
      runFor(FaultInjector.MAX_FAULT_DURATION.plusSeconds(10));
    }
    load.cancel();
    awaitQuiescence();
    awaitExtentsAtHome();
    assertThat(listLiveKeys()).as("keys written after the loss").isNotEmpty();
    readEverything();
    List<KeyHistories.ObjectKey> keys = cluster.histories.listKeys(TestMaps.BUCKET_ID);
    keys.forEach(key -> await(readObject(key).exceptionally(_ -> null)));
    long danglingCount =
        cluster.getNewestSnapshot().getBuckets().stream()
            .flatMap(bucket -> cluster.histories.listKeys(bucket.getId()).stream())
            .filter(cluster.invariants::isDangling)
            .count();
    assertThat(checkDisks().danglingObjectCount())
        .isEqualTo(danglingCount + cluster.invariants.countDanglingVersions());
  }

  private void runEpisode() {
    Duration faultInterval = Duration.ofMillis(cluster.random.nextInt(700, 4000));
    List<Cancellable> timers =
        List.of(
            cluster.timeline.scheduleRepeatedly(REQUEST_INTERVAL, this::startRandomRequests),
            cluster.timeline.scheduleRepeatedly(faultInterval, faults::injectFault),
            cluster.timeline.scheduleRepeatedly(
                Duration.ofSeconds(2), () -> cluster.choose(cluster.nodes).takeBackup()));
    runFor(EPISODE_DURATION);
    timers.forEach(Cancellable::cancel);
    awaitQuiescence();
  }

  private void awaitQuiescence() {
    // Messages that were delayed at the end of a fault arrive later still.
    runFor(FaultInjector.MAX_FAULT_DURATION.multipliedBy(2));
    awaitCondition(workload::isIdle, () -> "A request was never answered");
  }

  private void awaitExtentsAtHome() {
    awaitCondition(
        () -> findUnfinishedExtent().isEmpty(),
        () -> "P5: an extent is not settled at home: " + findUnfinishedExtent().orElseThrow());
  }

  private void awaitRecovery() {
    awaitExtentsAtHome();
    awaitCondition(
        () -> countLiveExtentBytes() == countObjectBytes(),
        () ->
            "Extents have liveBytes=%d, but objects have %d"
                .formatted(countLiveExtentBytes(), countObjectBytes()));
    awaitCondition(() -> checkDisks().isClean(), () -> "P1: fsck reports " + checkDisks());
    cluster.damagedNodeIds.clear();
  }

  private void readEverything() {
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (KeyHistories.ObjectKey key : listLiveKeys()) {
      if (key.bucketId() == TestMaps.BUCKET_ID) {
        reads.add(readObject(key));
      }
    }
    reads.add(workload.send(TestMaps.BUCKET_NAME, CheckedClient::listObjects));
    reads.forEach(this::await);
    if (usesVersions) {
      await(versionWorkload.readEverything());
    }
  }

  private CompletableFuture<Void> readObject(KeyHistories.ObjectKey key) {
    return workload.send(
        TestMaps.BUCKET_NAME, client -> client.readObject(key.name(), new ByteSelection.All()));
  }

  private void deleteEverything() {
    for (KeyHistories.ObjectKey key : listLiveKeys()) {
      Bucket bucket = cluster.getNewestSnapshot().findBucket(key.bucketId()).orElseThrow();
      await(workload.send(bucket.getName(), client -> client.deleteObject(key.name())));
    }
    if (usesVersions) {
      await(versionWorkload.deleteEverything());
    }
    cluster.listProcesses().forEach(process -> process.gateway().shutDown());
    awaitCondition(
        () -> cluster.invariants.listExtents().isEmpty(),
        () -> "An extent row leaked: " + cluster.invariants.listExtents().getFirst());
    awaitCondition(
        () -> listReplicaFiles().isEmpty(), () -> "Replicas leaked: " + listReplicaFiles());
  }

  private List<KeyHistories.ObjectKey> listLiveKeys() {
    return cluster.histories.listLiveVersions().stream().map(live -> live.getKey()).toList();
  }

  /** Unwritten extents that gateways hold in reserve stay open, and do not count. */
  private Optional<ExtentRow> findUnfinishedExtent() {
    return cluster.invariants.listExtents().stream()
        .filter(row -> ExtentRows.getLiveBytes(row) > 0)
        .filter(
            row ->
                row.getSessionId() != 0
                    || !ExtentRows.getRegion(row).equals(SimulatedCluster.HOME_REGION))
        .findFirst();
  }

  private long countLiveExtentBytes() {
    return cluster.invariants.listExtents().stream().mapToLong(ExtentRows::getLiveBytes).sum();
  }

  private long countObjectBytes() {
    return cluster.histories.listLiveVersions().stream()
            .mapToLong(live -> live.getValue().write().size)
            .sum()
        + versionWorkload.listProtectedVersions().stream()
            .mapToLong(live -> live.info.getSize())
            .sum();
  }

  private List<String> listReplicaFiles() {
    return cluster.nodes.stream()
        .flatMap(
            node ->
                node.getDisk().getFileNames().stream()
                    .filter(name -> name.startsWith("replica-") || name.startsWith("open-"))
                    .map(name -> node.self.getName() + "/" + name))
        .toList();
  }

  private FsckReport checkDisks() {
    return await(cluster.listProcesses().getFirst().admin().checkConsistency(true));
  }

  private void awaitCondition(BooleanSupplier condition, Supplier<String> describeFailure) {
    long endNanos = cluster.timeline.getNanoTime() + RECOVERY_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (cluster.timeline.getNanoTime() > endNanos) {
        throw new AssertionError(describeFailure.get());
      }
      runFor(POLL_INTERVAL);
    }
  }

  private void runFor(Duration duration) {
    await(Futures.sleep(cluster.timeline, duration));
  }

  private <T> T await(CompletableFuture<T> future) {
    cluster.timeline.runUntil(
        () -> cluster.violations.throwIfAny() || future.isDone(), RECOVERY_TIMEOUT);
    return future.join();
  }
}
