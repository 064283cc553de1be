package io.homeward.common.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** It is in this module because the scheduler's module depends on that of the window. */
class SharedWindowTest {
  private static final long TRANSFER_BYTES = 60_000;
  private static final Duration ROUND_TRIP = Duration.ofMillis(200);

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final SharedWindow window =
      new SharedWindow(
          new SharedWindow.Limits(128 << 10, 1 << 20, 64 << 20, Duration.ofSeconds(1)));
  private long linkIdleNanos = scheduler.getNanoTime();

  @ParameterizedTest
  @CsvSource({"1, 250000", "400, 250000", "1, 50000000", "400, 50000000"})
  void fillsALinkWithAShortQueueAndServesEveryOwner(int ownerCount, long bytesPerSecond) {
    long[] transferCounts = new long[ownerCount];
    for (int owner = 0; owner < ownerCount; owner++) {
      for (int index = 0; index < 2000 / ownerCount; index++) {
        repeatTransfer(owner, bytesPerSecond, transferCounts);
      }
    }

    scheduler.runFor(Duration.ofSeconds(100));

    assertThat(Arrays.stream(transferCounts).sum() * TRANSFER_BYTES)
        .isGreaterThan(95 * bytesPerSecond);
    assertThat(transferCounts).doesNotContain(0);
    assertThat(Duration.ofNanos(linkIdleNanos - scheduler.getNanoTime()))
        .isLessThan(Duration.ofSeconds(2));
  }

  private void repeatTransfer(int owner, long bytesPerSecond, long[] transferCounts) {
    window
        .acquirePermit(owner, TRANSFER_BYTES, scheduler)
        .thenAccept(
            permit -> {
              linkIdleNanos =
                  Math.max(linkIdleNanos, scheduler.getNanoTime())
                      + TRANSFER_BYTES * 1_000_000_000 / bytesPerSecond;
              scheduler.schedule(
                  ROUND_TRIP.plusNanos(linkIdleNanos - scheduler.getNanoTime()),
                  () -> {
                    transferCounts[owner]++;
                    permit.releaseAfterSuccess(TRANSFER_BYTES);
                    repeatTransfer(owner, bytesPerSecond, transferCounts);
                  });
            });
  }
}
