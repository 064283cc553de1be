package io.homeward.shard.leader.write;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.state.RangeOwnership;
import io.homeward.shard.state.RangeOwnership.QueuedReleases;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Delivers a leader's queued releases to their catalog shards at least once, and then trims the
 * queues. Each catalog shard has its own queue, so one that is unavailable delays no other.
 */
public final class ReleaseDelivery implements Cancellable {
  /** Collects the releases of many deletes into one delivery. */
  private static final Duration DELAY = Duration.ofMillis(100);

  private final ShardLoop loop;
  private final Scheduler scheduler;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final Set<Integer> activeShardIds = new HashSet<>();

  /** Where each queue starts, so that a scan skips the tombstones of delivered releases. */
  private final Map<Integer, Long> startSequencesByShardId = new HashMap<>();

  private boolean isCancelled;

  public ReleaseDelivery(ShardLoop loop, ReplicatedGroup<Command, CommandResult> group) {
    this.loop = loop;
    this.group = group;
    scheduler = loop.router().getScheduler();
  }

  public void scheduleDelivery(int targetShardId) {
    if (activeShardIds.add(targetShardId)) {
      scheduler.schedule(DELAY, () -> deliverReleases(targetShardId));
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }

  private void deliverReleases(int targetShardId) {
    if (isCancelled) {
      return;
    }
    Optional<QueuedReleases> head =
        RangeOwnership.readReleases(
            group.getLocalState(),
            targetShardId,
            startSequencesByShardId.getOrDefault(targetShardId, 0L));
    if (head.isEmpty()) {
      activeShardIds.remove(targetShardId);
      return;
    }
    QueuedReleases releases = head.get();
    loop.createCatalogClient()
        .releaseRanges(releases.fragments())
        .thenCompose(
            _ -> group.propose(Command.newBuilder().setTrimReleases(releases.trim()).build()))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                startSequencesByShardId.put(targetShardId, releases.trim().getEndSequence());
              }
              boolean isBehind = failure == null && releases.hasMore();
              scheduler.schedule(
                  isBehind ? Duration.ZERO : DELAY, () -> deliverReleases(targetShardId));
            });
  }
}
