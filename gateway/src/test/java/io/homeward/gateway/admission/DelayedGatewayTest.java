package io.homeward.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.homeward.common.Futures;
import io.homeward.common.load.DelayMeter;
import io.homeward.objectapi.RequestKind;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One event loop suffers pauses and network delays that do not depend on its load, in virtual time.
 * An upload waits for a nearby append, which the loop times itself, and then 180 ms for home.
 */
class DelayedGatewayTest {
  private static final int UPLOAD_RATE = 1250;
  private static final Duration ROUND_TRIP = Duration.ofMillis(180);

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final SimulatedScheduler loop = scheduler.createProcess(Duration.ZERO);
  private final Random random = new Random(1);
  private final DelayMeter appendDelay = new DelayMeter();
  private final RequestAdmission admission =
      new RequestAdmission(
          loop, random, new SimpleMeterRegistry(), new NearbyPath(), new SharedWriteLoad());
  private double appendCapacity = 8 * UPLOAD_RATE;
  private double networkDelayMillis = 10;
  private long storageIdleNanos = scheduler.getNanoTime();
  private long lastAnswerNanos = storageIdleNanos;

  @ParameterizedTest
  @ValueSource(ints = {200, 500, 800})
  void refusesNothingBehindAStandingDelay(int delayMillis) {
    var uploads = new Client(RequestKind.WRITE, UPLOAD_RATE);
    var reads = new Client(RequestKind.READ, 100);
    runWithDelay(20, () -> 10);

    uploads.restart(UPLOAD_RATE);
    runWithDelay(60, () -> delayMillis);

    assertThat(uploads.refusedCount + reads.refusedCount).isZero();
    assertThat(uploads.getExcessMillis(99)).isLessThan(2 * delayMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 250, 400})
  void refusesNothingOfABurstOnANetworkWithJitter(int meanDelayMillis) {
    var uploads = new Client(RequestKind.WRITE, UPLOAD_RATE / 3.0);
    runWithDelay(20, () -> 10);

    uploads.restart(UPLOAD_RATE);
    runWithDelay(90, () -> meanDelayMillis * random.nextExponential());

    assertThat(uploads.refusedCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 300, 1000, 2000})
  void refusesNothingWhileItIsPausedHalfOfTheTime(int pauseMillis) {
    var uploads = new Client(RequestKind.WRITE, UPLOAD_RATE);
    runWithDelay(20, () -> 10);

    uploads.restart(UPLOAD_RATE);
    pauseRepeatedly(pauseMillis, 2 * pauseMillis);
    runWithDelay(60, () -> 50 * random.nextExponential());

    assertThat(uploads.refusedCount).isZero();
  }

  @ParameterizedTest(name = "meanDelayMillis={0}, seed={1}")
  @MethodSource("listDelaysAndSeeds")
  void refusesNoNewListingsBesideUploadsWhileItPauses(int meanDelayMillis, long seed) {
    random.setSeed(seed);
    var uploads = new Client(RequestKind.WRITE, 200);
    runWithDelay(15, () -> 5);
    pauseRepeatedly(300, 2000);
    runWithDelay(10, () -> 5);

    var listings = new Client(RequestKind.LISTING, 60);
    for (int second = 0; second < 40; second++) {
      double levelMillis = meanDelayMillis * random.nextExponential();
      runWithDelay(1, () -> 5 + levelMillis * (1 + random.nextExponential()) / 2);
    }

    assertThat(listings.refusedCount + uploads.refusedCount).isZero();
  }

