package io.homeward.operations;

import io.homeward.cluster.bucket.StandbyFailover;
import io.homeward.cluster.bucket.StandbyService;
import io.homeward.cluster.view.BucketLease;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import io.homeward.operations.api.StandbyStatus;
import io.homeward.operations.http.AdminRouter;
import io.homeward.operations.status.StandbyStatuses;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.relocation.FsckReport;
import io.homeward.shard.client.standby.StandbyComparison;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;

/** The admin API's methods for standbys, and their part of {@code fsck}. Its calls block. */
record StandbyAdmin(OperationsContext context) {

  void registerRoutes(AdminRouter router) {
    StandbyService standbys = context.services().standbys();
    router.addMethod(
        AdminMethods.ADD_STANDBY,
        request -> describeStandby(standbys.addStandby(request.bucket(), request.region()).join()));
    router.addMethod(
        AdminMethods.RESYNC_STANDBY,
        request ->
            describeStandby(
                standbys.resyncStandby(request.bucket(), request.acceptDataLoss()).join()));
    router.addMethod(
        AdminMethods.REMOVE_STANDBY,
        request ->
            standbys
                .removeStandby(request.bucket(), request.acceptDataLoss())
                .thenApply(_ -> new Empty())
                .join());
    router.addMethod(
        AdminMethods.GET_STANDBY_STATUS, name -> describeStandby(findPrimary(name.bucket())));
    router.addMethod(AdminMethods.FAIL_OVER, this::failOver);
    router.addMethod(AdminMethods.MOVE_BUCKET, this::moveBucket);
    router.permitMonitoring(AdminMethods.GET_STANDBY_STATUS);
  }

  /** Compares each standby with its primary, and adds the findings to {@code report}. */
  FsckReport addComparisons(FsckReport report) {
    long differenceCount = 0;
    List<String> unchecked = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (Bucket primary :
        context.getSnapshot().getBuckets().stream().filter(Standbys::hasStandby).toList()) {
      String name = "standby of " + primary.getName();
      StandbyState state = StandbyStatuses.inspectStandby(context, primary).join().getState();
      if (state == StandbyState.SEEDING) {
        problems.add("%s: not compared while it is seeded".formatted(name));
      } else if (state == StandbyState.UNREACHABLE || state == StandbyState.PRIMARY_UNREACHABLE) {
        unchecked.add(name);
      } else {
        try {
          StandbyComparison.Result result =
              context
                  .startCall(
                      () ->
                          new StandbyComparison(
                                  context.router(), primary, state == StandbyState.FOLLOWING)
                              .compareVersions())
                  .join();
          differenceCount += result.differenceCount();
          problems.addAll(result.descriptions());
        } catch (CompletionException e) {
          unchecked.add(name);
          problems.add("unchecked: %s: %s".formatted(name, Futures.unwrap(e).getMessage()));
        }
      }
    }
    for (AwaitedKeyScan scan : AwaitedKeyScan.listScans(context)) {
      // With a standby, the comparison or its absence is reported already.
      if (!Standbys.hasStandby(scan.bucket()) && scan.findsKeys()) {
        differenceCount++;
        problems.add(
            "missing: objects of %s in shard %d lost their bytes in a failover; `homeward lost-keys` lists them"
                .formatted(scan.bucket().getName(), scan.shardId()));
      }
    }
    return report.withStandbyFindings(differenceCount, unchecked, problems);
  }

  /** The checkpoint is the standby's id, so that a repeated step does not fail back. */
  private Progress failOver(StandbyStatus.FailoverStep step) {
    if (step.checkpoint() == 0) {
      Bucket primary = findPrimary(step.bucket());
      StandbyBucket standby = primary.getSettings().getStandby();
      return Progress.createRunning(
          "Failing over bucket %s from %s to %s."
              .formatted(primary.getName(), primary.getHomeRegion(), standby.getHomeRegion()),
          standby.getId());
    }
    StandbyFailover failover = context.services().failover();
    if (step.acceptDataLoss()
        && failover.forceFailover(step.bucket(), step.checkpoint()).join().getId()
            != step.checkpoint()) {
      return Progress.createRunning(
          "Waiting up to %d s for the primary, whose lease then has expired."
              .formatted(BucketLease.EXPIRY_WAIT.toSeconds()),
          step.checkpoint());
    }
    Bucket bucket = failover.failOver(step.bucket(), step.checkpoint(), /* isMove= */ false).join();
    StandbyBucket former = bucket.getSettings().getStandby();
    if (former.hasAbandonment()) {
      long completeMillis = former.getAbandonment().getCompleteMillis();
      return Progress.createDone(
          "Region %s serves bucket %s. %s `homeward lost-keys` lists the objects whose bytes only %s had."
              .formatted(
                  bucket.getHomeRegion(),
                  bucket.getName(),
                  completeMillis == 0
                      ? "Its seeding was unfinished, so objects may be missing or outdated."
                      : "It has every write acknowledged before %s."
                          .formatted(Instant.ofEpochMilli(completeMillis)),
                  former.getHomeRegion()));
    }
    return Progress.createDone(
        "Region %s serves bucket %s, and %s is its standby."
            .formatted(bucket.getHomeRegion(), bucket.getName(), former.getHomeRegion()));
  }

  private Progress moveBucket(StandbyStatus.FailoverStep step) {
    Bucket bucket =
        BucketQueries.getBucket(context.cluster().getView().refresh().join(), step.bucket());
    long targetId = bucket.getId();
    if (!bucket.getHomeRegion().equals(step.region())) {
      if (!bucket.getSettings().getStandby().getHomeRegion().equals(step.region())) {
        bucket = context.services().standbys().addStandby(step.bucket(), step.region()).join();
      }
      if (StandbyStatuses.inspectStandby(context, bucket).join().getState()
          == StandbyState.SEEDING) {
        return Progress.createRunning(
            "Copying the rows of bucket %s to %s.".formatted(step.bucket(), step.region()));
      }
      targetId = bucket.getSettings().getStandby().getId();
    }
    StandbyBucket former =
        context
            .services()
            .failover()
            .failOver(step.bucket(), targetId, /* isMove= */ true)
            .join()
            .getSettings()
            .getStandby();
    return Progress.createDone(
        "Region %s serves bucket %s.%s"
            .formatted(
                step.region(),
                step.bucket(),
                former.getIsLeaving()
                    ? " Its copy in %s is removed once all bytes have arrived; `homeward bucket standby status` shows them."
                        .formatted(former.getHomeRegion())
                    : ""));
  }

  /** This node's copy of the map must do while the map has no leader. */
  private Bucket findPrimary(String name) {
    Bucket bucket =
        BucketQueries.getBucket(
            context.cluster().getView().refresh().exceptionally(_ -> context.getSnapshot()).join(),
            name);
    if (!Standbys.hasStandby(bucket)) {
      throw new AdminException(
          AdminException.NOT_FOUND, "bucket=%s has no standby".formatted(name));
    }
    return bucket;
  }

  private StandbyStatus describeStandby(Bucket primary) {
    return StandbyStatuses.describeStandby(context, primary).join();
  }
}
