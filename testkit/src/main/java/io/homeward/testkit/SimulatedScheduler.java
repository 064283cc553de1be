package io.homeward.testkit;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A scheduler in virtual time, driven by the test's thread. Tasks run in order of due time, then of
 * submission. An exception in a task reaches the test.
 */
public final class SimulatedScheduler implements Scheduler {
  private static final long START_EPOCH_MILLIS = 1_800_000_000_000L;
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);

  private final Timeline timeline;
  private final Duration clockOffset;
  private long pausedUntilNanos;
  private boolean isStopped;

  public SimulatedScheduler() {
    this(new Timeline(), Duration.ZERO);
  }

  private SimulatedScheduler(Timeline timeline, Duration clockOffset) {
    this.timeline = timeline;
    this.clockOffset = clockOffset;
  }

  /**
   * Returns the scheduler of one simulated process, on the same timeline. Both of its clocks are
   * ahead by {@code clockOffset}, and it can be paused or stopped by itself.
   */
  public SimulatedScheduler createProcess(Duration clockOffset) {
    return new SimulatedScheduler(timeline, clockOffset);
  }

  /** Discards all present and future tasks of this scheduler, as a crash does. */
  public void stop() {
    isStopped = true;
  }

  /** Postpones this scheduler's tasks for {@code duration}, as SIGSTOP does. */
  public void pause(Duration duration) {
    pausedUntilNanos = timeline.nowNanos + duration.toNanos();
  }

  /** Runs the timeline's next task. Returns false if there is none. */
  public boolean runNextTask() {
    Task task = timeline.getNextQueue().poll();
    if (task == null) {
      return false;
    }
    timeline.nowNanos = Math.max(timeline.nowNanos, task.dueNanos);
    Runnable action = task.action;
    if (action == null || task.owner.isStopped) {
      return true;
    }
    if (task.owner.pausedUntilNanos > timeline.nowNanos) {
      timeline.add(task, task.owner.pausedUntilNanos);
    } else {
      action.run();
    }
    return true;
  }

  /** Runs every task that is due within {@code duration}, and advances the clock by as much. */
  public void runFor(Duration duration) {
    long endNanos = timeline.nowNanos + duration.toNanos();
    while (hasTaskDueBy(endNanos)) {
      runNextTask();
    }
    timeline.nowNanos = endNanos;
  }

  /** Runs tasks until {@code condition} holds. Fails if it does not within {@code timeout}. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    long endNanos = timeline.nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (!hasTaskDueBy(endNanos)) {
        throw new AssertionError("Condition did not hold within timeout=" + timeout);
      }
      runNextTask();
    }
  }

  /** Runs tasks until {@code future} ends, and returns or throws as its {@code join} does. */
  public <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone, DEFAULT_TIMEOUT);
    return future.join();
  }

  private boolean hasTaskDueBy(long nanos) {
    Task next = timeline.getNextQueue().peek();
    return next != null && next.dueNanos <= nanos;
  }

  @Override
  public long getNanoTime() {
    return timeline.nowNanos + clockOffset.toNanos();
  }

  @Override
  public long getEpochMillis() {
    return START_EPOCH_MILLIS + getNanoTime() / 1_000_000;
  }

  @Override
  public OptionalLong findAgreedEpochMillis() {
    return timeline.doClocksAgree ? OptionalLong.of(getEpochMillis()) : OptionalLong.empty();
  }

  /** Applies to all processes of the timeline. */
  public void setClocksAgree(boolean doClocksAgree) {
    timeline.doClocksAgree = doClocksAgree;
  }

  @Override
  public boolean isCurrentThread() {
    return true;
  }

  @Override
  public void execute(Runnable action) {
    schedule(Duration.ZERO, action);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable action) {
    var task = new Task(this);
    task.action = action;
    timeline.add(task, timeline.nowNanos + Math.max(0, delay.toNanos()));
    return task;
  }

  @Override
  public Cancellable scheduleRepeatedly(Duration period, Runnable action) {
    var task = new Task(this);
    task.action =
        () -> {
          timeline.add(task, timeline.nowNanos + period.toNanos());
          action.run();
        };
    timeline.add(task, timeline.nowNanos + period.toNanos());
    return task;
  }

  private static final class Timeline {
    boolean doClocksAgree = true;

    /** Most delayed tasks are cancelled timeouts. */
    private static final int MIN_PURGE_SIZE = 8192;

    final Queue<Task> immediateTasks = new ArrayDeque<>();
    final Queue<Task> delayedTasks = new PriorityQueue<>();
    int purgeSize = MIN_PURGE_SIZE;
    long nowNanos;
    long nextSequence;

    void add(Task task, long dueNanos) {
      task.dueNanos = dueNanos;
      task.sequence = nextSequence++;
      (dueNanos == nowNanos ? immediateTasks : delayedTasks).add(task);
      if (delayedTasks.size() >= purgeSize) {
        delayedTasks.removeIf(delayed -> delayed.action == null);
        purgeSize = Math.max(MIN_PURGE_SIZE, 2 * delayedTasks.size());
      }
    }

    Queue<Task> getNextQueue() {
      Task immediate = immediateTasks.peek();
      Task delayed = delayedTasks.peek();
      return immediate == null || (delayed != null && delayed.compareTo(immediate) < 0)
          ? delayedTasks
          : immediateTasks;
    }
  }

  private static final class Task implements Cancellable, Comparable<Task> {
    final SimulatedScheduler owner;
    @Nullable Runnable action;
    long dueNanos;
    long sequence;

    Task(SimulatedScheduler owner) {
      this.owner = owner;
    }

    @Override
    public int compareTo(Task other) {
      return dueNanos == other.dueNanos
          ? Long.compare(sequence, other.sequence)
          : Long.compare(dueNanos, other.dueNanos);
    }

    @Override
    public void cancel() {
      action = null;
    }
  }
}
