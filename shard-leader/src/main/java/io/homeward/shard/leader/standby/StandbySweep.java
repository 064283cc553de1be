package io.homeward.shard.leader.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.StandbyRow;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.leader.bucket.MapDrivenTask;
import io.homeward.shard.state.BackfillPage;
import io.homeward.shard.state.StandbyStreams;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Has a standby shard destroy the versions that a repeated backfill has not found in the primary, a
 * page per command. The position is in the shard's rows, so the next leader continues from it.
 */
public final class StandbySweep {
  /** Every replica reads a page on the thread that applies writes, so a page is small. */
  private static final int PAGE_ROW_COUNT = 256;

  private static final Duration PAGE_INTERVAL = Duration.ofMillis(20);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(500);

  private final String homeRegion;
  private final Scheduler scheduler;
  private final ReplicatedGroup<Command, CommandResult> group;

  private StandbySweep(
      String homeRegion, Scheduler scheduler, ReplicatedGroup<Command, CommandResult> group) {
    this.homeRegion = homeRegion;
    this.scheduler = scheduler;
    this.group = group;
  }

  public static Cancellable start(
      String homeRegion, IndexRouter router, ReplicatedGroup<Command, CommandResult> group) {
    return new MapDrivenTask(
        router,
        PAGE_INTERVAL,
        new StandbySweep(homeRegion, router.getScheduler(), group)::sweepPage);
  }

  /** Returns whether this home has a standby. */
  private CompletableFuture<Boolean> sweepPage(ClusterSnapshot snapshot) {
    List<Bucket> primaries = Standbys.listPrimaries(snapshot, homeRegion);
    for (Bucket primary : primaries) {
      long bucketId = primary.getSettings().getStandby().getId();
      StandbyRow row = StandbyStreams.readRow(group.getLocalState(), bucketId);
      if (StandbyStreams.canSweep(row)) {
        var command =
            StandbyCommand.newBuilder().setBucketId(bucketId).setSweepRowCount(PAGE_ROW_COUNT);
        // The read caches the rows that the command will scan.
        return group
            .readInBackground(
                ReadSize.MANY_ROWS,
                store ->
                    BackfillPage.readVersions(
                        store, bucketId, row.getSweepCursor(), PAGE_ROW_COUNT))
            .thenCompose(_ -> group.propose(Command.newBuilder().setStandby(command).build()))
            .thenApply(_ -> true);
      }
    }
    return primaries.isEmpty()
        ? completedFuture(false)
        : Futures.sleep(scheduler, IDLE_INTERVAL).thenApply(_ -> true);
  }
}
