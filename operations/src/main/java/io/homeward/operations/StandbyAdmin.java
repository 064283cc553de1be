package io.homeward.operations;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cluster.bucket.StandbyFailover;
import io.homeward.cluster.view.BucketLease;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.objectapi.VersionNames;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import io.homeward.operations.api.StandbyStatus;
import io.homeward.operations.http.AdminRouter;
import io.homeward.operations.status.StandbyStatuses;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.shard.client.standby.LostWrites;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The admin API's methods for standbys. Its calls block. */
record StandbyAdmin(OperationsContext context) {

  void registerRoutes(AdminRouter router) {
    router.addMethod(
        AdminMethods.ADD_STANDBY,
        request ->
            describeStandby(
                context
                    .services()
                    .standbys()
                    .addStandby(request.bucket(), request.region())
                    .join()));
    router.addMethod(
        AdminMethods.RESYNC_STANDBY,
        request ->
            describeStandby(
                context
                    .services()
                    .standbys()
                    .resyncStandby(request.bucket(), request.acceptDataLoss())
                    .join()));
    router.addMethod(
        AdminMethods.REMOVE_STANDBY,
        request ->
            context
                .services()
                .standbys()
                .removeStandby(request.bucket(), request.acceptDataLoss())
                .thenApply(_ -> new Empty())
                .join());
    router.addMethod(
        AdminMethods.GET_STANDBY_STATUS, name -> describeStandby(findPrimary(name.bucket())));
    router.addMethod(
        AdminMethods.LIST_LOST_WRITES, request -> readLostWrites(request, LostWrites::listWrites));
    router.addMethod(
        AdminMethods.RECOVER_LOST_WRITES,
        request -> readLostWrites(request, LostWrites::recoverWrites));
    router.addMethod(AdminMethods.FAIL_OVER, this::failOver);
    router.addMethod(AdminMethods.MOVE_BUCKET, this::moveBucket);
    router.permitMonitoring(AdminMethods.GET_STANDBY_STATUS);
  }

  private StandbyStatus.LostWritePage readLostWrites(
      StandbyStatus.LostWriteRequest request,
      BiFunction<LostWrites, String, CompletableFuture<LostWrites.Page>> readPage) {
    Bucket primary = findPrimary(request.bucket());
    StandbyBucket former = primary.getSettings().getStandby();
    checkArgument(
        former.hasAbandonment(),
        "bucket=%s has no former primary that a forced failover has replaced",
        primary.getName());
    checkArgument(
        !context.getSnapshot().isRegionLost(former.getHomeRegion()),
        "The former primary of bucket=%s was lost with region=%s",
        primary.getName(),
        former.getHomeRegion());
    var writes =
        new LostWrites(context.router(), context.createCatalogClient(), primary, request.prefix());
    LostWrites.Page page = context.startCall(() -> readPage.apply(writes, request.cursor())).join();
    return new StandbyStatus.LostWritePage(
        page.writes().stream().map(write -> describeWrite(primary, write)).toList(),
        page.nextCursor());
  }

  private static StandbyStatus.LostWrite describeWrite(Bucket primary, LostWrites.LostWrite write) {
    ObjectInfo info = write.info();
    return new StandbyStatus.LostWrite(
        write.key(),
        info.getHasVersionId()
            ? VersionNames.formatNumber(primary.getId(), write.key(), info.getVersion())
            : VersionNames.NULL,
        info.getIsDeleteMarker(),
        info.getSize(),
        Instant.ofEpochMilli(info.getLastModifiedMillis()).toString(),
        write.kind().name());
  }

  /** Returns whether the failover that {@code step} asks for has happened already. */
  private boolean isRepeated(StandbyStatus.FailoverStep step, Bucket primary) {
    StandbyBucket standby = primary.getSettings().getStandby();
    checkArgument(
        Set.of("", primary.getHomeRegion()).contains(step.region())
            || step.region().equals(standby.getHomeRegion()),
        "region=%s has no copy of bucket=%s, whose standby is in %s",
        step.region(),
        primary.getName(),
        standby.getHomeRegion());
    return step.region().isEmpty()
        ? step.acceptDataLoss()
            && standby.hasAbandonment()
            && !context.getSnapshot().isRegionLost(primary.getHomeRegion())
        : step.region().equals(primary.getHomeRegion());
  }

  /** The checkpoint is the standby's id, so that a repeated step does not fail back. */
  private Progress failOver(StandbyStatus.FailoverStep step) {
    if (step.checkpoint() == 0) {
      Bucket primary = findPrimary(step.bucket());
      if (isRepeated(step, primary)) {
        return Progress.createRunning(
            "Bucket %s is in %s already.".formatted(primary.getName(), primary.getHomeRegion()),
            primary.getId());
      }
      if (!step.acceptDataLoss()) {
        new MasterKeyCheck(context).checkStandby(primary);
      }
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
                      ? "It was frozen or not fully seeded, so objects may be missing or outdated."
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
      new MasterKeyCheck(context).checkStandby(bucket);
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
