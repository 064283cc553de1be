package io.homeward.operations;

import com.google.common.collect.Maps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.operations.status.StandbyStatuses;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.relocation.FsckReport;
import io.homeward.shard.client.standby.AwaitedCopies;
import io.homeward.shard.client.standby.AwaitedQueue;
import io.homeward.shard.client.standby.AwaitedScan;
import io.homeward.shard.client.standby.FragmentCopies.Availability;
import io.homeward.shard.client.standby.StandbyComparison;
import io.homeward.shard.client.standby.StandbyReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The standbys' part of {@code fsck}. Its calls block. */
record StandbyCheck(OperationsContext context) {
  /** Compares each standby with its primary, and adds the findings to {@code report}. */
  FsckReport addComparisons(FsckReport report) {
    long differenceCount = 0;
    List<String> unchecked = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (Bucket primary :
        context.getSnapshot().getBuckets().stream().filter(Standbys::hasStandby).toList()) {
      String name = "standby of " + primary.getName();
      if (context.getSnapshot().isRegionLost(primary.getSettings().getStandby().getHomeRegion())) {
        differenceCount++;
        problems.add("%s: lost with its region; remove it".formatted(name));
        continue;
      }
      StandbyReport inspection = StandbyStatuses.inspectStandby(context, primary).join();
      StandbyState state = inspection.getState();
      if (state == StandbyState.SEEDING) {
        problems.add("%s: not compared while it is seeded".formatted(name));
      } else if (state == StandbyState.UNREACHABLE || state == StandbyState.PRIMARY_UNREACHABLE) {
        unchecked.add(name);
      } else if (state == StandbyState.STALLED) {
        unchecked.add(name);
        problems.add(
            "unchecked: %s takes no changes: %s"
                .formatted(name, inspection.findDeliveryError().orElse("")));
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
          differenceCount += result.differences().getTotalCount();
          problems.addAll(result.descriptions());
        } catch (CompletionException e) {
          unchecked.add(name);
          problems.add("unchecked: %s: %s".formatted(name, Futures.unwrap(e).getMessage()));
        }
      }
    }
    ClusterSnapshot snapshot = context.getSnapshot();
    AwaitedScan scan = context.createAwaitedScan(snapshot);
    Map<AwaitedQueue, CompletableFuture<List<AwaitedCopies>>> unreadableRows =
        Maps.toMap(
            AwaitedQueue.listPromotedQueues(snapshot),
            queue ->
                context.startCall(
                    () ->
                        scan.findFirstRows(
                            List.of(queue),
                            _ -> true,
                            row -> row.getAvailability() != Availability.READABLE)));
    for (var entry : unreadableRows.entrySet()) {
      String name =
          "%s in shard %d".formatted(entry.getKey().primary().getName(), entry.getKey().shardId());
      try {
        if (!entry.getValue().join().isEmpty()) {
          differenceCount++;
          problems.add(
              "missing: objects of %s lost their bytes in a failover; `homeward lost-keys` lists them"
                  .formatted(name));
        }
      } catch (CompletionException e) {
        unchecked.add("awaited bytes of " + name);
      }
    }
    return report.withStandbyFindings(differenceCount, unchecked, problems);
  }

  /**
   * Returns {@code report} without the unreachable shards and nodes of former primaries' homes that
   * have no bucket. The scan of the awaited bytes lists the objects that depend on them.
   */
  FsckReport omitFormerHomes(FsckReport report) {
    ClusterSnapshot snapshot = context.getSnapshot();
    Set<String> names = new HashSet<>();
    for (String region : snapshot.getHomeRegionNames()) {
      if (Standbys.listPrimaries(snapshot, region).stream().anyMatch(Standbys::isPromoted)
          && snapshot.listBucketNames(region).isEmpty()) {
        snapshot.getShards(region).forEach(shard -> names.add("shard " + shard.getId()));
        snapshot
            .getNodes(region)
            .forEach(
                node ->
                    names.addAll(
                        List.of("node " + node.getName(), "index files of " + node.getName())));
      }
    }
    return report.withoutUnreachable(names);
  }
}
