package io.homeward.shard.leader.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.leader.bucket.MapDrivenTask;
import io.homeward.shard.state.DeletionTombstones;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Deletes the {@link DeletionTombstones} whose abandonment has ended, a page per command. */
public record TombstoneCleanup(IndexRouter router, ReplicatedGroup<Command, CommandResult> group) {
  private static final Duration PAGE_INTERVAL = Duration.ofMillis(50);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(5);

  public Cancellable start() {
    return new MapDrivenTask(router, PAGE_INTERVAL, _ -> deletePage());
  }

  /** Returns whether rows remain. The shard may log the end only after the map's change. */
  private CompletableFuture<Boolean> deletePage() {
    if (!DeletionTombstones.hasRows(group.getLocalState())) {
      return completedFuture(false);
    }
    return group
        .readInBackground(ReadSize.MANY_ROWS, DeletionTombstones::createCleanup)
        .thenCompose(
            cleanup ->
                cleanup.isPresent()
                    ? group
                        .propose(Command.newBuilder().setStandby(cleanup.get()).build())
                        .thenApply(_ -> true)
                    : Futures.sleep(router.getScheduler(), IDLE_INTERVAL).thenApply(_ -> true));
  }
}
