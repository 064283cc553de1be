package io.homeward.common;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A scheduler without a thread. Its tasks run one at a time and in order, on the thread that
 * submits them, so a task costs no wake-up. If another thread is running a task, that one also runs
 * the new task, and the submitter does not wait.
 *
 * <p>A task may thus run within any call of {@link #execute}. It must be short, and must pass
 * results to another scheduler with {@code execute}, since {@code dispatch} could re-enter the
 * caller.
 */
public final class SerialScheduler implements Scheduler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SerialScheduler.class);

  /** Bounds how long one submitter works for the others. */
  private static final int MAX_CONSECUTIVE_TASK_COUNT = 32;

  private final Scheduler timerScheduler;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** Counts the running task too. The thread that raises it from 0 runs the tasks. */
  private final AtomicInteger unfinishedTaskCount = new AtomicInteger();

  private volatile @Nullable Thread runningThread;
  private volatile boolean isClosed;

  /** {@code timerScheduler} supplies the clocks, and runs timers and long series of tasks. */
  public SerialScheduler(Scheduler timerScheduler) {
    this.timerScheduler = timerScheduler;
  }

  @Override
  public long getNanoTime() {
    return timerScheduler.getNanoTime();
  }

  @Override
  public long getEpochMillis() {
    return timerScheduler.getEpochMillis();
  }

  @Override
  public OptionalLong findAgreedEpochMillis() {
    return timerScheduler.findAgreedEpochMillis();
  }

  @Override
  public boolean isWallClockConfirmed() {
    return timerScheduler.isWallClockConfirmed();
  }

  @Override
  public boolean isCurrentThread() {
    return Thread.currentThread().equals(runningThread);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (unfinishedTaskCount.getAndIncrement() == 0) {
      runTasks();
    }
  }

  private void runTasks() {
    for (int count = 0; count < MAX_CONSECUTIVE_TASK_COUNT || isClosed; count++) {
      runTask(tasks.remove());
      if (unfinishedTaskCount.decrementAndGet() == 0) {
        return;
      }
    }
    timerScheduler.execute(this::runTasks);
  }

  private void runTask(Runnable task) {
    if (isClosed) {
      return;
    }
    runningThread = Thread.currentThread();
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      LOG.error("Task failed", e);
    } finally {
      runningThread = null;
    }
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    var timer = new Timer(task);
    return timer.cancelWith(timerScheduler.schedule(delay, timer::expire));
  }

  @Override
  public Cancellable scheduleRepeatedly(Duration period, Runnable task) {
    var timer = new Timer(task);
    return timer.cancelWith(timerScheduler.scheduleRepeatedly(period, timer::expire));
  }

  /** Discards all tasks that have not started, and all later ones. */
  @Override
  public void close() {
    isClosed = true;
  }

  /** A cancellation also stops a task that has expired, but is still queued. */
  private final class Timer {
    private final Runnable task;
    private final AtomicBoolean isCancelled = new AtomicBoolean();

    Timer(Runnable task) {
      this.task = task;
    }

    void expire() {
      execute(
          () -> {
            if (!isCancelled.get()) {
              task.run();
            }
          });
    }

    Cancellable cancelWith(Cancellable scheduled) {
      return () -> {
        isCancelled.set(true);
        scheduled.cancel();
      };
    }
  }
}
