package io.homeward.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG;

import com.alipay.sofa.jraft.util.timer.Timer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SleepingTimerFactoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void leavesTimeForAHeartbeatAfterAPauseOfTheTimerThreads() throws InterruptedException {
    var factory = new SleepingTimerFactory();
    var paused = new CountDownLatch(2);
    var resumed = new CountDownLatch(1);
    for (int threadIndex = 0; threadIndex < 2; threadIndex++) {
      factory
          .createTimer("pause")
          .newTimeout(
              _ -> {
                paused.countDown();
                resumed.await();
              },
              0,
              TimeUnit.MILLISECONDS);
    }
    paused.await();
    var electionNanos = scheduleClockReading(factory.getElectionTimer(false, "election"));
    var stepDownNanos = scheduleClockReading(factory.getStepDownTimer(false, "step-down"));
    Thread.sleep(Duration.ofMillis(500));

    long heartbeatNanos = System.nanoTime() + RaftNode.HEARTBEAT_INTERVAL.toNanos();
    resumed.countDown();

    assertThat(electionNanos).succeedsWithin(TIMEOUT, LONG).isGreaterThan(heartbeatNanos);
    assertThat(stepDownNanos).succeedsWithin(TIMEOUT, LONG).isGreaterThan(heartbeatNanos);
  }

  private static CompletableFuture<Long> scheduleClockReading(Timer timer) {
    var nanos = new CompletableFuture<Long>();
    timer.newTimeout(_ -> nanos.complete(System.nanoTime()), 0, TimeUnit.MILLISECONDS);
    return nanos;
  }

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
