package io.homeward.rpc.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Int32Value;
import io.homeward.common.EventLoops;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.HistoryGuard;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcException.Reason;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import io.homeward.rpc.detour.NetworkPath;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.NodeTls;
import io.homeward.rpc.tls.PemCredentials;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RpcNodeTest {
  private static final RpcMethod<Int32Value, Int32Value> ECHO = createMethod(10);
  private static final RpcMethod<Int32Value, Int32Value> HANG = createMethod(11);
  private static final RpcMethod<Int32Value, Int32Value> UNKNOWN = createMethod(12);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final CertificateAuthority AUTHORITY = CertificateAuthority.create();

  private final EventLoops eventLoops = new EventLoops("test", 2);
  private final EventLoops servingLoops = new EventLoops("serving", 1);
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final Map<Integer, Peer> fallbackPeers = new ConcurrentHashMap<>();
  private final List<Integer> handledValues = new CopyOnWriteArrayList<>();
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private final List<RpcNode> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(RpcNode::close);
    servingLoops.close();
    eventLoops.close();
  }

  @ParameterizedTest
  @EnumSource(TrafficClass.class)
  void carriesPayloadsToItselfToANeighborAndToAnotherRegion(TrafficClass trafficClass) {
    RpcClient client = getClient(startNode(1, "usw"));
    startNode(2, "usw");
    startNode(3, "sin");
    startNode(4, "sin").setServingLoop(trafficClass, servingLoops.getScheduler(0));
    for (int size : List.of(0, 1, 20_000, 1_000_000)) {
      byte[] expected = new byte[size];
      new Random(size).nextBytes(expected);
      for (int nodeId : List.of(1, 2, 3, 4)) {
        var request = new Envelope<>(Int32Value.of(size), Unpooled.copiedBuffer(expected));
        Envelope<Int32Value> response =
            client
                .callWithPayload(nodeId, ECHO, request, new CallOptions(trafficClass, TIMEOUT))
                .join();

        assertThat(response.message().getValue()).isEqualTo(size);
        assertThat(ByteBufUtil.getBytes(response.payload())).isEqualTo(expected);
        response.payload().release();
      }
    }
  }

  @Test
  void alternatesBetweenBothAddressesOfANodeThatMoves() {
    RpcClient client = getClient(startNode(1, "sin"));
    startNode(3, "sin");
    RpcNode unmovedNode = startNode(2, "sin");
    fallbackPeers.put(2, peers.get(2));
    peers.put(2, new Peer(2, "sin", "127.0.0.1", peers.get(3).port()));
    ThrowingRunnable assertReachable =
        () -> assertThat(call(client, 2, ECHO, TIMEOUT)).succeedsWithin(TIMEOUT);

    await().atMost(TIMEOUT).untilAsserted(assertReachable);

    startNode(2, "sin");
    nodes.remove(unmovedNode);
    unmovedNode.close();

    await().atMost(TIMEOUT).untilAsserted(assertReachable);
  }

  @Test
  void callsOtherNodesWhileANameLookupBlocks() {
    RpcClient client = getClient(startNode(1, "sin"));
    startNode(2, "sin");
    startNode(3, "sin");
    peers.put(3, new Peer(3, "sin", BlockingResolverProvider.HOST, peers.get(3).port()));

    try {
      CompletableFuture<?> blockedCall = call(client, 3, ECHO, TIMEOUT);
      assertThat(blockedCall).failsWithin(TIMEOUT);
      assertThat(call(client, 2, ECHO, TIMEOUT)).succeedsWithin(TIMEOUT);
      assertFails(blockedCall, Reason.NOT_SENT);
    } finally {
      BlockingResolverProvider.ADDRESS.complete(InetAddress.getLoopbackAddress());
    }

    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(call(client, 3, ECHO, TIMEOUT)).succeedsWithin(TIMEOUT));
  }

  @Test
  void keepsAConnectionWhoseLargeResponseArrivesSlowly() throws IOException {
    RpcClient client = getClient(startNode(1, "usw"));
    startNode(2, "usw");
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor();
        var proxy = new ServerSocket(0, 1, loopback);
        var server = new Socket(loopback, peers.get(2).port())) {
      peers.put(2, new Peer(2, "usw", "127.0.0.1", proxy.getLocalPort()));
      var request = new Envelope<>(Int32Value.of(1), Unpooled.wrappedBuffer(new byte[1 << 20]));
      var response =
          client.callWithPayload(2, ECHO, request, new CallOptions(TrafficClass.WRITE, TIMEOUT));
      try (Socket caller = proxy.accept()) {
        executor.submit(() -> caller.getInputStream().transferTo(server.getOutputStream()));
        executor.submit(() -> forwardSlowly(server.getInputStream(), caller.getOutputStream()));

        assertThat(response.join().payload().readableBytes()).isEqualTo(1 << 20);
        response.join().payload().release();
      }
    }
  }

  /** Forwards less than the receive watermark for longer than a connection may be silent. */
  private static long forwardSlowly(InputStream input, OutputStream output) throws Exception {
    byte[] buffer = new byte[2000];
    for (int i = 0; i < 100; i++) {
      output.write(buffer, 0, input.read(buffer));
      Thread.sleep(100);
    }
    return input.transferTo(output);
  }

  @Test
  void primesOneConnectionAfterSeveralMediumResponsesFromAnotherRegion()
      throws InterruptedException {
    RpcClient client = getClient(startNode(1, "usw"));
    startNode(2, "sin");
    var options = new CallOptions(TrafficClass.READ, TIMEOUT);
    DoubleSupplier countLinkBytes =
        () ->
            meters.find("homeward.link.paced.bytes").counters().stream()
                .mapToDouble(Counter::count)
                .sum();

    for (int round = 0; round < 2; round++) {
      for (int count = 0; count < 3; count++) {
        var request =
            new Envelope<>(Int32Value.of(count), Unpooled.wrappedBuffer(new byte[10_000]));
        Envelope<Int32Value> response = client.callWithPayload(2, ECHO, request, options).join();
        assertThat(response.payload().readableBytes()).isEqualTo(10_000);
        response.payload().release();
      }
      await().atMost(TIMEOUT).until(() -> countLinkBytes.getAsDouble() > 1_000_000);
      // Lets the pool's periodic check run again.
      Thread.sleep(1500);
    }

    assertThat(countLinkBytes.getAsDouble()).isLessThan(1_200_000);
  }

  @Test
  void keepsTheOrderOfCallsThatWaitedForTheHandshake() {
    RpcClient client = getClient(startNode(1, "usw"));
    startNode(2, "sin");
    var options = new CallOptions(TrafficClass.WRITE, TIMEOUT);
    List<Integer> expected = IntStream.range(0, 500).boxed().toList();

    expected.stream()
        .map(value -> client.call(2, ECHO, Int32Value.of(value), options))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(handledValues).isEqualTo(expected);
  }

  @Test
  void keepsTheOrderOfCallsWhileTheirConnectionChangesItsLoop() {
    RpcClient client = getClient(startNode(1, "usw"));
    startNode(2, "usw").setServingLoop(TrafficClass.SMALL_WRITE, eventLoops.getScheduler(1));
    var options = new CallOptions(TrafficClass.SMALL_WRITE, TIMEOUT);
    List<Integer> expected = IntStream.range(0, 5000).boxed().toList();

    expected.stream()
        .map(value -> client.call(2, ECHO, Int32Value.of(value), options))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(handledValues).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(TrafficClass.class)
  void closesOnlyUnusedConnectionsForWrites(TrafficClass trafficClass) {
    RpcNode node = startNode(1, "usw");
    startNode(2, "usw");
    var listener =
        new RoutedPool(node, eventLoops.getScheduler(0), 2, trafficClass, null, () -> {});
    var pool =
        new ConnectionPool(
            node, eventLoops.getScheduler(0), 2, trafficClass, NetworkPath.DIRECT, listener);
    Runnable runChecks =
        () ->
            IntStream.range(0, ConnectionPool.MAX_UNUSED_WRITE_CHECKS)
                .forEach(_ -> pool.checkConnections());

    CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < 2; i++) {
                pool.keepConnected();
                runChecks.run();
                assertThat(pool.getConnectionCount()).isOne();
              }
              runChecks.run();
              assertThat(pool.getConnectionCount()).isEqualTo(trafficClass.isWrite() ? 0 : 1);
              pool.close("the test has ended");
            },
            eventLoops.getScheduler(0))
        .join();
  }

  @Test
  void reportsWhetherAFailedCallMayHaveBeenHandled() {
    RpcClient client = getClient(startNode(1, "usw"));
    RpcNode server = startNode(2, "usw");

    assertFails(call(client, 9, ECHO, TIMEOUT), Reason.NOT_SENT);
    assertFails(call(client, 2, UNKNOWN, TIMEOUT), Reason.REMOTE_ERROR);
    CompletableFuture<?> interrupted = call(client, 2, HANG, TIMEOUT);
    assertFails(call(client, 2, HANG, Duration.ofMillis(50)), Reason.TIMEOUT);
    server.close();
    assertFails(interrupted, Reason.CONNECTION_LOST);
    assertFails(call(client, 2, ECHO, TIMEOUT), Reason.NOT_SENT);

    startNode(2, "usw");
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> call(client, 2, ECHO, TIMEOUT).join() != null);
  }

  @Test
  void refusesCertificatesOfAnotherClusterOrAnotherNode() {
    RpcClient member = getClient(startNode(1, "usw"));
    RpcNode stranger =
        startNode(2, "usw", CertificateAuthority.create().issueNodeCertificate(2, List.of()));
    RpcNode misconfigured = startNode(3, "usw", AUTHORITY.issueNodeCertificate(4, List.of()));

    assertFails(call(member, 2, ECHO, TIMEOUT), Reason.NOT_SENT);
    assertFails(call(member, 3, ECHO, TIMEOUT), Reason.NOT_SENT);
    for (RpcNode caller : List.of(stranger, misconfigured)) {
      assertThatThrownBy(call(getClient(caller), 1, ECHO, TIMEOUT)::join)
          .hasCauseInstanceOf(RpcException.class);
    }
    assertThat(handledValues).isEmpty();
  }

  @Test
  void servesOnlyOpenMethodsAcrossHistories() {
    var callerHistory = new AtomicLong(HistoryGuard.NO_HISTORY);
    RpcNode caller = startNode(1, "usw");
    caller.setHistoryGuard(new HistoryGuard(callerHistory::get, Set.of()));
    startNode(2, "usw").setHistoryGuard(new HistoryGuard(() -> 7, Set.of()));
    startNode(3, "usw").setHistoryGuard(new HistoryGuard(() -> 8, Set.of()));
    startNode(4, "usw").setHistoryGuard(new HistoryGuard(() -> HistoryGuard.NO_HISTORY, Set.of()));
    startNode(5, "usw").setHistoryGuard(new HistoryGuard(() -> 8, Set.of(ECHO.id())));
    startNode(6, "usw");
    RpcClient client = getClient(caller);
    for (int nodeId : List.of(2, 4)) {
      assertFails(call(client, nodeId, ECHO, TIMEOUT), Reason.REMOTE_ERROR);
    }

    callerHistory.set(7);

    for (int nodeId : List.of(3, 4, 6)) {
      assertFails(call(client, nodeId, ECHO, TIMEOUT), Reason.REMOTE_ERROR);
    }
    assertThat(handledValues).isEmpty();
    call(client, 2, ECHO, TIMEOUT).join();
    call(client, 5, ECHO, TIMEOUT).join();
    assertThat(handledValues).hasSize(2);
  }

  private static void assertFails(CompletableFuture<?> call, Reason expectedReason) {
    assertThatThrownBy(call::join)
        .cause()
        .isInstanceOfSatisfying(
            RpcException.class, e -> assertThat(e.getReason()).isEqualTo(expectedReason));
  }

  private static CompletableFuture<Int32Value> call(
      RpcClient client, int nodeId, RpcMethod<Int32Value, Int32Value> method, Duration timeout) {
    return client.call(
        nodeId, method, Int32Value.of(1), new CallOptions(TrafficClass.CONTROL, timeout));
  }

  private static RpcMethod<Int32Value, Int32Value> createMethod(int id) {
    return new RpcMethod<>(
        id, "method" + id, Callers.MEMBERS, Int32Value.parser(), Int32Value.parser());
  }

  private RpcClient getClient(RpcNode node) {
    return node.getClient(eventLoops.getScheduler(0));
  }

  private RpcNode startNode(int nodeId, String region) {
    return startNode(nodeId, region, AUTHORITY.issueNodeCertificate(nodeId, List.of("localhost")));
  }

  private RpcNode startNode(int nodeId, String region, PemCredentials credentials) {
    var node =
        new RpcNode(
            new RpcNodeOptions(
                nodeId,
                region,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Optional.empty(),
                new NodeTls(AUTHORITY.getCredentials().certificate(), credentials)),
            new PeerDirectory() {
              @Override
              public Optional<Peer> findPeer(int id) {
                return Optional.ofNullable(peers.get(id));
              }

              @Override
              public Optional<Peer> findFallbackPeer(int id) {
                return Optional.ofNullable(fallbackPeers.get(id));
              }
            },
            eventLoops,
            meters);
    node.registerWithPayload(
        ECHO,
        eventLoops.getScheduler(1),
        (_, request) -> {
          handledValues.add(request.message().getValue());
          return completedFuture(request);
        });
    node.register(HANG, eventLoops.getScheduler(1), (_, _) -> new CompletableFuture<>());
    peers.put(nodeId, new Peer(nodeId, region, "127.0.0.1", node.start().getPort()));
    nodes.add(node);
    return node;
  }
}
