package io.homeward.linksimulator;

import io.homeward.linksimulator.ModelCluster.Score;
import io.homeward.linksimulator.ModelCluster.Stalls;
import io.homeward.linksimulator.ModelLink.Queueing;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Conditions under which a pacer is scored in a {@link ModelCluster}. Unless changed, the link has
 * 1 Gbps, 180 ms and one queue of 100 ms, and each sender an endless backlog.
 */
@SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
enum PacerScenario {
  STEADY(5, _ -> {}),
  ONE_SENDER(1, _ -> {}),
  RATE_10_MBPS(5, cluster -> cluster.link.bytesPerSecond = 1.25e6),
  RATE_100_MBPS_80_MS(5, cluster -> setLink(cluster, 12.5e6, 0.08)),
  RATE_10_GBPS_200_MS(48, cluster -> setLink(cluster, 1.25e9, 0.2)),
  SHALLOW_BUFFER(5, cluster -> cluster.link.bufferSeconds = 0.008),
  DEEP_BUFFER(5, cluster -> cluster.link.bufferSeconds = 1),
  RANDOM_LOSS(5, cluster -> cluster.link.lossFraction = 0.01),
  TOKEN_BUCKET(5, cluster -> cluster.link.burstSeconds = 0.05),
  ONE_SLOW_MACHINE(5, cluster -> cluster.link.queueing = Queueing.ONE_SLOW_MACHINE),
  SHARES(5, cluster -> cluster.link.queueing = Queueing.MACHINE_SHARES),
  SHARES_10_GBPS(48, PacerScenario::useCloudLink),
  CHANGING_SENDERS(5, 5, _ -> {}, _ -> {}),
  CHANGING_SENDERS_10_GBPS(48, 44, cluster -> setLink(cluster, 1.25e9, 0.18), _ -> {}),
  CHANGING_SHARES_10_GBPS(48, 44, PacerScenario::useCloudLink, _ -> {}),
  CHANGING_SHARES(
      5,
      10,
      cluster -> {
        useCloudLink(cluster);
        cluster.link.bytesPerSecond = 75e6;
      },
      _ -> {}),
  AVERAGED_SHARES(
      12,
      cluster -> {
        useMeasuredLink(cluster);
        cluster.link.bytesPerSecond = 250e6;
        cluster.processStalls = new Stalls(10, 0.01);
      }),
  CHANGING_AVERAGED_SHARES_10_GBPS(48, 132, PacerScenario::useMeasuredLink, _ -> {}),
  WANDERING_DELAY(5, cluster -> cluster.wanderMillis = 3),
  JITTER(5, cluster -> cluster.jitterMillis = 3),
  DELAY_SPIKES(5, cluster -> cluster.commonDelayMillis = 20),
  PAUSES(5, cluster -> cluster.processStalls = new Stalls(100, 0.02)),
  SATURATED_CPUS(5, PacerScenario::saturateCpus),
  SATURATED_CPUS_SHARES_10_GBPS(
      48,
      cluster -> {
        useCloudLink(cluster);
        saturateCpus(cluster);
      }),
  CAPACITY_TIMES_2(cluster -> cluster.link.bytesPerSecond *= 2),
  CAPACITY_TIMES_4(cluster -> cluster.link.bytesPerSecond *= 4),
  CAPACITY_HALVED(cluster -> cluster.link.bytesPerSecond /= 2),
  CAPACITY_TENTH(cluster -> cluster.link.bytesPerSecond /= 10),
  SHALLOW_BUFFER_HALVED(
      5,
      0,
      cluster -> cluster.link.bufferSeconds = 0.008,
      cluster -> cluster.link.bytesPerSecond /= 2),
  PATH_LONGER(
      5,
      0,
      cluster -> cluster.link.roundTripSeconds = 0.08,
      cluster -> setLink(cluster, 125e6, 0.2));

  /** The fourth second after the change, and the 30 s that follow it. */
  record Result(Score adapted, Score steady) {}

  private final int senderCount;
  private final int copyWorkerCount;
  private final Consumer<ModelCluster> setUp;
  private final Consumer<ModelCluster> change;

  PacerScenario(int senderCount, Consumer<ModelCluster> setUp) {
    this(senderCount, 0, setUp, _ -> {});
  }

  PacerScenario(Consumer<ModelCluster> change) {
    this(5, 0, _ -> {}, change);
  }

  /** With a {@code copyWorkerCount} above 0, the senders change with each extent. */
  PacerScenario(
      int senderCount,
      int copyWorkerCount,
      Consumer<ModelCluster> setUp,
      Consumer<ModelCluster> change) {
    this.senderCount = senderCount;
    this.copyWorkerCount = copyWorkerCount;
    this.setUp = setUp;
    this.change = change;
  }

  ModelCluster start(long seed) {
    var cluster = new ModelCluster(senderCount, seed);
    setUp.accept(cluster);
    return copyWorkerCount > 0
        ? cluster.startExtentCopies(copyWorkerCount)
        : cluster.startBacklog();
  }

  Result run(long seed) {
    ModelCluster cluster = start(seed);
    cluster.runFor(10);
    change.accept(cluster);
    cluster.runFor(3);
    return new Result(cluster.runFor(1), cluster.runFor(30));
  }

  /** Prints the worst figures of three seeds for the named scenarios, or for all. */
  public static void main(String[] names) {
    Arrays.stream(values())
        .parallel()
        .filter(scenario -> names.length == 0 || Arrays.asList(names).contains(scenario.name()))
        .map(PacerScenario::describeResults)
        .forEachOrdered(System.out::println);
  }

  private String describeResults() {
    List<Result> results = LongStream.rangeClosed(1, 3).mapToObj(this::run).toList();
    return "%-30s steady %s | fourth second %s"
        .formatted(
            this,
            findWorst(results.stream().map(Result::steady).toList()),
            findWorst(results.stream().map(Result::adapted).toList()));
  }

  private static Score findWorst(List<Score> scores) {
    return new Score(
        scores.stream().map(Score::utilization).min(Comparator.naturalOrder()).orElseThrow(),
        scores.stream().map(Score::p99QueueMillis).max(Comparator.naturalOrder()).orElseThrow(),
        scores.stream().map(Score::dropFraction).max(Comparator.naturalOrder()).orElseThrow());
  }

  private static void setLink(
      ModelCluster cluster, double bytesPerSecond, double roundTripSeconds) {
    cluster.link.bytesPerSecond = bytesPerSecond;
    cluster.link.roundTripSeconds = roundTripSeconds;
  }

  private static void useCloudLink(ModelCluster cluster) {
    setLink(cluster, 1.25e9, 0.18);
    cluster.link.queueing = Queueing.MACHINE_SHARES;
    cluster.link.burstSeconds = 0.003;
    cluster.jitterMillis = 1;
    cluster.wanderMillis = 3;
    cluster.link.bufferSeconds = 0.05;
  }

  private static void useMeasuredLink(ModelCluster cluster) {
    useCloudLink(cluster);
    cluster.link.queueing = Queueing.AVERAGED_SHARES;
    cluster.link.burstSeconds = 0;
  }

  private static void saturateCpus(ModelCluster cluster) {
    cluster.jitterMillis = 2;
    cluster.threadStalls = new Stalls(8, 0.5);
    cluster.processStalls = new Stalls(100, 0.05);
  }
}
