package io.homeward.rpc.pacing;

import io.homeward.common.Scheduler;
import io.homeward.protocol.rpc.GrantRequest;
import io.homeward.protocol.rpc.GrantResponse;
import io.homeward.protocol.rpc.ProbeRequest;
import io.homeward.protocol.rpc.ProbeResponse;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.RpcNodeOptions;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.auth.Callers;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A node's part in keeping the queues of its region's outgoing links short. For each link, one node
 * of the region is the {@link LinkCoordinator}, and every node is a {@link LinkSender}.
 */
public final class LinkPacer {
  static final RpcMethod<GrantRequest, GrantResponse> GRANT =
      new RpcMethod<>(
          1, "pacer.grant", Callers.MEMBERS, GrantRequest.parser(), GrantResponse.parser());
  static final RpcMethod<ProbeRequest, ProbeResponse> PROBE =
      new RpcMethod<>(
          2, "pacer.probe", Callers.MEMBERS, ProbeRequest.parser(), ProbeResponse.parser());

  private final RpcNodeOptions options;
  private final PeerDirectory peers;
  private final RpcClient client;
  private final MeterRegistry metrics;
  private final Map<String, LinkSender> senders = new ConcurrentHashMap<>();
  private final Map<String, LinkCoordinator> coordinators = new HashMap<>();

  public LinkPacer(
      RpcNodeOptions options,
      PeerDirectory peers,
      RpcClient client,
      RpcServer server,
      MeterRegistry metrics) {
    this.options = options;
    this.peers = peers;
    this.client = client;
    this.metrics = metrics;
    Scheduler scheduler = client.getScheduler();
    server.register(GRANT, scheduler, (_, request) -> getCoordinator(request).enqueue(request));
    server.register(
        PROBE,
        scheduler,
        (_, _) ->
            CompletableFuture.completedFuture(
                ProbeResponse.newBuilder().setReceivedNanos(scheduler.getNanoTime()).build()));
  }

  public SendBudget createBudget(String targetRegion, int targetNodeId, boolean isRead) {
    return senders
        .computeIfAbsent(
            targetRegion,
            _ -> new LinkSender(options.nodeId(), options.region(), targetRegion, peers, client))
        .createBudget(targetNodeId, isRead);
  }

  private LinkCoordinator getCoordinator(GrantRequest request) {
    return coordinators.computeIfAbsent(
        request.getTargetRegion(),
        _ -> new LinkCoordinator(request, options.fixedLinkBitsPerSecond(), client, metrics));
  }
}
