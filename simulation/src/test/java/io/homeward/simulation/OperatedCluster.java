package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.operations.api.AdminMessages.LostKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.ListedObject;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.state.ChangeQueues;
import io.homeward.simulation.BucketModel.Write;
import io.homeward.storage.StorageMethods;
import io.homeward.testkit.SimulatedNetwork.Message;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A cluster with its clients, faults and backlogs, and the checks of its buckets' models. */
final class OperatedCluster {
  final SimulatedCluster cluster;
  final FaultInjector faults;
  final SimulatedCli cli;
  final OperatorWorkload workload;

  /** The buckets that exist. */
  final List<BucketModel> buckets = new ArrayList<>();

  private final List<Predicate<Message>> backlogRules = new ArrayList<>();
  private final Set<Long> onceDetachedIds = new HashSet<>();
  private long faultsEndNanos;
  private Runnable reconnection = () -> {};

  OperatedCluster(long seed) {
    cluster =
        new SimulatedCluster(
            seed,
            RemovedFence.NONE,
            /* hasMixedDeadlines= */ false,
            FeatureVersion.LATEST,
            SimulatedCluster.Layout.FIVE_REGIONS);
    cluster.invariants.recordsKeyHistories = false;
    cluster.invariants.isBucketMoving = true;
    cluster.invariants.keystreams.mayMoveUploads = true;
    cluster.invariants.mayAwaitReleasedBytes = this::mayAwaitReleasedBytes;
    cluster.invariants.setCommandListener(
        _ ->
            cluster.invariants.listSubscriptions().stream()
                .filter(subscription -> !ChangeQueues.isAttached(subscription))
                .forEach(each -> onceDetachedIds.add(each.getSubscriber().getStandbyBucketId())));
    faults = new FaultInjector(cluster, FaultInjector.Mix.OPERATOR);
    cli = new SimulatedCli(cluster, faults::record);
    workload = new OperatorWorkload(cluster, cli.unreachableRegions);
  }

  ClusterSnapshot getSnapshot() {
    return cluster.getNewestSnapshot();
  }

  Bucket getPrimary(BucketModel bucket) {
    return getSnapshot().findBucket(bucket.name).orElseThrow();
  }

  long getNanoTime() {
    return cluster.timeline.getNanoTime();
  }

  /** Returns the earliest nano time at which a node's clock can have shown {@code instant}. */
  long parseNodeTime(String instant) {
    long ageMillis = cluster.timeline.getEpochMillis() - Instant.parse(instant).toEpochMilli();
    return getNanoTime() - cluster.maxClockOffset.plusMillis(ageMillis + 1).toNanos();
  }

  List<String> listNearbyRegions() {
    return getSnapshot().getRegionNames().stream()
        .filter(region -> !getSnapshot().getHomeRegionNames().contains(region))
        .toList();
  }

  /** Writes in a few seconds, and waits for the answers. */
  void writeObjects(BucketModel bucket, String region) {
    workload.startWrites(bucket, region, 8, Duration.ofSeconds(2));
    workload.awaitWrites();
  }

  /** Half of the time, lets up to three faults and some writes meet the next command. */
  void disturbCommand(BucketModel bucket, Runnable injectFault) {
    if (cluster.random.nextBoolean()) {
      return;
    }
    Duration period = Duration.ofMillis(cluster.choose(List.of(500, 3000, 10_000)));
    workload.startWrites(bucket, cluster.choose(getSnapshot().getRegionNames()), 6, period);
    injectFaults(injectFault, period);
  }

  /** Injects up to three faults within {@code period}. */
  void injectFaults(Runnable injectFault, Duration period) {
    for (int count = cluster.random.nextInt(4); count > 0; count--) {
      Duration delay = Duration.ofNanos(cluster.random.nextLong(period.toNanos()));
      cluster.timeline.schedule(delay, injectFault);
      // A message that is delayed at the end of a fault arrives later still.
      faultsEndNanos =
          Math.max(
              faultsEndNanos,
              getNanoTime()
                  + delay.plus(FaultInjector.MAX_FAULT_DURATION.multipliedBy(2)).toNanos());
    }
  }

  /** Waits until all faults and writes have ended. Backlogs stay. */
  void awaitQuiescence() {
    workload.awaitWrites();
    cluster.runFor(Duration.ofNanos(Math.max(0, faultsEndNanos - getNanoTime())));
  }

  /** Cuts {@code region} off from the other regions and the operator. */
  void isolateRegion(String region) {
    faults.record("isolate " + region);
    Predicate<Message> isolation = cluster.createIsolation(region);
    cluster.dropRules.add(isolation);
    cli.unreachableRegions.add(region);
    reconnection =
        () -> {
          faults.record("reconnect " + region);
          cluster.dropRules.remove(isolation);
          cli.unreachableRegions.remove(region);
        };
  }

  boolean hasIsolatedRegion() {
    return !cli.unreachableRegions.isEmpty();
  }

  void reconnectRegion() {
    if (hasIsolatedRegion()) {
      reconnection.run();
    }
  }

  /** No standby takes a batch from {@code region}. */
  void holdRows(String region) {
    addBacklog(
        "rows of " + region,
        message ->
            message.body() instanceof ShardRequest request
                && request.getCommand().getStandby().hasBatch()
                && cluster.getRegion(message.sourceNodeId()).equals(region));
  }

