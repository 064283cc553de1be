package io.homeward.rpc.quic;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Int32Value;
import io.homeward.common.EventLoops;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.rpc.Refusal;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.HistoryGuard;
import io.homeward.rpc.Peer;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Caller;
import io.homeward.rpc.auth.Callers;
import io.homeward.rpc.auth.PeerAuthorizer;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.rpc.auth.RefusalException;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.NodeTls;
import io.homeward.rpc.tls.PemCredentials;
import io.homeward.rpc.transport.RpcNode;
import io.homeward.rpc.transport.RpcNodeOptions;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A gateway calls an index node in another region, on real sockets. */
@EnabledOnOs(OS.LINUX)
class RedundantCallTest {
  private static final int CLIENT_ID = 1;
  private static final int SERVER_ID = 2;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, TIMEOUT, /* isRedundant= */ true);
  private static final RpcMethod<Int32Value, Int32Value> ECHO = createMethod(10, Callers.MEMBERS);
  private static final RpcMethod<Int32Value, Int32Value> FETCH = createMethod(11, Callers.MEMBERS);
  private static final RpcMethod<Int32Value, Int32Value> RESTRICTED =
      createMethod(12, Callers.INDEX_NODES);
  private static final CertificateAuthority AUTHORITY = CertificateAuthority.create();

  private final EventLoops eventLoops = new EventLoops("test", 3);
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final Queue<Integer> handledValues = new ConcurrentLinkedQueue<>();
  private final Set<Integer> removedNodeIds = ConcurrentHashMap.newKeySet();
  private final MeterRegistry clientMeters = new SimpleMeterRegistry();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private RpcNode clientNode;
  private RpcNode serverNode;
  private InetSocketAddress serverAddress;
  private LossyRelay relay;
  private int callCount;

  @BeforeEach
  void startNodes() throws IOException {
    serverNode = createServer(UnusedPorts.findPort(), issueCredentials(SERVER_ID));
    serverAddress = serverNode.start();
    relay = new LossyRelay(serverAddress);
    resources.add(relay);
    peers.put(SERVER_ID, new Peer(SERVER_ID, "sin", "127.0.0.1", relay.getPort()));
    clientNode = createNode(CLIENT_ID, "usw", 0, issueCredentials(CLIENT_ID), clientMeters);
    clientNode.start();
    getClient(0).keepConnected(SERVER_ID, TrafficClass.CONTROL);
    waitForTransport("quic");
  }

  @AfterEach
  void stopNodes() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
    eventLoops.close();
  }

  @Test
  void runsEachCallOfEachEventLoopOnceDespiteLoss() {
    // Random loss takes both copies of a request only by chance.
    relay.dropsRequest = () -> true;
    echoValues(60);
    var random = new Random(1);
    relay.dropsRequest = () -> random.nextDouble() < 0.2;
    relay.dropsResponse = relay.dropsRequest;

    for (int round = 0; round < 30; round++) {
      echoValues(60);
    }

    assertThat(handledValues).hasSize(callCount).doesNotHaveDuplicates();
    assertThat(getCount("sent.messages")).isPositive();
    assertThat(getCount("diverted.messages")).isPositive().isLessThan(getCount("sent.messages"));
  }

  @Test
  void opensNoFurtherTcpConnectionForCallsInDatagrams() {
    for (int round = 0; round < 30; round++) {
      echoValues(90);
    }

    assertThat(relay.getTcpConnectionCount()).isEqualTo(eventLoops.getSchedulers().size());
  }

  @Test
  void sendsALargeResponseOnceOverTcp() {
    long udpByteCount = relay.udpByteCount.get();
    long tcpByteCount = relay.tcpByteCount.get();
    int size = 1_000_000;

    Envelope<Int32Value> response =
        getClient(0)
            .callWithPayload(SERVER_ID, FETCH, Envelope.of(Int32Value.of(size)), OPTIONS)
            .join();

    assertThat(response.payload().readableBytes()).isEqualTo(size);
    response.payload().release();
    assertThat(getCount("sent.messages")).isEqualTo(1);
    assertThat(relay.udpByteCount.get() - udpByteCount).isLessThan(size / 50);
    assertThat(relay.tcpByteCount.get() - tcpByteCount).isBetween(1L * size, size * 11L / 10);
  }

  @Test
  void movesToTcpWhenResponsesAreBlockedAndReturnsAfterwards() {
    relay.dropsResponse = () -> true;
    echoValues(100);
    waitForTransport("tcp");
    double sentCount = getCount("sent.messages");
    echoValues(100);
    assertThat(getCount("sent.messages")).isEqualTo(sentCount).isPositive();

    relay.dropsResponse = () -> false;
    waitForTransport("quic");
    echoValues(100);

    assertThat(getCount("sent.messages")).isGreaterThan(sentCount);
    assertThat(countPaths("tcp")).isZero();
    assertThat(handledValues).hasSize(callCount).doesNotHaveDuplicates();
  }

  @Test
  void failsCallsToAStoppedNodeAndReconnectsAfterItsRestart() {
    relay.dropsResponse = () -> true;
    serverNode.close();
    assertThatThrownBy(() -> callMethod(ECHO))
        .cause()
        .isInstanceOfSatisfying(
            RpcException.class,
            e -> assertThat(e.getReason()).isNotEqualTo(RpcException.Reason.TIMEOUT));
    await().atMost(TIMEOUT).until(() -> countPaths("quic") == 0);

    relay.dropsResponse = () -> false;
    createServer(serverAddress.getPort(), issueCredentials(SERVER_ID)).start();

    waitForTransport("quic");
    double sentCount = getCount("sent.messages");
    callMethod(ECHO);
    assertThat(getCount("sent.messages")).isGreaterThan(sentCount);
  }

  @Test
  void usesQuicOnceAnotherSocketHasReleasedThePort() throws IOException {
    int port = UnusedPorts.findPort();
    MeterRegistry caller = startCaller(issueCredentials(CLIENT_ID), port);
    try (var _ = new DatagramSocket(port, InetAddress.getLoopbackAddress())) {
      createTransport(port, issueCredentials(SERVER_ID), new SimpleMeterRegistry()).listen();
      await().atMost(TIMEOUT).until(() -> countPaths(caller, "tcp") == 1);
    }

    await().atMost(TIMEOUT).until(() -> countPaths(caller, "quic") == 1);
  }

  @Test
  void appliesTheCallerRuleAndTheHistoryGuard() {
    assertRefused(RESTRICTED, Refusal.REFUSAL_NOT_PERMITTED);
    serverNode.setHistoryGuard(new HistoryGuard(() -> 7, Set.of()));
    assertThatThrownBy(() -> callMethod(ECHO)).hasMessageContaining("history=7");
    assertThat(handledValues).isEmpty();
    assertThat(getCount("sent.messages")).isEqualTo(2);

    clientNode.setHistoryGuard(new HistoryGuard(() -> 7, Set.of()));

    callMethod(ECHO);
    assertThat(handledValues).hasSize(1);
  }

  @Test
  void refusesARemovedNodeAndClosesItsSession() {
    removedNodeIds.add(CLIENT_ID);

    assertRefused(ECHO, Refusal.REFUSAL_NODE_REMOVED);

    await().atMost(TIMEOUT).until(() -> countPaths("quic") == 0);
    assertThat(handledValues).isEmpty();
  }

  @Test
  void usesNoSessionWithACertificateOfAnotherClusterOrAnotherNode() throws IOException {
    PemCredentials foreign =
        CertificateAuthority.create().issueNodeCertificate(SERVER_ID, List.of());
    List<MeterRegistry> callers =
        List.of(
            startCaller(foreign, serverAddress.getPort()),
            startCaller(issueCredentials(CLIENT_ID), startListener(foreign)),
            startCaller(issueCredentials(CLIENT_ID), startListener(issueCredentials(9))));
    MeterRegistry acceptedCaller =
        startCaller(issueCredentials(CLIENT_ID), startListener(issueCredentials(SERVER_ID)));

    await().atMost(TIMEOUT).until(() -> countPaths(acceptedCaller, "quic") == 1);
    await()
        .atMost(TIMEOUT)
        .until(() -> callers.stream().allMatch(meters -> countPaths(meters, "tcp") == 1));
  }

  /** Returns the meters of a transport that expects {@code SERVER_ID} on {@code port}. */
  private MeterRegistry startCaller(PemCredentials credentials, int port) {
    var meters = new SimpleMeterRegistry();
    QuicTransport transport = createTransport(0, credentials, meters);
    var peer = new Peer(SERVER_ID, "sin", "127.0.0.1", port);
    eventLoops
        .getScheduler(0)
        .scheduleRepeatedly(
            Duration.ofMillis(200),
            () -> transport.renewPath(peer, serverAddress.getAddress(), System.nanoTime()));
    return meters;
  }

  private int startListener(PemCredentials credentials) throws IOException {
    int port = UnusedPorts.findPort();
    createTransport(port, credentials, new SimpleMeterRegistry()).listen();
    return port;
  }

  private QuicTransport createTransport(
      int port, PemCredentials credentials, MeterRegistry meters) {
    var loops = new EventLoops("quic", 1);
    resources.add(loops);
    var transport =
        new QuicTransport(
            createOptions(CLIENT_ID, "usw", port, credentials),
            loops.getScheduler(0),
            () -> port,
            PeerAuthorizer.CERTIFICATE_ONLY,
            meters);
    resources.add(transport);
    return transport;
  }

  private void echoValues(int count) {
    List<Integer> expected = IntStream.range(callCount, callCount + count).boxed().toList();
    callCount += count;
    List<CompletableFuture<Int32Value>> responses =
        expected.stream()
            .map(value -> getClient(value).call(SERVER_ID, ECHO, Int32Value.of(value), OPTIONS))
            .toList();
    assertThat(responses).map(response -> response.join().getValue()).isEqualTo(expected);
  }

  private void callMethod(RpcMethod<Int32Value, Int32Value> method) {
    getClient(0).call(SERVER_ID, method, Int32Value.of(-1), OPTIONS).join();
  }

  private void assertRefused(RpcMethod<Int32Value, Int32Value> method, Refusal expected) {
    assertThatThrownBy(() -> callMethod(method))
        .cause()
        .isInstanceOfSatisfying(
            RpcException.class, e -> assertThat(e.getRefusal()).isEqualTo(expected));
  }

  private void waitForTransport(String transport) {
    await().atMost(TIMEOUT).until(() -> countPaths(transport) == 1);
  }

  private double countPaths(String transport) {
    return countPaths(clientMeters, transport);
  }

  private static double countPaths(MeterRegistry meters, String transport) {
    Gauge gauge = meters.find(QuicTransport.PATH_GAUGE_NAME).tag("transport", transport).gauge();
    return gauge == null ? 0 : gauge.value();
  }

  private double getCount(String name) {
    return clientMeters.counter("homeward.quic." + name).count();
  }

  private RpcClient getClient(int loopIndex) {
    return clientNode.getClient(eventLoops.getScheduler(loopIndex));
  }

  private RpcNode createServer(int port, PemCredentials credentials) {
    RpcNode node = createNode(SERVER_ID, "sin", port, credentials, new SimpleMeterRegistry());
    for (RpcMethod<Int32Value, Int32Value> method : List.of(ECHO, RESTRICTED)) {
      node.register(
          method,
          eventLoops.getScheduler(1),
          (_, request) -> {
            handledValues.add(request.getValue());
            return completedFuture(request);
          });
    }
    node.registerWithPayload(
        FETCH,
        eventLoops.getScheduler(1),
        (_, request) ->
            completedFuture(
                new Envelope<>(
                    request.message(),
                    Unpooled.wrappedBuffer(new byte[request.message().getValue()]))));
    return node;
  }

  private RpcNode createNode(
      int nodeId, String region, int port, PemCredentials credentials, MeterRegistry meters) {
    var node =
        new RpcNode(
            createOptions(nodeId, region, port, credentials),
            id -> Optional.ofNullable(peers.get(id)),
            new GatewayAuthorizer(),
            eventLoops,
            meters);
    resources.add(node);
    return node;
  }

  private static RpcNodeOptions createOptions(
      int nodeId, String region, int port, PemCredentials credentials) {
    return new RpcNodeOptions(
        nodeId,
        region,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
        Optional.empty(),
        new NodeTls(AUTHORITY.getCredentials().certificate(), credentials));
  }

  private static PemCredentials issueCredentials(int nodeId) {
    return AUTHORITY.issueNodeCertificate(nodeId, List.of());
  }

  private static RpcMethod<Int32Value, Int32Value> createMethod(int id, Callers callers) {
    return new RpcMethod<>(id, "method" + id, callers, Int32Value.parser(), Int32Value.parser());
  }

  /** Every caller is a gateway, unless it has been removed. */
  private final class GatewayAuthorizer implements PeerAuthorizer {
    @Override
    public void checkPeer(PeerIdentity peer) {
      if (removedNodeIds.contains(peer.nodeId())) {
        throw new RefusalException(Refusal.REFUSAL_NODE_REMOVED, "removed");
      }
    }

    @Override
    public Caller admitCaller(PeerIdentity peer, int supportedFeatureVersion) {
      checkPeer(peer);
      return new Caller(peer, List.of(Role.ROLE_GATEWAY));
    }

    @Override
    public int getFeatureVersion() {
      return 1;
    }

    @Override
    public int getSupportedFeatureVersion() {
      return 1;
    }
  }
}
