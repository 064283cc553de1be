package io.homeward.linksimulator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Int32Value;
import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import io.homeward.rpc.detour.LinkSettings;
import io.homeward.rpc.detour.PathSelector;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.NodeTls;
import io.homeward.rpc.transport.RpcNode;
import io.homeward.rpc.transport.RpcNodeOptions;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Nodes 1 to 3 in region usw, node 4 in sin and any further ones in fra, with a link simulator
 * between the regions.
 */
final class LoopbackRegions implements AutoCloseable, PeerDirectory {
  static final int HOME_NODE_ID = 4;
  private static final RpcMethod<Int32Value, Int32Value> FETCH =
      new RpcMethod<>(10, "fetch", Callers.MEMBERS, Int32Value.parser(), Int32Value.parser());
  private static final RpcMethod<Int32Value, Int32Value> POLL =
      new RpcMethod<>(11, "poll", Callers.MEMBERS, Int32Value.parser(), Int32Value.parser());
  private static final ByteBuf ZEROS = Unpooled.unreleasableBuffer(Unpooled.directBuffer(1 << 20));

  final LinkControl control;
  private final LinkSimulator simulator;
  private final EventLoops eventLoops = new EventLoops("node", HOME_NODE_ID);
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final List<RpcNode> nodes = new ArrayList<>();
  private final List<SimpleMeterRegistry> meters = new ArrayList<>();

  LoopbackRegions(Path directory, Duration roundTrip, long bitsPerSecond, OptionalLong fixedRate)
      throws IOException {
    this(directory, roundTrip, bitsPerSecond, fixedRate, /* forwarderCount= */ 0);
  }

  LoopbackRegions(
      Path directory,
      Duration roundTrip,
      long bitsPerSecond,
      OptionalLong fixedRate,
      int forwarderCount)
      throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    control = new LinkControl(directory.resolve("links.json"));
    try (var freePort = new ServerSocket(0, 1, loopback)) {
      control.create(freePort.getLocalPort());
    }
    control.setLink("usw", "sin", roundTrip, bitsPerSecond);
    control.setLink("usw", "fra", roundTrip, bitsPerSecond);
    control.setLink("fra", "sin", roundTrip, bitsPerSecond);
    simulator = new LinkSimulator(directory.resolve("links.json"), /* threadCount= */ 3);
    var authority = CertificateAuthority.create();
    for (int nodeId = 1; nodeId <= HOME_NODE_ID + forwarderCount; nodeId++) {
      String region = nodeId < HOME_NODE_ID ? "usw" : nodeId == HOME_NODE_ID ? "sin" : "fra";
      meters.add(new SimpleMeterRegistry());
      var options =
          new RpcNodeOptions(
              nodeId,
              region,
              new InetSocketAddress(loopback, 0),
              Optional.of(new InetSocketAddress(loopback, control.read().port())),
              new NodeTls(
                  authority.getCredentials().certificate(),
                  authority.issueNodeCertificate(nodeId, List.of())),
              fixedRate);
      var node = new RpcNode(options, this, eventLoops, meters.getLast());
      node.registerWithPayload(
          FETCH,
          eventLoops.getScheduler(nodeId),
          (_, request) -> {
            request.payload().release();
            return completedFuture(
                new Envelope<>(request.message(), ZEROS.slice(0, request.message().getValue())));
          });
      Scheduler scheduler = eventLoops.getScheduler(nodeId);
      node.register(
          POLL,
          scheduler,
          (_, millis) ->
              Futures.sleep(scheduler, Duration.ofMillis(millis.getValue()))
                  .thenApply(_ -> millis));
      peers.put(nodeId, new Peer(nodeId, region, "127.0.0.1", node.start().getPort()));
      nodes.add(node);
    }
  }

  /** Makes {@code callerId} fetch bytes from {@code sourceId}, and returns how many arrived. */
  CompletableFuture<Integer> fetch(
      int callerId, int sourceId, int sizeBytes, TrafficClass trafficClass) {
    return fetch(
        callerId, sourceId, sizeBytes, new CallOptions(trafficClass, Duration.ofMinutes(2)));
  }

  CompletableFuture<Integer> fetch(int callerId, int sourceId, int sizeBytes, CallOptions options) {
    RpcClient client = nodes.get(callerId - 1).getClient(eventLoops.getScheduler(callerId));
    return client
        .callWithPayload(sourceId, FETCH, Envelope.of(Int32Value.of(sizeBytes)), options)
        .thenApply(
            response -> {
              int receivedBytes = response.payload().readableBytes();
              response.payload().release();
              return receivedBytes;
            });
  }

  /** Sends a request to the home node, which responds after {@code delayMillis}. */
  CompletableFuture<?> pollHome(int callerId, int delayMillis) {
    return nodes
        .get(callerId - 1)
        .getClient(eventLoops.getScheduler(callerId))
        .call(
            HOME_NODE_ID,
            POLL,
            Int32Value.of(delayMillis),
            new CallOptions(TrafficClass.CONTROL, Duration.ofMinutes(2)));
  }

  /** Sends a request with a payload of {@code sizeBytes} to the home node. */
  CompletableFuture<?> sendPayload(int callerId, int sizeBytes) {
    return nodes
        .get(callerId - 1)
        .getClient(eventLoops.getScheduler(callerId))
        .callWithPayload(
            HOME_NODE_ID,
            FETCH,
            new Envelope<>(Int32Value.of(0), ZEROS.slice(0, sizeBytes)),
            new CallOptions(TrafficClass.WRITE, Duration.ofMinutes(2)));
  }

  void enableDetours(LinkSettings settings) {
    nodes.forEach(node -> node.enableDetours(settings));
  }

  /** A node registers the gauge once it has found a forwarder. */
  boolean hasBackupPath(int nodeId) {
    return meters.get(nodeId - 1).find(PathSelector.DETOUR_GAUGE_NAME).gauge() != null;
  }

  boolean isOnDetour(int nodeId) {
    return meters.get(nodeId - 1).get(PathSelector.DETOUR_GAUGE_NAME).gauge().value() > 0;
  }

  int findBusiestForwarder() {
    return Collections.max(
        peers.keySet(),
        Comparator.comparingDouble(
            nodeId ->
                meters.get(nodeId - 1).find("homeward.link.forwarded.bytes").counters().stream()
                    .mapToDouble(Counter::count)
                    .sum()));
  }

  void stopNode(int nodeId) {
    nodes.get(nodeId - 1).close();
  }

  @Override
  public Optional<Peer> findPeer(int nodeId) {
    return Optional.ofNullable(peers.get(nodeId));
  }

  @Override
  public List<Peer> listPeers(String region) {
    return peers.values().stream().filter(peer -> peer.region().equals(region)).toList();
  }

  @Override
  public List<String> listRegions() {
    return peers.values().stream().map(Peer::region).distinct().toList();
  }

  @Override
  public void close() {
    nodes.forEach(RpcNode::close);
    eventLoops.close();
    simulator.close();
  }
}
