package io.homeward.shard.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.Write;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.client.PendingWrite.Resolution;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.client.routing.ShardClock;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The commit protocol towards one shard. A write holds a request slot until the shard has logged
 * its result or its abort, so the shard always remembers the results that this client still needs.
 * Every copy of a write follows a check of its client's connection, and tells the leader the time
 * of that check.
 */
final class ShardWriter {
  private static final int MAX_SLOT_COUNT = 16_384;
  private static final int MAX_CONCURRENT_ABORT_COUNT = 256;
  private static final long MIN_RETRY_TIME_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration ABORT_RETRY_DELAY = Duration.ofMillis(100);

  private final class ActiveWrite {
    final Write.Builder write;
    final long deadlineNanos;
    final BooleanSupplier isClientConnected;
    final PendingWrite<CommandResult> outcome;

    /** The time just before the last check of the client's connection. */
    long connectedNanos;

    /** How many requests the current sequence has had. */
    int copyCount;

    ActiveWrite(
        Write.Builder write,
        long deadlineNanos,
        BooleanSupplier isClientConnected,
        PendingWrite<CommandResult> outcome) {
      this.write = write;
      this.deadlineNanos = deadlineNanos;
      this.isClientConnected = isClientConnected;
      this.outcome = outcome;
    }

    boolean checkConnection() {
      // The process may pause between these two steps, so the time comes first.
      connectedNanos = router.getScheduler().getNanoTime();
      return isClientConnected.getAsBoolean();
    }
  }

  private final IndexRouter router;
  private final int shardId;
  private final Counter unavailableWriteCounter;
  private final Timer linkWait;
  private final BitSet usedSlots = new BitSet();

  /** Writes with ranges that were answered as unavailable, and have no abort in flight. */
  private final Deque<ActiveWrite> unresolvedWrites = new ArrayDeque<>();

  private long nextSequence = 1;
  private int abortCount;

  ShardWriter(IndexRouter router, int shardId, Counter unavailableWriteCounter, Timer linkWait) {
    this.linkWait = linkWait;
    this.unavailableWriteCounter = unavailableWriteCounter;
    this.router = router;
    this.shardId = shardId;
  }

  /** Completes the identity and the deadline of {@code write}, and sends it. */
  PendingWrite<CommandResult> submitWrite(BucketRef bucket, Write.Builder write, Duration elapsed) {
    var outcome =
        new PendingWrite<CommandResult>(new CompletableFuture<>(), new CompletableFuture<>());
    int slot = usedSlots.nextClearBit(0);
    if (slot == MAX_SLOT_COUNT) {
      outcome.resolution().complete(Resolution.REJECTED);
      outcome
          .answer()
          .completeExceptionally(
              new IndexException(
                  IndexStatus.INDEX_STATUS_OVERLOADED,
                  "%d writes wait for index shard %d".formatted(MAX_SLOT_COUNT, shardId)));
    } else {
      usedSlots.set(slot);
      long deadlineNanos = createDeadlineNanos(bucket, elapsed);
      sendWrite(
          new ActiveWrite(
              write.setRequestSlot(slot), deadlineNanos, bucket.isClientConnected(), outcome));
    }
    return outcome;
  }

  void endSession(long sessionId) {
    List<ActiveWrite> ended =
        unresolvedWrites.stream().filter(each -> each.write.getSessionId() == sessionId).toList();
    unresolvedWrites.removeIf(each -> each.write.getSessionId() == sessionId);
    ended.forEach(each -> resolveWrite(each, Resolution.UNKNOWN));
  }

  /** The time that the client has already waited counts only as far as the shard was silent. */
  private long createDeadlineNanos(BucketRef bucket, Duration elapsed) {
    long nowNanos = router.getScheduler().getNanoTime();
    long silenceNanos =
        router.findClock(shardId).map(clock -> clock.getSilenceNanos(nowNanos)).orElse(0L);
    long remainingNanos = Deadlines.GIVE_UP.toNanos() - Math.min(elapsed.toNanos(), silenceNanos);
    return nowNanos + Math.min(bucket.getCallDeadlineNanos(nowNanos) - nowNanos, remainingNanos);
  }

  private void sendWrite(ActiveWrite active) {
    if (!active.checkConnection()) {
      resolveWrite(active, Resolution.REJECTED);
      active
          .outcome
          .answer()
          .completeExceptionally(
              new IndexException(IndexStatus.INDEX_STATUS_EXPIRED, "The client has disconnected"));
      return;
    }
    active.write.setSequence(nextSequence++);
    active.copyCount = 0;
    long sentNanos = router.getScheduler().getNanoTime();
    router
        .callShard(shardId, () -> createRequest(active), active.deadlineNanos)
        .whenComplete(
            (response, failure) -> {
              if (response != null) {
                long serviceNanos = 1000L * response.message().getServiceMicros();
                linkWait.record(
                    router.getScheduler().getNanoTime() - sentNanos - serviceNanos, NANOSECONDS);
                finishWrite(active, response.message().getCommandResult());
              } else {
                abandonWrite(active);
                active.outcome.answer().completeExceptionally(Futures.unwrap(failure));
              }
            });
  }

