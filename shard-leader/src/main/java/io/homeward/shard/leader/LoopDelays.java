package io.homeward.shard.leader;

import io.homeward.common.Scheduler;
import io.homeward.common.load.LoopDelayProbe;
import java.time.Duration;
import java.util.List;

/** The longest delay among the event loops that a request may pass. Any thread may call it. */
final class LoopDelays {
  private static final long MAX_AGE_NANOS = Duration.ofMillis(1).toNanos();

  private final List<LoopDelayProbe> probes;
  private volatile long polledNanos;
  private volatile long delayNanos;

  LoopDelays(List<Scheduler> loops) {
    probes = loops.stream().map(loop -> new LoopDelayProbe(loop, _ -> {})).toList();
    polledNanos = loops.getFirst().getNanoTime() - MAX_AGE_NANOS;
  }

  long pollNanos(long nowNanos) {
    if (nowNanos - polledNanos >= MAX_AGE_NANOS) {
      synchronized (this) {
        if (nowNanos - polledNanos >= MAX_AGE_NANOS) {
          polledNanos = nowNanos;
          delayNanos = probes.stream().mapToLong(p -> p.pollNanos(nowNanos)).max().orElse(0);
        }
      }
    }
    return delayNanos;
  }
}
