package io.homeward.shard.leader.benchmark;

import com.google.common.base.Verify;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.consensus.GroupStatus.State;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * One process of {@code benchmarks/commit-cost.sh}. The arguments are {@code DIRECTORY INDEX_HOSTS
 * FIRST_NODE_ID NODE_COUNT START_EPOCH_SECONDS PHASE...}. Nodes 1 to 5 are the index, and higher
 * ones are gateways, which together offer each phase's rate.
 */
final class CommitCostBenchmark {
  private static final int INDEX_NODE_COUNT = 5;
  private static final int LEADER_NODE_COUNT =
      Integer.getInteger("leaderNodeCount", INDEX_NODE_COUNT);
  private static final int FAILURE_MICROS = 1_000_000_000;
  private static final Duration LONGEST_COMMIT = Duration.ofSeconds(5);

  private record Phase(int rate, int seconds, boolean isTimeOrdered) {
    static Phase parse(String text) {
      String[] fields = text.split(":", 3);
      return new Phase(Integer.parseInt(fields[0]), Integer.parseInt(fields[1]), fields.length > 2);
    }

    /** Returns a new key of 60 bytes. */
    String createKey() {
      var random = ThreadLocalRandom.current();
      var hex = HexFormat.of();
      return "clips/"
          + hex.toHexDigits(isTimeOrdered ? System.currentTimeMillis() : random.nextLong())
          + "/-"
          + hex.toHexDigits(random.nextLong())
          + hex.toHexDigits(random.nextLong())
          + ".mp4";
    }
  }

  /**
   * The times of one phase's commits, from their scheduled start, and of their part in the index.
   */
  private record Samples(int[] totalMicros, int[] indexMicros, CountDownLatch pendingCommits) {
    Samples(int count) {
      this(new int[count], new int[count], new CountDownLatch(count));
    }

    String awaitReport() throws InterruptedException {
      pendingCommits.await();
      var totals = new Histogram(4);
      var indexTimes = new Histogram(3);
      Arrays.stream(totalMicros).forEach(totals::recordValue);
      Arrays.stream(indexMicros).forEach(indexTimes::recordValue);
      long limit = totals.lowestEquivalentValue(totals.getValueAtPercentile(99));
      int[] slowest =
          IntStream.range(0, totalMicros.length).filter(i -> totalMicros[i] >= limit).toArray();
      return "  commit %s failures=%d%n  in_index %s%n  slowest_percent mean=%.1f in_index=%.1f"
          .formatted(
              PhaseMeters.formatMillis(totals),
              Arrays.stream(totalMicros).filter(micros -> micros == FAILURE_MICROS).count(),
              PhaseMeters.formatMillis(indexTimes),
              Arrays.stream(slowest).map(i -> totalMicros[i]).average().orElseThrow() / 1e3,
              Arrays.stream(slowest).map(i -> indexMicros[i]).average().orElseThrow() / 1e3);
    }
  }

  private CommitCostBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    var network = BenchmarkNetwork.open(directory, arguments[1].split(",", -1));
    int firstNodeId = Integer.parseInt(arguments[2]);
    int nodeCount = Integer.parseInt(arguments[3]);
    Instant start = Instant.ofEpochSecond(Long.parseLong(arguments[4]));
    List<Phase> phases = Arrays.stream(arguments).skip(5).map(Phase::parse).toList();
    var view =
        new InMemoryClusterView(
            TestMaps.createMap(INDEX_NODE_COUNT, BenchmarkNode.SHARD_COUNT, "sin"));
    var meters = new PhaseMeters();
    List<BenchmarkGateway> gateways = new ArrayList<>();
    for (int nodeId : IntStream.range(firstNodeId, firstNodeId + nodeCount).toArray()) {
      if (nodeId > INDEX_NODE_COUNT) {
        gateways.add(new BenchmarkGateway(nodeId, network, view, meters));
      } else {
        var node = new BenchmarkNode(nodeId, directory, network, view, meters);
        Thread.ofPlatform()
            .start(() -> spreadLeaders(node, start.plusSeconds(phases.getFirst().seconds())));
      }
    }
    List<Samples> samples = new ArrayList<>();
    if (!gateways.isEmpty()) {
      phases.forEach(phase -> samples.add(new Samples(phase.rate() * phase.seconds())));
      Verify.verify(Instant.now().isBefore(start), "The process started after start=%s", start);
      sleepUntil(start);
      Thread.ofPlatform().name("generator").start(() -> offerCommits(gateways, phases, samples));
    }
    List<String> reports = measurePhases(meters, start, phases);
    for (int index = 0; index < phases.size(); index++) {
      System.out.printf(
          "phase=%d rate=%d%n%s%n", index + 1, phases.get(index).rate(), reports.get(index));
      if (!samples.isEmpty()) {
        System.out.println(samples.get(index).awaitReport());
      }
    }
    if (gateways.isEmpty() && nodeCount > 0) {
      Thread.sleep(LONGEST_COMMIT);
    }
    Runtime.getRuntime().halt(0);
  }

  private static List<String> measurePhases(PhaseMeters meters, Instant start, List<Phase> phases)
      throws IOException, InterruptedException {
    List<String> reports = new ArrayList<>();
    Instant end = start;
    sleepUntil(start);
    meters.finishPhase(1);
    for (Phase phase : phases) {
      end = end.plusSeconds(phase.seconds());
      sleepUntil(end);
      reports.add(meters.finishPhase(phase.seconds()));
    }
    return reports;
  }

  private static void spreadLeaders(BenchmarkNode node, Instant end) {
    while (Instant.now().isBefore(end)) {
      for (int shardId = 1; shardId <= BenchmarkNode.SHARD_COUNT; shardId++) {
        if (node.hasState(shardId, State.LEADER)) {
          node.transferLeadership(shardId, 1 + (shardId - 1) % LEADER_NODE_COUNT);
        }
      }
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
  }

  /** Each commit goes to a random gateway, so that its arrivals are close to a Poisson process. */
  private static void offerCommits(
      List<BenchmarkGateway> gateways, List<Phase> phases, List<Samples> samplesByPhase) {
    long startNanos = System.nanoTime();
    for (int phaseIndex = 0; phaseIndex < phases.size(); phaseIndex++) {
      Phase phase = phases.get(phaseIndex);
      Samples samples = samplesByPhase.get(phaseIndex);
      for (int i = 0; i < samples.totalMicros().length; i++) {
        int index = i;
        long dueNanos = startNanos + i * 1_000_000_000L / phase.rate();
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        gateways
            .get(ThreadLocalRandom.current().nextInt(gateways.size()))
            .commitObject(phase.createKey())
            .whenComplete(
                (indexMicros, failure) -> {
                  samples.indexMicros()[index] = failure == null ? indexMicros : 0;
                  samples.totalMicros()[index] =
                      failure == null
                          ? (int) ((System.nanoTime() - dueNanos) / 1000)
                          : FAILURE_MICROS;
                  samples.pendingCommits().countDown();
                });
      }
      startNanos += phase.seconds() * 1_000_000_000L;
    }
  }

  private static void sleepUntil(Instant time) throws InterruptedException {
    Thread.sleep(Duration.between(Instant.now(), time));
  }
}
