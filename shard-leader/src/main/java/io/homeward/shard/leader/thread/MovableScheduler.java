package io.homeward.shard.leader.thread;

import io.homeward.common.Cancellable;
import io.homeward.common.MemoryExhaustion;
import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A scheduler that runs on one event loop at a time, and can move to another between two tasks.
 * Whatever runs on its current loop owns its state, so a socket's handler there needs no hand-over.
 * Any thread may call it.
 */
final class MovableScheduler implements Scheduler {
  /** Between two runs the loop finishes the requests that it has begun. */
  static final int MAX_TASKS_PER_RUN = 256;

  /** Each task of a replay can take many milliseconds, and late timers count as a stall. */
  private static final long MAX_RUN_NANOS = Duration.ofMillis(2).toNanos();

  /** Netty runs no timer and reads no socket for up to 1 s while its task queue refills. */
  private static final int MAX_CONSECUTIVE_RUN_COUNT = 8;

  private static final Logger LOG = LoggerFactory.getLogger(MovableScheduler.class);

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();

  /** Only a run on this loop changes it, as its last step. */
  private volatile Scheduler loop;

  private volatile Scheduler targetLoop;
  private volatile long busyNanos;
  private int consecutiveRunCount;

  MovableScheduler(Scheduler loop) {
    this.loop = loop;
    targetLoop = loop;
  }

  /** Moves after the tasks that are queued. */
  void moveTo(Scheduler target) {
    if (!targetLoop.equals(target)) {
      targetLoop = target;
      execute(() -> {});
    }
  }

  /** Returns the time that its tasks have taken, including their waits for a disk. */
  long getBusyNanos() {
    return busyNanos;
  }

  @Override
  public long getNanoTime() {
    return loop.getNanoTime();
  }

  @Override
  public long getEpochMillis() {
    return loop.getEpochMillis();
  }

  @Override
  public OptionalLong findAgreedEpochMillis() {
    return loop.findAgreedEpochMillis();
  }

  @Override
  public boolean isWallClockConfirmed() {
    return loop.isWallClockConfirmed();
  }

  @Override
  public boolean isCurrentThread() {
    return loop.isCurrentThread();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (taskCount.getAndIncrement() == 0) {
      loop.execute(this::runTasks);
    }
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    var isCancelled = new AtomicBoolean();
    Cancellable timer =
        loop.schedule(
            delay,
            () ->
                dispatch(
                    () -> {
                      if (!isCancelled.get()) {
                        task.run();
                      }
                    }));
    return () -> {
      isCancelled.set(true);
      timer.cancel();
    };
  }

  @Override
  public Cancellable scheduleRepeatedly(Duration period, Runnable task) {
    var repetition = new Repetition(period, task);
    repetition.scheduleNext();
    return repetition;
  }

  private void runTasks() {
    int maxRunCount = Math.min(taskCount.get(), MAX_TASKS_PER_RUN);
    long startNanos = getNanoTime();
    int runCount = 0;
    long runNanos = 0;
    for (; runCount < maxRunCount && runNanos < MAX_RUN_NANOS; runCount++) {
      runLogged(tasks.remove());
      runNanos = getNanoTime() - startNanos;
    }
    long totalNanos = busyNanos + runNanos;
    busyNanos = totalNanos;
    boolean shouldYield =
        runCount == MAX_TASKS_PER_RUN
            || runNanos >= MAX_RUN_NANOS
            || ++consecutiveRunCount == MAX_CONSECUTIVE_RUN_COUNT;
    if (shouldYield || taskCount.get() == runCount) {
      consecutiveRunCount = 0;
    }
    Scheduler nextLoop = targetLoop;
    loop = nextLoop;
    if (taskCount.addAndGet(-runCount) == 0) {
      return;
    }
    if (shouldYield) {
      nextLoop.schedule(Duration.ZERO, this::runTasks);
    } else {
      nextLoop.execute(this::runTasks);
    }
  }

  private static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      MemoryExhaustion.inspectFailure(e);
      LOG.error("A task of a shard failed", e);
    }
  }

  private final class Repetition implements Cancellable {
    private final Duration period;
    private final Runnable task;
    private volatile Cancellable timer = () -> {};
    private volatile boolean isCancelled;

    Repetition(Duration period, Runnable task) {
      this.period = period;
      this.task = task;
    }

    void scheduleNext() {
      timer =
          schedule(
              period,
              () -> {
                if (!isCancelled) {
                  runLogged(task);
                  scheduleNext();
                }
              });
    }

    @Override
    public void cancel() {
      isCancelled = true;
      timer.cancel();
    }
  }
}
