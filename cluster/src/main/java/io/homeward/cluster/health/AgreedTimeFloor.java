package io.homeward.cluster.health;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * A time that has certainly passed: the last one on which every surveyed clock agreed, plus the
 * time for which this node has run since. It outlasts a restart, unlike the readings of those
 * clocks.
 */
final class AgreedTimeFloor {
  private static final Duration SAVE_INTERVAL = Duration.ofMinutes(5);

  private final ClockJump.Store store;

  /** The floor less the monotonic time. A new node has none, and takes its first agreed time. */
  private OptionalLong offsetMillis;

  private long saveDueMillis;

  /** Like {@code nowMillis}, {@code startMillis} is a monotonic time. */
  AgreedTimeFloor(ClockJump.Store store, long startMillis) {
    this.store = store;
    offsetMillis = store.loadTrustedMillis().stream().map(millis -> millis - startMillis).findAny();
    saveDueMillis = startMillis;
  }

  long advanceFloor(long agreedMillis, boolean hasUnreadClock, long nowMillis) {
    if (!hasUnreadClock || offsetMillis.isEmpty()) {
      offsetMillis = OptionalLong.of(agreedMillis - nowMillis);
    }
    long floorMillis = offsetMillis.getAsLong() + nowMillis;
    if (nowMillis >= saveDueMillis) {
      saveDueMillis = nowMillis + SAVE_INTERVAL.toMillis();
      store.saveTrustedMillis(OptionalLong.of(floorMillis));
    }
    return floorMillis;
  }
}
