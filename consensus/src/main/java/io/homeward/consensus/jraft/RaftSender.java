package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.homeward.protocol.consensus.Member;
import io.homeward.protocol.consensus.RaftRequest;
import io.homeward.protocol.consensus.RaftRequest.Kind;
import io.homeward.protocol.consensus.RaftResponse;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends one JRaft node's requests. It never blocks, because JRaft calls it under its locks. */
final class RaftSender implements RpcClient, AppendMessage.Source {
  /** The only way to pass state through JRaft to its client. */
  static final class RoutedNodeOptions extends NodeOptions {
    private final JraftRuntime runtime;
    private final int groupId;
    private final BooleanSupplier isStalled;
    private final Supplier<List<Member>> listVoters;
    private final Runnable onAppendResponse;
    private final Map<Integer, Long> heartbeatMillisByNodeId = new ConcurrentHashMap<>();
    private final Map<Integer, Long> busyNanosByNodeId = new ConcurrentHashMap<>();

    RoutedNodeOptions(
        JraftRuntime runtime,
        int groupId,
        BooleanSupplier isStalled,
        Supplier<List<Member>> listVoters,
        Runnable onAppendResponse) {
      this.onAppendResponse = onAppendResponse;
      this.listVoters = listVoters;
      this.runtime = runtime;
      this.groupId = groupId;
      this.isStalled = isStalled;
    }

    /** Returns the followers that have recently refused entries because of their backlog. */
    List<Integer> listLaggingNodeIds() {
      long nowNanos = System.nanoTime();
      return busyNanosByNodeId.entrySet().stream()
          .filter(busy -> nowNanos - busy.getValue() < LAGGING_NANOS)
          .map(Map.Entry::getKey)
          .sorted()
          .toList();
    }

    /**
     * Returns the age from which a leader counts a follower as dead. No read depends on it. JRaft
     * measures it from the sending of the last answered request, and sends a heartbeat only after
     * the previous response, so the age includes one more round trip than the follower's silence.
     */
    @Override
    public int getLeaderLeaseTimeoutMs() {
      long roundTripMillis =
          heartbeatMillisByNodeId.values().stream().max(Long::compare).orElse(0L);
      return getElectionTimeoutMs() + (int) Math.min(roundTripMillis, getElectionTimeoutMs());
    }
  }

  private record MessageType(Kind kind, Parser<? extends Message> responseParser) {}

  private static final MessageType APPEND_TYPE =
      new MessageType(Kind.KIND_APPEND_ENTRIES, RpcRequests.AppendEntriesResponse.parser());

  /** JRaft would discard a heartbeat response after half an election timeout, yet it is valid. */
  private static final long MIN_TIMEOUT_MILLIS = 2000;

  /** A follower that is far behind refuses entries more often than this. */
  private static final long LAGGING_NANOS = Duration.ofSeconds(3).toNanos();

  private @Nullable RoutedNodeOptions options;

