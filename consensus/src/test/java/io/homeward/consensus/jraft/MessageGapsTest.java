package io.homeward.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class MessageGapsTest {
  private final MessageGaps gaps = new MessageGaps();
  private Duration baseTimeout = Duration.ofMillis(500);
  private long nowNanos;

  @Test
  void ignoresHeartbeatsFailuresAndOneLongGap() {
    receiveAfterMillis(0, 100, 150, 100, 600, 100, 4000, 100, 450, 100, 700);

    assertThat(gaps.getMinTimeout(nowNanos)).isZero();
  }

  @Test
  void growsWithRepeatedLongGapsUpToItsLimit() {
    receiveAfterMillis(0, 300, 100, 400);
    assertThat(gaps.getMinTimeout(nowNanos)).hasSeconds(1);

    receiveAfterMillis(900, 950, 3000, 3000);
    assertThat(gaps.getMinTimeout(nowNanos)).hasSeconds(4);
  }

  @Test
  void ignoresTheRoundTripsBetweenRegions() {
    baseTimeout = Duration.ofMillis(1500);

    receiveAfterMillis(0, 400, 500, 400, 500);

    assertThat(gaps.getMinTimeout(nowNanos)).isZero();
  }

  @Test
  void forgetsGapsAfterItsWindow() {
    receiveAfterMillis(0, 400, 400);

    assertThat(gaps.getMinTimeout(nowNanos + MessageGaps.WINDOW.toNanos())).isZero();
  }

  private void receiveAfterMillis(int... gapsMillis) {
    for (int gapMillis : gapsMillis) {
      long timeoutNanos = Math.max(baseTimeout.toNanos(), gaps.getMinTimeout(nowNanos).toNanos());
      nowNanos += Duration.ofMillis(gapMillis).toNanos();
      gaps.recordMessage(nowNanos, baseTimeout.toNanos(), timeoutNanos);
    }
  }
}
