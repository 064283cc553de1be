package io.homeward.operations.status;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.StandbyStatus;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Role;
import io.homeward.shard.client.standby.StandbyInspector;
import io.homeward.shard.client.standby.StandbyReport;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes the standbys of buckets for an operator. */
public final class StandbyStatuses {
  /** Far above the lags of a standby that keeps up. */
  private static final double MAX_QUIET_LAG_SECONDS = 60;

  private StandbyStatuses() {}

  /** Never fails. */
  public static CompletableFuture<StandbyReport> inspectStandby(
      OperationsContext context, Bucket primary) {
    return context.startCall(() -> new StandbyInspector(context.router()).inspectStandby(primary));
  }

  /** Never fails. */
  public static CompletableFuture<StandbyStatus> describeStandby(
      OperationsContext context, Bucket primary) {
    return inspectStandby(context, primary)
        .thenApply(
            report ->
                new StandbyStatus(
                    primary.getName(),
                    primary.getHomeRegion(),
                    primary.getSettings().getStandby().getHomeRegion(),
                    report.getStateWithBytes().name(),
                    convertToSeconds(report.findRowLagMillis(report.startMillis())),
                    report.findAwaitedByteCount().orElse(null),
                    report.findPrimaryAwaitedByteCount().orElse(null),
                    convertToSeconds(
                        report.findByteLagMillis(context.rpc().getScheduler().getEpochMillis())),
                    report
                        .findCompleteMillis()
                        .map(millis -> Instant.ofEpochMilli(millis).toString())
                        .orElse(null),
                    report.findDeliveryError().orElse(null)));
  }

  static CompletableFuture<List<StandbyStatus>> describeAll(OperationsContext context) {
    return Futures.collectAll(
        context.getSnapshot().getBuckets().stream()
            .filter(Standbys::hasStandby)
            .sorted(Comparator.comparing(Bucket::getName))
            .map(bucket -> describeStandby(context, bucket))
            .toList());
  }

  static List<String> listWarnings(ClusterSnapshot snapshot, List<StandbyStatus> standbys) {
    return standbys.stream()
        .flatMap(
            status ->
                findProblem(snapshot, status)
                    .map(
                        problem ->
                            "The standby of bucket %s in %s %s"
                                .formatted(status.bucket(), status.standby(), problem))
                    .stream())
        .toList();
  }

  private static Optional<String> findProblem(ClusterSnapshot snapshot, StandbyStatus status) {
    if (snapshot.isRegionLost(status.standby())) {
      return Optional.of(
          "was lost with its region. Run `homeward bucket standby remove %s --accept-data-loss`."
              .formatted(status.bucket()));
    }
    if (snapshot.getActiveNodes(status.standby(), Role.ROLE_GATEWAY).isEmpty()) {
      return Optional.of("copies no bytes, because its region has no gateway. Add one.");
    }
    return switch (StandbyState.valueOf(status.state())) {
      case UNREACHABLE -> Optional.of("does not answer.");
      case PRIMARY_UNREACHABLE -> Optional.of("gets no answer from the primary.");
      case FROZEN ->
          Optional.of(
              "may have writes that the primary lacks, and is frozen. `homeward %s` lists them, and `homeward bucket standby resync %s --accept-data-loss` discards them."
                  .formatted(
                      snapshot
                          .findBucket(status.bucket())
                          .filter(bucket -> bucket.getSettings().getStandby().hasAbandonment())
                          .map(_ -> "bucket standby lost-writes " + status.bucket())
                          .orElse("fsck"),
                      status.bucket()));
      case DETACHED -> Optional.of("has missed changes, and is about to be seeded again.");
      case STALLED ->
          Optional.of(
              "takes no changes: %s. If that lasts, run `homeward bucket standby resync %s`, or remove it and add it again."
                  .formatted(status.deliveryError(), status.bucket()));
      case SEEDING, REPAIRING -> Optional.empty();
      case FOLLOWING ->
          Stream.of(status.rowLagSeconds(), status.byteLagSeconds())
              .filter(seconds -> seconds != null && seconds > MAX_QUIET_LAG_SECONDS)
              .max(Comparator.naturalOrder())
              .map(seconds -> "is %.0f s behind.".formatted(seconds));
    };
  }

  private static @Nullable Double convertToSeconds(Optional<Long> millis) {
    return millis.map(value -> value / 1000.0).orElse(null);
  }
}
