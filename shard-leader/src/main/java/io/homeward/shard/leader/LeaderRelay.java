package io.homeward.shard.leader;

import com.google.common.collect.Comparators;
import io.homeward.common.Cancellable;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.Leadership;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ShardLeader;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.IndexMethods;
import io.homeward.shard.leader.read.ListingService;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a request to the shard's leader, whether that is this replica, another one, or one that is
 * still being elected. A redirect would cost a distant gateway another round trip.
 */
public final class LeaderRelay {
  private static final int MAX_WAITING_COUNT = 65_536;
  private static final Duration TIMEOUT = Deadlines.MAX_START_WAIT;
  private static final CallOptions FORWARD_OPTIONS = new CallOptions(TrafficClass.CONTROL, TIMEOUT);
  private static final Envelope<ShardResponse> NO_ANSWER =
      Envelope.of(ShardResponse.getDefaultInstance());

  /** The refusal of a write that this node has not logged. */
  static final Envelope<ShardResponse> OVERLOADED =
      Envelope.of(ShardResponse.newBuilder().setIsOverloaded(true).build());

  private final int nodeId;
  private final RpcClient rpcClient;
  private final Supplier<Leadership> getLeadership;
  private final Function<ShardRequest, CompletableFuture<Envelope<ShardResponse>>> serveLocally;
  private final Set<WaitingRequest> waitingRequests = new LinkedHashSet<>();

  LeaderRelay(
      int nodeId,
      RpcClient rpcClient,
      Supplier<Leadership> getLeadership,
      Function<ShardRequest, CompletableFuture<Envelope<ShardResponse>>> serveLocally) {
    this.nodeId = nodeId;
    this.rpcClient = rpcClient;
    this.getLeadership = getLeadership;
    this.serveLocally = serveLocally;
  }

  CompletableFuture<Envelope<ShardResponse>> relayRequest(ShardRequest request) {
    if (!getLeadership.get().isLeader()) {
      return awaitLeader(request);
    }
    return serveLocally
        .apply(request)
        .exceptionallyCompose(
            failure -> {
              if (!(Futures.unwrap(failure) instanceof ConsensusException refusal)) {
                return CompletableFuture.failedFuture(failure);
              }
              if (refusal.getReason() != ConsensusException.Reason.OVERLOADED) {
                return awaitLeader(request);
              }
              // Only a logged result settles a write, since another copy of it may be on its way.
              if (request.getCommand().hasWrite()) {
                return CompletableFuture.completedFuture(OVERLOADED);
              }
              boolean isClientRead = request.getQuery().getBucketId() != 0;
              return CompletableFuture.completedFuture(
                  isClientRead ? createOverloadRefusal() : NO_ANSWER);
            });
  }

  /** Returns how long the caller waits for an answer, but at most {@link #TIMEOUT}. */
  public static Duration getTimeout(ShardRequest request) {
    return getTimeout(request, TIMEOUT);
  }

  public static Duration getTimeout(ShardRequest request, Duration maxTimeout) {
    Duration callerTimeout = Duration.ofMillis(request.getTimeoutMillis());
    return callerTimeout.isPositive() ? Comparators.min(callerTimeout, maxTimeout) : maxTimeout;
  }

  /** Sends every waiting request to the new leader, even if the old one may still answer. */
  void handleLeadershipChange() {
    List.copyOf(waitingRequests).forEach(WaitingRequest::sendToLeader);
  }

  private Envelope<ShardResponse> createOverloadRefusal() {
    return Envelope.of(
        ShardResponse.newBuilder()
            .setQueryResult(ListingService.OVERLOADED)
            .setLeader(ShardLeader.newBuilder().setNodeId(nodeId))
            .build());
  }

  private CompletableFuture<Envelope<ShardResponse>> awaitLeader(ShardRequest request) {
    if (waitingRequests.size() >= MAX_WAITING_COUNT) {
      return CompletableFuture.completedFuture(NO_ANSWER);
    }
    var waiting = new WaitingRequest(request);
    waitingRequests.add(waiting);
    // A replica that has just refused as leader gets its next attempt with the next change.
    if (!getLeadership.get().isLeader()) {
      waiting.sendToLeader();
    }
    return waiting.response;
  }

  private final class WaitingRequest {
    final ShardRequest request;
    final CompletableFuture<Envelope<ShardResponse>> response = new CompletableFuture<>();
    final Cancellable timer;
    int copyCount;

    WaitingRequest(ShardRequest request) {
      this.request = request;
      timer = rpcClient.getScheduler().schedule(getTimeout(request), () -> finish(NO_ANSWER));
    }

    void sendToLeader() {
      Leadership leadership = getLeadership.get();
      int leaderNodeId = leadership.leaderNodeId();
      if (leadership.isLeader()) {
        copyCount++;
        serveLocally.apply(request).whenComplete((answer, _) -> handleAnswer(answer));
      } else if (leaderNodeId != Leadership.NO_LEADER && leaderNodeId != nodeId) {
        forward(leaderNodeId);
      }
    }

    private void forward(int leaderNodeId) {
      if (request.getIsForwarded()) {
        finish(NO_ANSWER);
        return;
      }
      copyCount++;
      var forwarded = Envelope.of(request.toBuilder().setIsForwarded(true).build());
      rpcClient
          .callWithPayload(leaderNodeId, IndexMethods.CALL_SHARD, forwarded, FORWARD_OPTIONS)
          .whenComplete((answer, _) -> handleAnswer(answer));
    }

    /** Without a leader's answer the request waits for the next change of leadership. */
    private void handleAnswer(@Nullable Envelope<ShardResponse> answer) {
      if (answer != null && (answer.message().hasLeader() || answer.message().getIsOverloaded())) {
        // Such a refusal may be unlogged, so another copy can still commit. A gateway allows for
        // that once it has sent a second copy itself, which an answer without a result causes.
        boolean isProvisional =
            copyCount > 1
                && (answer.message().getIsOverloaded()
                    || answer.message().getCommandResult().getStatus()
                        == IndexStatus.INDEX_STATUS_SESSION_FENCED);
        finish(
            isProvisional
                ? Envelope.of(answer.message().toBuilder().clearKind().clearIsOverloaded().build())
                : answer);
      }
    }

    private void finish(Envelope<ShardResponse> answer) {
      timer.cancel();
      waitingRequests.remove(this);
      if (!response.complete(answer)) {
        answer.payload().release();
      }
    }
  }
}
