package io.homeward.rpc.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Int32Value;
import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.Peer;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcException.Reason;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.NodeTls;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Offers a paced link ten minutes of bytes, in calls that time out within seconds. */
class OverloadedLinkTest {
  private static final RpcMethod<Int32Value, Int32Value> FETCH =
      new RpcMethod<>(10, "fetch", Callers.MEMBERS, Int32Value.parser(), Int32Value.parser());
  private static final long LINK_BITS_PER_SECOND = 1_000_000;
  private static final byte[] CONTENT = new byte[50_000];
  private static final CertificateAuthority AUTHORITY = CertificateAuthority.create();

  private final EventLoops eventLoops = new EventLoops("test", 2);
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final List<RpcNode> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(RpcNode::close);
    eventLoops.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"REQUEST_DROPPED", "RESPONSE_DROPPED"})
  void refusesTheExcessAndThenCarriesNewCalls(Reason expectedReason) {
    RpcClient client = startNode(1, "usw").getClient(eventLoops.getScheduler(0));
    startNode(2, "sin");
    boolean isRequestLarge = expectedReason == Reason.REQUEST_DROPPED;
    Duration longTimeout = Duration.ofMinutes(1);
    assertThat(startCall(client, isRequestLarge, longTimeout).join()).isEmpty();

    List<Optional<Reason>> failures =
        Futures.collectAll(
                IntStream.range(0, 1500)
                    .mapToObj(_ -> startCall(client, isRequestLarge, Duration.ofSeconds(8)))
                    .toList())
            .join();

    assertThat(failures).contains(Optional.empty(), Optional.of(expectedReason));
    assertThat(startCall(client, isRequestLarge, longTimeout).join()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"REQUEST_DROPPED", "RESPONSE_DROPPED"})
  void shedsOnlyTheControlCallsThatAllowIt(Reason expectedReason) {
    RpcClient client = startNode(1, "usw").getClient(eventLoops.getScheduler(0));
    startNode(2, "sin");
    boolean isRequestLarge = expectedReason == Reason.REQUEST_DROPPED;
    var unsheddable = new CallOptions(TrafficClass.CONTROL, Duration.ofMinutes(1));
    var sheddable =
        new CallOptions(
            TrafficClass.CONTROL,
            Duration.ofSeconds(16),
            /* isRedundant= */ false,
            /* isSheddable= */ true);
    assertThat(startCall(client, isRequestLarge, unsheddable).join()).isEmpty();

    List<CompletableFuture<Optional<Reason>>> calls =
        IntStream.range(0, 1500)
            .mapToObj(_ -> startCall(client, isRequestLarge, sheddable))
            .toList();
    CompletableFuture<Optional<Reason>> otherCall = startCall(client, isRequestLarge, unsheddable);

    List<CompletableFuture<Envelope<Int32Value>>> smallCalls =
        IntStream.range(0, 1000).mapToObj(_ -> startSmallCall(client, sheddable)).toList();

    Futures.collectAll(smallCalls).join().forEach(response -> response.payload().release());
    assertThat(Futures.collectAll(calls).join())
        .contains(Optional.empty(), Optional.of(expectedReason));
    assertThat(otherCall.join()).isEmpty();
    assertThat(startCall(client, isRequestLarge, sheddable).join()).isEmpty();
  }

  private static CompletableFuture<Envelope<Int32Value>> startSmallCall(
      RpcClient client, CallOptions options) {
    var request = new Envelope<>(Int32Value.of(100), Unpooled.wrappedBuffer(CONTENT, 0, 100));
    return client.callWithPayload(2, FETCH, request, options);
  }

  private static CompletableFuture<Optional<Reason>> startCall(
      RpcClient client, boolean isRequestLarge, Duration timeout) {
    return startCall(client, isRequestLarge, new CallOptions(TrafficClass.READ, timeout));
  }

  /** Returns the reason of the call's failure, if any. */
  private static CompletableFuture<Optional<Reason>> startCall(
      RpcClient client, boolean isRequestLarge, CallOptions options) {
    var request =
        isRequestLarge
            ? new Envelope<>(Int32Value.of(0), Unpooled.wrappedBuffer(CONTENT))
            : Envelope.of(Int32Value.of(CONTENT.length));
    return client
        .callWithPayload(2, FETCH, request, options)
        .handle(
            (response, failure) -> {
              if (failure != null) {
                return Optional.of(((RpcException) Futures.unwrap(failure)).getReason());
              }
              response.payload().release();
              return Optional.empty();
            });
  }

  private RpcNode startNode(int nodeId, String region) {
    var node =
        new RpcNode(
            new RpcNodeOptions(
                nodeId,
                region,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Optional.empty(),
                new NodeTls(
                    AUTHORITY.getCredentials().certificate(),
                    AUTHORITY.issueNodeCertificate(nodeId, List.of())),
                OptionalLong.of(LINK_BITS_PER_SECOND)),
            id -> Optional.ofNullable(peers.get(id)),
            eventLoops,
            new SimpleMeterRegistry());
    node.enableRequestTimeouts(() -> true);
    node.registerWithPayload(
        FETCH,
        eventLoops.getScheduler(1),
        (_, request) -> {
          request.payload().release();
          return completedFuture(
              new Envelope<>(
                  request.message(),
                  Unpooled.wrappedBuffer(CONTENT, 0, request.message().getValue())));
        });
    peers.put(nodeId, new Peer(nodeId, region, "127.0.0.1", node.start().getPort()));
    nodes.add(node);
    return node;
  }
}
