package io.homeward.s3.http;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Maps slots to the fewest event loops that carry their load. One thread at a time rebalances, and
 * any thread may look up a slot.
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
  private int stableRoundCount;

  LoopAssignment(int loopCount) {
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
    for (int source = 0; source < loads.length; source++) {
      double remainingLoad = measuredLoads[source];
      double slotLoad = remainingLoad / Math.max(1, slotCounts[source]);
      double keptLoad =
          remainingLoad >= SATURATED_LOAD && remainingLoad > maxLoad ? remainingLoad / 2 : maxLoad;
      while (hasSlots(source) && remainingLoad > keptLoad) {
        int target = findFirstLoopBelow(loads, maxLoad - LOAD_MARGIN);
        if (target < 0) {
          break;
        }
        moveSlot(source, target);
        remainingLoad -= slotLoad;
        loads[target] += slotLoad;
        stableRoundCount = 0;
      }
    }
    if (stableRoundCount == MIN_STABLE_ROUND_COUNT) {
      consolidateSlot(loads);
    }
  }

  private void consolidateSlot(double[] loads) {
    int source = loads.length - 1;
    while (!hasSlots(source)) {
      source--;
    }
    int target = findFirstLoopBelow(loads, MAX_LOAD - LOAD_MARGIN);
    if (target >= 0 && target < source) {
      moveSlot(source, target);
    }
  }

  private static int findFirstLoopBelow(double[] loads, double limit) {
    for (int index = 0; index < loads.length; index++) {
      if (loads[index] < limit) {
        return index;
      }
    }
    return -1;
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
