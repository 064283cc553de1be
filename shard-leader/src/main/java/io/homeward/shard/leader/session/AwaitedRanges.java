package io.homeward.shard.leader.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.homeward.common.Futures;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.client.standby.AwaitedQueue;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.storage.Placements;
import io.homeward.storage.ReplicaInspection;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The ranges that buckets' copies in other homes await from some extents. After lost commits they
 * may have no owner row in this home, although clients read them through the other one.
 */
record AwaitedRanges(
    LeaderEnvironment environment, ListMultimap<Long, Fragment> fragmentsByExtentId) {
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(3);

  static AwaitedRanges createEmpty(LeaderEnvironment environment) {
    return new AwaitedRanges(environment, ArrayListMultimap.create());
  }

  /** Fails if a shard that may await bytes from {@code homeRegion} does not answer. */
  static CompletableFuture<AwaitedRanges> fetchRanges(
      LeaderEnvironment environment, String homeRegion, Set<Long> extentIds) {
    AwaitedRanges ranges = createEmpty(environment);
    // A restored map may lack the standby. A home resumes without the map's leader, however.
    return Futures.completeOn(environment.getScheduler(), environment.view().refresh())
        .exceptionally(_ -> environment.view().getSnapshot())
        .thenCompose(
            snapshot ->
                AwaitedQueue.scanFragments(
                    environment.router(),
                    AwaitedQueue.listQueuesFrom(snapshot, homeRegion),
                    fragment -> {
                      if (extentIds.contains(fragment.getExtentId())) {
                        ranges.fragmentsByExtentId.put(fragment.getExtentId(), fragment);
                      }
                    }))
        .thenApply(_ -> ranges);
  }

  /** Omits the ranges that restored replicas lack, since a seal past them would lose the extent. */
  CompletableFuture<List<ByteRange>> listStoredRanges(ExtentRow row) {
    long extentId = ExtentRows.getId(row);
    List<Fragment> fragments =
        fragmentsByExtentId.get(extentId).stream()
            .filter(fragment -> Placements.belongsTo(fragment, row.getLocation()))
            .toList();
    if (fragments.isEmpty()) {
      return completedFuture(List.of());
    }
    var inspection = new ReplicaInspection();
    ExtentRows.getPlacement(row)
        .getReplicasList()
        .forEach(replica -> inspection.addReplica(extentId, replica));
    return inspection
        .run(environment.rpc(), INSPECTION_TIMEOUT)
        .thenApply(
            _ ->
                fragments.stream()
                    .filter(
                        fragment -> isStored(row, inspection, Placements.getFragmentEnd(fragment)))
                    .map(
                        fragment ->
                            ByteRange.newBuilder()
                                .setOffset(fragment.getOffset())
                                .setLength(fragment.getLength())
                                .build())
                    .toList());
  }

  private static boolean isStored(ExtentRow row, ReplicaInspection inspection, long endOffset) {
    List<Replica> answered =
        ExtentRows.getPlacement(row).getReplicasList().stream()
            .filter(replica -> inspection.isAnswered(ExtentRows.getId(row), replica))
            .toList();
    long shortCount =
        answered.stream()
            .filter(replica -> !inspection.isComplete(row.getLocation(), replica, endOffset))
            .count();
    return shortCount == 0
        || (shortCount < answered.size() && shortCount <= ExtentRows.TOLERATED_FAILURE_COUNT);
  }
}
