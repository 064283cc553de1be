package io.homeward.shard.leader.benchmark;

import com.google.protobuf.MessageLite;
import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.client.IndexClient;
import io.homeward.shard.client.ShardedIndexClient;
import io.homeward.shard.client.routing.IndexRouter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;

/** A node of a distant region that sends commits like a gateway, for bytes that do not exist. */
final class BenchmarkGateway {
  private final Scheduler scheduler;
  private final IndexClient client;
  private final long sessionId;
  private long nextObjectNumber;
  private int lastServiceMicros;

  BenchmarkGateway(int nodeId, BenchmarkNetwork network, ClusterView view, MeterRegistry meters) {
    var loops = new EventLoops("gateway", 1);
    scheduler = loops.getScheduler(0);
    RpcClient rpc =
        network.startNode(nodeId, "usw", loops, meters).getClient(loops.getScheduler(0));
    var router = new IndexRouter(new ObservingClient(rpc), view, new InMemoryClusterHealth());
    client = new ShardedIndexClient(router, meters);
    sessionId = SessionIds.create(nodeId, (int) (System.currentTimeMillis() / 1000));
    nextObjectNumber = nodeId * 100_000_000L;
  }

  /** Returns the microseconds that the commit spent in the index. Any thread may call it. */
  CompletableFuture<Integer> commitObject(String key) {
    return Futures.startOn(
        scheduler,
        () ->
            client
                .putObject(
                    sessionId,
                    IndexBenchmark.BUCKET,
                    IndexBenchmark.createPut(key, nextObjectNumber++))
                .answer()
                .thenApply(_ -> lastServiceMicros));
  }

  /** Reads each response's service time, just before the response completes its commit. */
  private final class ObservingClient implements RpcClient {
    private final RpcClient delegate;

    ObservingClient(RpcClient delegate) {
      this.delegate = delegate;
    }

    @Override
    public Scheduler getScheduler() {
      return scheduler;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite>
        CompletableFuture<Envelope<R>> callWithPayload(
            int nodeId, RpcMethod<Q, R> method, Envelope<Q> request, CallOptions options) {
      return delegate
          .callWithPayload(nodeId, method, request, options)
          .whenComplete(
              (response, _) -> {
                if (response != null && response.message() instanceof ShardResponse answer) {
                  lastServiceMicros = answer.getServiceMicros();
                }
              });
    }

    @Override
    public void keepConnected(int nodeId, TrafficClass trafficClass) {
      delegate.keepConnected(nodeId, trafficClass);
    }
  }
}
