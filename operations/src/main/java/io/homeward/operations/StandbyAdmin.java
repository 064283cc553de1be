package io.homeward.operations;

import io.homeward.cluster.bucket.StandbyService;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.StandbyStatus;
import io.homeward.operations.http.AdminRouter;
import io.homeward.operations.status.StandbyStatuses;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.relocation.FsckReport;
import io.homeward.shard.client.standby.StandbyComparison;
import io.homeward.shard.client.standby.StandbyState;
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
        name -> standbys.removeStandby(name.bucket()).thenApply(_ -> new Empty()).join());
    router.addMethod(
        AdminMethods.GET_STANDBY_STATUS, name -> describeStandby(findPrimary(name.bucket())));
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
    return report.withStandbyFindings(differenceCount, unchecked, problems);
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
