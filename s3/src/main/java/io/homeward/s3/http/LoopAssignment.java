package io.homeward.s3.http;

import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Maps slots to the fewest event loops that carry their load. The data loop, through which every
 * append and commit passes, sheds slots even if the others are full. One thread at a time
 * rebalances, and any thread may look up a slot.
 */
final class LoopAssignment {
  static final int SLOT_COUNT = 64;

  /**
   * A busier loop sheds slots. Wake-ups make up much of a lower load, and grow fewer as it rises,
   * so a loop at this load could still take twice the requests.
   */
  static final double MAX_LOAD = 0.75;

  /** The demand on a loop with this load is unknown, so it sheds half of its slots. */
  private static final double SATURATED_LOAD = 0.95;

  /** A loop takes slots only this far below the limit, so that none moves back and forth. */
  private static final double LOAD_MARGIN = 0.1;

  /** Slots are consolidated only after this many rounds in which none was shed. */
  private static final int MIN_STABLE_ROUND_COUNT = 20;

  private final AtomicIntegerArray loopIndexesBySlot = new AtomicIntegerArray(SLOT_COUNT);
  private final int[] slotCounts;
  private final int dataLoopIndex;
  private int stableRoundCount;

  /** For this many rounds the data loop takes no slots, because it has just shed or taken some. */
  private int closedRoundCount;

  LoopAssignment(int loopCount, int dataLoopIndex) {
    this.dataLoopIndex = dataLoopIndex;
    slotCounts = new int[loopCount];
    slotCounts[0] = SLOT_COUNT;
  }

  int getLoopIndex(int slot) {
    return loopIndexesBySlot.get(slot);
  }

  boolean hasSlots(int loopIndex) {
    return slotCounts[loopIndex] > 0;
  }

  /** Takes each loop's recent share of a core, whatever work has caused it. */
  void rebalance(double[] measuredLoads) {
    double[] loads = measuredLoads.clone();
    double maxLoad = Math.max(MAX_LOAD, Arrays.stream(loads).average().orElse(0) + LOAD_MARGIN);
    stableRoundCount = Math.min(stableRoundCount + 1, MIN_STABLE_ROUND_COUNT);
    closedRoundCount = Math.max(0, closedRoundCount - 1);
    for (int source = 0; source < loads.length; source++) {
      shedSlots(source, measuredLoads[source], loads, maxLoad);
    }
    if (stableRoundCount == MIN_STABLE_ROUND_COUNT) {
      consolidateSlot(loads);
    }
  }

  private void shedSlots(int source, double measuredLoad, double[] loads, double maxLoad) {
    double limit = getLimit(source, maxLoad);
    if (measuredLoad <= limit) {
      return;
    }
    double keptLoad = measuredLoad >= SATURATED_LOAD ? measuredLoad / 2 : limit;
    double slotLoad = measuredLoad / Math.max(1, slotCounts[source]);
    for (double load = measuredLoad; hasSlots(source) && load > keptLoad; load -= slotLoad) {
      int target = findFirstLoopWithRoom(loads, maxLoad);
      if (source == dataLoopIndex) {
        closedRoundCount = MIN_STABLE_ROUND_COUNT;
        target = target < 0 ? findLightestOtherLoop(loads) : target;
      }
      if (target < 0) {
        return;
      }
      if (target == dataLoopIndex) {
        // The slots of a saturated loop are heavier than they seem.
        closedRoundCount = 1;
      }
      moveSlot(source, target);
      loads[target] += slotLoad;
      stableRoundCount = 0;
    }
  }

  private double getLimit(int loopIndex, double maxLoad) {
    return loopIndex == dataLoopIndex ? MAX_LOAD : maxLoad;
  }

  private void consolidateSlot(double[] loads) {
    int source = loads.length - 1;
    while (!hasSlots(source)) {
      source--;
    }
    int target = findFirstLoopWithRoom(loads, MAX_LOAD);
    if (target >= 0 && target < source) {
      moveSlot(source, target);
    }
  }

  private int findFirstLoopWithRoom(double[] loads, double maxLoad) {
    for (int index = 0; index < loads.length; index++) {
      if (loads[index] < getLimit(index, maxLoad) - LOAD_MARGIN
          && (index != dataLoopIndex || closedRoundCount == 0)) {
        return index;
      }
    }
    return -1;
  }

  private int findLightestOtherLoop(double[] loads) {
    return IntStream.range(0, loads.length)
        .filter(index -> index != dataLoopIndex)
        .boxed()
        .min(Comparator.comparingDouble(index -> loads[index]))
        .orElse(-1);
  }

  private void moveSlot(int source, int target) {
    int slot = 0;
    while (loopIndexesBySlot.get(slot) != source) {
      slot++;
    }
    loopIndexesBySlot.set(slot, target);
    slotCounts[source]--;
    slotCounts[target]++;
  }
}
