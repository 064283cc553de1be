package io.homeward.shard.leader.thread;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The schedulers of a node's shards. While one thread can carry them, those of leaders run on the
 * loop that reads the gateways' datagrams, so that a request wakes no second thread and all leaders
 * share each wake-up. Otherwise each runs on a loop of its own, as do those of followers, whose
 * large batches would delay requests. See journal/decisions/index-threads.md.
 */
public final class ShardThreads {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
  private static final int CALM_SAMPLE_COUNT = 20;

  /** One sample may include a pause of the process. */
  private static final int BUSY_SAMPLE_COUNT = 2;

  /**
   * In cores, of all the loops together. Separate loops need more for the same requests, so one
   * limit serves both directions.
   */
  private static final double MAX_SHARED_LOAD = 0.85;

  private final Scheduler sharedLoop;
  private final List<? extends Scheduler> ownLoops;
  private final List<MovableScheduler> schedulers;
  private final LongSupplier getCpuNanos;
  private long sampleNanos;
  private long sampleCpuNanos;
  private long sampleBusyNanos;
  private boolean isSeparated;
  private long previousLeaderCount;
  private int calmSampleCount;
  private int busySampleCount;

  /** Creates one scheduler for each of {@code ownLoops}. */
  public static ShardThreads create(Scheduler sharedLoop, List<? extends Scheduler> ownLoops) {
    Set<Long> threadIds = ConcurrentHashMap.newKeySet();
    Stream.concat(Stream.of(sharedLoop), ownLoops.stream())
        .forEach(loop -> loop.execute(() -> threadIds.add(Thread.currentThread().threadId())));
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return new ShardThreads(
        sharedLoop, ownLoops, () -> threadIds.stream().mapToLong(threads::getThreadCpuTime).sum());
  }

  /** {@code getCpuNanos} returns the CPU time of all the loops. */
  ShardThreads(Scheduler sharedLoop, List<? extends Scheduler> ownLoops, LongSupplier getCpuNanos) {
    this.sharedLoop = sharedLoop;
    this.ownLoops = ownLoops;
    this.getCpuNanos = getCpuNanos;
    schedulers = ownLoops.stream().map(MovableScheduler::new).toList();
  }

  /** {@code hasLeader} tells on any thread whether one of a scheduler's shards leads. */
  public Cancellable start(Predicate<Scheduler> hasLeader) {
    sampleNanos = sharedLoop.getNanoTime();
    return sharedLoop.scheduleRepeatedly(SAMPLE_INTERVAL, () -> placeSchedulers(hasLeader));
  }

  public List<Scheduler> getSchedulers() {
    return List.copyOf(schedulers);
  }

  private void placeSchedulers(Predicate<Scheduler> hasLeader) {
    boolean isBusy = measureLoad() > MAX_SHARED_LOAD;
    long leaderCount = schedulers.stream().filter(hasLeader).count();
    // A new leader meets the backlog of its election, with code that is not compiled yet.
    boolean hasNewLeader = leaderCount > previousLeaderCount;
    previousLeaderCount = leaderCount;
    isSeparated |= hasNewLeader;
    calmSampleCount = isBusy || hasNewLeader ? 0 : calmSampleCount + 1;
    busySampleCount = isBusy ? busySampleCount + 1 : 0;
    isSeparated =
        isSeparated ? calmSampleCount < CALM_SAMPLE_COUNT : busySampleCount >= BUSY_SAMPLE_COUNT;
    for (int index = 0; index < schedulers.size(); index++) {
      MovableScheduler scheduler = schedulers.get(index);
      scheduler.moveTo(
          !isSeparated && hasLeader.test(scheduler) ? sharedLoop : ownLoops.get(index));
    }
  }

  /** The CPU time omits waits for a disk, and the tasks' time omits the handlers of datagrams. */
  private double measureLoad() {
    long nowNanos = sharedLoop.getNanoTime();
    long cpuNanos = getCpuNanos.getAsLong();
    long busyNanos = schedulers.stream().mapToLong(MovableScheduler::getBusyNanos).sum();
    double load =
        (double) Math.max(cpuNanos - sampleCpuNanos, busyNanos - sampleBusyNanos)
            / (nowNanos - sampleNanos);
    sampleNanos = nowNanos;
    sampleCpuNanos = cpuNanos;
    sampleBusyNanos = busyNanos;
    return load;
  }
}
