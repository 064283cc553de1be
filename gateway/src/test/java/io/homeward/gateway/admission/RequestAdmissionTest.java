package io.homeward.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Deadlines;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ten event loops send requests to one first-come, first-served server that is 180 ms away, in
 * virtual time. Arrivals are Poisson, and the server reports its queueing delay with each answer.
 */
class RequestAdmissionTest {
  private static final int CAPACITY = 5000;
  private static final int LOOP_COUNT = 10;
  private static final long ONE_WAY_NANOS = Duration.ofMillis(90).toNanos();

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final Random random = new Random(1);
  private final SharedWriteLoad sharedWriteLoad = new SharedWriteLoad();
  private final List<Loop> loops =
      IntStream.range(0, LOOP_COUNT).mapToObj(_ -> new Loop()).toList();
  private double capacity = CAPACITY;
  private long fixedDelayNanos = Duration.ofMillis(8).toNanos();
  private long serverIdleNanos = scheduler.getNanoTime();

  @Test
  void keepsGoodputAndLatencyAtThreeTimesCapacityAndRecovers() {
    var client = new Client("key", RequestKind.WRITE, 0.6 * CAPACITY);
    runFor(20);
    assertThat(client.refusedCount).isZero();

    client.restart(3 * CAPACITY);
    runFor(3);
    assertThat(client.getExcessMillis(100))
        .as("the longest wait at the onset")
        .isLessThan(Deadlines.INDEX_REQUEST.toMillis() / 2.0);
    client.restart(3 * CAPACITY);
    runFor(30);
    assertThat(client.getGoodput()).isGreaterThan(0.95 * CAPACITY);
    assertThat(client.getExcessMillis(99)).isLessThan(150);

    client.restart(0.6 * CAPACITY);
    runFor(1);
    client.restart(0.6 * CAPACITY);
    runFor(5);
    assertThat(client.refusedCount).isZero();
    assertThat(client.getExcessMillis(99)).isLessThan(15);
  }