  /** The regions {@code readers} cannot read the replicas in {@code region}. */
  void holdBytes(String region, List<String> readers) {
    addBacklog(
        "bytes in %s for %s".formatted(region, readers),
        message ->
            message.isRequest()
                && message.methodName().equals(StorageMethods.READ.name())
                && cluster.getRegion(message.targetNodeId()).equals(region)
                && !cluster.getRegion(message.sourceNodeId()).equals(region)
                && readers.contains(cluster.getRegion(message.sourceNodeId())));
  }

  /** No other region can read the extents of {@code home} in {@code region}. */
  void holdExtents(String region, String home) {
    addBacklog(
        "extents of %s in %s".formatted(home, region),
        message ->
            message.body() instanceof ReadRequest request
                && cluster.getRegion(message.targetNodeId()).equals(region)
                && !cluster.getRegion(message.sourceNodeId()).equals(region)
                && cluster
                    .getHomeRegion(ExtentIds.getShardId(request.getKey().getExtentId()))
                    .equals(home));
  }

  boolean hasBacklog() {
    return !backlogRules.isEmpty();
  }

  void releaseBacklogs() {
    if (hasBacklog()) {
      faults.record("release the backlogs");
      cluster.dropRules.removeAll(backlogRules);
      backlogRules.clear();
    }
  }

  /** Records the consent to lose the bytes of {@code keys}. */
  void allowLostBytes(List<LostKey> keys) {
    for (BucketModel bucket : buckets) {
      keys.stream()
          .filter(key -> key.bucket().equals(bucket.name))
          .forEach(key -> bucket.allowLostBytes(key.key(), key.versionId()));
    }
  }

  /** Checks the rows of {@code bucket}, and returns the uploads that it has. */
  List<Write> checkRows(BucketModel bucket) {
    List<ListedObject> listing = workload.listVersions(bucket);
    bucket.checkListing(listing, getNanoTime());
    return listing.stream()
        .filter(object -> !object.getInfo().getIsDeleteMarker())
        .map(object -> bucket.findWrite(object.getKey(), object.getInfo()).orElseThrow())
        .toList();
  }

  /** Ends all faults and backlogs, and checks the rows and bytes of every bucket. */
  void checkBuckets() {
    releaseBacklogs();
    awaitQuiescence();
    faults.record("check the buckets");
    checkBytes(buckets, /* isFormerHomeAway= */ false);
  }

  /**
   * Each version must soon be readable and not in {@code lost-keys}, or else be there with the
   * operator's consent. While a former home is away, {@code may_recover} stands for that consent.
   */
  void checkBytes(List<BucketModel> checked, boolean isFormerHomeAway) {
    long endNanos = getNanoTime() + Duration.ofMinutes(3).toNanos();
    List<String> violations = findByteViolations(checked, isFormerHomeAway);
    while (!violations.isEmpty() && getNanoTime() < endNanos) {
      cluster.runFor(Duration.ofSeconds(10));
      violations = findByteViolations(checked, isFormerHomeAway);
    }
    assertThat(violations).as("the versions without bytes").isEmpty();
  }

  private List<String> findByteViolations(List<BucketModel> checked, boolean isFormerHomeAway) {
    List<String> violations = new ArrayList<>();
    List<List<Write>> uploads = checked.stream().map(this::checkRows).toList();
    List<LostKey> lostKeys = cli.listLostKeys();
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (int index = 0; index < checked.size(); index++) {
      BucketModel bucket = checked.get(index);
      for (Write write : uploads.get(index)) {
        List<LostKey> entries =
            lostKeys.stream()
                .filter(key -> key.bucket().equals(bucket.name) && key.key().equals(write.key))
                .filter(key -> !bucket.isVersioned || write.versionName.equals(key.versionId()))
                .toList();
        if (entries.isEmpty()) {
          reads.add(
              workload
                  .readVersion(bucket, write)
                  .thenAccept(
                      isReadable -> {
                        if (isReadable) {
                          // A copy with its bytes has taken over, so the consent is used up.
                          write.mayLackBytes = false;
                        } else {
                          violations.add(
                              "In bucket=%s, %s is neither readable nor listed"
                                  .formatted(bucket.name, write));
                        }
                      }));
        } else if (!write.mayLackBytes
            && !write.mayBeErased
            && !(isFormerHomeAway && entries.stream().allMatch(key -> key.mayRecover() != null))) {
          violations.add("%s is lost without consent: %s".formatted(write, entries));
        }
      }
    }
    cluster.await(Futures.collectAll(reads));
    return violations;
  }

  /**
   * Nothing is held for a former primary, which may not know of its forced failover yet, or for a
   * standby that was detached before it was promoted by force.
   */
  private boolean mayAwaitReleasedBytes(long copyId) {
    return getSnapshot().getBuckets().stream()
        .filter(primary -> primary.getSettings().getStandby().hasAbandonment())
        .anyMatch(
            primary ->
                primary.getSettings().getStandby().getId() == copyId
                    || (primary.getId() == copyId && onceDetachedIds.contains(copyId)));
  }

  private void addBacklog(String description, Predicate<Message> rule) {
    faults.record("hold the " + description);
    backlogRules.add(rule);
    cluster.dropRules.add(rule);
  }
}
