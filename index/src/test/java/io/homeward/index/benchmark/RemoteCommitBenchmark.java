package io.homeward.index.benchmark;

import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.extents.SessionIds;
import io.homeward.index.client.IndexRouter;
import io.homeward.index.client.ShardedIndexClient;
import io.homeward.protocol.index.PutObject;
import io.homeward.rpc.RpcNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Commits across a real link. {@code benchmarks/commit-loss.sh} explains the arguments. */
final class RemoteCommitBenchmark {
  private static final int INDEX_NODE_COUNT = 5;
  private static final int CLIENT_NODE_ID = 6;

  private RemoteCommitBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[1]);
    var network = BenchmarkNetwork.open(directory, arguments[2]);
    var view =
        new InMemoryClusterView(
            TestMaps.createMap(INDEX_NODE_COUNT, BenchmarkNode.SHARD_COUNT, "sin", "usw"));
    if (arguments[0].equals("serve")) {
      for (int nodeId = 1; nodeId <= INDEX_NODE_COUNT; nodeId++) {
        new BenchmarkNode(nodeId, directory, network, view);
      }
      System.out.println("ready");
      Thread.sleep(Duration.ofHours(1));
    } else {
      measureCommits(network, view, arguments[3], Integer.parseInt(arguments[4]));
    }
  }

  private static void measureCommits(
      BenchmarkNetwork network, InMemoryClusterView view, String listenHost, int rate) {
    try (var loops = new EventLoops("client", 1);
        RpcNode rpc = network.startNode(CLIENT_NODE_ID, "usw", listenHost, loops)) {
      Scheduler scheduler = loops.getScheduler(0);
      var router =
          new IndexRouter(rpc.getClient(loops.getScheduler(0)), view, new InMemoryClusterHealth());
      var client = new ShardedIndexClient(router, new SimpleMeterRegistry());
      long sessionId = SessionIds.create(1, (int) (System.currentTimeMillis() / 1000));
      var nextNumber = new AtomicLong(System.currentTimeMillis() * 100);
      Supplier<CompletableFuture<?>> commit =
          () -> {
            long number = nextNumber.getAndIncrement();
            PutObject put = IndexBenchmark.createPut(IndexBenchmark.createKey(number), number);
            return Futures.startOn(
                scheduler, () -> client.putObject(sessionId, IndexBenchmark.BUCKET, put).answer());
          };
      OpenLoop.measureLatency(rate, Duration.ofSeconds(15), commit);
      System.out.println(OpenLoop.measureLatency(rate, Duration.ofSeconds(30), commit));
    }
  }
}
