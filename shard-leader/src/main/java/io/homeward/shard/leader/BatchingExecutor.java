package io.homeward.shard.leader;

import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs tasks on a scheduler, in order. While they are frequent the scheduler polls for them once a
 * millisecond, because a wake-up costs as much CPU as a write. Any thread may call it.
 */
final class BatchingExecutor implements Executor {
  static final long INTERVAL_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * Log entries are proposed on whole milliseconds, and a poll just before them delays no write.
   */
  private static final long LEAD_NANOS = INTERVAL_NANOS / 20;

  private static final int MIN_TASKS_PER_POLL = 3;

  /** Between two runs the scheduler finishes the writes that it has begun. */
  static final int MAX_TASKS_PER_RUN = 256;

  private final Scheduler scheduler;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();
  private final AtomicBoolean isRunScheduled = new AtomicBoolean();

  // Only the scheduler uses the remaining fields.
  private long intervalEndNanos;
  private int intervalTaskCount;

  BatchingExecutor(Scheduler scheduler) {
    this.scheduler = scheduler;
    intervalEndNanos = scheduler.getNanoTime();
  }

  /** {@code task} must not throw. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    taskCount.incrementAndGet();
    requestRun();
  }

  private void requestRun() {
    if (isRunScheduled.compareAndSet(false, true)) {
      scheduler.execute(this::runTasks);
    }
  }

  private void runTasks() {
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos - intervalEndNanos >= 0) {
      intervalEndNanos =
          nowNanos + INTERVAL_NANOS - Math.floorMod(nowNanos + LEAD_NANOS, INTERVAL_NANOS);
      intervalTaskCount = 0;
    }
    int runCount = Math.min(taskCount.get(), MAX_TASKS_PER_RUN);
    for (int index = 0; index < runCount; index++) {
      tasks.remove().run();
    }
    taskCount.addAndGet(-runCount);
    intervalTaskCount += runCount;
    if (intervalTaskCount >= MIN_TASKS_PER_POLL) {
      // Even a backlog takes a timer: Netty runs no timer for up to 1 s while its task queue
      // refills.
      long delayNanos =
          runCount == MAX_TASKS_PER_RUN
              ? 0
              : Math.max(0, intervalEndNanos - scheduler.getNanoTime());
      scheduler.schedule(Duration.ofNanos(delayNanos), this::runTasks);
      return;
    }
    isRunScheduled.set(false);
    if (taskCount.get() > 0) {
      requestRun();
    }
  }
}
