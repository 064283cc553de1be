package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.objectapi.ByteSelection;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.Fragment;
import io.homeward.relocation.FsckReport;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentRows;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

  /** One for each home. */
  private final List<Workload> workloads;

  private final VersionWorkload versionWorkload;
  private final FaultInjector faults;
  private final List<StandbyOperator> standbys = new ArrayList<>();
  private boolean usesVersions;
  private int codedAppendCount;
  private @Nullable EventWorkload events;
  private @Nullable ErasureWorkload erasures;
  private @Nullable DisconnectWorkload disconnects;

  /** Null unless the versioned bucket has lifecycle rules. */
  private ExpiryWorkload expiryWorkload;

  Simulation(long seed, FaultInjector.Mix mix, RemovedFence removedFence) {
    this.seed = seed;
    this.mix = mix;
    cluster =
        new SimulatedCluster(
            seed,
            removedFence,
            mix == FaultInjector.Mix.CHANGING_DEADLINES,
            mix == FaultInjector.Mix.UPGRADE || removedFence == RemovedFence.WRITE_ORDER
                ? FeatureVersion.V4
                : FeatureVersion.LATEST,
            Set.of(
                        FaultInjector.Mix.LOST_REGION,
                        FaultInjector.Mix.STANDBY,
                        FaultInjector.Mix.FAILOVER,
                        FaultInjector.Mix.LATE_BATCHES)
                    .contains(mix)
                ? SimulatedCluster.Layout.THREE_HOMES
                : mix == FaultInjector.Mix.DETOURS
                    ? SimulatedCluster.Layout.THREE_HOMES_WITH_DETOURS
                    : SimulatedCluster.Layout.TWO_REGIONS);
    workloads =
        cluster.initialMap.getBucketsList().stream()
            .map(bucket -> new Workload(cluster, bucket))
            .toList();
    versionWorkload = new VersionWorkload(cluster, workloads.getFirst());
    faults = new FaultInjector(cluster, mix);
  }

  /** Like {@link #run}, with requests to a versioned bucket beside the others. */
  String runWithVersions() {
    usesVersions = true;
    return run();
  }

  /** Like {@link #runWithVersions}, with lifecycle rules that finally empty that bucket. */
  String runWithExpiry(boolean isVersioned) {
    expiryWorkload = new ExpiryWorkload(cluster, workloads.getFirst());

    versionWorkload.changesVersioning = isVersioned;
    String summary = runWithVersions();
    assertThat(cluster.invariants.expiries.changeCount).as("expiries").isPositive();
    return summary + " expiryCount=" + cluster.invariants.expiries.changeCount;
  }

  /** Like {@link #runWithVersions}, with two notification targets for both kinds of bucket. */
  String runWithEvents() {
    return withEvents().run() + " " + cluster.invariants.events;
  }

  Simulation withLimitedLinks(long bitsPerSecond) {
    cluster.limitLinks(bitsPerSecond);
    return this;
  }

  /** Codes small uploads at any rate, where the region has enough nodes. */
  Simulation withCodedBatches() {
    cluster.gatewaySettings =
        cluster.gatewaySettings.withNearbyCoding(
            /* isEnabled= */ true, /* smallBytesPerSecond= */ 0);
    cluster.dropRules.add(
        message -> {
          if (message.body() instanceof AppendRequest append
              && append.getIsSmall()
              && Placements.isCoded(append.getLocation().getPlacement().getLayout())) {
            codedAppendCount++;
          }
          return false;
        });
    return this;
  }

  /** Counts the appends that created a coded replica of small uploads. */
  int getCodedAppendCount() {
    return codedAppendCount;
  }

  Simulation withEvents() {
    events = new EventWorkload(cluster);
    usesVersions = mix != FaultInjector.Mix.FAILOVER;
    return this;
  }

  /** Like {@link #run}, with erasures. After each healing, one must be complete. */
  String runWithErasure() {
    erasures = new ErasureWorkload(cluster, workloads.getFirst());
    return run() + " erasedCount=" + erasures.checkedObjectCount;
  }

  /** Like {@link #run}, with clients that disconnect and write again. */
  String runWithDisconnects() {
    disconnects = new DisconnectWorkload(cluster, workloads.getFirst());
    if (cluster.removedFence == RemovedFence.WRITE_ORDER) {
      cluster.dropRules.add(HeldUpgrade::preparesUpgrade);
    }
    return run() + " disconnectCount=" + disconnects.disconnectCount;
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
      if (expiryWorkload != null) {
        ExpiryWorkload.shortenDay(cluster);
        // A crash of the publishing node would leave a day of 24 hours, in which nothing expires.
        awaitCondition(expiryWorkload::hasShortDay, () -> "The short day was not published");
      }
      if (events != null) {
        await(events.subscribe());
      }
      switch (mix) {
        case LOST_COMMITS -> runWithLostCommits();
        case LOST_REGION -> runWithLostRegion();
        case STANDBY, FAILOVER, LATE_BATCHES -> runWithStandbys();
        case UPGRADE -> runUpgrade(upgrade);
        default -> runWithinToleratedLosses();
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
            workloads.stream().mapToInt(Workload::getSuccessCount).sum(),
            Duration.ofNanos(cluster.timeline.getNanoTime()).toSeconds(),
            cluster.random.nextInt());
  }

  /** Runs an episode at feature version 4, and lets the version rise during the next. */
  private void runUpgrade(HeldUpgrade upgrade) {

    runEpisode(faults::injectFault);
    awaitRecovery();
    readEverything();
    assertThat(upgrade.hasRisen()).as("the held version has risen").isFalse();

    cluster.timeline.schedule(Duration.ofMillis(cluster.random.nextInt(20_000)), upgrade::release);
    runEpisode(faults::injectFault);
    awaitCondition(upgrade::hasRisen, () -> "The feature version did not rise");
    awaitRecovery();
    readEverything();
    deleteEverything();
  }

  private void startRandomRequests(Workload workload) {
    workload.startRandomRequest();
    if (usesVersions) {
      versionWorkload.startRandomRequest();
    }
    if (expiryWorkload != null) {
      expiryWorkload.startRandomRequest();
    }
    if (erasures != null) {
      erasures.startRandomRequest();
    }
    if (disconnects != null) {
      disconnects.startRandomRequest();
    }
  }

  private void runWithinToleratedLosses() {
    for (int episode = 0; episode < EPISODE_COUNT; episode++) {
      runEpisode(faults::injectFault);
      awaitRecovery();
      readEverything();
    }
    deleteEverything();
  }

  /** The standbys are added under load and faults, and removed while they have objects. */
  private void runWithStandbys() {
    List<CompletableFuture<Void>> additions = new ArrayList<>();
    for (String name : cluster.getNewestSnapshot().listBucketNames(SimulatedCluster.HOME_REGION)) {
      var operator = new StandbyOperator(cluster, name);
      standbys.add(operator);
      String region =
          cluster.choose(List.of(SimulatedCluster.NEARBY_REGION, SimulatedCluster.THIRD_REGION));
      additions.add(
          Futures.sleep(cluster.timeline, Duration.ofMillis(cluster.random.nextInt(20_000)))
              .thenCompose(_ -> operator.addStandby(region)));
    }
    for (int episode = 0; episode < EPISODE_COUNT; episode++) {
      runEpisode(
          () -> {
            faults.injectFault();
            if (mix == FaultInjector.Mix.FAILOVER) {
              cluster.timeline.schedule(
                  Duration.ofMillis(cluster.random.nextInt(1000)),
                  standbys.getFirst()::startFailover);
            }
          });
      await(Futures.collectAll(additions));
      for (StandbyOperator operator : standbys) {
        awaitCondition(
            () -> await(operator.hasCaughtUp()),
            () -> "S4: a standby stays behind: " + await(operator.inspectStandby()));
        assertThat(await(operator.compareVersions(true)).descriptions()).isEmpty();
      }
      awaitRecovery();
      readEverything();
      standbys.forEach(operator -> await(operator.readStandby()));
    }
    await(standbys.removeFirst().removeStandby());
    deleteEverything();
  }

  /**
   * One of three homes is destroyed in the second episode, and removed after it. Only its buckets,
   * and the objects whose bytes were still there, may be lost.
   */
  private void runWithLostRegion() {
    runEpisode(faults::injectFault);
    awaitRecovery();
    readEverything();
    awaitCondition(cluster::isMapSpread, () -> "The map's voters are not spread");

    String region = cluster.choose(cluster.getNewestSnapshot().getHomeRegionNames());
    CompletableFuture<Void> loss =
        Futures.sleep(cluster.timeline, Duration.ofMillis(cluster.random.nextInt(30_000)))
            .thenCompose(_ -> destroyOnceMapIsSpread(region));
    runEpisode(faults::injectNetworkFault);
    await(loss);
    removeLostHome(region);
    deleteLostObjects();
    awaitRecovery();
    readEverything();

    runEpisode(faults::injectFault);
    awaitRecovery();
    readEverything();
    deleteEverything();
  }

  /** The voters leave a region that is cut off, and another then has their majority. */
  private CompletableFuture<Void> destroyOnceMapIsSpread(String region) {
    if (!cluster.isMapSpread()) {
      return Futures.sleep(cluster.timeline, REQUEST_INTERVAL)
          .thenCompose(_ -> destroyOnceMapIsSpread(region));
    }
    faults.destroyRegion(region);
    return CompletableFuture.completedFuture(null);
  }

  /** Does what an operator does. Every step must succeed at its first attempt. */
  private void removeLostHome(String region) {
    runFor(FaultInjector.MAX_FAULT_DURATION);
    SimulatedNode.NodeProcess process = cluster.choose(cluster.listProcesses());
    AccessKey key = await(process.accessKeys().createKey(TestMaps.ADMIN_KEY));
    ClusterSnapshot snapshot =
        await(process.member().getTopology().setRegionState(region, RegionState.REGION_STATE_LOST));
    await(process.accessKeys().revokeKey(key.getId()));
    snapshot.getLostShards().forEach(shard -> cluster.invariants.removeShard(shard.getId()));
    for (String name : snapshot.listBucketNames(region)) {
      cluster.histories.removeBucket(snapshot.findBucket(name).orElseThrow().getId());
      await(process.buckets().deleteBucket(name));
    }
  }

  /**
   * Reads each object with bytes in the lost region, which must fail or be right, and deletes it.
   */
  private void deleteLostObjects() {
    for (var live : cluster.histories.listLiveVersions()) {
      if (live.getValue().fragments().stream()
          .anyMatch(fragment -> cluster.invariants.isInLostRegion(fragment.getExtentId()))) {
        await(readObject(live.getKey()).exceptionally(_ -> null));
        deleteObject(live.getKey());
      }
    }
  }

  /**
   * The shards fall back to one state twice. Only later writes must survive, but no read may lie.
   */
  private void runWithLostCommits() {
    Cancellable load = startLoad();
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

  /** Sends requests to the homes in turn, except one that has been removed. */
  private Cancellable startLoad() {
    Iterator<Workload> turns = Iterators.cycle(listRemainingWorkloads());
    return cluster.timeline.scheduleRepeatedly(
        REQUEST_INTERVAL, () -> startRandomRequests(turns.next()));
  }

  private List<Workload> listRemainingWorkloads() {
    return workloads.stream()
        .filter(
            workload ->
                !cluster.getNewestSnapshot().isRegionLost(workload.getBucket().getHomeRegion()))
        .toList();
  }

  private void runEpisode(Runnable injectFault) {
    Duration faultInterval = Duration.ofMillis(cluster.random.nextInt(700, 4000));
    List<Cancellable> timers =
        List.of(
            startLoad(),
            cluster.timeline.scheduleRepeatedly(faultInterval, injectFault),
            cluster.timeline.scheduleRepeatedly(
                Duration.ofSeconds(2), () -> cluster.choose(cluster.nodes).takeBackup()));
    runFor(EPISODE_DURATION);
    timers.forEach(Cancellable::cancel);
    awaitQuiescence();
  }

  private void awaitQuiescence() {
    // Messages that were delayed at the end of a fault arrive later still.
    runFor(FaultInjector.MAX_FAULT_DURATION.multipliedBy(2));
    awaitCondition(
        () -> workloads.stream().allMatch(Workload::isIdle), () -> "A request was never answered");
    if (expiryWorkload != null) {
      await(expiryWorkload.removeRules());
    }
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
    for (Workload workload : listRemainingWorkloads()) {
      for (KeyHistories.ObjectKey key : listLiveKeys()) {
        if (key.bucketId() == workload.getBucket().getId()) {
          reads.add(readObject(key));
        }
      }
      reads.add(workload.send(workload.getBucket().getName(), CheckedClient::listObjects));
    }
    reads.forEach(this::await);
    checkCiphertext();
    if (usesVersions) {
      await(versionWorkload.readEverything());
    }
    if (events != null) {
      awaitCondition(
          events::reattachAndCheckDrained,
          () -> "I10: events are not delivered: " + cluster.invariants.listSubscriptions());
      cluster.invariants.events.checkDeliveries(cluster::lookUp);
      cluster.violations.throwIfAny();
    }
    if (erasures != null) {
      await(erasures.writeAndDeleteObject());
      assertThat(await(erasures.runErasure()).unreached()).as("not erased").isEmpty();
      cluster.violations.throwIfAny();
    }
  }

  private void checkCiphertext() {
    SimulatedNode.NodeProcess process = cluster.listProcesses().getFirst();
    for (var live : cluster.histories.listLiveVersions()) {
      await(
          cluster.invariants.keystreams.checkStoredBytes(
              process, cluster.lookUp(live.getKey()), live.getValue().write().createContent()));
    }
  }

  private CompletableFuture<Void> readObject(KeyHistories.ObjectKey key) {
    return send(key, client -> client.readObject(key.name(), new ByteSelection.All()));
  }

  private void deleteObject(KeyHistories.ObjectKey key) {
    await(send(key, client -> client.deleteObject(key.name())));
  }

  private CompletableFuture<Void> send(
      KeyHistories.ObjectKey key, Function<CheckedClient, CompletableFuture<Void>> request) {
    Bucket bucket = cluster.findBucket(key.bucketId()).orElseThrow();
    return workloads.getFirst().send(bucket.getName(), request);
  }

  private void deleteEverything() {
    listLiveKeys().forEach(this::deleteObject);
    if (expiryWorkload != null) {
      await(expiryWorkload.expireEverything());
      awaitCondition(
          () -> cluster.invariants.versions.listLiveVersions().isEmpty(),
          () -> "L3: " + cluster.invariants.versions.listLiveVersions() + " never expired");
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
            row -> row.getSessionId() != 0 || !ExtentRows.getRegion(row).equals(getHomeRegion(row)))
        .findFirst();
  }

  private String getHomeRegion(ExtentRow row) {
    return cluster.getHomeRegion(ExtentIds.getShardId(ExtentRows.getId(row)));
  }

  private long countLiveExtentBytes() {
    return cluster.invariants.listExtents().stream().mapToLong(ExtentRows::getLiveBytes).sum();
  }

  private long countObjectBytes() {
    long standbyBytes =
        standbys.stream()
            .flatMap(
                operator -> cluster.invariants.listVersions(operator.getPrimary().getId()).stream())
            .flatMap(version -> version.fragments().stream())
            .mapToLong(Fragment::getLength)
            .sum();
    return standbyBytes
        + cluster.histories.listLiveVersions().stream()
            .mapToLong(live -> live.getValue().write().size)
            .sum()
        + versionWorkload.listProtectedVersions().stream()
            .mapToLong(live -> live.info.getSize())
            .sum();
  }

  private List<String> listReplicaFiles() {
    return cluster.nodes.stream()
        .filter(node -> !node.isDestroyed())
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