  /**
   * Returns the next copy of the write, or its abort if the client has disconnected. Without a
   * clock sample the write has no deadline, and the leader replies with a sample.
   */
  private ShardRequest createRequest(ActiveWrite active) {
    // The first copy leaves in the task of sendWrite, which has checked the connection.
    if (active.copyCount++ > 0 && !active.checkConnection()) {
      return wrapWrite(active.write.clone().clearMutation().clearDeadline()).build();
    }
    Optional<ShardClock> clock = router.findClock(shardId);
    clock
        .flatMap(each -> each.findTimePassedBy(active.deadlineNanos))
        .ifPresent(active.write::setDeadline);
    ShardRequest.Builder request = wrapWrite(active.write);
    clock
        .flatMap(each -> each.findNanosPassedBy(active.connectedNanos))
        .ifPresent(request::setConnectedTime);
    return request.build();
  }

  private void finishWrite(ActiveWrite active, CommandResult result) {
    long remainingNanos = active.deadlineNanos - router.getScheduler().getNanoTime();
    if (result.getStatus() == IndexStatus.INDEX_STATUS_EXPIRED
        && remainingNanos > MIN_RETRY_TIME_NANOS) {
      // The leader changed, or the write was late for the conservative deadline on its clock. The
      // logged refusal is final for this sequence, so another is safe.
      sendWrite(active);
    } else if (result.getStatus() == IndexStatus.INDEX_STATUS_SESSION_FENCED
        && active.copyCount > 1
        && remainingNanos > 0) {
      // After a resume a leader does not log this refusal, so another copy may still be applied.
      router
          .getScheduler()
          .schedule(Duration.ofNanos(remainingNanos), () -> answerWrite(active, result));
    } else {
      answerWrite(active, result);
    }
  }

  private void answerWrite(ActiveWrite active, CommandResult result) {
    resolveWrite(active, getResolution(result));
    if (result.getStatus() == IndexStatus.INDEX_STATUS_OK) {
      active.outcome.answer().complete(result);
    } else {
      var refusal =
          new IndexException(result.getStatus(), result.getMessage(), result.getIsRepairing());
      active.outcome.answer().completeExceptionally(refusal);
    }
  }

  private void abandonWrite(ActiveWrite active) {
    unavailableWriteCounter.increment();
    if (active.write.hasPutObject() || active.write.hasPutPart()) {
      active.write.clearMutation().clearDeadline();
      unresolvedWrites.add(active);
      sendAborts(1);
    } else {
      resolveWrite(active, Resolution.UNKNOWN);
    }
  }

  /** While the shard is unreachable one abort probes it, however many writes are unresolved. */
  private void sendAborts(int maxAbortCount) {
    while (abortCount < maxAbortCount && !unresolvedWrites.isEmpty()) {
      ActiveWrite active = unresolvedWrites.remove();
      if (router.getClusterView().getSnapshot().findShard(shardId).isEmpty()) {
        // The shard's home was removed as lost, so no abort will be answered.
        resolveWrite(active, Resolution.UNKNOWN);
        continue;
      }
      abortCount++;
      router
          .callShard(shardId, () -> wrapWrite(active.write).build(), router.createDeadlineNanos())
          .whenCompleteAsync(
              (response, _) -> {
                abortCount--;
                if (response == null) {
                  unresolvedWrites.add(active);
                  router.getScheduler().schedule(ABORT_RETRY_DELAY, () -> sendAborts(1));
                } else {
                  resolveWrite(active, getResolution(response.message().getCommandResult()));
                  sendAborts(MAX_CONCURRENT_ABORT_COUNT);
                }
              },
              router.getScheduler());
    }
  }

  private void resolveWrite(ActiveWrite active, Resolution resolution) {
    usedSlots.clear(active.write.getRequestSlot());
    active.outcome.resolution().complete(resolution);
  }

  private ShardRequest.Builder wrapWrite(Write.Builder write) {
    return ShardRequest.newBuilder()
        .setShardId(shardId)
        .setCommand(Command.newBuilder().setWrite(write));
  }

  private static Resolution getResolution(CommandResult result) {
    return switch (result.getStatus()) {
      case INDEX_STATUS_OK -> Resolution.ACCEPTED;
      case INDEX_STATUS_SESSION_FENCED, INDEX_STATUS_UNAVAILABLE, UNRECOGNIZED ->
          Resolution.UNKNOWN;
      default -> Resolution.REJECTED;
    };
  }
}
