package io.homeward.simulation;

import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ReadIntent;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.shard.client.standby.StandbyComparison;
import io.homeward.shard.client.standby.StandbyInspector;
import io.homeward.shard.client.standby.StandbyReport;
import io.homeward.shard.client.standby.StandbyState;
import io.homeward.shard.state.StoredVersion;
import java.time.Duration;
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
    return getProcess().standbys().removeStandby(bucketName);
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
                    && report.findAwaitedByteCount().orElseThrow() == 0);
  }

  CompletableFuture<StandbyComparison.Result> compareVersions(boolean isFollowing) {
    return new StandbyComparison(getProcess().router(), getPrimary(), isFollowing)
        .compareVersions();
  }

  /** Reads every version from the standby's own extents, and compares it with what was written. */
  CompletableFuture<?> readStandby() {
    Bucket standby = Standbys.getStandby(getPrimary());
    var client = new CheckedClient(cluster, getProcess(), standby);
    return Futures.collectAll(
        cluster.invariants.listVersions(standby.getId()).stream()
            .filter(version -> !version.fragments().isEmpty())
            .map(
                version ->
                    client
                        .getStore()
                        .openObject(
                            client.createAccess(),
                            version.key().getKey(),
                            getVersionName(version),
                            new ByteSelection.All(),
                            ReadIntent.PREFETCH)
                        .thenCompose(
                            reader -> {
                              byte[] expected =
                                  cluster
                                      .histories
                                      .getWrite(reader.getInfo().getMetadata().getContentType())
                                      .createContent();
                              return client
                                  .readBytes(reader, expected, 0, expected.length)
                                  .whenComplete((_, _) -> reader.close());
                            }))
            .toList());
  }

  private static String getVersionName(StoredVersion version) {
    long number = version.key().getVersionId().getNumber();
    return number == 0
        ? VersionNames.NULL
        : VersionNames.formatNumber(version.key().getBucketId(), version.key().getKey(), number);
  }

  private SimulatedNode.NodeProcess getProcess() {
    return cluster.listProcesses().getFirst();
  }
}
