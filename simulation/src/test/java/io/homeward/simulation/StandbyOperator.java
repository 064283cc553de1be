package io.homeward.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.objectapi.ByteSelection;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.client.standby.LostWrites;
import io.homeward.shard.client.standby.StandbyComparison;
import io.homeward.shard.client.standby.StandbyInspector;
import io.homeward.shard.client.standby.StandbyReport;
import io.homeward.shard.state.StoredVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Does what an operator does with the standby of one bucket, and reads that standby's bytes. */
record StandbyOperator(SimulatedCluster cluster, String bucketName) {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  Bucket getPrimary() {
    return cluster.getNewestSnapshot().findBucket(bucketName).orElseThrow();
  }

  /** Repeats the command until it succeeds, since the node that runs it may crash. */
  CompletableFuture<Void> addStandby(String region) {
    if (getPrimary().getHomeRegion().equals(region)) {
      // An attempt without an answer has added the standby, and a failover has promoted it since.
      cluster.invariants.standbys.watchStandby(cluster.getNewestSnapshot(), getPrimary());
      return completedFuture(null);
    }
    var added = new CompletableFuture<Void>();
    if (!cluster.listProcesses().isEmpty()) {
      cluster
          .choose(cluster.listProcesses())
          .standbys()
          .addStandby(bucketName, region)
          .thenAccept(
              primary -> {
                cluster.invariants.standbys.watchStandby(cluster.getNewestSnapshot(), primary);
                added.complete(null);
              });
    }
    cluster.timeline.schedule(
        RETRY_DELAY,
        () -> {
          if (!added.isDone()) {
            addStandby(region).thenAccept(added::complete);
          }
        });
    return added;
  }

  CompletableFuture<?> removeStandby() {
    cluster.invariants.standbys.forgetStandbys();
    cluster.invariants.isBucketMoving = Standbys.isPromoted(getPrimary());
    return getProcess().standbys().removeStandby(bucketName, /* acceptsLoss= */ false);
  }

  /** Its node may crash, and another failover may still run. */
  void startFailover() {
    cluster.invariants.keystreams.mayMoveUploads = true;
    if (!cluster.listProcesses().isEmpty()) {
      cluster
          .choose(cluster.listProcesses())
          .failover()
          .failOver(
              bucketName, getPrimary().getSettings().getStandby().getId(), /* isMove= */ false);
    }
  }

  CompletableFuture<StandbyReport> inspectStandby() {
    return new StandbyInspector(getProcess().router()).inspectStandby(getPrimary());
  }

  /** Returns whether the standby has all rows and bytes, and knows that. */
  CompletableFuture<Boolean> hasCaughtUp() {
    return inspectStandby()
        .thenApply(
            report ->
                report.getStateWithBytes() == StandbyState.FOLLOWING
                    && report.hasReached(report.createCheckpoint())
                    && report.findCompleteMillis().isPresent()
                    && report.findAwaitedByteCount().orElseThrow() == 0
                    && report.findPrimaryAwaitedByteCount().orElseThrow() == 0);
  }

  void waitForCatchUp() {
    cluster.waitUntil("the standby to catch up", this::awaitInspection);
  }

  /** Returns {@link #hasCaughtUp}, or false if the process that inspects crashes meanwhile. */
  private boolean awaitInspection() {
    SimulatedNode.NodeProcess process = getProcess();
    CompletableFuture<Boolean> inspection = hasCaughtUp();
    cluster.timeline.runUntil(
        () ->
            cluster.violations.throwIfAny()
                || inspection.isDone()
                || !cluster.listProcesses().contains(process),
        Duration.ofMinutes(2));
    return inspection.getNow(false);
  }

  /** Waits for the standby, and checks its rows and bytes. */
  void waitForEqualCopy() {
    waitForCatchUp();
    assertThat(cluster.await(compareVersions(false)).descriptions()).isEmpty();
    cluster.await(readStandby());
  }

  /** Starts a planned failover on the first node of {@code region}. */
  CompletableFuture<Bucket> failOver(String region) {
    cluster.invariants.keystreams.mayMoveUploads = true;
    return getProcess(region)
        .failover()
        .failOver(bucketName, getPrimary().getSettings().getStandby().getId(), /* isMove= */ false);
  }

  /** Like {@link #failOver}, and has the former copy removed. */
  CompletableFuture<Bucket> moveBucket(String region) {
    cluster.invariants.keystreams.mayMoveUploads = true;
    return getProcess(region)
        .failover()
        .failOver(bucketName, getPrimary().getSettings().getStandby().getId(), /* isMove= */ true);
  }

  /** Sends one step of a forced failover to the first node of the standby's region. */
  CompletableFuture<Bucket> requestForcedFailover() {
    Bucket standby = Standbys.getStandby(getPrimary());
    return getProcess(standby.getHomeRegion())
        .failover()
        .forceFailover(bucketName, standby.getId());
  }

