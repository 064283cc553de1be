package io.homeward.shard.leader;

import io.homeward.common.Scheduler;
import io.homeward.common.load.LoopDelayProbe;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The longest delay among the event loops that a request may pass. Any thread may call it. */
final class LoopDelays {
  private static final long MAX_AGE_NANOS = Duration.ofMillis(1).toNanos();

  // A probe wakes every loop, so while none is delayed, one serves several requests.
  private static final long NEGLIGIBLE_DELAY_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MIN_NEGLIGIBLE_AGE_NANOS = Duration.ofMillis(10).toNanos();
  private static final long MAX_NEGLIGIBLE_AGE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_SKIPPED_POLL_COUNT = 16;

  private final List<LoopDelayProbe> probes;
  private volatile long polledNanos;
  private volatile long delayNanos;
  private final AtomicInteger skippedPollCount = new AtomicInteger();

  LoopDelays(List<Scheduler> loops) {
    probes = loops.stream().map(loop -> new LoopDelayProbe(loop, _ -> {})).toList();
    polledNanos = loops.getFirst().getNanoTime() - MAX_AGE_NANOS;
  }

  long pollNanos(long nowNanos) {
    if (nowNanos - polledNanos >= MAX_AGE_NANOS && !trySkipPoll(nowNanos)) {
      synchronized (this) {
        if (nowNanos - polledNanos >= MAX_AGE_NANOS) {
          polledNanos = nowNanos;
          skippedPollCount.set(0);
          delayNanos = probes.stream().mapToLong(p -> p.pollNanos(nowNanos)).max().orElse(0);
        }
      }
    }
    return delayNanos;
  }

  private boolean trySkipPoll(long nowNanos) {
    return delayNanos < NEGLIGIBLE_DELAY_NANOS
        && nowNanos - polledNanos < MAX_NEGLIGIBLE_AGE_NANOS
        && (skippedPollCount.incrementAndGet() <= MAX_SKIPPED_POLL_COUNT
            || nowNanos - polledNanos < MIN_NEGLIGIBLE_AGE_NANOS);
  }
}
