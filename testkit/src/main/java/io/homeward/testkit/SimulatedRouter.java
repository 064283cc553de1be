package io.homeward.testkit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.MessageLite;
import io.homeward.common.Scheduler;
import io.homeward.protocol.rpc.ProbeResponse;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.detour.DetourContext;
import io.homeward.rpc.detour.NetworkPath;
import io.homeward.rpc.detour.PathSelector;
import io.homeward.rpc.detour.Route;
import io.homeward.rpc.pacing.LinkPacer;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Routes one process's calls by the production {@link PathSelector}s. Like the real transport, it
 * repeats or fails the pending calls of a path that has left the route. It has no handshakes.
 */
public final class SimulatedRouter {
  private record Attempt(Supplier<Route> getRoute, NetworkPath path, Runnable onPathFailure) {}

  private final SimulatedNetwork.Endpoint endpoint;
  private final Scheduler scheduler;
  private final DetourContext context;
  private final Map<String, PathSelector> selectors = new HashMap<>();
  private final Set<Attempt> attempts = new LinkedHashSet<>();

  SimulatedRouter(SimulatedNetwork.Endpoint endpoint, Peer self, PeerDirectory peers) {
    this.endpoint = endpoint;
    scheduler = endpoint.getScheduler();
    context =
        new DetourContext(
            self.nodeId(),
            self.region(),
            peers,
            () -> true,
            scheduler,
            PinnedClient::new,
            this::abandonFailedPaths,
            new CompositeMeterRegistry());
    endpoint.register(
        LinkPacer.PROBE, scheduler, (_, _) -> completedFuture(ProbeResponse.getDefaultInstance()));
  }

  Route getRoute(int targetNodeId) {
    return findSelector(targetNodeId)
        .map(selector -> selector.getRoute(TrafficClass.CONTROL))
        .orElse(Route.DIRECT);
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> routeCall(
      int nodeId, RpcMethod<Q, R> method, Envelope<Q> request, CallOptions options) {
    PathSelector selector = findSelector(nodeId).orElse(null);
    if (selector == null) {
      return endpoint.callOverPath(NetworkPath.DIRECT, nodeId, method, request, options);
    }
    var result = new CompletableFuture<Envelope<R>>();
    long sentNanos = scheduler.getNanoTime();
    long deadlineNanos = sentNanos + options.timeout().toNanos();
    boolean isRepeatable = options.isRepeatable() && !request.payload().isReadable();
    NetworkPath path = selector.getRoute(options.trafficClass()).active();
    var attempt =
        new Attempt(
            () -> selector.getRoute(options.trafficClass()),
            path,
            () -> {
              if (!isRepeatable) {
                result.completeExceptionally(
                    new RpcException(
                        RpcException.Reason.CONNECTION_LOST, "no response on " + path));
                return;
              }
              Duration timeout = Duration.ofNanos(deadlineNanos - scheduler.getNanoTime());
              routeCall(
                      nodeId,
                      method,
                      Envelope.of(request.message()),
                      new CallOptions(options.trafficClass(), timeout, options.isRedundant()))
                  .whenComplete((response, failure) -> complete(result, response, failure));
            });
    attempts.add(attempt);
    selector.recordRequest(scheduler);
    endpoint
        .callOverPath(path, nodeId, method, request, options)
        .whenComplete(
            (response, failure) -> {
              if (failure == null || !RpcException.isUnanswered(failure)) {
                selector.recordResponse(path, sentNanos, scheduler.getNanoTime());
              }
              if (attempts.remove(attempt)) {
                complete(result, response, failure);
              } else if (response != null) {
                response.payload().release();
              }
            });
    return result;
  }

  private static <T> void complete(CompletableFuture<T> result, T value, Throwable failure) {
    if (failure == null) {
      result.complete(value);
    } else {
      result.completeExceptionally(failure);
    }
  }

  private Optional<PathSelector> findSelector(int nodeId) {
    return context
        .peers()
        .findPeer(nodeId)
        .map(Peer::region)
        .filter(region -> !region.equals(context.region()))
        .map(region -> selectors.computeIfAbsent(region, _ -> new PathSelector(context, region)));
  }

  private void abandonFailedPaths() {
    for (Attempt attempt : List.copyOf(attempts)) {
      if (!attempt.getRoute().get().includes(attempt.path())) {
        attempts.remove(attempt);
        attempt.onPathFailure().run();
      }
    }
  }

  private final class PinnedClient implements RpcClient {
    private final NetworkPath path;

    PinnedClient(NetworkPath path) {
      this.path = path;
    }

    @Override
    public Scheduler getScheduler() {
      return scheduler;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite>
        CompletableFuture<Envelope<R>> callWithPayload(
            int nodeId, RpcMethod<Q, R> method, Envelope<Q> request, CallOptions options) {
      return endpoint.callOverPath(path, nodeId, method, request, options);
    }

    @Override
    public void keepConnected(int nodeId, TrafficClass trafficClass) {
      endpoint.keepConnected(nodeId, trafficClass);
    }
  }
}
