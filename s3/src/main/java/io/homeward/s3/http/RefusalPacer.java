package io.homeward.s3.http;

import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits the overload refusals that one event loop sends per pass. An idle loop makes its passes at
 * once, so only a saturated one delays them. A client sends nothing on a connection that awaits its
 * answer, so its repeated attempts can neither fill the loop nor lengthen the passes. See
 * journal/decisions/refusal-pacing.md.
 */
final class RefusalPacer {
  /** These take about a tenth of the time of the requests that admission starts in one pass. */
  private static final int PASS_QUOTA = 16;

  /** A delay does not slow clients that open ever more connections. */
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * With more delayed refusals in the node, the clients probably have a backlog of their own. Only
   * refusals clear that before it times out, so the quota is suspended.
   */
  private static final int BACKLOG_COUNT = 4096;

  /** After this time, the loop finds out again whether a delay slows its clients. */
  private static final long BACKLOG_CHECK_NANOS = Duration.ofSeconds(5).toNanos();

  /** A backlog that refusals have not cleared in this time gets {@link #LASTING_BACKLOG_QUOTA}. */
  private static final long MAX_UNPACED_NANOS = Duration.ofSeconds(30).toNanos();

  /** Leaves about a quarter of the loop to admitted requests. */
  private static final int LASTING_BACKLOG_QUOTA = 512;

  private record DelayedRefusal(Runnable send, long dueNanos) {}

  private final Scheduler scheduler;
  private final AtomicInteger nodeDelayedCount;
  private final Queue<DelayedRefusal> delayedRefusals = new ArrayDeque<>();

  /** It is reset only once it has reached the quota, so a few refusals cost no timer. */
  private int passRefusalCount;

  private long backlogStartNanos;
  private long backlogEndNanos;

  /** All pacers of a node share {@code nodeDelayedCount}. */
  RefusalPacer(Scheduler scheduler, AtomicInteger nodeDelayedCount) {
    this.scheduler = scheduler;
    this.nodeDelayedCount = nodeDelayedCount;
    backlogEndNanos = scheduler.getNanoTime() - BACKLOG_CHECK_NANOS;
  }

  /** Runs {@code send} now, or in a later pass of the loop. */
  void sendRefusal(Runnable send) {
    long nowNanos = scheduler.getNanoTime();
    if (isWithinQuota(nowNanos)) {
      runInPass(send);
      return;
    }
    delayedRefusals.add(new DelayedRefusal(send, nowNanos + MAX_DELAY_NANOS));
    if (nodeDelayedCount.incrementAndGet() > BACKLOG_COUNT) {
      if (nowNanos - backlogEndNanos >= BACKLOG_CHECK_NANOS) {
        backlogStartNanos = nowNanos;
      }
      backlogEndNanos = nowNanos + BACKLOG_CHECK_NANOS;
    }
  }

  private boolean isWithinQuota(long nowNanos) {
    if (nowNanos - backlogEndNanos >= 0) {
      return passRefusalCount < PASS_QUOTA;
    }
    return nowNanos - backlogStartNanos < MAX_UNPACED_NANOS
        || passRefusalCount < LASTING_BACKLOG_QUOTA;
  }

  private void runInPass(Runnable send) {
    if (++passRefusalCount == PASS_QUOTA) {
      // Unlike a task that a task adds, a timer lets the loop serve its sockets first.
      scheduler.schedule(Duration.ZERO, this::startNextPass);
    }
    send.run();
  }

  private void startNextPass() {
    passRefusalCount = 0;
    long nowNanos = scheduler.getNanoTime();
    while (!delayedRefusals.isEmpty()
        && (isWithinQuota(nowNanos) || nowNanos - delayedRefusals.element().dueNanos() >= 0)) {
      nodeDelayedCount.decrementAndGet();
      runInPass(delayedRefusals.remove().send());
    }
  }
}
