package io.homeward.rpc.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.homeward.common.Scheduler;
import io.homeward.protocol.rpc.ShareRequest;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class LinkCoordinatorTest {
  private static final long LINK_BYTES_PER_SECOND = 100_000_000;
  private static final Duration INTERVAL = Duration.ofMillis(20);

  private long nowNanos;

  /** The coordinator only reads the clock. */
  private final Scheduler scheduler = Reflection.newProxy(Scheduler.class, (_, _, _) -> nowNanos);

  private final LinkCoordinator coordinator =
      new LinkCoordinator(LINK_BYTES_PER_SECOND, OptionalLong.empty(), scheduler);
  private final long[] grantedRates = new long[2];
  private long sequence;

  @Test
  void withholdsAnIdleSendersShareAfterUnequalQueues() {
    reportQueues(0.04, 0);
    reportQueues(0, 0);

    assertThat(getFractionOfSoleSender()).isLessThan(0.7);
  }

  @Test
  void passesAnIdleSendersShareOnOnceAllHaveMetTheSameQueue() {
    reportQueues(0.04, 0);
    reportQueues(0.04, 0.04);
    reportQueues(0, 0);

    assertThat(getFractionOfSoleSender()).isGreaterThan(0.9);
  }

  @Test
  void limitsCallsOnlyOnALinkThatHasHadAQueue() {
    reportCalls(Duration.ofSeconds(1), 0);
    assertThat(grantedRates[0]).isGreaterThan(100 * LINK_BYTES_PER_SECOND);

    reportCalls(Duration.ofMillis(400), 0.01);
    assertThat(grantedRates[0]).isLessThan(2 * LINK_BYTES_PER_SECOND);
  }

  /** The bytes beyond a full queue wait in so many sockets that no sender notices them. */
  @Test
  void lowersTheRateOfCallsForAsLongAsTheQueueStaysFull() {
    reportCalls(Duration.ofMillis(400), 0);
    reportCalls(Duration.ofSeconds(6), 0.1);

    assertThat(grantedRates[0]).isLessThan(LINK_BYTES_PER_SECOND / 10);
  }

  private void reportCalls(Duration duration, double queueSeconds) {
    for (long round = 0; round < duration.dividedBy(INTERVAL); round++) {
      nowNanos += INTERVAL.toNanos();
      long sentRate = Math.min(grantedRates[0], LINK_BYTES_PER_SECOND);
      ShareRequest request =
          ShareRequest.newBuilder()
              .setSequence(++sequence)
              .setIntervalNanos(INTERVAL.toNanos())
              .setSentBytes(sentRate * INTERVAL.toMillis() / 1000)
              .setCallDemand(LINK_BYTES_PER_SECOND)
              .setQueueSeconds(queueSeconds)
              .build();
      grantedRates[0] = coordinator.assignShare(1, request).getCallBytesPerSecond();
    }
  }

  /** Both senders use their rates for 400 ms. */
  private void reportQueues(double firstSeconds, double secondSeconds) {
    for (int round = 0; round < 20; round++) {
      nowNanos += INTERVAL.toNanos();
      sequence++;
      sendReport(0, LINK_BYTES_PER_SECOND, firstSeconds);
      sendReport(1, LINK_BYTES_PER_SECOND, secondSeconds);
    }
  }

  private double getFractionOfSoleSender() {
    nowNanos += INTERVAL.toNanos();
    sequence++;
    sendReport(0, /* demand= */ 0, 0);
    sendReport(1, LINK_BYTES_PER_SECOND, 0);
    return grantedRates[1] / coordinator.getBytesPerSecond();
  }

  private void sendReport(int senderIndex, long demand, double queueSeconds) {
    ShareRequest request =
        ShareRequest.newBuilder()
            .setSequence(sequence)
            .setIntervalNanos(INTERVAL.toNanos())
            .setSentBytes(grantedRates[senderIndex] * INTERVAL.toMillis() / 1000)
            .setBulkDemand(demand)
            .setQueueSeconds(queueSeconds)
            .build();
    grantedRates[senderIndex] =
        coordinator.assignShare(senderIndex + 1, request).getBulkBytesPerSecond();
  }
}
