package io.homeward.rpc.detour;

import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Reports that a path delivers no bytes although a response is due. It observes ordinary calls and
 * sends nothing. Any thread may call it; a race costs at most one needless or late report.
 */
final class SilenceDetector {
  private static final long MARGIN_NANOS = Duration.ofMillis(50).toNanos();
  private static final long REPORT_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** All event loops share the timestamps, so each is written at most once in this time. */
  private static final long RESOLUTION_NANOS = Duration.ofMillis(2).toNanos();

  /** The slots cover two timeouts. */
  private static final int SLOT_COUNT = 16;

  private final Runnable onSilence;
  private final AtomicBoolean isTimerArmed = new AtomicBoolean();

  /** A ring of time slots, each with the time of its last request. */
  private final AtomicLongArray requestNanos = new AtomicLongArray(SLOT_COUNT);

  private volatile long roundTripNanos;
  private volatile long readNanos;
  private volatile long reportedNanos;

  /** {@code onSilence} runs on the scheduler of a request, repeatedly while the silence lasts. */
  SilenceDetector(long roundTripNanos, long nowNanos, Runnable onSilence) {
    this.roundTripNanos = roundTripNanos;
    this.onSilence = onSilence;
    readNanos = nowNanos;
    reportedNanos = nowNanos - REPORT_INTERVAL_NANOS;
    IntStream.range(0, SLOT_COUNT).forEach(i -> requestNanos.set(i, nowNanos - roundTripNanos));
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  void setRoundTripNanos(long nanos) {
    roundTripNanos = nanos;
  }

  /** The timer runs on {@code caller}, so a request wakes no other thread. */
  void recordRequest(Scheduler caller) {
    long nowNanos = caller.getNanoTime();
    int slot = Math.floorMod(nowNanos / (2 * getTimeoutNanos() / SLOT_COUNT), SLOT_COUNT);
    if (nowNanos - requestNanos.get(slot) >= RESOLUTION_NANOS) {
      requestNanos.set(slot, nowNanos);
      if (isTimerArmed.compareAndSet(false, true)) {
        scheduleCheck(caller, getTimeoutNanos());
      }
    }
  }

  void recordRead(long nowNanos) {
    if (nowNanos - readNanos >= RESOLUTION_NANOS) {
      readNanos = nowNanos;
    }
  }

  /** Like {@link #recordRead}, but exact even on a path that is shorter than the resolution. */
  void recordProbeResponse(long nowNanos) {
    readNanos = nowNanos;
  }

  boolean hasReadSince(long nanos) {
    return readNanos - nanos > 0;
  }

  long getTimeoutNanos() {
    return roundTripNanos + MARGIN_NANOS;
  }

  /** Bytes that arrive well within a round trip of a request cannot be its response. */
  private OptionalLong findLongestWaitNanos(long nowNanos) {
    return IntStream.range(0, SLOT_COUNT)
        .mapToLong(requestNanos::get)
        .filter(sentNanos -> !hasReadSince(sentNanos + roundTripNanos * 3 / 4))
        .map(sentNanos -> nowNanos - sentNanos)
        .max();
  }

  private void scheduleCheck(Scheduler scheduler, long delayNanos) {
    scheduler.schedule(Duration.ofNanos(delayNanos), () -> checkSilence(scheduler));
  }

  private void checkSilence(Scheduler scheduler) {
    isTimerArmed.set(false);
    long nowNanos = scheduler.getNanoTime();
    OptionalLong waitNanos = findLongestWaitNanos(nowNanos);
    if (waitNanos.isEmpty() || !isTimerArmed.compareAndSet(false, true)) {
      return;
    }
    long remainingNanos = getTimeoutNanos() - waitNanos.getAsLong();
    scheduleCheck(scheduler, remainingNanos > 0 ? remainingNanos : MARGIN_NANOS);
    // Bytes since the last report have made its probes inconclusive.
    if (remainingNanos <= 0
        && (hasReadSince(reportedNanos) || nowNanos - reportedNanos >= REPORT_INTERVAL_NANOS)) {
      reportedNanos = nowNanos;
      onSilence.run();
    }
  }
}