  @Test
  void stopsRefusingFewListingsAfterAnOverload() {
    var client = new Client("key", RequestKind.LISTING, 300);
    client.loopCount = 1;
    runFor(20);
    assertThat(client.refusedCount).isPositive();

    client.restart(10);
    runFor(10);
    client.restart(10);
    runFor(60);

    assertThat(client.refusedCount).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"READ", "LISTING"})
  void shieldsUploadsFromStorm(RequestKind kind) {
    var bystander = new Client("bystander", RequestKind.WRITE, 1000);
    runFor(20);
    var storm = new Client("storm", kind, 5.0 * CAPACITY / getCost(kind));
    runFor(5);
    assertThat(bystander.refusedCount).isZero();

    bystander.restart(1000);
    storm.restart(storm.rate);
    runFor(20);
    assertThat(bystander.refusedCount).isZero();
    assertThat(bystander.getExcessMillis(99)).isLessThan(90);
    assertThat(storm.getGoodput() * getCost(kind)).isGreaterThan(0.8 * (CAPACITY - 1000));
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.2, 1.5, 2})
  void shieldsUploadsFromListingsThatAlternateBetweenQueueingAndShedding(double loadFactor) {
    capacity = 4 * CAPACITY;
    var bystander = new Client("bystander", RequestKind.WRITE, 200);
    runFor(20);
    var lister =
        new Client(
            "lister", RequestKind.LISTING, loadFactor * capacity / getCost(RequestKind.LISTING));
    runFor(10);

    bystander.restart(200);
    lister.restart(lister.rate);
    runFor(20);
    assertThat(bystander.getExcessMillis(50)).isLessThan(90);
    assertThat(bystander.getExcessMillis(99)).isLessThan(300);
  }

  @Test
  void shieldsUploadsOnOneLoopFromReadsOnTheOthers() {
    var bystander = new Client("bystander", RequestKind.WRITE, 1000);
    bystander.loopCount = 1;
    runFor(20);
    var storm = new Client("storm", RequestKind.READ, 5.0 * CAPACITY);
    runFor(5);
    assertThat(bystander.refusedCount).isZero();

    bystander.restart(1000);
    runFor(10);
    assertThat(bystander.getExcessMillis(99)).isLessThan(60);
    assertThat(storm.getGoodput()).isGreaterThan(0.8 * (CAPACITY - 1000));
  }

  @Test
  void shieldsUploadsFromListingsOnAFixedNumberOfConnections() {
    var bystander = new Client("bystander", RequestKind.WRITE, 1000);
    runFor(20);
    var lister = new Client("lister", RequestKind.LISTING, 0);
    for (int i = 0; i < 60; i++) {
      lister.sendRepeatedly(loops.getFirst());
    }
    runFor(5);

    bystander.restart(1000);
    lister.restart(0);
    runFor(20);
    assertThat(bystander.refusedCount + lister.refusedCount).isZero();
    assertThat(bystander.getExcessMillis(99)).isLessThan(60);
  }

  @Test
  void refusesNoNewReadsBesideUploadsBetweenBriefStalls() {
    capacity = 4 * CAPACITY;
    var uploader = new Client("uploader", RequestKind.WRITE, 500);
    runFor(20);
    var viewer = new Client("viewer", RequestKind.READ, 5000);
    for (int i = 0; i < 15; i++) {
      runFor(2);
      stallServer(Duration.ofMillis(150));
    }

    assertThat(uploader.refusedCount + viewer.refusedCount).isZero();
  }

  @Test
  void refusesNoNewListingsBesideUploadsOnHostWithJitter() {
    capacity = 20 * CAPACITY;
    new Client("key", RequestKind.WRITE, 200).loopCount = 1;
    runFor(20);
    var lister = new Client("key", RequestKind.LISTING, 60);
    lister.loopCount = 1;
    for (int i = 0; i < 400; i++) {
      if (i % 20 == 0) {
        stallServer(Duration.ofMillis(300));
      }
      fixedDelayNanos = (long) (20e6 * random.nextExponential());
      scheduler.runFor(Duration.ofMillis(100));
    }

    assertThat(lister.refusedCount).as("refused listings").isZero();
  }

  @Test
  void stopsRefusingNewListingsBesideUploadsAfterStall() {
    capacity = 20 * CAPACITY;
    var uploader = new Client("key", RequestKind.WRITE, 2000);
    runFor(30);
    var lister = new Client("key", RequestKind.LISTING, 370);
    runFor(1);
    stallServer(Duration.ofSeconds(3));
    for (int i = 0; i < 400; i++) {
      if (i == 100) {
        lister.restart(lister.rate);
      }
      fixedDelayNanos = Duration.ofMillis(random.nextInt(20) == 0 ? 60 : 8).toNanos();
      scheduler.runFor(Duration.ofMillis(100));
    }

    assertThat(uploader.refusedCount + lister.refusedCount).isZero();
  }

  @Test
  void dividesCapacityEquallyAmongAccessKeysThatExceedTheirShare() {
    var modest = new Client("modest", RequestKind.WRITE, 500);
    var heavy = new Client("heavy", RequestKind.WRITE, CAPACITY);
    runFor(10);
    var heavier = new Client("heavier", RequestKind.WRITE, 4 * CAPACITY);
    runFor(15);
    heavy.restart(heavy.rate);
    heavier.restart(heavier.rate);
    runFor(10);

    assertThat(modest.refusedCount).isZero();
    assertThat(heavy.getGoodput() / heavier.getGoodput()).isBetween(0.8, 1.25);
  }

  @Test
  void boundsDelayWhenHundredsOfKeysShareTheOverload() {
    List<Client> clients =
        IntStream.range(0, 300)
            .mapToObj(i -> new Client("key" + i, RequestKind.WRITE, 50))
            .toList();
    runFor(15);
    clients.forEach(client -> client.restart(50));
    runFor(10);

    assertThat(clients.stream().mapToDouble(Client::getGoodput).sum())
        .isGreaterThan(0.85 * CAPACITY);
    assertThat(clients)
        .allSatisfy(client -> assertThat(client.getExcessMillis(99)).isLessThan(600));
  }

  @Test
  void refusesNoSteadyReadsBesideUploadsOnSlowDisks() {
    fixedDelayNanos = Duration.ofMillis(40).toNanos();
    var uploader = new Client("uploader", RequestKind.WRITE, 500);
    runFor(10);
    var viewer = new Client("viewer", RequestKind.READ, 3000);
    runFor(30);

    assertThat(uploader.refusedCount + viewer.refusedCount).isZero();
  }

  @Test
  void refusesNothingAtHighLoadThatIsSlowButSustainable() {
    fixedDelayNanos = Duration.ofMillis(130).toNanos();
    var client = new Client("key", RequestKind.WRITE, 0.9 * CAPACITY);
    runFor(30);

    assertThat(client.refusedCount).isZero();
  }

  @Test
  void refusesNothingAfterStallAsLongAsElection() {
    var client = new Client("key", RequestKind.WRITE, 0.5 * CAPACITY);
    runFor(30);
    serverIdleNanos = scheduler.getNanoTime() + Duration.ofMillis(800).toNanos();
    runFor(10);

    assertThat(client.refusedCount).isZero();
  }

  @Test
  void refusesNothingAfterStepWhileTheServerWarmsUp() {
    var client = new Client("key", RequestKind.WRITE, 0.16 * CAPACITY);
    runFor(20);
    client.restart(0.6 * CAPACITY);
    capacity = 0.4 * CAPACITY;
    runFor(3);
    capacity = CAPACITY;
    runFor(10);

    assertThat(client.refusedCount).isZero();
  }

  @Test
  void refusesNoListingsThatGrowWithTheUploads() {
    var uploader = new Client("key", RequestKind.WRITE, 800);
    var lister = new Client("key", RequestKind.LISTING, 100);
    capacity = 10 * CAPACITY;
    runFor(30);
    uploader.restart(3000);
    lister.restart(375);
    fixedDelayNanos = Duration.ofMillis(40).toNanos();
    runFor(30);

    assertThat(uploader.refusedCount + lister.refusedCount).isZero();
  }

  @Test
  void refusesNothingBelowCapacityBetweenRandomStalls() {
    var client = new Client("key", RequestKind.WRITE, 0.5 * CAPACITY);
    for (int i = 0; i < 30; i++) {
      runFor(1 + random.nextInt(4));
      stallServer(Duration.ofMillis(random.nextInt(1000)));
    }

    assertThat(client.refusedCount).isZero();
  }

  @Test
  void keepsGoodputBetweenStallsInOverload() {
    var client = new Client("key", RequestKind.WRITE, 0.5 * CAPACITY);
    runFor(20);
    client.restart(3 * CAPACITY);
    for (int i = 0; i < 30; i++) {
      runFor(1);
      stallServer(Duration.ofMillis(200));
    }

    assertThat(client.getGoodput()).isGreaterThan(0.9 * 0.8 * CAPACITY);
  }

  @Test
  void keepsGoodputInOverloadWhileTheDelayFluctuates() {
    var client = new Client("key", RequestKind.WRITE, 0.5 * CAPACITY);
    runFor(20);
    client.restart(3 * CAPACITY);
    for (int i = 0; i < 300; i++) {
      fixedDelayNanos = (long) (150e6 * random.nextExponential());
      scheduler.runFor(Duration.ofMillis(100));
    }

    assertThat(client.getGoodput()).isGreaterThan(0.9 * CAPACITY);
  }

  @Test
  void refusesWaitingRequestsOnceHomeIsSilent() {
    capacity = 400;
    var client = new Client("key", RequestKind.LISTING, 0);
    Loop loop = loops.getFirst();
    for (int i = 0; i < 30; i++) {
      client.sendRepeatedly(loop);
    }
    runFor(10);
    assertThat(client.refusedCount).isZero();

    loop.isHomeSilent = true;
    runFor(2);

    assertThat(client.refusedCount).isPositive();
  }

  @Test
  void startsOtherFlowsAndTimersBeforeTheBacklogOfOneFlow() {
    RequestAdmission admission = loops.getFirst().admission;
    var backlog =
        IntStream.range(0, 1000)
            .mapToObj(_ -> admission.admitRequest("storm", "sin", RequestKind.READ))
            .toList();
    var startedCount =
        sleep(0).thenApply(_ -> backlog.stream().filter(CompletableFuture::isDone).count());

    assertThat(admission.admitRequest("bystander", "sin", RequestKind.WRITE)).isCompleted();
    assertThat(scheduler.await(startedCount)).isLessThan(100);
    scheduler.runFor(Duration.ofMillis(1));
    assertThat(backlog).allSatisfy(permit -> assertThat(permit).isCompleted());
  }

  @ParameterizedTest
  @EnumSource
  void refusesNothingOnSlowMachineAtLowRate(RequestKind kind) {
    fixedDelayNanos = Duration.ofSeconds(2).toNanos();
    var client = new Client("key", kind, 400.0 / getCost(kind));
    runFor(30);

    assertThat(client.refusedCount).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void refusesNothingToClientWithFixedNumberOfConnections(RequestKind kind) {
    capacity = 400;
    var client = new Client("key", kind, 0);
    for (int i = 0; i < 64; i++) {
      client.sendRepeatedly(loops.getFirst());
    }
    runFor(60);

    assertThat(client.refusedCount).isZero();
    assertThat(client.getGoodput() * getCost(kind)).isGreaterThan(0.8 * capacity);
  }

  private void stallServer(Duration duration) {
    serverIdleNanos =
        Math.max(serverIdleNanos, scheduler.getNanoTime() + ONE_WAY_NANOS) + duration.toNanos();
  }

  private void runFor(int seconds) {
    scheduler.runFor(Duration.ofSeconds(seconds));
  }

  private static int getCost(RequestKind kind) {
    return kind == RequestKind.LISTING ? 50 : kind == RequestKind.BULK_WRITE ? 16 : 1;
  }

  private CompletableFuture<Void> sleep(long nanos) {
    return Futures.sleep(scheduler, Duration.ofNanos(nanos));
  }

  private final class Loop implements RequestAdmission.PathDelay {
    final DelayMeter reportedDelay = new DelayMeter();
    final RequestAdmission admission =
        new RequestAdmission(scheduler, random, new SimpleMeterRegistry(), this, sharedWriteLoad);
    boolean isHomeSilent;

    @Override
    public long getNanos(String homeRegion, RequestKind kind) {
      return reportedDelay.getNanos(scheduler.getNanoTime());
    }

    @Override
    public boolean isSilent(String homeRegion) {
      return isHomeSilent;
    }

    CompletableFuture<Void> callServer(RequestKind kind) {
      long arrivalNanos = scheduler.getNanoTime() + ONE_WAY_NANOS;
      serverIdleNanos =
          Math.max(serverIdleNanos, arrivalNanos) + (long) (1e9 * getCost(kind) / capacity);
      long delayNanos = serverIdleNanos - arrivalNanos + fixedDelayNanos;
      return sleep(2 * ONE_WAY_NANOS + delayNanos)
          .thenRun(() -> reportedDelay.addSample(delayNanos, scheduler.getNanoTime()));
    }
  }

  private final class Client {
    final String accessKeyId;
    final RequestKind kind;
    final List<Long> latencyNanos = new ArrayList<>();
    double rate;
    long startNanos;
    int refusedCount;
    int loopCount = LOOP_COUNT;

    Client(String accessKeyId, RequestKind kind, double rate) {
      this.accessKeyId = accessKeyId;
      this.kind = kind;
      restart(rate);
      if (rate > 0) {
        scheduleArrival();
      }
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
      return (sorted.get((sorted.size() - 1) * percentile / 100) - 2 * ONE_WAY_NANOS) / 1e6;
    }

    void sendRepeatedly(Loop loop) {
      send(loop).thenCompose(_ -> sleep(1_000_000)).thenRun(() -> sendRepeatedly(loop));
    }

    private void scheduleArrival() {
      sleep((long) (1e9 * random.nextExponential() / rate))
          .thenRun(
              () -> {
                send(loops.get(random.nextInt(loopCount)));
                scheduleArrival();
              });
    }

    private CompletableFuture<?> send(Loop loop) {
      long sentNanos = scheduler.getNanoTime();
      return loop.admission
          .admitRequest(accessKeyId, "sin", kind)
          .thenCompose(permit -> loop.callServer(kind).thenRun(permit::release))
          .handle(
              (_, failure) ->
                  failure == null
                      ? latencyNanos.add(scheduler.getNanoTime() - sentNanos)
                      : ++refusedCount);
    }
  }
}
