package io.homeward.shard.leader.write;

import io.homeward.common.Scheduler;
import io.homeward.protocol.index.Write;
import java.util.Arrays;

/**
 * Bounds the time at which the last write of each target reached the shard, in constant memory. A
 * set of the table evicts its oldest entry, so no absent target is newer than that. A follower
 * records what it applies, so that it knows the recent writes when it becomes the leader.
 */
public final class ArrivalTable {
  /** Takes 1.4 MiB. See journal/decisions/abandoned-writes.md for the rate of inexact bounds. */
  private static final int SET_COUNT = 8192;

  private static final int ENTRIES_PER_SET = 8;
  private static final int SET_LENGTH = 2 * ENTRIES_PER_SET;

  /** A target's latest writes, as far as one session has sent them all. */
  private static final class Run {
    long target;
    long sessionId;
    long highestSequence;

    /** Bounds the arrival of the target's writes before the run. */
    long precedingNanos;
  }

  /** Each entry is a target's hash, followed by its time since {@link #originNanos}. */
  private final long[] entries = new long[SET_COUNT * SET_LENGTH];

  /** One for each set, of the target that was written last. */
  private final Run[] runs = new Run[SET_COUNT];

  private final Scheduler scheduler;
  private final long originNanos;

  /** The table lacks writes up to this time since {@link #originNanos}. */
  private long incompleteNanos;

  public ArrivalTable(Scheduler scheduler) {
    this.scheduler = scheduler;
    originNanos = scheduler.getNanoTime();
    Arrays.setAll(runs, _ -> new Run());
  }

  /** Records a write that another term's leader has logged. */
  public void recordWrite(Write write) {
    var id = new WriteId(write);
    recordArrival(WriteTargets.hashTargets(write), id);
    recordArrival(WriteTargets.hashSharedTargets(write), id);
  }

  /** Records that any target may just have been written, as in a snapshot. */
  public void recordUnknownWrites() {
    incompleteNanos = scheduler.getNanoTime() - originNanos;
  }

  /** Returns a time below every arrival. */
  long getUnknownNanos() {
    return originNanos - 1;
  }

  /**
   * Returns a time by which every earlier write of {@code targets} had arrived, apart from writes
   * that are known to have begun before the write {@code id} was first sent.
   */
  long recordArrival(long[] targets, WriteId id) {
    if (targets.length == 0) {
      return getUnknownNanos();
    }
    long elapsedNanos = scheduler.getNanoTime() - originNanos;
    long latestNanos = incompleteNanos;
    for (long target : targets) {
      int index = findEntry(target);
      latestNanos = Math.max(latestNanos, extendRun(target, id, entries[index + 1]));
      entries[index] = target;
      entries[index + 1] = elapsedNanos;
    }
    return originNanos + latestNanos;
  }

  /**
   * A session numbers its writes as it sends them, so none with a lower sequence began after this
   * one's check. Returns the time before the run if the run has only those, or {@code lastNanos}.
   */
  private long extendRun(long target, WriteId id, long lastNanos) {
    Run run = runs[getSetIndex(target)];
    if (run.target != target || run.sessionId != id.sessionId()) {
      run.target = target;
      run.sessionId = id.sessionId();
      run.precedingNanos = lastNanos;
    } else if (id.sequence() < run.highestSequence) {
      return lastNanos;
    }
    run.highestSequence = id.sequence();
    return run.precedingNanos;
  }

  private static int getSetIndex(long target) {
    return (int) target & (SET_COUNT - 1);
  }

  /** Returns the index of the target's entry, or else of the oldest one in its set. */
  private int findEntry(long target) {
    int startIndex = getSetIndex(target) * SET_LENGTH;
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
