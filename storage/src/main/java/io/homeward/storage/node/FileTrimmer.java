package io.homeward.storage.node;

import io.homeward.common.Scheduler;
import io.homeward.storage.disk.Disk.FileWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Frees the blocks of files in short steps, with pauses between them. A device that discards freed
 * blocks serves no sync meanwhile, and discarding a byte can take longer than writing it. Where
 * freeing is fast, so are the pauses. See journal/decisions/disk-stalls.md.
 */
final class FileTrimmer {
  static final long STEP_BYTES = 2 << 20;

  /** The pauses shrink to nothing as the oldest file's wait approaches this. */
  static final Duration MAX_WAIT = Duration.ofSeconds(20);

  /** A pause lasts up to this many times as long as the step before it. */
  private static final int PAUSE_FACTOR = 7;

  /** The truncation of one file. */
  final class Trim {
    private final FileWriter file;
    private final long targetSize;
    private final long queuedNanos = scheduler.getNanoTime();
    private final CompletableFuture<Long> result = new CompletableFuture<>();
    private long size;
    private boolean isStepRunning;
    private boolean isStopped;

    private Trim(FileWriter file, long size, long targetSize) {
      this.file = file;
      this.size = size;
      this.targetSize = targetSize;
    }

    /** Returns the file's size once no step runs or follows. A failed step ends the truncation. */
    CompletableFuture<Long> getResult() {
      return result;
    }

    void stop() {
      isStopped = true;
      if (!isStepRunning) {
        trims.remove(this);
        result.complete(size);
      }
    }
  }

  private final Scheduler scheduler;
  private final BooleanSupplier isUrgent;
  private final Deque<Trim> trims = new ArrayDeque<>();

  /** Whether a step or a pause is running. */
  private boolean isBusy;

  /** While {@code isUrgent} holds, each file takes one step, and no pause follows. */
  FileTrimmer(Scheduler scheduler, BooleanSupplier isUrgent) {
    this.scheduler = scheduler;
    this.isUrgent = isUrgent;
  }

  /** No other operation may use {@code file} until the result completes. */
  Trim trimFile(FileWriter file, long size, long targetSize) {
    var trim = new Trim(file, size, targetSize);
    trims.add(trim);
    if (!isBusy) {
      runStep();
    }
    return trim;
  }

  private void runStep() {
    Trim trim = trims.peek();
    isBusy = trim != null;
    if (trim == null) {
      return;
    }
    long startNanos = scheduler.getNanoTime();
    long remainingNanos =
        isUrgent.getAsBoolean()
            ? 0
            : Math.max(0, MAX_WAIT.toNanos() - (startNanos - trim.queuedNanos));
    long newSize = Math.max(trim.targetSize, remainingNanos > 0 ? trim.size - STEP_BYTES : 0);
    trim.isStepRunning = true;
    trim.file
        .truncate(newSize)
        .whenComplete(
            (_, failure) -> {
              trim.isStepRunning = false;
              if (failure == null) {
                trim.size = newSize;
              }
              if (failure != null || trim.isStopped || newSize == trim.targetSize) {
                trim.stop();
              }
              double factor = (double) PAUSE_FACTOR * remainingNanos / MAX_WAIT.toNanos();
              long pauseNanos = (long) (factor * (scheduler.getNanoTime() - startNanos));
              scheduler.schedule(
                  Duration.ofNanos(Math.min(pauseNanos, remainingNanos / PAUSE_FACTOR)),
                  this::runStep);
            });
  }
}
