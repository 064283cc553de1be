package io.homeward.shard.leader.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.StandbyCheckpoint;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.client.standby.StandbyInspector;
import io.homeward.shard.client.standby.StandbyReport;
import io.homeward.shard.leader.bucket.MapDrivenTask;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Logs the time up to which each standby of a home has all rows. The leader of the home's first
 * shard notes its time, reads the source shards' last sequences, and logs both once every standby
 * shard has reached them. So the time is known after the primary is lost.
 */
public final class CheckpointLogger {
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final int MAX_PENDING_COUNT = 64;

  /** The unpaced calls to source shards in one interval. With more standbys, they take turns. */
  private static final int MAX_INTERVAL_CALL_COUNT = 160;

  /** The checkpoints that one standby has yet to reach, oldest first. */
  private static final class Pending {
    final Deque<StandbyCheckpoint> checkpoints = new ArrayDeque<>();
    CompletableFuture<?> round = completedFuture(null);
  }

  private final Shard shard;
  private final StandbyInspector inspector;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final Map<Long, Pending> pendingByStandbyId = new HashMap<>();
  private int nextPrimaryIndex;

  private CheckpointLogger(
      Shard shard, IndexRouter router, ReplicatedGroup<Command, CommandResult> group) {
    this.shard = shard;
    this.group = group;
    inspector = new StandbyInspector(router);
  }

  public static Cancellable start(
      Shard shard, IndexRouter router, ReplicatedGroup<Command, CommandResult> group) {
    return shard.getFirstHash() == 0
        ? new MapDrivenTask(
            router, INTERVAL, new CheckpointLogger(shard, router, group)::startRounds)
        : () -> {};
  }

  /** Returns whether this home has a standby. A primary that does not answer delays no other. */
  private CompletableFuture<Boolean> startRounds(ClusterSnapshot snapshot) {
    List<Bucket> primaries = Standbys.listPrimaries(snapshot, shard.getHomeRegion());
    int callCount = 0;
    for (int count = 0; count < primaries.size() && callCount < MAX_INTERVAL_CALL_COUNT; count++) {
      nextPrimaryIndex %= primaries.size();
      Bucket primary = primaries.get(nextPrimaryIndex++);
      long standbyId = getStandbyId(primary);
      Pending pending = pendingByStandbyId.computeIfAbsent(standbyId, _ -> new Pending());
      if (pending.round.isDone()) {
        callCount += snapshot.getShards(primary.getHomeRegion()).size();
        pending.round =
            inspector
                .inspectStandby(primary)
                .thenCompose(report -> logReached(standbyId, pending.checkpoints, report));
      }
    }
    pendingByStandbyId
        .keySet()
        .retainAll(
            primaries.stream().map(CheckpointLogger::getStandbyId).collect(Collectors.toSet()));
    return completedFuture(!primaries.isEmpty());
  }

  private static long getStandbyId(Bucket primary) {
    return primary.getSettings().getStandby().getId();
  }

  private CompletableFuture<?> logReached(
      long standbyId, Deque<StandbyCheckpoint> checkpoints, StandbyReport report) {
    if (report.getState() == StandbyState.FOLLOWING) {
      StandbyCheckpoint newest = report.createCheckpoint();
      checkpoints.removeIf(each -> each.getAttachment() != newest.getAttachment());
      if (checkpoints.size() == MAX_PENDING_COUNT) {
        checkpoints.removeLast();
      }
      checkpoints.add(newest);
    }
    StandbyCheckpoint reached =
        checkpoints.reversed().stream().filter(report::hasReached).findFirst().orElse(null);
    if (reached == null) {
      return completedFuture(null);
    }
    while (!checkpoints.remove().equals(reached)) {
      // The older ones are superseded.
    }
    return group.propose(
        Command.newBuilder()
            .setStandby(StandbyCommand.newBuilder().setBucketId(standbyId).setCheckpoint(reached))
            .build());
  }
}
