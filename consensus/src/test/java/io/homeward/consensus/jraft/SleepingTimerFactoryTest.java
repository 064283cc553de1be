package io.homeward.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.util.timer.Timer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SleepingTimerFactoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void stoppingATimerInterruptsItsBlockedTask() {
    Timer timer = new SleepingTimerFactory().getElectionTimer(false, "election");
    var started = new CompletableFuture<Void>();
    var interrupted = new CompletableFuture<Void>();
    timer.newTimeout(
        _ -> {
          started.complete(null);
          try {
            new CountDownLatch(1).await();
          } catch (InterruptedException e) {
            interrupted.complete(null);
          }
        },
        0,
        TimeUnit.MILLISECONDS);
    assertThat(started).succeedsWithin(TIMEOUT);

    timer.stop();

    assertThat(interrupted).succeedsWithin(TIMEOUT);
  }
}
