package io.homeward.rpc.pacing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.common.Scheduler;
import io.homeward.protocol.rpc.ProbeRequest;
import io.homeward.protocol.rpc.ProbeResponse;
import io.homeward.protocol.rpc.ShareRequest;
import io.homeward.protocol.rpc.ShareResponse;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.auth.Callers;
import io.homeward.rpc.transport.RpcNodeOptions;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * A node's part in keeping the queues of its region's outgoing links short. For each link, one node
 * of the region is the {@link LinkCoordinator}, and every node is a {@link LinkSender}.
 */
public final class LinkPacer {

  public static final RpcMethod<ProbeRequest, ProbeResponse> PROBE =
      new RpcMethod<>(
          2, "pacer.probe", Callers.MEMBERS, ProbeRequest.parser(), ProbeResponse.parser());
  static final RpcMethod<ShareRequest, ShareResponse> SHARE =
      new RpcMethod<>(
          5, "pacer.share", Callers.MEMBERS, ShareRequest.parser(), ShareResponse.parser());
  static final String REGION_TAG = "target_region";

  private final RpcNodeOptions options;
  private final PeerDirectory peers;
  private final RpcClient client;
  private final MeterRegistry metrics;
  private final Map<String, LinkSender> senders = new ConcurrentHashMap<>();
  private final Map<String, LinkCoordinator> coordinators = new HashMap<>();

  /** {@code client} should have a thread of its own, so that probes leave when they are stamped. */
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
    server.register(
        SHARE,
        scheduler,
        (nodeId, request) -> completedFuture(getCoordinator(request).assignShare(nodeId, request)));
    server.register(
        PROBE,
        new CallingThreadScheduler(scheduler),
        (_, _) ->
            completedFuture(
                ProbeResponse.newBuilder().setReceivedNanos(scheduler.getNanoTime()).build()));
  }

  /** Returns the budget of a connection that lives on {@code thread}. */
  public SendBudget createBudget(
      String targetRegion, int targetNodeId, boolean isRead, Scheduler thread) {
    return getSender(targetRegion).createBudget(targetNodeId, isRead, thread);
  }

  /**
   * Like {@link #createBudget}, for another region's copies, which yield to this region's bytes.
   */
  public SendBudget createForwardingBudget(
      String targetRegion, int targetNodeId, Scheduler thread) {
    return getSender(targetRegion).createForwardingBudget(targetNodeId, thread);
  }

  /**
   * Like {@link #createBudget}, for the large frames of sheddable calls, which go first. The link
   * is probed for them while {@code areCallsSheddable} holds.
   */
  public SendBudget createCallBudget(
      String targetRegion, int targetNodeId, Scheduler thread, BooleanSupplier areCallsSheddable) {
    return getSender(targetRegion).createCallBudget(targetNodeId, thread, areCallsSheddable);
  }

  private LinkSender getSender(String targetRegion) {
    return senders.computeIfAbsent(
        targetRegion, _ -> new LinkSender(options, targetRegion, peers, client, metrics));
  }

  private LinkCoordinator getCoordinator(ShareRequest request) {
    return coordinators.computeIfAbsent(
        request.getTargetRegion(),
        region -> {
          var coordinator =
              new LinkCoordinator(
                  request.getKnownBytesPerSecond(),
                  options.fixedLinkBitsPerSecond(),
                  client.getScheduler());
          Gauge.builder(
                  "homeward.link.rate.bytes.per.second",
                  coordinator,
                  LinkCoordinator::getBytesPerSecond)
              .description("The rate at which this node, as coordinator, lets its region send")
              .tag(REGION_TAG, region)
              .register(metrics);
          return coordinator;
        });
  }
}
