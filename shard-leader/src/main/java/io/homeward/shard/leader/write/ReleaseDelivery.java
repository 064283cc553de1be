package io.homeward.shard.leader.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.common.Cancellable;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.TrimReleases;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.leader.outbox.Outbox;
import io.homeward.shard.leader.outbox.Outbox.Batch;
import io.homeward.shard.leader.outbox.OutboxDelivery;
import io.homeward.shard.state.RangeOwnership;
import io.homeward.shard.state.RangeOwnership.QueuedReleases;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Delivers a leader's queued releases to their catalog shards at least once, and then trims the
 * queues. Each catalog shard has its own queue, so one that is unavailable delays no other.
 */
public final class ReleaseDelivery implements Cancellable {
  /** Collects the releases of many deletes into one delivery. */
  private static final Duration DELAY = Duration.ofMillis(100);

  private static final OutboxDelivery.Delays DELAYS =
      new OutboxDelivery.Delays(DELAY, Duration.ZERO, DELAY);

  private final ShardLoop loop;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final Map<Integer, OutboxDelivery<?>> deliveriesByShardId = new HashMap<>();

  public ReleaseDelivery(ShardLoop loop, ReplicatedGroup<Command, CommandResult> group) {
    this.loop = loop;
    this.group = group;
  }

  public void scheduleDelivery(int targetShardId) {
    deliveriesByShardId
        .computeIfAbsent(
            targetShardId,
            id -> new OutboxDelivery<>(loop.router().getScheduler(), new ReleaseOutbox(id), DELAYS))
        .scheduleDelivery();
  }

  @Override
  public void cancel() {
    deliveriesByShardId.values().forEach(OutboxDelivery::cancel);
  }

  private final class ReleaseOutbox implements Outbox<List<Fragment>> {
    private final int targetShardId;

    ReleaseOutbox(int targetShardId) {
      this.targetShardId = targetShardId;
    }

    @Override
    public CompletableFuture<Optional<Batch<List<Fragment>>>> readBatch(long afterSequence) {
      return completedFuture(
          RangeOwnership.readReleases(group.getLocalState(), targetShardId, afterSequence + 1)
              .map(ReleaseOutbox::createBatch));
    }

    @Override
    public CompletableFuture<?> deliverBatch(List<Fragment> fragments) {
      return loop.createCatalogClient().releaseRanges(fragments);
    }

    @Override
    public CompletableFuture<?> trimRows(long firstSequence, long lastSequence) {
      var trim =
          TrimReleases.newBuilder()
              .setTargetShardId(targetShardId)
              .setStartSequence(firstSequence)
              .setEndSequence(lastSequence + 1);
      return group.propose(Command.newBuilder().setTrimReleases(trim).build());
    }

    private static Batch<List<Fragment>> createBatch(QueuedReleases releases) {
      return new Batch<>(
          releases.fragments(),
          releases.trim().getStartSequence(),
          releases.trim().getEndSequence() - 1,
          releases.hasMore());
    }
  }
}
