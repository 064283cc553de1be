package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Futures;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.rpc.Envelope;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Writes of 10 KB to a log that commits 250 of them per second, in virtual time. */
class LargeWriteWindowTest {
  private static final Duration COMMIT_TIME = Duration.ofMillis(4);
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final LargeWriteWindow window = new LargeWriteWindow(scheduler);
  private long idleNanos = scheduler.getNanoTime();
  private int startCount;
  private int commitCount;
  private int refusalCount;
  private int timeoutCount;

  @Test
  void commitsAtItsCapacityAndRefusesTheExcessInTime() {
    offerWrites(15_000, COMMIT_TIME.dividedBy(3));
    assertThat(Duration.ofNanos(idleNanos - scheduler.getNanoTime()))
        .as("the wait of a small write")
        .isLessThan(Duration.ofMillis(500));
    scheduler.runFor(TIMEOUT);

    assertThat(timeoutCount).isZero();
    assertThat(commitCount).isGreaterThan(5000).isEqualTo(startCount);
    assertThat(refusalCount).isEqualTo(15_000 - commitCount);
  }

  @Test
  void refusesNoWriteAfterAStallOfASecond() {
    idleNanos += Duration.ofSeconds(1).toNanos();

    offerWrites(2000, COMMIT_TIME.multipliedBy(2));
    scheduler.runFor(TIMEOUT);

    assertThat(commitCount).isEqualTo(2000);
  }

  @Test
  void passesTheCheckedCopyOfAWriteThroughAFullWindow() {
    var needsCheck = Envelope.of(ShardResponse.newBuilder().setNeedsConnectionCheck(true).build());
    var request = ShardRequest.newBuilder();
    request.getCommandBuilder().getWriteBuilder().getPutObjectBuilder().setKey("k".repeat(10_000));
    ShardRequest first = request.build();
    var _ = window.submitWrite(first, () -> CompletableFuture.completedFuture(needsCheck));
    for (int sequence = 1; sequence < 1000; sequence++) {
      request.getCommandBuilder().getWriteBuilder().setSequence(sequence);
      var _ = window.submitWrite(request.build(), CompletableFuture::new);
    }
    scheduler.runFor(Duration.ofMillis(100));

    var _ = window.submitWrite(first, this::commitWrite);

    assertThat(startCount).isEqualTo(1);
  }

  private void offerWrites(int count, Duration interval) {
    var request = ShardRequest.newBuilder().setTimeoutMillis((int) TIMEOUT.toMillis());
    request.getCommandBuilder().getWriteBuilder().getPutObjectBuilder().setKey("k".repeat(10_000));
    for (int index = 0; index < count; index++) {
      long startNanos = scheduler.getNanoTime();
      window
          .submitWrite(request.build(), this::commitWrite)
          .thenAccept(
              response -> {
                if (scheduler.getNanoTime() - startNanos > TIMEOUT.toNanos()) {
                  timeoutCount++;
                } else if (response.message().getIsOverloaded()) {
                  refusalCount++;
                } else {
                  commitCount++;
                }
              });
      scheduler.runFor(interval);
    }
  }

  private CompletableFuture<Envelope<ShardResponse>> commitWrite() {
    startCount++;
    idleNanos = Math.max(idleNanos, scheduler.getNanoTime()) + COMMIT_TIME.toNanos();
    return Futures.sleep(scheduler, Duration.ofNanos(idleNanos - scheduler.getNanoTime()))
        .thenApply(_ -> Envelope.of(ShardResponse.getDefaultInstance()));
  }
}
