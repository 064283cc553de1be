package io.homeward.index.benchmark;

import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupStatus.State;
import io.homeward.extents.SessionIds;
import io.homeward.index.client.IndexRouter;
import io.homeward.index.client.ShardedIndexClient;
import io.homeward.protocol.index.PutObject;
import io.homeward.rpc.RpcNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Loads five index nodes with commits. {@code benchmarks/commit-cost.sh} explains the arguments.
 */
final class CommitCostBenchmark {
  private static final int INDEX_NODE_COUNT = 5;
  private static final int CLIENT_COUNT = 12;

  private CommitCostBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[1]);
    var network = BenchmarkNetwork.open(directory, "127.0.0.1");
    var view =
        new InMemoryClusterView(
            TestMaps.createMap(INDEX_NODE_COUNT, BenchmarkNode.SHARD_COUNT, "sin"));
    if (arguments[0].equals("serve")) {
      List<BenchmarkNode> nodes = new ArrayList<>();
      for (int nodeId = 1; nodeId <= INDEX_NODE_COUNT; nodeId++) {
        nodes.add(new BenchmarkNode(nodeId, directory, network, view));
      }
      spreadLeaders(nodes);
      System.out.println("ready");
      Thread.sleep(Duration.ofHours(1));
    } else {
      ProcessHandle server = ProcessHandle.of(Long.parseLong(arguments[2])).orElseThrow();
      measurePhases(network, view, server, Arrays.asList(arguments).subList(3, arguments.length));
    }
  }

  private static void spreadLeaders(List<BenchmarkNode> nodes) throws InterruptedException {
    for (int shardId = 1; shardId <= BenchmarkNode.SHARD_COUNT; shardId++) {
      while (!nodes.get(shardId - 1).hasState(shardId, State.LEADER)) {
        for (BenchmarkNode node : nodes) {
          node.transferLeadership(shardId, shardId);
        }
        Thread.sleep(200);
      }
    }
  }

  private static void measurePhases(
      BenchmarkNetwork network, InMemoryClusterView view, ProcessHandle server, List<String> phases)
      throws IOException {
    try (var loops = new EventLoops("client", CLIENT_COUNT);
        RpcNode rpc = network.startNode(INDEX_NODE_COUNT + 1, "sin", network.host(), loops)) {
      List<Supplier<CompletableFuture<?>>> clients = new ArrayList<>();
      for (int slot = 0; slot < CLIENT_COUNT; slot++) {
        clients.add(createClient(rpc, loops, view, slot));
      }
      for (String phase : phases) {
        int rate = Integer.parseInt(phase.substring(0, phase.indexOf(':')));
        int seconds = Integer.parseInt(phase.substring(phase.indexOf(':') + 1));
        Duration startCpu = server.info().totalCpuDuration().orElseThrow();
        long startBytes = readWrittenBytes(server);
        String report =
            OpenLoop.measureLatency(
                rate,
                Duration.ofSeconds(seconds),
                () -> clients.get(ThreadLocalRandom.current().nextInt(CLIENT_COUNT)).get());
        Duration cpu = server.info().totalCpuDuration().orElseThrow().minus(startCpu);
        System.out.printf(
            "%s cpu_per_commit=%.0fus written_per_commit=%dB%n",
            report,
            cpu.toNanos() / 1e3 / rate / seconds,
            (readWrittenBytes(server) - startBytes) / rate / seconds);
      }
    }
  }

  private static long readWrittenBytes(ProcessHandle process) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + process.pid() + "/io")).stream()
        .filter(line -> line.startsWith("write_bytes"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  private static Supplier<CompletableFuture<?>> createClient(
      RpcNode rpc, EventLoops loops, InMemoryClusterView view, int slot) {
    Scheduler scheduler = loops.getScheduler(slot);
    var router =
        new IndexRouter(rpc.getClient(loops.getScheduler(slot)), view, new InMemoryClusterHealth());
    var client = new ShardedIndexClient(router, new SimpleMeterRegistry());
    long sessionId = SessionIds.create(1 + slot, (int) (System.currentTimeMillis() / 1000));
    // Each client writes ascending keys and its own extents.
    long[] nextNumber = {slot * 100_000_000L};
    return () ->
        Futures.startOn(
            scheduler,
            () -> {
              long number = nextNumber[0]++;
              PutObject put = IndexBenchmark.createPut(IndexBenchmark.createKey(number), number);
              return client.putObject(sessionId, IndexBenchmark.BUCKET, put).answer();
            });
  }
}
