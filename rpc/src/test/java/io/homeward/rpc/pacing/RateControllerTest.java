package io.homeward.rpc.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the controller in virtual time against a model of a link with a 100 ms drop-tail queue. */
class RateControllerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long STEP_NANOS = MILLISECOND / 2;

  private record Reply(long dueNanos, RateController.Probe probe, long receivedNanos) {}

  private record Outcome(double utilization, double p99QueueMillis) {}

  private final RateController controller =
      new RateController(RateController.INITIAL_BYTES_PER_SECOND, 0);
  private final PriorityQueue<Reply> replies =
      new PriorityQueue<>(Comparator.comparingLong(Reply::dueNanos));
  private final Random random = new Random(1);
  private double capacityBytesPerSecond = 125e6;
  private long roundTripMillis = 180;
  private double meanNoiseMillis = 0.2;
  private double queuedBytes;
  private long nowNanos;
  private long stallEndNanos;
  private boolean hasStalls;

  @ParameterizedTest
  @CsvSource({"10,180", "100,80", "1000,80", "1000,200", "10000,180"})
  void fillsTheLinkWithAShortQueue(double megabitsPerSecond, long roundTrip) {
    capacityBytesPerSecond = megabitsPerSecond * 125_000;
    roundTripMillis = roundTrip;
    runFor(6);

    assertFullWithShortQueue(runFor(60));
  }

  @ParameterizedTest
  @CsvSource({"0.1", "0.5", "2", "4"})
  void followsAChangeOfCapacity(double factor) {
    runFor(10);
    capacityBytesPerSecond *= factor;
    runFor(3);

    assertThat(runFor(3).utilization()).isGreaterThan(0.85);
    assertFullWithShortQueue(runFor(20));
  }

  @Test
  void recoversWhenThePathBecomesLonger() {
    roundTripMillis = 80;
    runFor(10);
    roundTripMillis = 200;
    runFor(8);

    assertFullWithShortQueue(runFor(20));
  }

  @Test
  void keepsItsRateOnNoisyMachines() {
    meanNoiseMillis = 4;
    hasStalls = true;
    runFor(6);

    assertThat(runFor(60).utilization()).isGreaterThan(0.93);
  }

  @Test
  void returnsQuicklyToItsRateAfterAnOverloadedReceiver() {
    runFor(10);
    meanNoiseMillis = 300;
    runFor(10);
    meanNoiseMillis = 0.2;
    runFor(4);

    assertThat(runFor(3).utilization()).isGreaterThan(0.85);
  }

  private static void assertFullWithShortQueue(Outcome outcome) {
    assertThat(outcome.utilization()).isGreaterThan(0.97);
    assertThat(outcome.p99QueueMillis()).isLessThan(12);
  }

  private Outcome runFor(int seconds) {
    double stepSeconds = STEP_NANOS / 1e9;
    double deliveredBytes = 0;
    List<Double> queueMillis = new ArrayList<>();
    for (long step = 0; step < seconds / stepSeconds; step++, nowNanos += STEP_NANOS) {
      if (nowNanos >= controller.getResumeNanos()) {
        int grantBytes = (int) Math.round(controller.getBytesPerSecond() * stepSeconds);
        controller.recordGrant(grantBytes);
        queuedBytes += grantBytes;
      }
      double sentBytes = Math.min(queuedBytes, capacityBytesPerSecond * stepSeconds);
      deliveredBytes += sentBytes;
      queuedBytes = Math.min(queuedBytes - sentBytes, capacityBytesPerSecond * 0.1);
      queueMillis.add(queuedBytes / capacityBytesPerSecond * 1000);
      if (nowNanos % (10 * MILLISECOND) == 0) {
        sendProbe(queueMillis.getLast());
      }
      while (!replies.isEmpty() && replies.element().dueNanos() <= nowNanos) {
        Reply reply = replies.remove();
        controller.recordProbe(reply.probe(), reply.receivedNanos(), nowNanos);
      }
    }
    queueMillis.sort(null);
    return new Outcome(
        deliveredBytes / (capacityBytesPerSecond * seconds),
        queueMillis.get(queueMillis.size() * 99 / 100));
  }

  private void sendProbe(double queueMillis) {
    double delayMillis =
        roundTripMillis / 2.0 + queueMillis + random.nextExponential() * meanNoiseMillis;
    long receivedNanos = nowNanos + (long) (delayMillis * MILLISECOND);
    if (hasStalls && random.nextDouble() < 0.005) {
      stallEndNanos = receivedNanos + random.nextInt(200) * MILLISECOND;
    }
    receivedNanos = Math.max(receivedNanos, stallEndNanos);
    long clockOffsetNanos = -987_654_321_000L;
    replies.add(
        new Reply(
            receivedNanos + roundTripMillis / 2 * MILLISECOND,
            controller.startProbe(nowNanos),
            receivedNanos + clockOffsetNanos));
  }
}
