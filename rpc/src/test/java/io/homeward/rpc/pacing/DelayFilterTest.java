package io.homeward.rpc.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DelayFilterTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long CLOCK_OFFSET_MILLIS = -987_654;

  private final DelayFilter filter = new DelayFilter();

  @Test
  void showsNoQueueWhileAStalledReceiverCatchesUp() {
    recordProbes(0, 1000, 90);
    for (long sentMillis = 1000; sentMillis < 1500; sentMillis += 10) {
      recordProbes(sentMillis, sentMillis + 1, 1590 - sentMillis);
      assertThat(getQueueSeconds()).isZero();
    }
  }

  @Test
  void recognizesAFullQueueAfterAnOutage() {
    recordProbes(0, 1000, 90);
    recordProbes(60_000, 61_000, 190);

    assertThat(getQueueSeconds()).isBetween(0.099, 0.1);
  }

  @Test
  void takesALastingDelayForThePath() {
    recordProbes(0, 1000, 90);
    recordProbes(1000, 5100, 120);

    assertThat(getQueueSeconds()).isZero();
  }

  private void recordProbes(long startMillis, long endMillis, long delayMillis) {
    for (long millis = startMillis; millis < endMillis; millis += 10) {
      long receivedMillis = millis + delayMillis + CLOCK_OFFSET_MILLIS;
      filter.recordProbe(millis * MILLISECOND, receivedMillis * MILLISECOND, 4000 * MILLISECOND);
    }
  }

  private double getQueueSeconds() {
    return filter.findQueue().orElseThrow().queueSeconds();
  }
}
