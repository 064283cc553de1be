package io.homeward.linksimulator;

import static java.util.stream.Collectors.averagingDouble;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.linksimulator.ModelCluster.Score;
import io.homeward.linksimulator.ModelCluster.Stalls;
import io.homeward.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the production pacers in virtual time, so the bounds hold on any machine. */
class PacerModelTest {
  private static final long SEED = 7;
  private static final int SEED_COUNT = 5;
  private static final int SENDER_COUNT = 5;

  @ParameterizedTest
  @EnumSource(
      names = {
        "STEADY",
        "ONE_SENDER",
        "RATE_100_MBPS_80_MS",
        "RATE_10_GBPS_200_MS",
        "SHALLOW_BUFFER",
        "DEEP_BUFFER",
        "RANDOM_LOSS",
        "TOKEN_BUCKET",
        "ONE_SLOW_MACHINE",
        "SHARES",
        "WANDERING_DELAY"
      })
  void fillsTheLinkWithAShortQueue(PacerScenario scenario) {
    assertFull(scenario.run(SEED).steady(), 0.97, 8);
  }

  @ParameterizedTest
  @CsvSource({
    "RATE_10_MBPS,0.97,12",
    "SHARES_10_GBPS,0.97,12",
    "CHANGING_SENDERS,0.95,14",
    "CHANGING_SENDERS_10_GBPS,0.97,14",
    "CHANGING_SHARES,0.95,30",
    "CHANGING_SHARES_10_GBPS,0.95,25",
    "JITTER,0.97,12",
    "DELAY_SPIKES,0.93,8",
    "PAUSES,0.95,16"
  })
  void fillsAnUnsteadyLink(PacerScenario scenario, double minUtilization, double maxQueueMillis) {
    assertFull(scenario.run(SEED).steady(), minUtilization, maxQueueMillis);
  }

