package io.homeward.rpc.transport;

import com.google.protobuf.MessageLite;
import io.homeward.common.Scheduler;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.detour.NetworkPath;
import java.util.concurrent.CompletableFuture;

/** A client whose calls take {@code path} whatever the route, in order to measure that path. */
record PinnedRpcClient(NettyRpcClient client, NetworkPath path) implements RpcClient {
  @Override
  public Scheduler getScheduler() {
    return client.getScheduler();
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite>
      CompletableFuture<Envelope<R>> callWithPayload(
          int nodeId, RpcMethod<Q, R> method, Envelope<Q> request, CallOptions options) {
    return client.startCall(nodeId, method, request, options, path);
  }

  @Override
  public void keepConnected(int nodeId, TrafficClass trafficClass) {
    client.keepConnected(nodeId, trafficClass, path);
  }
}
