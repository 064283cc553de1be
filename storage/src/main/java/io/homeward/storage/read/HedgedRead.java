package io.homeward.storage.read;

import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.storage.StorageException;
import io.homeward.storage.StorageException.Reason;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gets a number of results from a list of sources, trying the next when one fails or is late. */
final class HedgedRead {
  /** One way to get the bytes. {@code nodeId} is 0 if it involves several nodes. */
  record Source(int nodeId, Supplier<CompletableFuture<ByteBuf>> read) {}

  /** The bytes from the source at {@code sourceIndex}. */
  record Result(int sourceIndex, ByteBuf data) {}

  private static final class Attempt {
    final int sourceIndex;
    final long startNanos;
    boolean isHedged;

    Attempt(int sourceIndex, long startNanos) {
      this.sourceIndex = sourceIndex;
      this.startNanos = startNanos;
    }
  }

  private final HedgePolicy policy;
  private final List<Source> sources;
  private final int requiredCount;
  private final List<Attempt> runningAttempts = new ArrayList<>();
  private final List<Result> results = new ArrayList<>();
  private final CompletableFuture<List<Result>> outcome = new CompletableFuture<>();
  private int nextSourceIndex;
  private int damagedSourceCount;
  private @Nullable Throwable failure;
  private @Nullable Cancellable timer;

  private HedgedRead(HedgePolicy policy, List<Source> sources, int requiredCount) {
    this.policy = policy;
    this.sources = sources;
    this.requiredCount = requiredCount;
  }

  static CompletableFuture<ByteBuf> readFirst(HedgePolicy policy, List<Source> sources) {
    return readSeveral(policy, sources, 1).thenApply(found -> found.getFirst().data());
  }

  static CompletableFuture<List<Result>> readSeveral(
      HedgePolicy policy, List<Source> sources, int requiredCount) {
    var read = new HedgedRead(policy, sources, requiredCount);
    read.outcome.whenComplete((_, _) -> read.cancelTimer());
    read.startMissingAttempts();
    read.scheduleHedge();
    return read.outcome;
  }

  private void startMissingAttempts() {
    int possibleCount = results.size() + runningAttempts.size() + sources.size() - nextSourceIndex;
    if (!outcome.isDone() && possibleCount < requiredCount) {
      results.forEach(result -> result.data().release());
      outcome.completeExceptionally(
          switch (failure) {
            case null ->
                new StorageException(Reason.SOURCE_DAMAGED, 0, "Too few replicas hold the bytes");
            case StorageException known -> known.withDamagedSourceCount(damagedSourceCount);
            default -> failure;
          });
    }
    // A hedged attempt does not count, so that a failed hedge is replaced.
    while (!outcome.isDone()
        && nextSourceIndex < sources.size()
        && results.size() + runningAttempts.stream().filter(attempt -> !attempt.isHedged).count()
            < requiredCount) {
      startAttempt();
    }
  }

  private void startAttempt() {
    var attempt = new Attempt(nextSourceIndex++, policy.getScheduler().getNanoTime());
    runningAttempts.add(attempt);
    sources
        .get(attempt.sourceIndex)
        .read()
        .get()
        .whenComplete((data, error) -> finishAttempt(attempt, data, error));
  }

  private void finishAttempt(Attempt attempt, ByteBuf data, @Nullable Throwable error) {
    runningAttempts.remove(attempt);
    if (error != null) {
      if (Futures.unwrap(error) instanceof StorageException cause) {
        damagedSourceCount += cause.getDamagedSourceCount();
      }
      // An unreachable source may hold the bytes, so it outweighs those that lack them.
      if (!(failure instanceof StorageException known
          && known.getReason() == Reason.SOURCE_UNREACHABLE)) {
        failure = Futures.unwrap(error);
      }
      startMissingAttempts();
    } else if (outcome.isDone()) {
      data.release();
    } else {
      policy.recordSuccess(attempt.startNanos);
      results.add(new Result(attempt.sourceIndex, data));
      if (results.size() == requiredCount) {
        penalizeHedgedSources();
        outcome.complete(results);
      }
    }
  }

  private void penalizeHedgedSources() {
    for (Attempt attempt : runningAttempts) {
      int nodeId = sources.get(attempt.sourceIndex).nodeId();
      if (attempt.isHedged && nodeId != 0) {
        policy.recordLostHedge(nodeId);
      }
    }
  }

  private void scheduleHedge() {
    if (!outcome.isDone() && nextSourceIndex < sources.size()) {
      timer = policy.getScheduler().schedule(policy.getMinHedgeDelay(), this::hedgeLateAttempts);
    }
  }

  private void hedgeLateAttempts() {
    for (Attempt attempt : List.copyOf(runningAttempts)) {
      if (!attempt.isHedged
          && !outcome.isDone()
          && nextSourceIndex < sources.size()
          && policy.tryStartHedge(sources.get(attempt.sourceIndex).nodeId(), attempt.startNanos)) {
        attempt.isHedged = true;
        startAttempt();
      }
    }
    scheduleHedge();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
