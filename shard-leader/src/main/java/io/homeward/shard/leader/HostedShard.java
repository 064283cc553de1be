package io.homeward.shard.leader;

import io.homeward.common.Scheduler;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * A replica, which is opened on its scheduler once any predecessor has stopped. Any thread may call
 * it.
 */
record HostedShard(
    Scheduler scheduler,
    CompletableFuture<ShardReplica> replica,
    Semaphore writePermits,
    LargeWriteWindow largeWrites) {

  /** What a replica holds during an election: about a second of the highest rate. */
  private static final int MAX_PENDING_WRITE_COUNT = 32_768;

  /** About a second of a starved leader's work, so that accepted writes meet their deadlines. */
  private static final int MAX_LEADER_WRITE_COUNT = 8192;

  HostedShard(Scheduler scheduler, CompletableFuture<ShardReplica> replica) {
    this(
        scheduler,
        replica,
        new Semaphore(MAX_PENDING_WRITE_COUNT),
        new LargeWriteWindow(scheduler));
  }

  boolean isLeader() {
    return replica.state() == Future.State.SUCCESS && replica.resultNow().isLeader();
  }

  <T> CompletableFuture<T> call(Function<ShardReplica, CompletableFuture<T>> operation) {
    return scheduler.isCurrentThread() && replica.isDone()
        ? replica.thenCompose(operation)
        : replica.thenComposeAsync(operation, scheduler);
  }

  /** A refusal has no result, since only a logged result settles a write. */
  CompletableFuture<Envelope<ShardResponse>> serveWrite(ShardRequest request) {
    int pendingCount = MAX_PENDING_WRITE_COUNT - writePermits.availablePermits();
    if (pendingCount >= MAX_LEADER_WRITE_COUNT && isLeader()) {
      return CompletableFuture.completedFuture(LeaderRelay.OVERLOADED);
    }
    if (!writePermits.tryAcquire()) {
      return CompletableFuture.completedFuture(Envelope.of(ShardResponse.getDefaultInstance()));
    }
    boolean isLarge = request.getSerializedSize() > CallOptions.MAX_UNSHEDDABLE_BYTES;
    return call(opened ->
            isLarge && opened.isLeader()
                ? largeWrites.submitWrite(request, () -> opened.handleRequest(request))
                : opened.handleRequest(request))
        .whenComplete((_, _) -> writePermits.release());
  }
}
