package io.homeward.shard.leader.thread;

import com.google.protobuf.MessageLite;
import io.homeward.common.Scheduler;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import java.util.concurrent.CompletableFuture;

/** A client for a scheduler without connections, whose calls use those of {@code carrier}. */
public record ForwardingRpcClient(RpcClient carrier, Scheduler scheduler) implements RpcClient {
  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite>
      CompletableFuture<Envelope<R>> callWithPayload(
          int nodeId, RpcMethod<Q, R> method, Envelope<Q> request, CallOptions options) {
    var result = new CompletableFuture<Envelope<R>>();
    carrier
        .callWithPayload(nodeId, method, request, options)
        .whenCompleteAsync(
            (response, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (!result.complete(response)) {
                response.payload().release();
              }
            },
            scheduler);
    return result;
  }

  @Override
  public void keepConnected(int nodeId, TrafficClass trafficClass) {
    carrier.keepConnected(nodeId, trafficClass);
  }
}
