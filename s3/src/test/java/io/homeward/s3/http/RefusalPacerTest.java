package io.homeward.s3.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/**
 * Clients repeat every refused request at once, in virtual time. Each pass of the loop reads all
 * waiting requests, and then does the admitted work.
 */
class RefusalPacerTest {
  private static final Duration REFUSAL_TIME = Duration.ofNanos(20_000);
  private static final Duration ADMITTED_TIME_PER_PASS = Duration.ofMillis(5);

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final SimulatedScheduler loop = scheduler.createProcess(Duration.ZERO);
  private final AtomicInteger delayedCount = new AtomicInteger();
  private final RefusalPacer pacer = new RefusalPacer(loop, delayedCount);
  private int unreadCount;
  private long refusalCount;
  private long maxDelayNanos;

  @Test
  void leavesMostOfASaturatedLoopToAdmittedRequests() {
    unreadCount = 4000;

    assertThat(measureAdmittedShare()).isGreaterThan(0.8);
    assertThat(Duration.ofNanos(maxDelayNanos)).isLessThan(Duration.ofMillis(600));
  }

  @Test
  void givesTheWholeLoopToABacklogOnlyForThirtySeconds() {
    unreadCount = 7500;

    for (int i = 0; i < 3; i++) {
      assertThat(measureAdmittedShare()).isLessThan(0.1);
    }
    assertThat(measureAdmittedShare()).isBetween(0.25, 0.4);
    assertThat(measureAdmittedShare()).isBetween(0.25, 0.4);
  }

  @Test
  void pacesAgainOnceTheBacklogHasEnded() {
    unreadCount = 7500;
    measureAdmittedShare();
    scheduler.runFor(Duration.ofSeconds(1));
    unreadCount = 4000;
    measureAdmittedShare();

    assertThat(measureAdmittedShare()).isGreaterThan(0.8);
  }

  @Test
  void delaysNothingOnAnIdleLoop() {
    for (int i = 0; i < 3000; i++) {
      refuseRequest();
    }
    scheduler.runFor(Duration.ofMillis(1));

    assertThat(refusalCount).isEqualTo(3000);
    assertThat(delayedCount).hasValue(0);
  }

  /** Runs passes for 10 s, and returns the share of that time that refusals have left. */
  private double measureAdmittedShare() {
    long startNanos = scheduler.getNanoTime();
    long firstRefusalCount = refusalCount;
    while (scheduler.getNanoTime() - startNanos < Duration.ofSeconds(10).toNanos()) {
      int readCount = unreadCount;
      unreadCount = 0;
      for (int i = 0; i < readCount; i++) {
        refuseRequest();
      }
      Duration passTime = ADMITTED_TIME_PER_PASS.plus(REFUSAL_TIME.multipliedBy(readCount));
      loop.pause(passTime);
      scheduler.runFor(passTime.minusNanos(1));
      // The timers that are due run before this task, and those that they add wait for the pause.
      scheduler.schedule(Duration.ofNanos(1), () -> loop.pause(Duration.ofNanos(1)));
      scheduler.runFor(Duration.ofNanos(1));
    }
    double refusalNanos = (double) (refusalCount - firstRefusalCount) * REFUSAL_TIME.toNanos();
    return 1 - refusalNanos / (double) (scheduler.getNanoTime() - startNanos);
  }

  private void refuseRequest() {
    long arrivalNanos = scheduler.getNanoTime();
    pacer.sendRefusal(
        () -> {
          maxDelayNanos = Math.max(maxDelayNanos, scheduler.getNanoTime() - arrivalNanos);
          refusalCount++;
          unreadCount++;
        });
  }
}
