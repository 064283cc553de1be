package io.homeward.s3.http;

import io.homeward.common.EventLoopScheduler;
import io.homeward.common.load.LoopDelayProbe;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;

/**
 * Chooses the event loop of requests. A loop batches its appends and index calls, and a wake-up
 * costs about as much as a request, so a few busy loops are cheaper than many idle ones. Any thread
 * may call it. See journal/decisions/nearby-batching.md.
 */
public final class LoopBalancer {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** A loop that waits for a core uses little CPU time, and shows its overload by this delay. */
  private static final long MAX_LOOP_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  private static final double DELAYED_LOOP_LOAD = 0.9;

  private static final class Loop {
    final ConnectionGroup group;
    final LoopDelayProbe delayProbe;
    volatile long threadId;
    long cpuNanos;

    Loop(ConnectionGroup group, EventLoopScheduler scheduler) {
      this.group = group;
      delayProbe = new LoopDelayProbe(scheduler, _ -> {});
    }
  }

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final List<Loop> loops = new ArrayList<>();
  private final LoopAssignment assignment;

  /** Its indexes start at the second loop, so that reads reach the loop of the replicas last. */
  private final LoopAssignment readAssignment;

  private final AtomicInteger nextSlot = new AtomicInteger();
  private final ReentrantLock sampleLock = new ReentrantLock();
  private volatile long sampledNanos = System.nanoTime();

  public LoopBalancer(List<ConnectionGroup> groups) {
    assignment = new LoopAssignment(groups.size(), /* dataLoopIndex= */ 0);
    readAssignment = new LoopAssignment(groups.size(), /* dataLoopIndex= */ groups.size() - 1);
    for (ConnectionGroup group : groups) {
      var loop = new Loop(group, group.getScheduler());
      group.getScheduler().execute(() -> loop.threadId = Thread.currentThread().threadId());
      loops.add(loop);
    }
  }

  int allocateSlot() {
    return Math.floorMod(nextSlot.getAndIncrement(), LoopAssignment.SLOT_COUNT);
  }

  /** Returns the loop of a small upload. */
  ConnectionGroup selectGroup(int slot) {
    rebalanceIfDue();
    return loops.get(assignment.getLoopIndex(slot)).group;
  }

  /** Returns the loop of a read that is expected to be small. */
  ConnectionGroup selectReadGroup(int slot) {
    rebalanceIfDue();
    return loops.get((readAssignment.getLoopIndex(slot) + 1) % loops.size()).group;
  }

  /** Requests drive the sampling, so an idle gateway stays asleep. */
  private void rebalanceIfDue() {
    if (loops.size() > 1 && isSampleDue() && sampleLock.tryLock()) {
      try {
        if (isSampleDue()) {
          double[] loads = sampleLoads();
          assignment.rebalance(loads);
          double[] readLoads = new double[loads.length];
          Arrays.setAll(readLoads, index -> loads[(index + 1) % loads.length]);
          readAssignment.rebalance(readLoads);
        }
      } finally {
        sampleLock.unlock();
      }
    }
  }

  /**
   * Returns the first loop with the fewest large uploads, except the loop on which small uploads
   * gather. A fast client occupies a whole core with its digests.
   */
  ConnectionGroup selectLargeUploadGroup() {
    return Collections.min(
            loops.subList(loops.size() > 1 ? 1 : 0, loops.size()),
            Comparator.comparingInt(loop -> loop.group.getLargeUploadLoad()))
        .group;
  }

  /** Returns a loop without small uploads if there is one, and otherwise any. */
  ConnectionGroup selectSpareGroup(int slot) {
    int[] spareIndexes =
        IntStream.range(0, loops.size()).filter(index -> !assignment.hasSlots(index)).toArray();
    return loops.get(
            spareIndexes.length == 0
                ? slot % loops.size()
                : spareIndexes[slot % spareIndexes.length])
        .group;
  }

  private boolean isSampleDue() {
    return System.nanoTime() - sampledNanos >= SAMPLE_INTERVAL_NANOS;
  }

  private double[] sampleLoads() {
    long nowNanos = System.nanoTime();
    double[] loads = new double[loops.size()];
    for (int index = 0; index < loads.length; index++) {
      Loop loop = loops.get(index);
      long cpuNanos = loop.threadId == 0 ? 0 : threads.getThreadCpuTime(loop.threadId);
      loads[index] = (double) (cpuNanos - loop.cpuNanos) / (nowNanos - sampledNanos);
      loop.cpuNanos = cpuNanos;
      if ((assignment.hasSlots(index) || loop.group.hasGatheredReads())
          && loop.delayProbe.pollNanos(nowNanos) > MAX_LOOP_DELAY_NANOS) {
        loads[index] = Math.max(loads[index], DELAYED_LOOP_LOAD);
      }
    }
    sampledNanos = nowNanos;
    return loads;
  }
}
