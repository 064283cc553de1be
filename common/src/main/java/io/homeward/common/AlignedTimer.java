package io.homeward.common;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Repeats a task at multiples of its period, so that the periodic tasks of a thread share wake-ups.
 * No interval exceeds the period, and none falls short of it by more than a fiftieth, so timeouts
 * that count periods keep their length. A timer thus takes up to 50 periods to align.
 */
final class AlignedTimer implements Cancellable {
  private static final int MAX_ADVANCE_DIVISOR = 50;

  /** Keeps the processes of one machine from waking together. */
  private static final long PHASE_NANOS =
      ThreadLocalRandom.current().nextLong(Duration.ofMinutes(1).toNanos());

  private final Scheduler scheduler;
  private final long periodNanos;
  private final Runnable task;
  private volatile Cancellable nextRun = () -> {};
  private volatile boolean isCancelled;

  private AlignedTimer(Scheduler scheduler, Duration period, Runnable task) {
    this.scheduler = scheduler;
    periodNanos = period.toNanos();
    this.task = task;
  }

  /** {@code task} must not throw. */
  static Cancellable start(Scheduler scheduler, Duration period, Runnable task) {
    var timer = new AlignedTimer(scheduler, period, task);
    timer.scheduleRun();
    return timer;
  }

  private void scheduleRun() {
    long latenessNanos = Math.floorMod(scheduler.getNanoTime() - PHASE_NANOS, periodNanos);
    long advanceNanos = Math.min(latenessNanos, periodNanos / MAX_ADVANCE_DIVISOR);
    nextRun = scheduler.schedule(Duration.ofNanos(periodNanos - advanceNanos), this::runTask);
  }

  private void runTask() {
    if (!isCancelled) {
      task.run();
    }
    if (!isCancelled) {
      scheduleRun();
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
    nextRun.cancel();
  }
}
