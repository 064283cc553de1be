package io.homeward.common.load;

import java.util.ArrayDeque;

/** The lowest of the values recorded lately. */
public final class SlidingMinimum {
  private record Entry(double value, long nanos) {}

  /** Ascending in both time and value. */
  private final ArrayDeque<Entry> candidates = new ArrayDeque<>();

  /** Also drops the values that are older than {@code windowNanos}. */
  public void record(double value, long nowNanos, long windowNanos) {
    while (!candidates.isEmpty() && candidates.getLast().value() >= value) {
      candidates.removeLast();
    }
    candidates.add(new Entry(value, nowNanos));
    while (nowNanos - candidates.getFirst().nanos() > windowNanos) {
      candidates.removeFirst();
    }
  }

  /** At least one value must have been recorded. */
  public double getMinimum() {
    return candidates.getFirst().value();
  }
}