  @ParameterizedTest
  @EnumSource(names = {"SATURATED_CPUS", "SATURATED_CPUS_SHARES_10_GBPS"})
  void keepsMostOfTheLinkOnSaturatedCpus(PacerScenario scenario) {
    assertThat(scenario.run(SEED).steady().utilization()).isGreaterThan(0.8);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.5, 2, 4})
  void followsAChangeOfCapacity(double factor) {
    ModelCluster cluster = startSteadyCluster();
    cluster.link.bytesPerSecond *= factor;
    cluster.runFor(3);

    assertThat(cluster.runFor(3).utilization()).isGreaterThan(0.85);
    assertFull(cluster.runFor(20), 0.97, 8);
  }

  @ParameterizedTest
  @CsvSource({"AVERAGED_SHARES,0.95,12", "CHANGING_AVERAGED_SHARES_10_GBPS,0.95,16"})
  void fillsALinkWhoseSharesFollowLate(
      PacerScenario scenario, double minUtilization, double maxQueueMillis) {
    assertFull(scenario.run(SEED).steady(), minUtilization, maxQueueMillis);
  }

  @ParameterizedTest
  @EnumSource(names = {"SHARES_10_GBPS", "JITTER", "SATURATED_CPUS_SHARES_10_GBPS"})
  void fillsAnUnknownLinkWithinFiveSeconds(PacerScenario scenario) {
    ModelCluster cluster = scenario.start(SEED);
    cluster.runFor(5);

    assertThat(cluster.runFor(2).utilization()).isGreaterThan(0.85);
  }

  @Test
  void reachesAFixedRateOnBusyCpus() {
    var cluster = new ModelCluster(SENDER_COUNT, SEED, OptionalLong.of(900_000_000));
    cluster.threadStalls = new Stalls(8, 0.4);
    cluster.startBacklog().runFor(5);

    assertThat(cluster.runFor(20).utilization()).isBetween(0.87, 0.91);
  }

  @Test
  void recoversWhenThePathBecomesLonger() {
    ModelCluster cluster = PacerScenario.PATH_LONGER.start(SEED);
    cluster.runFor(10);
    cluster.link.roundTripSeconds = 0.2;
    cluster.runFor(8);

    assertFull(cluster.runFor(20), 0.97, 12);
  }

  @Test
  void keepsItsRateWhileTheReceiversAreOverloaded() {
    ModelCluster cluster = startSteadyCluster();
    IntStream.rangeClosed(1, ModelCluster.RECEIVER_COUNT)
        .forEach(i -> cluster.getNode(SENDER_COUNT + i).stallRepeatedly(new Stalls(300, 0.9)));

    assertThat(cluster.runFor(20).utilization()).isGreaterThan(0.9);
  }

  @Test
  void returnsQuicklyToItsRateAfterSevereJitter() {
    ModelCluster cluster = startSteadyCluster();
    cluster.jitterMillis = 300;
    cluster.runFor(10);
    cluster.jitterMillis = 0.1;
    cluster.runFor(4);

    assertThat(cluster.runFor(3).utilization()).isGreaterThan(0.85);
  }

  @Test
  void continuesWhenTheCoordinatorPausesOrStops() {
    ModelCluster cluster = startSteadyCluster();
    ModelNode coordinator = cluster.getNode(cluster.getFirstCoordinatorId());
    coordinator.pause(Duration.ofSeconds(3));
    assertFull(cluster.runFor(10), 0.88, 25);

    coordinator.stop();
    assertFull(cluster.runFor(10), 0.92, 25);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void givesReadsASixthOfAContendedLink(long seed) {
    var cluster = new ModelCluster(SENDER_COUNT, seed);
    cluster.getNode(1).startBacklog(/* isRead= */ false);
    IntStream.of(2, 3, 4).forEach(id -> cluster.getNode(id).startBacklog(/* isRead= */ true));
    cluster.runFor(10);

    assertFull(cluster.runFor(10), 0.97, 8);
    assertThat(cluster.getSentFraction(1)).isBetween(0.82, 0.85);
  }

  @Test
  void sendsAReadAtOnceAfterALongIdleTime() {
    var cluster = new ModelCluster(SENDER_COUNT, SEED);
    cluster.getNode(1).startTransfer(1_000_000_000, /* isRead= */ false, () -> {});
    cluster.runFor(60);
    var isSent = new AtomicBoolean();
    cluster.getNode(2).startTransfer(1_000_000, /* isRead= */ true, () -> isSent.set(true));

    cluster.runFor(0.03);
    assertThat(isSent).isTrue();
  }

  @Test
  void fillsAHealedLinkWithinFiveSeconds() {
    ModelCluster cluster = PacerScenario.JITTER.start(SEED);
    cluster.link.bytesPerSecond = 2.5e6;
    cluster.runFor(30);
    cluster.link.bytesPerSecond = 125e6;
    cluster.runFor(5);

    assertThat(cluster.runFor(5).utilization())
        .as("utilization after the link has healed")
        .isGreaterThan(0.85);
  }

  @ParameterizedTest
  @EnumSource(names = {"JITTER", "TOKEN_BUCKET", "AVERAGED_SHARES"})
  void returnsToItsFormerRateWithinSixSeconds(PacerScenario scenario) {
    ModelCluster cluster = scenario.start(SEED);
    cluster.runFor(12);
    cluster.link.bytesPerSecond /= 5;
    cluster.runFor(40);
    cluster.link.bytesPerSecond *= 5;
    cluster.runFor(6);

    assertThat(cluster.runFor(4).utilization()).isGreaterThan(0.85);
  }

  @Test
  void returnsFromAFiftiethOfItsRateWithinThreeSeconds() {
    Score score =
        computeMeanScore(
            seed -> {
              ModelCluster cluster = startSteadyCluster(seed);
              cluster.link.bytesPerSecond /= 50;
              cluster.runFor(30);
              cluster.link.bytesPerSecond *= 50;
              cluster.runFor(3);
              return cluster.runFor(20);
            });

    assertThat(score.utilization()).isGreaterThan(0.95);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fillsALinkThatHealsToANewHighestRate(boolean hasBackpressure) {
    Score score =
        computeMeanScore(
            seed -> {
              ModelCluster cluster = startSlowCluster(seed, hasBackpressure);
              cluster.link.bytesPerSecond = 125e6;
              return cluster.runFor(6);
            });

    assertThat(6 * (1 - score.utilization())).as("lost seconds of link time").isLessThan(2.5);
  }

  @ParameterizedTest
  @ValueSource(doubles = {20, 40})
  void fillsAnUnknownLinkThatHasMetDelaySpikesUnderLightUse(double spikeMillis) {
    Score score =
        computeMeanScore(
            seed -> {
              var cluster = new ModelCluster(SENDER_COUNT, seed);
              cluster.commonDelayMillis = spikeMillis;
              for (int index = 0; index < 100; index++) {
                cluster
                    .getNode(1 + index % SENDER_COUNT)
                    .startTransfer(100_000, /* isRead= */ true, () -> {});
                cluster.runFor(0.2);
              }
              return cluster.startBacklog().runFor(10);
            });

    assertThat(10 * (1 - score.utilization())).as("lost seconds of link time").isLessThan(5);
  }

  @Test
  void emptiesAStandingQueueAfterAStartAboveTheCapacity() {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      assertFull(startSlowCluster(seed, /* hasBackpressure= */ true).runFor(10), 0.97, 12);
    }
  }

  @Test
  void passesAnIdleSendersShareOnAtOnceBehindOneQueue() {
    assertFull(PacerScenario.CHANGING_SENDERS.run(SEED).steady(), 0.97, 14);
  }

  @Test
  void findsANewHighestRateBehindATokenBucket() {
    ModelCluster cluster = PacerScenario.TOKEN_BUCKET.start(SEED);
    cluster.link.bytesPerSecond = 12.5e6;
    cluster.runFor(30);
    cluster.link.bytesPerSecond = 125e6;
    cluster.runFor(6);

    assertThat(cluster.runFor(4).utilization())
        .as("utilization above the highest known rate")
        .isGreaterThan(0.85);
  }

  @ParameterizedTest
  @EnumSource(names = {"AVERAGED_SHARES", "DELAY_SPIKES", "SATURATED_CPUS"})
  void findsANewHighestRateWithinTwelveSeconds(PacerScenario scenario) {
    assertThat(measureAfterTenfoldRise(scenario.start(SEED)).utilization()).isGreaterThan(0.8);
  }

  /** The stalls alone leave part of the link unused. */
  @Test
  void findsANewHighestRateUnderJitterThatExceedsAProbesQueue() {
    ModelCluster cluster = PacerScenario.SATURATED_CPUS.start(SEED);
    cluster.jitterMillis = 5;
    cluster.commonDelayMillis = 80;
    cluster.threadStalls = new Stalls(15, 0.5);

    assertThat(measureAfterTenfoldRise(cluster).utilization()).isGreaterThan(0.6);
  }

  @ParameterizedTest
  @EnumSource(names = {"ONE_SENDER", "STEADY"})
  void recoversFromALowRateUnderLastingJitter(PacerScenario scenario) {
    ModelCluster cluster = healLinkUnderJitter(scenario, SEED, Stalls.NONE);
    cluster.runFor(40);

    assertThat(cluster.runFor(10).utilization()).isGreaterThan(0.5);
  }

  @Test
  void recoversQuicklyFromALowRateOnStarvedMachines() {
    Score score =
        computeMeanScore(
            seed -> {
              var cluster = healLinkUnderJitter(PacerScenario.STEADY, seed, new Stalls(100, 0.3));
              cluster.runFor(15);
              return cluster.runFor(5);
            });

    assertThat(score.utilization()).as("utilization on starved machines").isGreaterThan(0.3);
  }

  @Test
  void emptiesTheQueueOfASlowedLinkUnderLastingJitter() {
    assertEmptiesSlowedQueue(PacerScenario.STEADY.start(SEED));
  }

  @Test
  @KnownBug(failureMessage = "queue of a slowed link")
  void emptiesTheQueueOfASlowedLinkWithOneSenderUnderLastingJitter() {
    assertEmptiesSlowedQueue(PacerScenario.ONE_SENDER.start(SEED));
  }

  private static void assertEmptiesSlowedQueue(ModelCluster cluster) {
    cluster.jitterMillis = 40;
    cluster.link.bytesPerSecond = 12.5e6;
    cluster.runFor(30);
    cluster.link.bytesPerSecond = 2.5e6;
    cluster.runFor(10);

    assertThat(cluster.runFor(10).p99QueueMillis()).as("queue of a slowed link").isLessThan(60);
  }

  @ParameterizedTest
  @ValueSource(doubles = {2, 10})
  void recoversFromTwoMbpsWithinTwentySeconds(double jitterMillis) {
    ModelCluster cluster = PacerScenario.STEADY.start(SEED);
    cluster.jitterMillis = jitterMillis;
    cluster.link.bytesPerSecond = 0.25e6;
    cluster.runFor(35);
    cluster.link.bytesPerSecond = 125e6;
    cluster.runFor(20);

    assertThat(cluster.runFor(3).utilization()).isGreaterThan(0.5);
  }

  /** With this seed, jitter meets an early probe at 82% of the capacity. */
  @Test
  void continuesAProbeThroughJitter() {
    assertFull(PacerScenario.ONE_SLOW_MACHINE.run(/* seed= */ 6).steady(), 0.97, 8);
  }

  /** In one short run, a single random pause or the phase of a probe can decide the score. */
  private static Score computeMeanScore(LongFunction<Score> runWithSeed) {
    List<Score> scores =
        LongStream.range(SEED, SEED + SEED_COUNT).parallel().mapToObj(runWithSeed).toList();
    return new Score(
        scores.stream().collect(averagingDouble(Score::utilization)),
        scores.stream().collect(averagingDouble(Score::p99QueueMillis)),
        scores.stream().collect(averagingDouble(Score::dropFraction)));
  }

  private static ModelCluster healLinkUnderJitter(
      PacerScenario scenario, long seed, Stalls processStalls) {
    ModelCluster cluster = scenario.start(seed);
    cluster.runFor(6);
    cluster.jitterMillis = 20;
    cluster.threadStalls = new Stalls(20, 0.4);
    cluster.processStalls = processStalls;
    cluster.link.bytesPerSecond = 0.5e6;
    cluster.runFor(25);
    cluster.link.bytesPerSecond = 125e6;
    return cluster;
  }

  private static Score measureAfterTenfoldRise(ModelCluster cluster) {
    cluster.link.bytesPerSecond = 12.5e6;
    cluster.runFor(30);
    cluster.link.bytesPerSecond = 125e6;
    cluster.runFor(12);
    return cluster.runFor(5);
  }

  private static ModelCluster startSlowCluster(long seed, boolean hasBackpressure) {
    ModelCluster cluster = PacerScenario.STEADY.start(seed);
    cluster.link.hasBackpressure = hasBackpressure;
    cluster.link.bytesPerSecond = 2.5e6;
    cluster.runFor(20);
    return cluster;
  }

  private static ModelCluster startSteadyCluster() {
    return startSteadyCluster(SEED);
  }

  private static ModelCluster startSteadyCluster(long seed) {
    ModelCluster cluster = PacerScenario.STEADY.start(seed);
    cluster.runFor(10);
    return cluster;
  }

  private static void assertFull(Score score, double minUtilization, double maxQueueMillis) {
    assertThat(score.utilization()).as("%s", score).isGreaterThan(minUtilization);
    assertThat(score.p99QueueMillis()).as("%s", score).isLessThan(maxQueueMillis);
    assertThat(score.dropFraction()).as("%s", score).isLessThan(0.0005);
  }
}
