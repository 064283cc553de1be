package io.homeward.rpc.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Int32Value;
import io.homeward.common.EventLoops;
import io.homeward.protocol.rpc.Refusal;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.Peer;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Caller;
import io.homeward.rpc.auth.Callers;
import io.homeward.rpc.auth.PeerAuthorizer;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.rpc.auth.RefusalException;
import io.homeward.rpc.detour.LinkSettings;
import io.homeward.rpc.detour.NetworkPath;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.NodeTls;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ForwarderTest {
  /** Returns the payload, and the caller's node id as the target has authenticated it. */
  private static final RpcMethod<Int32Value, Int32Value> ECHO =
      new RpcMethod<>(10, "echo", Callers.MEMBERS, Int32Value.parser(), Int32Value.parser());

  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final CertificateAuthority AUTHORITY = CertificateAuthority.create();
  private static final int ORIGIN_ID = 1;
  private static final int FORWARDER_ID = 2;
  private static final int TARGET_ID = 3;

  private final EventLoops eventLoops = new EventLoops("test", 2);
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final Map<Integer, RpcNode> nodes = new HashMap<>();

  // What only the forwarder believes.
  private final Set<Integer> unknownNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> removedNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> unjoinedNodeIds = ConcurrentHashMap.newKeySet();

  @BeforeEach
  void startNodes() {
    startNode(ORIGIN_ID, "usw");
    startNode(FORWARDER_ID, "fra");
    startNode(TARGET_ID, "sin");
  }

  @AfterEach
  void stopNodes() {
    nodes.values().forEach(RpcNode::close);
    eventLoops.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"CONTROL", "READ", "BULK"})
  void carriesPayloadsUnderTheIdentityOfTheOrigin(TrafficClass trafficClass) {
    nodes.get(FORWARDER_ID).setServingLoop(TrafficClass.BULK, eventLoops.getScheduler(1));
    for (int size : List.of(0, 1, 20_000, 2_000_000)) {
      byte[] expected = new byte[size];
      new Random(size).nextBytes(expected);

      Envelope<Int32Value> response =
          callThroughForwarder(TARGET_ID, trafficClass, expected).join();

      assertThat(response.message().getValue()).isEqualTo(ORIGIN_ID);
      assertThat(ByteBufUtil.getBytes(response.payload())).isEqualTo(expected);
      response.payload().release();
    }
  }

  @Test
  void refusesWithoutTransit() {
    nodes
        .get(FORWARDER_ID)
        .enableDetours(new LinkSettings(/* transit= */ false, /* overflow= */ false));

    assertRefused(TARGET_ID);
  }

  @Test
  void refusesTargetsThatAreNoMembersOfAThirdRegion() {
    startNode(4, "fra");
    startNode(5, "usw");
    startNode(6, "sin");
    unknownNodeIds.add(6);
    removedNodeIds.add(TARGET_ID);

    List.of(TARGET_ID, 4, 5, 6).forEach(this::assertRefused);
  }

  @Test
  void refusesAnOriginThatHasNotJoined() {
    unjoinedNodeIds.add(ORIGIN_ID);

    assertRefused(TARGET_ID);
  }

  @Test
  void closesTheConnectionOfARemovedOrigin() {
    assertThat(callTarget(TARGET_ID)).succeedsWithin(TIMEOUT);

    removedNodeIds.add(ORIGIN_ID);

    assertThat(callTarget(TARGET_ID)).failsWithin(TIMEOUT);
    assertRefused(TARGET_ID);
  }

  @Test
  void sendsNothingToAnotherNodeAtTheAddressOfTheForwarder() {
    startNode(4, "fra");
    peers.put(FORWARDER_ID, new Peer(FORWARDER_ID, "fra", "127.0.0.1", peers.get(4).port()));

    assertThat(callTarget(TARGET_ID))
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("not valid for forwarderNodeId=2");
  }

  private void assertRefused(int targetId) {
    assertThat(callTarget(targetId))
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining(RpcException.Reason.NOT_SENT.name());
  }

  private CompletableFuture<?> callTarget(int targetId) {
    return callThroughForwarder(targetId, TrafficClass.CONTROL, new byte[0]);
  }

  private CompletableFuture<Envelope<Int32Value>> callThroughForwarder(
      int targetId, TrafficClass trafficClass, byte[] payload) {
    var client = (NettyRpcClient) nodes.get(ORIGIN_ID).getClient(eventLoops.getScheduler(0));
    return new PinnedRpcClient(client, new NetworkPath(FORWARDER_ID, "fra"))
        .callWithPayload(
            targetId,
            ECHO,
            new Envelope<>(Int32Value.of(0), Unpooled.copiedBuffer(payload)),
            new CallOptions(trafficClass, TIMEOUT));
  }

  private void startNode(int nodeId, String region) {
    boolean isForwarder = nodeId == FORWARDER_ID;
    var node =
        new RpcNode(
            new RpcNodeOptions(
                nodeId,
                region,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Optional.empty(),
                new NodeTls(
                    AUTHORITY.getCredentials().certificate(),
                    AUTHORITY.issueNodeCertificate(nodeId, List.of()))),
            id ->
                Optional.ofNullable(
                    isForwarder && unknownNodeIds.contains(id) ? null : peers.get(id)),
            isForwarder ? new ForwarderAuthorizer() : PeerAuthorizer.CERTIFICATE_ONLY,
            eventLoops,
            new SimpleMeterRegistry());
    node.enableDetours(LinkSettings.DEFAULTS);
    node.registerWithPayload(
        ECHO,
        eventLoops.getScheduler(1),
        (callerId, request) ->
            completedFuture(new Envelope<>(Int32Value.of(callerId), request.payload())));
    peers.put(nodeId, new Peer(nodeId, region, "127.0.0.1", node.start().getPort()));
    nodes.put(nodeId, node);
  }

  private final class ForwarderAuthorizer implements PeerAuthorizer {
    @Override
    public void checkPeer(PeerIdentity peer) {
      if (removedNodeIds.contains(peer.nodeId())) {
        throw new RefusalException(Refusal.REFUSAL_NODE_REMOVED, "removed");
      }
    }

    @Override
    public Caller admitCaller(PeerIdentity peer, int supportedFeatureVersion) {
      checkPeer(peer);
      return unjoinedNodeIds.contains(peer.nodeId())
          ? new Caller(peer, List.of())
          : CERTIFICATE_ONLY.admitCaller(peer, supportedFeatureVersion);
    }

    @Override
    public int getFeatureVersion() {
      return CERTIFICATE_ONLY.getFeatureVersion();
    }

    @Override
    public int getSupportedFeatureVersion() {
      return CERTIFICATE_ONLY.getSupportedFeatureVersion();
    }
  }
}
