package io.homeward.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.homeward.common.Futures;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.RequestKind;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * The event loop is the bottleneck: each pass takes 10 ms, so it starts 3,200 uploads per second.
 */
class SaturatedLoopTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final SimulatedScheduler loop = scheduler.createProcess(Duration.ZERO);
  private final RequestAdmission admission =
      new RequestAdmission(
          loop, new Random(1), new SimpleMeterRegistry(), (_, _) -> 0, new SharedWriteLoad());
  private final Multiset<Reason> refusals = EnumMultiset.create(Reason.class);
  private int admittedCount;
  private long maxWaitNanos;
  private long maxRefusalWaitNanos;

  @Test
  void refusesAtOnceWhileItCanAndStartsTheRestSoon() {
    offerLoad(20_000, 2);
    offerLoad(20_000, 5);

    assertThat(refusals.elementSet()).containsExactly(Reason.SLOW_DOWN);
    assertThat(admittedCount).isGreaterThan(5 * 3100);
    assertThat(Duration.ofNanos(maxWaitNanos)).isLessThan(Duration.ofMillis(50));
  }

  @Test
  void refusesStormWithoutBacklogAndRecovers() {
    offerLoad(30_000, 3);
    offerLoad(30_000, 5);
    assertThat(refusals.elementSet()).containsExactly(Reason.SLOW_DOWN);
    assertThat(Duration.ofNanos(maxRefusalWaitNanos)).isLessThan(Duration.ofMillis(200));
    assertThat(admittedCount).isGreaterThan(5 * 3100);

    offerLoad(2000, 1);
    offerLoad(2000, 5);
    assertThat(refusals).isEmpty();
  }

  @Test
  void answersEveryRequestWithinFiveSecondsOfSpike() {
    offerLoad(45_000, 15);
    int answeredCount = admittedCount + refusals.size();

    offerLoad(0, 5);
    answeredCount += admittedCount + refusals.size();

    assertThat(45_000 * 15 - answeredCount).as("requests without an answer").isZero();
  }

  @Test
  void boundsWaitOfRefusalsBeyondThePassQuota() {
    offerLoad(200_000, 6);

    assertThat(Duration.ofNanos(maxRefusalWaitNanos)).isLessThan(Duration.ofMillis(2100));
  }

  @Test
  void shedsUnverifiedRequestsOnlyOfAFlowThatRefusesAndNeverUsesItsShare() {
    assertThat(admission.tryShedRequest("key", "sin", RequestKind.WRITE)).isFalse();
    offerLoad(20_000, 3);
    for (int i = 0; i < 200; i++) {
      sendUpload();
    }

    assertThat(admission.isShedding()).isTrue();
    assertThat(admission.tryShedRequest("key", "sin", RequestKind.WRITE)).isTrue();
    assertThat(admission.tryShedRequest("key", "sin", RequestKind.READ)).isFalse();
    assertThat(admission.tryShedRequest("other", "sin", RequestKind.WRITE)).isFalse();

    offerLoad(2000, 3);
    for (int i = 0; i < 10_000; i++) {
      assertThat(admission.tryShedRequest("key", "sin", RequestKind.WRITE)).isFalse();
    }
    offerLoad(2000, 1);
    assertThat(admission.isShedding()).isFalse();
    assertThat(refusals).isEmpty();
  }

  /** Forgets the results so far. */
  private void offerLoad(int rate, int seconds) {
    refusals.clear();
    admittedCount = 0;
    maxWaitNanos = 0;
    maxRefusalWaitNanos = 0;
    for (int passIndex = 0; passIndex < 100 * seconds; passIndex++) {
      for (int i = 0; i < rate / 100; i++) {
        sendUpload();
      }
      // The timers that are due run before this task, and those that they add wait for the next
      // pass.
      scheduler.runFor(Duration.ofMillis(1));
      scheduler.schedule(Duration.ofMillis(9), () -> loop.pause(Duration.ofMillis(10)));
      scheduler.runFor(Duration.ofMillis(9));
    }
  }

  private void sendUpload() {
    long sentNanos = scheduler.getNanoTime();
    admission
        .admitRequest("key", "sin", RequestKind.WRITE)
        .whenComplete(
            (permit, failure) -> {
              if (failure == null) {
                admittedCount++;
                maxWaitNanos = Math.max(maxWaitNanos, scheduler.getNanoTime() - sentNanos);
                scheduler.schedule(Duration.ofMillis(180), permit::release);
              } else {
                maxRefusalWaitNanos =
                    Math.max(maxRefusalWaitNanos, scheduler.getNanoTime() - sentNanos);
                refusals.add(((ObjectStoreException) Futures.unwrap(failure)).getReason());
              }
            });
  }
}
