package io.homeward.shard.leader.write;

import io.homeward.common.Scheduler;
import io.homeward.protocol.index.Write;

/**
 * Bounds the time at which the last write of each target reached the shard, in constant memory. A
 * set of the table evicts its oldest entry, so no absent target is newer than that. A follower
 * records what it applies, so that it knows the recent writes when it becomes the leader.
 */
public final class ArrivalTable {
  /** Takes 1 MiB. See journal/decisions/abandoned-writes.md for the rate of inexact bounds. */
  private static final int SET_COUNT = 8192;

  private static final int ENTRIES_PER_SET = 8;
  private static final int SET_LENGTH = 2 * ENTRIES_PER_SET;

  /** Each entry is a target's hash, followed by its time since {@link #originNanos}. */
  private final long[] entries = new long[SET_COUNT * SET_LENGTH];

  private final Scheduler scheduler;
  private final long originNanos;

  /** The table lacks writes up to this time since {@link #originNanos}. */
  private long incompleteNanos;

  public ArrivalTable(Scheduler scheduler) {
    this.scheduler = scheduler;
    originNanos = scheduler.getNanoTime();
  }

  /** Records a write that another term's leader has logged. */
  public void recordWrite(Write write) {
    recordArrival(WriteTargets.hashTargets(write));
  }

  /** Records that any target may just have been written, as in a snapshot. */
  public void recordUnknownWrites() {
    incompleteNanos = scheduler.getNanoTime() - originNanos;
  }

  /** Returns a time below every result of {@link #recordArrival}. */
  long getUnknownNanos() {
    return originNanos - 1;
  }

  /** Returns a time by which every earlier write of {@code targets} had arrived. */
  long recordArrival(long[] targets) {
    long elapsedNanos = scheduler.getNanoTime() - originNanos;
    long latestNanos = incompleteNanos;
    for (long target : targets) {
      int index = findEntry(target);
      latestNanos = Math.max(latestNanos, entries[index + 1]);
      entries[index] = target;
      entries[index + 1] = elapsedNanos;
    }
    return originNanos + latestNanos;
  }

  /** Returns the index of the target's entry, or else of the oldest one in its set. */
  private int findEntry(long target) {
    int startIndex = ((int) target & (SET_COUNT - 1)) * SET_LENGTH;
    int oldestIndex = startIndex;
    for (int index = startIndex; index < startIndex + SET_LENGTH; index += 2) {
      if (entries[index] == target) {
        return index;
      }
      if (entries[index + 1] < entries[oldestIndex + 1]) {
        oldestIndex = index;
      }
    }
    return oldestIndex;
  }
}