  static Stream<Arguments> listDelaysAndSeeds() {
    return Stream.of(10, 30, 60, 120)
        .flatMap(
            millis -> LongStream.rangeClosed(1, 100).mapToObj(seed -> arguments(millis, seed)));
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 500})
  void refusesOnlyTheExcessOfAnOverloadBehindAStandingDelay(int delayMillis) {
    appendCapacity = 2 * UPLOAD_RATE;
    var uploads = new Client(RequestKind.WRITE, UPLOAD_RATE);
    runWithDelay(20, () -> 10);

    uploads.restart(3 * appendCapacity);
    runWithDelay(60, () -> delayMillis);
    assertThat(uploads.getGoodput()).isGreaterThan(0.8 * appendCapacity);

    uploads.restart(UPLOAD_RATE);
    runWithDelay(5, () -> delayMillis);
    uploads.restart(UPLOAD_RATE);
    runWithDelay(20, () -> delayMillis);
    assertThat(uploads.refusedCount).isZero();
  }

  @Test
  void shortensTheQueueAgainAfterALossOfCapacity() {
    var uploads = new Client(RequestKind.WRITE, 4 * UPLOAD_RATE);
    runWithDelay(20, () -> 10);

    appendCapacity = UPLOAD_RATE;
    uploads.restart(uploads.rate);
    runWithDelay(50, () -> 10);
    assertThat(uploads.getGoodput()).isGreaterThan(0.9 * appendCapacity);

    uploads.restart(uploads.rate);
    runWithDelay(20, () -> 10);
    assertThat(uploads.getExcessMillis(99)).isLessThan(300);
  }

  private void pauseRepeatedly(int pauseMillis, int periodMillis) {
    scheduler.scheduleRepeatedly(
        Duration.ofMillis(periodMillis), () -> loop.pause(Duration.ofMillis(pauseMillis)));
  }

  /** Draws the network's delay every 100 ms. */
  private void runWithDelay(int seconds, DoubleSupplier drawDelayMillis) {
    for (int i = 0; i < 10 * seconds; i++) {
      networkDelayMillis = drawDelayMillis.getAsDouble();
      scheduler.runFor(Duration.ofMillis(100));
    }
  }

  /** Appends share a connection, so their answers arrive in order. */
  private CompletableFuture<Void> sendAppend() {
    long sentNanos = loop.getNanoTime();
    storageIdleNanos = Math.max(storageIdleNanos, sentNanos) + (long) (1e9 / appendCapacity);
    lastAnswerNanos =
        Math.max(lastAnswerNanos, storageIdleNanos + (long) (1e6 * networkDelayMillis));
    return Futures.sleep(loop, Duration.ofNanos(lastAnswerNanos - sentNanos))
        .thenRun(() -> appendDelay.addSample(loop.getNanoTime() - sentNanos, loop.getNanoTime()));
  }

  private final class NearbyPath implements RequestAdmission.PathDelay {
    @Override
    public long getNanos(String homeRegion, RequestKind kind) {
      return getNearbyNanos(homeRegion);
    }

    @Override
    public long getNearbyNanos(String homeRegion) {
      return appendDelay.getNanos(loop.getNanoTime());
    }
  }

  private final class Client {
    final RequestKind kind;
    final List<Long> latencyNanos = new ArrayList<>();
    double rate;
    long startNanos;
    int refusedCount;

    Client(RequestKind kind, double rate) {
      this.kind = kind;
      restart(rate);
      scheduleArrival();
    }

    /** Sets the rate, and forgets the results so far. */
    void restart(double newRate) {
      rate = newRate;
      startNanos = scheduler.getNanoTime();
      latencyNanos.clear();
      refusedCount = 0;
    }

    double getGoodput() {
      return latencyNanos.size() * 1e9 / (scheduler.getNanoTime() - startNanos);
    }

    double getExcessMillis(int percentile) {
      List<Long> sorted = latencyNanos.stream().sorted().toList();
      return (sorted.get((sorted.size() - 1) * percentile / 100) - ROUND_TRIP.toNanos()) / 1e6;
    }

    private void scheduleArrival() {
      scheduler.schedule(
          Duration.ofNanos((long) (1e9 * random.nextExponential() / rate)),
          () -> {
            long sentNanos = scheduler.getNanoTime();
            loop.execute(() -> serveRequest(sentNanos));
            scheduleArrival();
          });
    }

    private void serveRequest(long sentNanos) {
      var _ =
          admission
              .admitRequest("key", "sin", kind)
              .thenCompose(permit -> runRequest().thenRun(permit::release))
              .handle(
                  (_, failure) ->
                      failure == null
                          ? latencyNanos.add(scheduler.getNanoTime() - sentNanos)
                          : ++refusedCount);
    }

    private CompletableFuture<Void> runRequest() {
      return kind == RequestKind.WRITE
          ? sendAppend().thenCompose(_ -> Futures.sleep(loop, ROUND_TRIP))
          : Futures.sleep(loop, ROUND_TRIP);
    }
  }
}
