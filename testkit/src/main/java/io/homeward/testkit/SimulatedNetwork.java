package io.homeward.testkit;

import com.google.protobuf.MessageLite;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.rpc.Refusal;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcException.Reason;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.PeerAuthorizer;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.rpc.auth.RefusalException;
import io.homeward.rpc.detour.NetworkPath;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory network in virtual time that can delay, reorder, lose and duplicate messages. By
 * default every message between two nodes takes 1 ms and arrives in order.
 */
public final class SimulatedNetwork {
  /** One request or response on its way. */
  public record Message(
      int sourceNodeId, int targetNodeId, String methodName, boolean isRequest, MessageLite body) {}

  /** Holds back a message on a direct path for as long as its bytes take to leave. */
  @FunctionalInterface
  public interface Transport {
    void send(Message message, TrafficClass trafficClass, int payloadBytes, Runnable onSent);
  }

  /** What a call's request and its response travel on. */
  private record Channel(NetworkPath path, TrafficClass trafficClass) {}

  /** A payload in flight. Each delivery gets a buffer of its own. */
  private record Payload(int length, Supplier<ByteBuf> createBuffer) {}

  private static final class SharedZeros {
    static final ByteBuf BUFFER =
        Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(new byte[8 << 20]));
  }

  private record Direction(int sourceNodeId, int targetNodeId) {}

  private record Registration<Q, R>(Scheduler scheduler, RpcServer.PayloadHandler<Q, R> handler) {}

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<Integer, Endpoint> endpoints = new HashMap<>();
  private final Set<Direction> blockedDirections = new HashSet<>();
  private BiFunction<Integer, Integer, Duration> getDelay = (_, _) -> Duration.ofMillis(1);
  private Function<Message, Duration> getExtraDelay = _ -> Duration.ZERO;
  private Predicate<Message> dropFilter = _ -> false;
  private BiPredicate<Integer, Integer> isHopCut = (_, _) -> false;
  private Transport transport = (_, _, _, onSent) -> onSent.run();
  private boolean keepsPayloadContents = true;
  private double lossProbability;
  private double duplicateProbability;
  private Duration maxJitter = Duration.ZERO;

  /** {@code scheduler} carries the messages, so it must not be one that is stopped or paused. */
  public SimulatedNetwork(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  /** Connects a process as {@code nodeId}, in place of any earlier process with that id. */
  public Endpoint addNode(int nodeId, Scheduler nodeScheduler) {
    var endpoint = new Endpoint(nodeId, nodeScheduler);
    endpoints.put(nodeId, endpoint);
    return endpoint;
  }

  /** Disconnects a process: it sends nothing more, and calls to it fail. */
  public void removeNode(int nodeId) {
    endpoints.remove(nodeId);
  }

  /** Sets the one-way delay as a function of source and target node id. */
  public void setDelay(BiFunction<Integer, Integer, Duration> getDelay) {
    this.getDelay = getDelay;
  }

  /** Delays single messages beyond their direction's delay, so that others overtake them. */
  public void setExtraDelay(Function<Message, Duration> getExtraDelay) {
    this.getExtraDelay = getExtraDelay;
  }

  /** By default the bandwidth has no limit. */
  public void setTransport(Transport transport) {
    this.transport = transport;
  }

  /** From now on every payload arrives as zeros, which costs the same at any length. */
  public void dropPayloadContents() {
    keepsPayloadContents = false;
  }

  /** Returns a buffer that needs no release, and must not be written. */
  public static ByteBuf createZeros(int length) {
    return SharedZeros.BUFFER.slice(0, length);
  }

  /** Sets random faults for all messages between nodes. Jitter reorders messages. */
  public void setFaults(double lossProbability, double duplicateProbability, Duration maxJitter) {
    this.lossProbability = lossProbability;
    this.duplicateProbability = duplicateProbability;
    this.maxJitter = maxJitter;
  }

  /** Shows each message to {@code dropFilter} as it is sent, and drops it on true. */
  public void setDropFilter(Predicate<Message> dropFilter) {
    this.dropFilter = dropFilter;
  }

  /** Drops messages on the hops that {@code isHopCut} selects by node ids. Detours avoid them. */
  public void setCutHops(BiPredicate<Integer, Integer> isHopCut) {
    this.isHopCut = isHopCut;
  }

  public NetworkPath getActivePath(int sourceNodeId, int targetNodeId) {
    Endpoint source = endpoints.get(sourceNodeId);
    return source == null || source.router == null
        ? NetworkPath.DIRECT
        : source.router.getRoute(targetNodeId).active();
  }

  /** Returns whether the active path has a cut hop or a stopped forwarder. */
  public boolean isActivePathCut(int sourceNodeId, int targetNodeId) {
    int forwarderId = getActivePath(sourceNodeId, targetNodeId).forwarderNodeId();
    return forwarderId == 0
        ? isHopCut.test(sourceNodeId, targetNodeId)
        : !endpoints.containsKey(forwarderId)
            || isHopCut.test(sourceNodeId, forwarderId)
            || isHopCut.test(forwarderId, targetNodeId);
  }

  /** Silently drops messages in one direction. */
  public void block(int sourceNodeId, int targetNodeId) {
    blockedDirections.add(new Direction(sourceNodeId, targetNodeId));
  }

  /** Ends every {@link #block}. */
  public boolean isBlocked(int sourceNodeId, int targetNodeId) {
    return blockedDirections.contains(new Direction(sourceNodeId, targetNodeId));
  }

  public void heal() {
    blockedDirections.clear();
  }

  private void transmit(Channel channel, Message message, int payloadBytes, Runnable delivery) {
    if (dropFilter.test(message)) {
      return;
    }
    if (message.sourceNodeId() == message.targetNodeId()) {
      scheduler.execute(delivery);
      return;
    }
    if (blockedDirections.contains(new Direction(message.sourceNodeId(), message.targetNodeId()))
        || random.nextDouble() < lossProbability) {
      return;
    }
    NetworkPath path = channel.path();
    int nextNodeId = path.isDirect() ? message.targetNodeId() : path.forwarderNodeId();
    if (isHopCut.test(message.sourceNodeId(), nextNodeId)) {
      return;
    }
    Runnable arrival =
        path.isDirect() ? delivery : () -> forward(nextNodeId, message.targetNodeId(), delivery);
    Duration delay =
        getDelay.apply(message.sourceNodeId(), nextNodeId).plus(getExtraDelay.apply(message));
    int copyCount = random.nextDouble() < duplicateProbability ? 2 : 1;
    Runnable propagation =
        () -> {
          for (int i = 0; i < copyCount; i++) {
            scheduler.schedule(delay.plusNanos(random.nextLong(maxJitter.toNanos() + 1)), arrival);
          }
        };
    if (path.isDirect()) {
      transport.send(message, channel.trafficClass(), payloadBytes, propagation);
    } else {
      propagation.run();
    }
  }

  private void forward(int forwarderNodeId, int targetNodeId, Runnable delivery) {
    Endpoint forwarder = endpoints.get(forwarderNodeId);
    if (forwarder != null && !isHopCut.test(forwarderNodeId, targetNodeId)) {
      forwarder.nodeScheduler.execute(
          () -> scheduler.schedule(getDelay.apply(forwarderNodeId, targetNodeId), delivery));
    }
  }

  private Payload consumePayload(Envelope<?> envelope) {
    int length = envelope.payload().readableBytes();
    byte[] bytes = keepsPayloadContents ? ByteBufUtil.getBytes(envelope.payload()) : null;
    envelope.payload().release();
    return new Payload(
        length, () -> bytes == null ? createZeros(length) : Unpooled.copiedBuffer(bytes));
  }

  /** The client and server of one process. */
  public final class Endpoint implements RpcClient, RpcServer {
    private final int nodeId;
    private final Scheduler nodeScheduler;
    private final Map<Integer, Registration<?, ?>> registrations = new HashMap<>();
    private PeerAuthorizer authorizer = PeerAuthorizer.CERTIFICATE_ONLY;
    private PeerIdentity identity;
    private @Nullable SimulatedRouter router;

    private Endpoint(int nodeId, Scheduler nodeScheduler) {
      identity = new PeerIdentity(nodeId, 0);
      this.nodeId = nodeId;
      this.nodeScheduler = nodeScheduler;
    }

    /** Authorizes calls as the real transport does. Without it, every call is permitted. */
    public void setAuthorization(PeerIdentity ownIdentity, PeerAuthorizer newAuthorizer) {
      identity = ownIdentity;
      authorizer = newAuthorizer;
    }

    /** Without it, every call takes the direct path. */
    public void enableDetours(PeerDirectory peers) {
      Peer self = peers.findPeer(nodeId).orElseThrow();
      router = new SimulatedRouter(this, self, peers);
    }

    @Override
    public Scheduler getScheduler() {
      return nodeScheduler;
    }

    @Override
    public void keepConnected(int targetNodeId, TrafficClass trafficClass) {
      // This network has no connections to open.
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void registerWithPayload(
        RpcMethod<Q, R> method, Scheduler handlerScheduler, PayloadHandler<Q, R> handler) {
      if (registrations.put(method.id(), new Registration<>(handlerScheduler, handler)) != null) {
        throw new IllegalStateException("Method id=" + method.id() + " is already registered");
      }
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite>
        CompletableFuture<Envelope<R>> callWithPayload(
            int targetNodeId, RpcMethod<Q, R> method, Envelope<Q> request, CallOptions options) {
      return router == null
          ? callOverPath(NetworkPath.DIRECT, targetNodeId, method, request, options)
          : router.routeCall(targetNodeId, method, request, options);
    }

    <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> callOverPath(
        NetworkPath path,
        int targetNodeId,
        RpcMethod<Q, R> method,
        Envelope<Q> request,
        CallOptions options) {
      var result = new CompletableFuture<Envelope<R>>();
      var channel = new Channel(path, options.trafficClass());
      Payload payload = consumePayload(request);
      if (!isConnected() || !isCallable(endpoints.get(targetNodeId))) {
        fail(result, Reason.NOT_SENT, "nodeId=" + targetNodeId + " is unreachable");
        return result;
      }
      Cancellable timer =
          nodeScheduler.schedule(
              options.timeout(), () -> fail(result, Reason.TIMEOUT, method.name()));
      result.whenComplete((_, _) -> timer.cancel());
      transmit(
          channel,
          new Message(nodeId, targetNodeId, method.name(), true, request.message()),
          payload.length(),
          () -> {
            Endpoint target = endpoints.get(targetNodeId);
            if (target == null) {
              fail(result, Reason.CONNECTION_LOST, "nodeId=" + targetNodeId + " has stopped");
            } else {
              target.serve(channel, this, method, request.message(), payload, result);
            }
          });
      return result;
    }

    @SuppressWarnings("unchecked") // A method's id determines its message types.
    private <Q extends MessageLite, R extends MessageLite> void serve(
        Channel channel,
        Endpoint caller,
        RpcMethod<Q, R> method,
        Q request,
        Payload payload,
        CompletableFuture<Envelope<R>> result) {
      var registration = (Registration<Q, R>) registrations.get(method.id());
      if (registration == null) {
        caller.fail(result, Reason.REMOTE_ERROR, "no handler for " + method.name());
        return;
      }
      CompletableFuture.supplyAsync(
              () -> {
                if (caller.nodeId != nodeId) {
                  method.checkCaller(
                      authorizer.admitCaller(
                          caller.identity, caller.authorizer.getSupportedFeatureVersion()),
                      request);
                }
                return registration
                    .handler()
                    .handle(caller.nodeId, new Envelope<>(request, payload.createBuffer().get()));
              },
              registration.scheduler())
          .thenCompose(response -> response)
          .whenComplete(
              (response, failure) -> {
                if (failure == null) {
                  respond(channel, caller, method, response, result);
                } else if (Futures.unwrap(failure) instanceof AssertionError violation) {
                  scheduler.execute(
                      () -> {
                        throw violation;
                      });
                } else {
                  transmit(
                      channel,
                      new Message(nodeId, caller.nodeId, method.name(), false, request),
                      /* payloadBytes= */ 0,
                      () -> caller.failRemotely(result, Futures.unwrap(failure)));
                }
              });
    }

    private <R extends MessageLite> void respond(
        Channel channel,
        Endpoint caller,
        RpcMethod<?, R> method,
        Envelope<R> response,
        CompletableFuture<Envelope<R>> result) {
      Payload payload = consumePayload(response);
      if (isConnected()) {
        transmit(
            channel,
            new Message(nodeId, caller.nodeId, method.name(), false, response.message()),
            payload.length(),
            () ->
                caller.nodeScheduler.execute(
                    () ->
                        result.complete(
                            new Envelope<>(response.message(), payload.createBuffer().get()))));
      }
    }

    private boolean isCallable(@Nullable Endpoint target) {
      return target != null && (equals(target) || authorizer.permitsPeer(target.identity));
    }

    private boolean isConnected() {
      return equals(endpoints.get(nodeId));
    }

    private void failRemotely(CompletableFuture<?> result, Throwable cause) {
      Refusal refusal = cause instanceof RefusalException e ? e.getRefusal() : Refusal.REFUSAL_NONE;
      var failure = new RpcException(Reason.REMOTE_ERROR, cause.toString(), refusal);
      nodeScheduler.execute(() -> result.completeExceptionally(failure));
    }

    private void fail(CompletableFuture<?> result, Reason reason, String message) {
      nodeScheduler.execute(() -> result.completeExceptionally(new RpcException(reason, message)));
    }
  }
}
