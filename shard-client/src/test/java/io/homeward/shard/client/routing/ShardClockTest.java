package io.homeward.shard.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.index.ShardTime;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShardClockTest {
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** All three clocks run at slightly different rates, and messages take random times. */
  @Test
  void deadlinePassesBeforeGatewayStopsWaiting() {
    var random = new Random(1);
    for (int round = 0; round < 10_000; round++) {
      double oldRate = random.nextDouble(0.96, 1.04);
      double newRate = random.nextDouble(0.96, 1.04);
      long gatewayDeadline = 10_000L + random.nextInt(3500);
      long readAt = random.nextInt(9000);
      var gateway = new ShardClock();
      gateway.addSample(
          createTime(1, readAt * oldRate), 0, (readAt + random.nextInt(500)) * NANOS_PER_MILLI);
      ShardTime deadline =
          gateway.findTimePassedBy(gatewayDeadline * NANOS_PER_MILLI).orElseThrow();
      assertThat((double) deadline.getMillis()).isLessThan(gatewayDeadline * oldRate);

      var follower = new ShardClock();
      long sentAt = readAt - random.nextInt(500);
      follower.addSample(createTime(1, readAt * oldRate), toNanos(sentAt * newRate), 0);
      ShardTime translated =
          follower
              .translateDeadline(
                  deadline, createTime(2, 10_000 * newRate), toNanos(10_000 * newRate))
              .orElseThrow();
      assertThat((double) translated.getMillis()).isLessThan(gatewayDeadline * newRate);
    }
  }

  @Test
  void cannotTranslateUnknownTerm() {
    var clock = new ShardClock();
    clock.addSample(createTime(1, 0), 0, 0);

    assertThat(clock.translateDeadline(createTime(2, 5000), createTime(3, 0), 0)).isEmpty();
  }

  private static long toNanos(double millis) {
    return (long) (millis * NANOS_PER_MILLI);
  }

  private static ShardTime createTime(long term, double millis) {
    return ShardTime.newBuilder().setTerm(term).setMillis((long) millis).build();
  }
}
