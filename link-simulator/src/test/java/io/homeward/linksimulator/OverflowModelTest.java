package io.homeward.linksimulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Futures;
import io.homeward.rpc.detour.OverflowBalancer;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One copy whose reads finish in order, over two queues in virtual time. */
class OverflowModelTest {
  private static final Duration DIRECT_ROUND_TRIP = Duration.ofMillis(180);
  private static final double DIRECT_READS_PER_SECOND = 10;
  private static final Duration DURATION = Duration.ofMinutes(2);

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final OverflowBalancer balancer = new OverflowBalancer(scheduler);
  private final ModelPath direct = new ModelPath(DIRECT_ROUND_TRIP, DIRECT_READS_PER_SECOND);
  private CompletableFuture<?> previousRead = CompletableFuture.completedFuture(null);
  private int finishedCount;

  @ParameterizedTest
  @CsvSource({"10, 1.9", "3, 1.15", "0.2, 0.9"})
  void addsTheRateOfTheDetour(double detourReadsPerSecond, double expectedRatio) {
    runCopy(/* windowReadCount= */ 24, new ModelPath(Duration.ofMillis(300), detourReadsPerSecond));

    assertThat(finishedCount / DIRECT_READS_PER_SECOND / DURATION.toSeconds())
        .isGreaterThan(expectedRatio);
  }

  @Test
  void leavesTheDetourUnusedWithoutABacklog() {
    var detour = new ModelPath(Duration.ofMillis(300), DIRECT_READS_PER_SECOND);
    runCopy(/* windowReadCount= */ 3, detour);

    assertThat(finishedCount).isPositive();
    assertThat(detour.readCount).isZero();
  }

  private void runCopy(int windowReadCount, ModelPath detour) {
    for (int index = 0; index < windowReadCount; index++) {
      startRead(detour);
    }
    scheduler.runFor(DURATION);
  }

  private void startRead(ModelPath detour) {
    var result = new CompletableFuture<Void>();
    ModelPath path = balancer.assignCall(result, DIRECT_ROUND_TRIP.toNanos()) ? detour : direct;
    path.read().thenRun(() -> result.complete(null));
    previousRead = CompletableFuture.allOf(previousRead, result);
    previousRead.thenRunAsync(
        () -> {
          finishedCount++;
          startRead(detour);
        },
        scheduler);
  }

  private final class ModelPath {
    private final Duration roundTrip;
    private final long serviceNanos;
    private long idleNanos;
    private int readCount;

    ModelPath(Duration roundTrip, double readsPerSecond) {
      this.roundTrip = roundTrip;
      serviceNanos = (long) (1e9 / readsPerSecond);
    }

    CompletableFuture<?> read() {
      readCount++;
      idleNanos = Math.max(idleNanos, scheduler.getNanoTime()) + serviceNanos;
      return Futures.sleep(scheduler, roundTrip.plusNanos(idleNanos - scheduler.getNanoTime()));
    }
  }
}
