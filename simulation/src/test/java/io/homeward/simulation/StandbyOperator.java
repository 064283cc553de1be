package io.homeward.simulation;

import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.LookupResult;
import io.homeward.shard.client.standby.StandbyComparison;
import io.homeward.shard.client.standby.StandbyInspector;
import io.homeward.shard.client.standby.StandbyReport;
import io.homeward.shard.state.StoredVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Does what an operator does with the standby of one bucket, and reads that standby's bytes. */
record StandbyOperator(SimulatedCluster cluster, String bucketName) {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  Bucket getPrimary() {
    return cluster.getNewestSnapshot().findBucket(bucketName).orElseThrow();
  }

  /** Repeats the command until it succeeds, since the node that runs it may crash. */
  CompletableFuture<Void> addStandby(String region) {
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
                report.getState() == StandbyState.FOLLOWING
                    && report.hasReached(report.createCheckpoint())
                    && report.findCompleteMillis().isPresent()
                    && report.findAwaitedByteCount().orElseThrow() == 0
                    && report.findPrimaryAwaitedByteCount().orElseThrow() == 0);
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
