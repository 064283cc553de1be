package io.homeward.shard.leader.write;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ConsensusException;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.protocol.index.Write;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an abandoned write from following its client's next one (I3), for one leader's term.
 *
 * <ul>
 *   <li>The writes of a target are logged in the order of their arrival.
 *   <li>A write is logged only if its client was still connected when its predecessor arrived.
 *       Otherwise its gateway is asked to check the connection again, and sends the write or its
 *       abort.
 *   <li>The write keeps its position meanwhile, so one such check suffices however busy the key is.
 * </ul>
 *
 * See journal/decisions/abandoned-writes.md.
 */
final class WriteSequencer {
  private static final int MAX_QUEUED_COUNT = 65_536;

  /**
   * The longest that a silent gateway delays a target. Two such round trips fill a deadline, and a
   * shorter timeout lets a slow gateway's writes lose their positions again and again.
   */
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(2);

  private static final ShardResponse NEEDS_CHECK =
      ShardResponse.newBuilder().setNeedsConnectionCheck(true).build();

  /** A write that waits for a check of its connection, or for its predecessors. */
  private static final class QueuedWrite {
    final WriteId id;
    final long[] targets;
    final long predecessorNanos;
    final CompletableFuture<ShardResponse> response = new CompletableFuture<>();
    Cancellable timer = () -> {};

    /** The copy whose check is recent enough, once that has arrived. */
    @Nullable Write checkedWrite;

    long checkedNanos;

    QueuedWrite(WriteId id, long[] targets, long predecessorNanos) {
      this.id = id;
      this.targets = targets;
      this.predecessorNanos = predecessorNanos;
    }
  }

  private final Scheduler scheduler;
  private final Function<Write, CompletableFuture<CommandResult>> logWrite;
  private final Predicate<Write> hasResult;
  private final ArrivalTable arrivals;
  private final Map<WriteId, QueuedWrite> queuedWritesById = new LinkedHashMap<>();
  private final SetMultimap<Long, QueuedWrite> queuesByTarget = LinkedHashMultimap.create();

  /**
   * @param logWrite proposes a write before it returns
   * @param hasResult whether the shard has already decided a write
   */
  WriteSequencer(
      Scheduler scheduler,
      ArrivalTable arrivals,
      Function<Write, CompletableFuture<CommandResult>> logWrite,
      Predicate<Write> hasResult) {
    this.scheduler = scheduler;
    this.logWrite = logWrite;
    this.hasResult = hasResult;
    this.arrivals = arrivals;
  }

  static ShardResponse createResponse(CommandResult result) {
    return ShardResponse.newBuilder().setCommandResult(result).build();
  }

  /**
   * Takes one copy of a write at a time.
   *
   * @param connectedNanos a time on this scheduler's clock after which the client was still
   *     connected. A gateway below feature version 5 sends none, and its write needs no check.
   */
  CompletableFuture<ShardResponse> submitWrite(Write write, OptionalLong connectedNanos) {
    long[] targets = WriteTargets.hashTargets(write);
    if (targets.length == 0) {
      return logUnordered(write).thenApply(WriteSequencer::createResponse);
    }
    var id = new WriteId(write);
    QueuedWrite queued = findQueued(write);
    long predecessorNanos =
        queued == null ? arrivals.recordArrival(targets, id) : queued.predecessorNanos;
    boolean isChecked = connectedNanos.orElse(predecessorNanos) - predecessorNanos >= 0;
    if (queued == null) {
      long[] sharedTargets = WriteTargets.hashSharedTargets(write);
      arrivals.recordArrival(sharedTargets, id);
      if (hasQueue(sharedTargets)) {
        targets = Longs.concat(targets, sharedTargets);
      }
      // No gateway waits for a late copy of a decided write, so nobody would send its check.
      if (isChecked ? !hasQueue(targets) : hasResult.test(write)) {
        return logWrite.apply(write).thenApply(WriteSequencer::createResponse);
      }
      if (queuedWritesById.size() == MAX_QUEUED_COUNT) {
        return CompletableFuture.failedFuture(
            new ConsensusException(
                ConsensusException.Reason.OVERLOADED,
                "%d writes wait for earlier ones of their keys".formatted(MAX_QUEUED_COUNT)));
      }
      queued = new QueuedWrite(id, targets, predecessorNanos);
      enqueueWrite(queued);
    }
    if (!isChecked) {
      return CompletableFuture.completedFuture(NEEDS_CHECK);
    }
    queued.timer.cancel();
    queued.checkedWrite = write;
    queued.checkedNanos = scheduler.getNanoTime();
    logReadyWrites(new ArrayDeque<>(List.of(queued)));
    return queued.response;
  }

  /** Logs a write that replaces nothing, such as an abort or one past its deadline. */
  CompletableFuture<CommandResult> logUnordered(Write write) {
    CompletableFuture<CommandResult> result = logWrite.apply(write);
    QueuedWrite queued = findQueued(write);
    if (queued != null) {
      dropWrite(queued);
    }
    return result;
  }

  /** Stops waiting for checks, so that the other writes fail and go to the next leader. */
  void close() {
    queuedWritesById.values().stream()
        .filter(queued -> queued.checkedWrite == null)
        .toList()
        .forEach(this::dropWrite);
  }

  private @Nullable QueuedWrite findQueued(Write write) {
    return queuedWritesById.isEmpty() ? null : queuedWritesById.get(new WriteId(write));
  }

  private boolean hasQueue(long[] targets) {
    return !queuesByTarget.isEmpty()
        && Arrays.stream(targets).anyMatch(queuesByTarget::containsKey);
  }

  private void enqueueWrite(QueuedWrite queued) {
    queuedWritesById.put(queued.id, queued);
    for (long target : queued.targets) {
      queuesByTarget.put(target, queued);
    }
    queued.timer = scheduler.schedule(CHECK_TIMEOUT, () -> dropWrite(queued));
  }

  /** A later copy of a dropped write is a new arrival. */
  private void dropWrite(QueuedWrite queued) {
    Deque<QueuedWrite> candidates = new ArrayDeque<>();
    dequeueWrite(queued, candidates);
    logReadyWrites(candidates);
  }

  /** Adds the first remaining write of each of its targets to {@code candidates}. */
  private void dequeueWrite(QueuedWrite queued, Deque<QueuedWrite> candidates) {
    queued.timer.cancel();
    queuedWritesById.remove(queued.id, queued);
    for (long target : queued.targets) {
      queuesByTarget.remove(target, queued);
      QueuedWrite successor = findFirst(target);
      if (successor != null) {
        candidates.add(successor);
      }
    }
  }

  private @Nullable QueuedWrite findFirst(long target) {
    return queuesByTarget.containsKey(target) ? queuesByTarget.get(target).iterator().next() : null;
  }

  private void logReadyWrites(Deque<QueuedWrite> candidates) {
    while (!candidates.isEmpty()) {
      QueuedWrite queued = candidates.remove();
      Write write = queued.checkedWrite;
      if (write != null
          && Arrays.stream(queued.targets).allMatch(target -> queued.equals(findFirst(target)))) {
        dequeueWrite(queued, candidates);
        int heldMicros = Ints.saturatedCast((scheduler.getNanoTime() - queued.checkedNanos) / 1000);
        logWrite
            .apply(write)
            .whenComplete(
                (result, failure) -> {
                  if (failure == null) {
                    queued.response.complete(
                        createResponse(result).toBuilder().setHeldMicros(heldMicros).build());
                  } else {
                    queued.response.completeExceptionally(failure);
                  }
                });
      }
    }
  }
}
