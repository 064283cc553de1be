package io.homeward.storage;

import io.netty.util.internal.PlatformDependent;

/** Sizes buffer limits to the direct memory of this process. */
public final class MemoryLimits {
  private MemoryLimits() {}

  /** Returns {@code 1 / divisor} of the direct memory, and at most {@code maxBytes}. */
  public static long getDirectMemoryShare(int divisor, long maxBytes) {
    return Math.min(maxBytes, PlatformDependent.maxDirectMemory() / divisor);
  }
}
