package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.RaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Timers for all groups on three threads that sleep until a task is due. JRaft's own timers tick
 * every millisecond. JRaft finds this class as a service.
 */
@SPI(priority = 1)
public final class SleepingTimerFactory implements RaftTimerFactory {
  /**
   * Bound while a node creates its timers. JRaft alone would look at the leader's silence only once
   * per election timeout, at a random time.
   */
  static final ScopedValue<LongSupplier> NANOS_UNTIL_ELECTION = ScopedValue.newInstance();

  /** A follower whose pre-vote has failed repeats it this often per election timeout. */
  private static final int PRE_VOTES_PER_ELECTION_TIMEOUT = 4;

  private static final Duration POSTPONEMENT = RaftNode.HEARTBEAT_INTERVAL.multipliedBy(3);

  /** A process whose timers are always late must still detect a failed leader. */
  private static final int MAX_POSTPONEMENT_COUNT = 2;

  /** Election tasks wait for the disk, so they do not share a thread with the heartbeats. */
  private static final ScheduledThreadPoolExecutor ELECTIONS = createExecutor("raft-election-", 2);

  private static final ScheduledThreadPoolExecutor HEARTBEATS =
      createExecutor("raft-heartbeat-", 1);

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return new SleepingTimer(
        PRE_VOTES_PER_ELECTION_TIMEOUT, NANOS_UNTIL_ELECTION.orElse(() -> 0), new RunningTasks());
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return createTimer(name);
  }

  @Override
  public Timer getStepDownTimer(boolean shared, String name) {
    return createTimer(name);
  }

  @Override
  public Timer getSnapshotTimer(boolean shared, String name) {
    return createTimer(name);
  }

  @Override
  public Timer createTimer(String name) {
    return new SleepingTimer(1, () -> 0, new RunningTasks());
  }

  @Override
  public Scheduler getRaftScheduler(boolean shared, int workerCount, String name) {
    return createScheduler(workerCount, name);
  }

  @Override
  public Scheduler createScheduler(int workerCount, String name) {
    return new HeartbeatScheduler();
  }

  private static ScheduledThreadPoolExecutor createExecutor(String prefix, int threadCount) {
    var executor =
        new ScheduledThreadPoolExecutor(
            threadCount, Thread.ofPlatform().daemon().name(prefix, 1).factory());
    executor.setRemoveOnCancelPolicy(true);
    return executor;
  }

  /** While {@code getRemainingNanos} is positive, it replaces the delay that JRaft asks for. */
  private record SleepingTimer(
      int delayDivisor, LongSupplier getRemainingNanos, RunningTasks runningTasks)
      implements Timer {
    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      var timeout = new CompletableFuture<Timeout>();
      var future =
          new FutureTask<>(
              () -> runningTasks.runTask(() -> runTimerTask(task, timeout.join())), true);
      timeout.complete(new FutureTimeout(this, task, future));
      long remainingNanos = getRemainingNanos.getAsLong();
      scheduleTask(
          future, remainingNanos > 0 ? remainingNanos : unit.toNanos(delay) / delayDivisor, 0);
      return timeout.join();
    }

    /**
     * A late timer means that this process was paused or starved, and so could neither send nor
     * read heartbeats. Its task is postponed, because it would attribute that silence to the peers.
     */
    private void scheduleTask(FutureTask<?> task, long delayNanos, int postponementCount) {
      // A pause shows only if it covers a wake-up, so no sleep is as long as an election timeout.
      long sleepNanos =
          getRemainingNanos.getAsLong() > 0
              ? Math.min(delayNanos, POSTPONEMENT.toNanos())
              : delayNanos;
      long dueNanos = System.nanoTime() + sleepNanos;
      ELECTIONS.schedule(
          () -> {
            boolean isLate = System.nanoTime() - dueNanos > RaftNode.HEARTBEAT_INTERVAL.toNanos();
            long remainingNanos = getRemainingNanos.getAsLong();
            if (task.isCancelled()) {
              return;
            }
            if (remainingNanos > 0) {
              scheduleTask(task, isLate ? POSTPONEMENT.toNanos() : remainingNanos, 0);
            } else if (isLate && postponementCount < MAX_POSTPONEMENT_COUNT) {
              scheduleTask(task, POSTPONEMENT.toNanos(), postponementCount + 1);
            } else {
              task.run();
            }
          },
          sleepNanos,
          TimeUnit.NANOSECONDS);
    }

    private static void runTimerTask(TimerTask task, Timeout timeout) {
      try {
        task.run(timeout);
      } catch (Exception e) {
        throw new IllegalStateException("A JRaft timer task failed", e);
      }
    }

    /**
     * JRaft calls it when a node shuts down. A blocked task would keep a thread from all groups.
     */
    @Override
    public Set<Timeout> stop() {
      runningTasks.interruptAll();
      return Set.of();
    }
  }

  private record FutureTimeout(Timer timer, TimerTask task, Future<?> future) implements Timeout {
    @Override
    public boolean isExpired() {
      return future.isDone() && !future.isCancelled();
    }

    @Override
    public boolean isCancelled() {
      return future.isCancelled();
    }

    @Override
    public boolean cancel() {
      return future.cancel(false);
    }
  }

  private static final class HeartbeatScheduler implements Scheduler {
    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
      long delayNanos = unit.toNanos(delay);
      long gridNanos = RaftNode.HEARTBEAT_INTERVAL.toNanos();
      if (delayNanos > gridNanos / 2) {
        // Rounded to a grid, the heartbeats of all groups share their wake-ups and packets.
        delayNanos +=
            gridNanos / 2
                - Math.floorMod(System.nanoTime() + delayNanos + gridNanos / 2, gridNanos);
      }
      return HEARTBEATS.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public ScheduledFuture<?> scheduleAtFixedRate(
        Runnable task, long initialDelay, long period, TimeUnit unit) {
      return HEARTBEATS.scheduleAtFixedRate(task, initialDelay, period, unit);
    }

    @Override
    public ScheduledFuture<?> scheduleWithFixedDelay(
        Runnable task, long initialDelay, long delay, TimeUnit unit) {
      return HEARTBEATS.scheduleWithFixedDelay(task, initialDelay, delay, unit);
    }

    @Override
    public void shutdown() {
      // The thread serves every group of the process.
    }
  }
}
