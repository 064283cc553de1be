package io.homeward.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.objectapi.RequestKind;
import io.homeward.testkit.KnownBug;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Clients with retries and a connection pool send a spike to one event loop, in virtual time. The
 * CPU costs are those measured in journal/decisions/overload-queues.md, so the loop carries 5,900
 * uploads/s.
 */
class RetryStormTest {
  private static final long UPLOAD_CPU_NANOS = 170_000;

  private static final int MAX_CONNECTION_COUNT = 7500;
  private static final int MAX_RETRY_COUNT = 2;
  private static final int BASE_RATE = 300;
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration UPLOAD_LATENCY = Duration.ofMillis(180);

  private record Attempt(long createdNanos, int retryIndex) {}

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final SimulatedScheduler loop = scheduler.createProcess(Duration.ZERO);
  private final Random random = new Random(1);
  private final RequestAdmission admission =
      new RequestAdmission(
          loop, random, new SimpleMeterRegistry(), (_, _) -> 0, new SharedWriteLoad());
  private final Queue<Attempt> unsentAttempts = new ArrayDeque<>();

  /** The cost of a refusal after the signature check, as with an access log. */
  private long refusalCpuNanos = 45_000;

  /** The part of either cost that precedes admission. */
  private long readCpuNanos = 25_000;

  private boolean isReadScheduled;
  private long busyUntilNanos;
  private int busyConnectionCount;
  private int refusalCount;
  private int timeoutCount;
  private int successCount;

  @Test
  void recoversWithinTenSecondsOfASpikeThatItCanRefuse() {
    checkSpike(8000);
  }

  @Test
  @KnownBug(failureMessage = "refusals over 10 s after the spike")
  void recoversWithinTenSecondsOfASpikeBeyondItsRefusalRate() {
    checkSpike(15_000);
  }

  @Test
  void recoversWithinTenSecondsOfThatSpikeWithRefusalsBeforeTheSignatureCheck() {
    refusalCpuNanos = 24_000;
    readCpuNanos = 13_000;

    checkSpike(15_000);
  }

  private void checkSpike(int uploadRate) {
    offerLoad(BASE_RATE, 5);
    offerLoad(uploadRate, 15);
    offerLoad(BASE_RATE, 10);
    assertThat(refusalCount).as("refusals during the spike").isPositive();

    refusalCount = 0;
    successCount = 0;
    offerLoad(BASE_RATE, 20);

    assertThat(timeoutCount).as("attempts that timed out in the client").isZero();
    assertThat(refusalCount).as("refusals over 10 s after the spike").isZero();
    assertThat(successCount).isGreaterThan(19 * BASE_RATE);
  }

  private void offerLoad(int uploadRate, int seconds) {
    for (int stepIndex = 0; stepIndex < 100 * seconds; stepIndex++) {
      for (int i = 0; i < uploadRate / 100; i++) {
        queueAttempt(0);
      }
      expireAttempts();
      if (!isReadScheduled) {
        isReadScheduled = true;
        loop.execute(this::readAttempts);
      }
      scheduler.runFor(Duration.ofMillis(10));
    }
  }

  private void queueAttempt(int retryIndex) {
    unsentAttempts.add(new Attempt(scheduler.getNanoTime(), retryIndex));
  }

  private void expireAttempts() {
    long oldestNanos = scheduler.getNanoTime() - CLIENT_TIMEOUT.toNanos();
    while (!unsentAttempts.isEmpty() && unsentAttempts.element().createdNanos() < oldestNanos) {
      unsentAttempts.remove();
      timeoutCount++;
    }
  }

  private void readAttempts() {
    isReadScheduled = false;
    int attemptCount = Math.min(unsentAttempts.size(), MAX_CONNECTION_COUNT - busyConnectionCount);
    for (int i = 0; i < attemptCount; i++) {
      serveAttempt(unsentAttempts.remove());
    }
  }

  private void serveAttempt(Attempt attempt) {
    busyConnectionCount++;
    chargeCpu(readCpuNanos);
    admission
        .admitRequest("key", "sin", RequestKind.WRITE)
        .whenComplete(
            (permit, failure) -> {
              if (failure != null) {
                refuseAttempt(attempt);
                return;
              }
              chargeCpu(UPLOAD_CPU_NANOS - readCpuNanos);
              loop.schedule(
                  UPLOAD_LATENCY,
                  () -> {
                    busyConnectionCount--;
                    successCount++;
                    permit.release();
                  });
            });
  }

  private void refuseAttempt(Attempt attempt) {
    chargeCpu(refusalCpuNanos - readCpuNanos);
    busyConnectionCount--;
    refusalCount++;
    if (attempt.retryIndex() < MAX_RETRY_COUNT) {
      scheduler.schedule(
          Duration.ofMillis(random.nextInt(1000 << attempt.retryIndex())),
          () -> queueAttempt(attempt.retryIndex() + 1));
    }
  }

  private void chargeCpu(long nanos) {
    long nowNanos = scheduler.getNanoTime();
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + nanos;
    loop.pause(Duration.ofNanos(busyUntilNanos - nowNanos));
  }
}
