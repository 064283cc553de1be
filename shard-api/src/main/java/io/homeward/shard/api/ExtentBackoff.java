package io.homeward.shard.api;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Keeps extents whose task failed out of the queue for a while, so that they block no other. */
public final class ExtentBackoff {
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int CAPACITY = 16_384;

  private record Delay(long startNanos, long durationNanos) {}

  private final SequencedMap<Long, Delay> delaysByExtentId = new LinkedHashMap<>();

  /** Delays the extent's next attempt: ever longer if it is at fault, and otherwise briefly. */
  public void recordFailure(long extentId, boolean isExtentAtFault, long nowNanos) {
    Delay previous = delaysByExtentId.remove(extentId);
    long durationNanos =
        previous != null && isExtentAtFault
            ? Math.min(MAX_DELAY_NANOS, 2 * previous.durationNanos())
            : MIN_DELAY_NANOS;
    delaysByExtentId.put(extentId, new Delay(nowNanos, durationNanos));
    if (delaysByExtentId.size() > CAPACITY) {
      delaysByExtentId.pollFirstEntry();
    }
  }

  public boolean hasFailed(long extentId) {
    return delaysByExtentId.containsKey(extentId);
  }

  /** Returns the time until the next attempt, which is not positive if there is no need to wait. */
  public long getRemainingNanos(long extentId, long nowNanos) {
    Delay delay = delaysByExtentId.get(extentId);
    return delay == null ? 0 : delay.startNanos() + delay.durationNanos() - nowNanos;
  }
}