  @Override
  public boolean init(RpcOptions rpcOptions) {
    options = (RoutedNodeOptions) rpcOptions;
    return true;
  }

  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      @Nullable InvokeContext context,
      InvokeCallback callback,
      long timeoutMillis)
      throws RemotingException {
    JraftRuntime runtime = getOptions().runtime;
    MessageType type = getMessageType(request);
    Member target = Members.fromEndpoint(endpoint);
    // Only the responses to appends are frequent, and only the others wait for the disk.
    Executor executor =
        type.kind() == Kind.KIND_APPEND_ENTRIES ? Runnable::run : runtime.getBlockingExecutor();
    Runnable task;
    if (getOptions().isStalled.getAsBoolean()) {
      var failure = new RemotingException("The replica is stalled");
      task = () -> executor.execute(() -> callback.complete(null, failure));
    } else if (request instanceof RpcRequests.AppendEntriesRequest append) {
      task =
          () ->
              runtime
                  .getAppendDispatcher()
                  .addMessage(new AppendMessage(this, target, append, callback));
    } else {
      task =
          () -> {
            runtime.getAppendDispatcher().flushAll();
            sendRequest(target, type, (Message) request, timeoutMillis)
                .whenCompleteAsync(callback::complete, executor);
          };
    }
    // Always queued, so that requests from different threads keep their order.
    runtime.getNetworkScheduler().execute(task);
  }

  @Override
  public List<Member> listVoters() {
    return getOptions().listVoters.get();
  }

  @Override
  public CompletableFuture<Message> sendAppend(
      Member target, RpcRequests.AppendEntriesRequest request) {
    long sendNanos = System.nanoTime();
    if (request.getEntriesCount() > 0 || request.hasData()) {
      return sendRequest(target, APPEND_TYPE, request, getOptions().getRpcDefaultTimeout())
          .thenApply(
              response -> {
                getOptions().onAppendResponse.run();
                if (response instanceof RpcRequests.ErrorResponse error
                    && error.getErrorCode() == RaftError.EBUSY.getNumber()) {
                  getOptions().busyNanosByNodeId.put(target.getNodeId(), System.nanoTime());
                }
                return response;
              });
    }
    return sendRequest(target, APPEND_TYPE, request, MIN_TIMEOUT_MILLIS)
        .thenApply(
            response -> {
              getOptions().onAppendResponse.run();
              getOptions()
                  .heartbeatMillisByNodeId
                  .put(
                      target.getNodeId(),
                      TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sendNanos));
              return response;
            });
  }

  private CompletableFuture<Message> sendRequest(
      Member target, MessageType type, Message request, long timeoutMillis) {
    RaftRequest wrapped =
        RaftRequest.newBuilder()
            .setGroupId(getOptions().groupId)
            .setTargetInstanceId(target.getInstanceId())
            .setKind(type.kind())
            .setBody(request.toByteString())
            .build();
    var callOptions =
        new CallOptions(
            selectTrafficClass(request),
            Duration.ofMillis(
                Longs.max(timeoutMillis, getOptions().getElectionTimeoutMs(), MIN_TIMEOUT_MILLIS)));
    return getOptions()
        .runtime
        .getRpcClient()
        .call(target.getNodeId(), JraftRuntime.RAFT_METHOD, wrapped, callOptions)
        .thenApply(response -> parseResponse(type, response));
  }

  /**
   * After a failure, JRaft sends only probes until one is accepted. So a follower whose log thread
   * is blocked gets no further connections for it.
   */
  private TrafficClass selectTrafficClass(Message request) {
    return switch (request) {
      case RpcRequests.GetFileRequest _ -> TrafficClass.WRITE;
      case RpcRequests.AppendEntriesRequest append when append.getEntriesCount() > 0 ->
          getOptions().runtime.getEntryTrafficClass();
      default -> TrafficClass.CONSENSUS;
    };
  }

  private RoutedNodeOptions getOptions() {
    return Objects.requireNonNull(options);
  }

  private static MessageType getMessageType(Object request) throws RemotingException {
    return switch (request) {
      case RpcRequests.AppendEntriesRequest _ -> APPEND_TYPE;
      case RpcRequests.RequestVoteRequest _ ->
          new MessageType(Kind.KIND_REQUEST_VOTE, RpcRequests.RequestVoteResponse.parser());
      case RpcRequests.TimeoutNowRequest _ ->
          new MessageType(Kind.KIND_TIMEOUT_NOW, RpcRequests.TimeoutNowResponse.parser());
      case RpcRequests.InstallSnapshotRequest _ ->
          new MessageType(Kind.KIND_INSTALL_SNAPSHOT, RpcRequests.InstallSnapshotResponse.parser());
      case RpcRequests.GetFileRequest _ ->
          new MessageType(Kind.KIND_GET_FILE, RpcRequests.GetFileResponse.parser());
      // A deposed leader tries to forward its reads, which must fail instead.
      default -> throw new RemotingException("Unsupported request " + request.getClass());
    };
  }

  private static Message parseResponse(MessageType type, RaftResponse response) {
    try {
      return response.getIsError()
          ? RpcRequests.ErrorResponse.parseFrom(response.getBody())
          : type.responseParser().parseFrom(response.getBody());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Object invokeSync(
      Endpoint endpoint, Object request, @Nullable InvokeContext context, long timeoutMillis)
      throws RemotingException {
    throw new RemotingException("JRaft needs a blocking call only if checkConnection fails");
  }

  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  @Override
  public void closeConnection(Endpoint endpoint) {
    // Connections belong to the node, not to a group.
  }

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {
    // A replicator retries with every heartbeat.
  }

  @Override
  public void shutdown() {
    // Connections belong to the node, not to a group.
  }
}
