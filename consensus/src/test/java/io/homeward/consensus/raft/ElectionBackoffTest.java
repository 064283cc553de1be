package io.homeward.consensus.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ElectionBackoffTest {
  private final ElectionBackoff backoff = new ElectionBackoff(Duration.ofSeconds(1), 0);

  @Test
  void ignoresIsolatedTimeouts() {
    backoff.recordTimeout(SECONDS.toNanos(1));
    backoff.recordTimeout(SECONDS.toNanos(20));

    assertThat(backoff.getTimeout()).hasSeconds(1);
  }

  @Test
  void growsToItsLimitWhileTimeoutsRepeatAndThenDecays() {
    for (int second = 0; second < 10; second++) {
      backoff.recordTimeout(SECONDS.toNanos(second));
    }
    assertThat(backoff.getTimeout()).hasSeconds(8);

    for (int second = 10; second < 200; second++) {
      backoff.decay(SECONDS.toNanos(second));
    }
    assertThat(backoff.getTimeout()).hasSeconds(1);
  }
}