  /** Repeats that step until the standby serves. */
  void forceFailover() {
    Bucket standby = Standbys.getStandby(getPrimary());
    cluster.waitUntil(
        "the promotion",
        () -> {
          if (getPrimary().getId() != standby.getId()) {
            requestForcedFailover();
          }
          return getPrimary().getId() == standby.getId();
        });
    cluster.await(
        getProcess(standby.getHomeRegion())
            .failover()
            .failOver(bucketName, standby.getId(), /* isMove= */ false));
  }

  /** Resumes the shards of {@code region} with all their commits. */
  void cutPower(String region) {
    resumeHome(region, SimulatedNode.DiskState.CURRENT, Map.of());
    cluster.timeline.runFor(Duration.ofSeconds(10));
  }

  /** Lists or recovers the former primary's lost writes on {@code process}, as "key KIND". */
  CompletableFuture<List<String>> readLostWrites(
      SimulatedNode.NodeProcess process, boolean recovers) {
    var writes =
        new LostWrites(
            process.router(), process.sources().catalog(), getPrimary(), /* prefix= */ "");
    return readPages(recovers ? writes::recoverWrites : writes::listWrites, "", new ArrayList<>());
  }

  private static CompletableFuture<List<String>> readPages(
      Function<String, CompletableFuture<LostWrites.Page>> readPage,
      String cursor,
      List<String> lines) {
    return readPage
        .apply(cursor)
        .thenCompose(
            page -> {
              page.writes().forEach(write -> lines.add(write.key() + " " + write.kind()));
              return page.nextCursor().isEmpty()
                  ? completedFuture(lines)
                  : readPages(readPage, page.nextCursor(), lines);
            });
  }

  CheckedClient connect(String region) {
    return new CheckedClient(cluster, getProcess(region), getPrimary());
  }

  CompletableFuture<Void> putObject(String region, String key) {
    return connect(region).putObject(key, 5000, WriteCondition.getDefaultInstance(), Duration.ZERO);
  }

  CompletableFuture<Void> readObject(String region, String key) {
    return connect(region).readObject(key, new ByteSelection.All());
  }

  /** Returns the first running process of {@code region}. */
  SimulatedNode.NodeProcess getProcess(String region) {
    return cluster.listNodes(region).stream()
        .map(SimulatedNode::findProcess)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  /**
   * Cuts the power of {@code region}, and resumes its shards. Those in {@code commitCounts} keep
   * only that many commits.
   */
  void resumeHome(
      String region, SimulatedNode.DiskState diskState, Map<Integer, Integer> commitCounts) {
    cluster.listNodes(region).forEach(SimulatedNode::crash);
    countCommits(region)
        .forEach(
            (shardId, fullCount) -> {
              int count = commitCounts.getOrDefault(shardId, fullCount);
              boolean losesCommits = count < fullCount;
              cluster.consensus.resumeGroup(shardId, count, /* isForced= */ losesCommits);
              if (losesCommits) {
                cluster.invariants.rollBackShard(shardId, count);
              }
            });
    cluster.listNodes(region).forEach(node -> node.start(diskState));
  }

  /** After a rollback, the history has the keys of the bucket's first copy, which may be fenced. */
  void adoptVersionsOfPrimary() {
    long primaryId = getPrimary().getId();
    cluster.histories.recordLoss(
        key -> cluster.invariants.lookUp(new KeyHistories.ObjectKey(primaryId, key.name())));
  }

  Map<Integer, Integer> countCommits(String region) {
    return Maps.toMap(
        cluster.getNewestSnapshot().getShards(region).stream().map(Shard::getId).toList(),
        cluster.consensus::getCommitCount);
  }

  CompletableFuture<StandbyComparison.Result> compareVersions(boolean isFollowing) {
    return new StandbyComparison(getProcess().router(), getPrimary(), isFollowing)
        .compareVersions();
  }

  /** Reads every version from the standby's own extents, and compares it with what was written. */
  CompletableFuture<?> readStandby() {
    List<StoredVersion> copies =
        cluster.invariants.listVersions(Standbys.getStandby(getPrimary()).getId());
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (StoredVersion version : cluster.invariants.listVersions(getPrimary().getId())) {
      LookupResult.Builder lookup = cluster.invariants.lookUp(version).toBuilder();
      StoredVersion copy =
          copies.stream()
              .filter(
                  each ->
                      each.number() == version.number()
                          && each.key().getKey().equals(version.key().getKey()))
              .findAny()
              .orElseThrow();
      if (!lookup.getInfo().getIsDeleteMarker()) {
        byte[] content =
            cluster
                .histories
                .getWrite(lookup.getInfo().getMetadata().getContentType())
                .createContent();
        reads.add(
            cluster.invariants.keystreams.checkStoredBytes(
                getProcess(),
                lookup.clearFragments().addAllFragments(copy.fragments()).build(),
                content));
      }
    }
    return Futures.collectAll(reads);
  }

  private SimulatedNode.NodeProcess getProcess() {
    return cluster.listProcesses().getFirst();
  }
}
