package io.homeward.cluster.health;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** The mean delays of one resource in its last few windows that had a sample. */
final class DelayHistory {
  /** One pause, however long, ends within one window, and may disturb the next. */
  private static final int SUSTAINED_WINDOW_COUNT = 3;

  /** The peak is that of more windows, so that a brief calm on busy peers marks no node as slow. */
  private static final int WINDOW_COUNT = 2 * SUSTAINED_WINDOW_COUNT;

  private static final Duration MAX_AGE = Duration.ofSeconds(15);

  private record Window(long delayNanos, long endNanos) {}

  private final Deque<Window> windows = new ArrayDeque<>();

  void addWindow(long delayNanos, long nowNanos) {
    windows.add(new Window(delayNanos, nowNanos));
    if (windows.size() > WINDOW_COUNT) {
      windows.remove();
    }
  }

  void removeExpiredWindows(long nowNanos) {
    windows.removeIf(window -> nowNanos - window.endNanos() > MAX_AGE.toNanos());
  }

  boolean isEmpty() {
    return windows.isEmpty();
  }

  /**
   * Returns the delay that each of the latest windows has reached, or 0 while there are too few.
   */
  long getSustainedNanos() {
    return windows.size() < SUSTAINED_WINDOW_COUNT
        ? 0
        : windows.reversed().stream()
            .limit(SUSTAINED_WINDOW_COUNT)
            .mapToLong(Window::delayNanos)
            .min()
            .orElseThrow();
  }

  long getPeakNanos() {
    return windows.stream().mapToLong(Window::delayNanos).max().orElse(0);
  }
}
