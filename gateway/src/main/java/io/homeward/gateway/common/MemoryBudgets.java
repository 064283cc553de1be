package io.homeward.gateway.common;

import io.homeward.common.DirectMemoryLimit;
import io.homeward.gateway.read.SharedFragmentList;

/**
 * The limits of memory and disk space that all event loops of one gateway node share. Thread-safe.
 */
public record MemoryBudgets(
    BufferBudget uploadBuffers,
    SharedFragmentList.Registry fragmentLists,
    SpaceReservations space) {
  public MemoryBudgets(BufferBudget uploadBuffers, FragmentListBudget fragmentListBudget) {
    this(
        uploadBuffers,
        new SharedFragmentList.Registry(fragmentListBudget),
        new SpaceReservations());
  }

  /** Limits the budgets to shares of this process's heap and direct memory. */
  public static MemoryBudgets create(GatewaySettings settings) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new MemoryBudgets(
        new BufferBudget(
            Math.min(DirectMemoryLimit.UPLOAD_BODIES.getBytes(), settings.maxBufferedBytes())),
        new FragmentListBudget(heapBytes / 8));
  }
}
