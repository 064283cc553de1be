package io.homeward.shard.client.routing;

import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.IndexMethods;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one idempotent request until the shard's leader answers or a deadline passes. The first
 * attempt goes to the presumed leader. When an attempt fails or is late, the next goes to another
 * replica, which forwards it to whichever node leads by then.
 */
final class ShardCall {
  private static final int NO_NODE = -1;
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  /** The latency estimate can exceed a request's deadline, which would leave it one attempt. */
  private static final long MAX_HEDGE_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  /** With less time left, another attempt at an overloaded leader would end without an answer. */
  private static final long MIN_OVERLOADED_RETRY_NANOS = Duration.ofSeconds(2).toNanos();

  private final RpcClient rpcClient;
  private final Scheduler scheduler;
  private final ShardRoute route;
  private final Supplier<ShardRequest> createRequest;
  private final long deadlineNanos;
  private final CompletableFuture<Envelope<ShardResponse>> result = new CompletableFuture<>();
  private Cancellable timer = () -> {};
  private ShardRequest firstRequest = ShardRequest.getDefaultInstance();
  private ShardRequest lastRequest = ShardRequest.getDefaultInstance();
  private long startNanos;

  /** The node that has the last attempt, while that is unanswered and not waiting for a pacer. */
  private int holderNodeId = NO_NODE;

  private int lastNodeId;
  private int attemptCount;

  /** The attempt that is no hedge: the first, or the answer to a leader's demand for a check. */
  private int primaryAttempt = 1;

  private int timedAttemptCount;

  /** The attempts that a send queue has dropped before they could have an effect. */
  private int droppedAttemptCount;

  /** The attempts that an overloaded leader has refused. */
  private int refusedAttemptCount;

  /** The attempts that the leader has answered with a demand for a check, and not logged. */
  private int uncheckedAttemptCount;

  /** Whether the leader refused the last attempt, so that a relay would only add to its load. */
  private boolean isLeaderOverloaded;

  /** {@code createRequest} runs for each attempt, so that it can use the latest clock sample. */
  ShardCall(
      RpcClient rpcClient,
      ShardRoute route,
      Supplier<ShardRequest> createRequest,
      long deadlineNanos) {
    this.rpcClient = rpcClient;
    this.route = route;
    this.createRequest = createRequest;
    this.deadlineNanos = deadlineNanos;
    scheduler = rpcClient.getScheduler();
  }

  /**
   * The result fails with {@code UNAVAILABLE}, and never before the deadline. If every attempt was
   * dropped by a send queue or refused by an overloaded leader, it fails with {@code OVERLOADED}.
   */
  CompletableFuture<Envelope<ShardResponse>> start() {
    route.observeCall();
    sendAttempt();
    return result;
  }

  private void sendAttempt() {
    sendAttemptTo(
        attemptCount == 0 || isLeaderOverloaded
            ? route.getPreferredNodeId()
            : route.getNodeIdAfter(lastNodeId));
  }

  private void sendAttemptTo(int nodeId) {
    long sentNanos = scheduler.getNanoTime();
    if (sentNanos - deadlineNanos >= 0) {
      route.observeTimeout(firstRequest, startNanos, sentNanos);
      result.completeExceptionally(
          refusedAttemptCount > 0 && isEveryAttemptShed()
              ? new IndexException(
                  IndexStatus.INDEX_STATUS_OVERLOADED,
                  "Index shard %d is overloaded".formatted(route.getShardId()))
              : IndexException.createShardTimeout(route.getShardId()));
      return;
    }
    long timeoutNanos = deadlineNanos - sentNanos;
    ShardRequest request =
        createRequest.get().toBuilder()
            .setTimeoutMillis((int) Math.max(1, timeoutNanos / 1_000_000))
            .build();
    if (attemptCount == 0) {
      firstRequest = request;
      startNanos = sentNanos;
    }
    RequestClass requestClass = RequestClass.classify(request);
    var options =
        new CallOptions(
            route.selectTrafficClass(request, requestClass),
            Duration.ofNanos(deadlineNanos - sentNanos),
            RequestClass.isRedundant(request),
            RequestClass.isSheddable(request));
    scheduleAttempt(
        Math.min(route.getHedgeDelayNanos(), MAX_HEDGE_DELAY_NANOS)
            + requestClass.getExtraDelayNanos()
            + timedAttemptCount * RETRY_DELAY_NANOS);
    lastRequest = request;
    lastNodeId = nodeId;
    isLeaderOverloaded = false;
    int attempt = ++attemptCount;
    // Only the hedge of a lookup avoids the pacer, and so helps even if its node is alive.
    holderNodeId = hasInlineBytes(request) ? NO_NODE : nodeId;
    rpcClient
        .callWithPayload(nodeId, IndexMethods.CALL_SHARD, Envelope.of(request), options)
        .whenComplete(
            (response, failure) -> {
              if (failure != null && Futures.unwrap(failure) instanceof RpcException cause) {
                handleDrop(request, sentNanos, cause.getReason());
              }
              finishAttempt(attempt, nodeId, request, sentNanos, response);
            });
  }

  private static boolean hasInlineBytes(ShardRequest request) {
    return request.getQuery().getLookup().getMaxInlineBytes() > 0;
  }

  private boolean isEveryAttemptShed() {
    return droppedAttemptCount + refusedAttemptCount + uncheckedAttemptCount == attemptCount;
  }

  /** Refuses a call that a send queue has dropped, since another attempt would meet that queue. */
  private void handleDrop(ShardRequest request, long sentNanos, RpcException.Reason reason) {
    boolean isUnsent = reason == RpcException.Reason.REQUEST_DROPPED;
    if (!isUnsent && reason != RpcException.Reason.RESPONSE_DROPPED) {
      return;
    }
    route.observeDrop(request, sentNanos, scheduler.getNanoTime());
    if (isUnsent || !request.hasCommand()) {
      droppedAttemptCount++;
    }
    // The next attempt of a lookup omits its bytes.
    if (droppedAttemptCount == attemptCount && (attemptCount > 1 || !hasInlineBytes(request))) {
      timer.cancel();
      result.completeExceptionally(
          new IndexException(
              IndexStatus.INDEX_STATUS_OVERLOADED, "The link to the home region is overloaded"));
    }
  }

  private void finishAttempt(
      int attempt,
      int nodeId,
      ShardRequest request,
      long sentNanos,
      @Nullable Envelope<ShardResponse> response) {
    if (response != null) {
      long nowNanos = scheduler.getNanoTime();
      route.observeLeader(response.message().getLeader(), sentNanos, nowNanos);
      if (response.message().getKindCase() != ShardResponse.KindCase.KIND_NOT_SET) {
        RequestClass requestClass = RequestClass.classify(request);
        route.observeAnswer(nodeId, nowNanos);
        // A forwarded request may have waited for an election, or for its node's pause to end.
        if (attempt == primaryAttempt && response.message().getLeader().getNodeId() == nodeId) {
          long endNanos = nowNanos - 1000L * response.message().getHeldMicros();
          long lateNanos =
              endNanos - sentNanos - route.getHedgeDelayNanos() - requestClass.getExtraDelayNanos();
          route
              .getQueueDelays()
              .observeAnswer(
                  request,
                  requestClass,
                  response.message(),
                  route.getWriteDelay(),
                  lateNanos,
                  nowNanos);
          boolean hasWaitedForLink =
              route.observeWait(request, response.message(), lateNanos, nowNanos);
          if (requestClass == RequestClass.SMALL && !hasWaitedForLink) {
            route.observeLatency(sentNanos, endNanos);
          }
        }
        if (result.isDone()) {
          response.payload().release();
        } else {
          timer.cancel();
          result.complete(response);
        }
        return;
      }
      if (response.message().getNeedsConnectionCheck()) {
        route.observeAnswer(nodeId, nowNanos);
        uncheckedAttemptCount++;
        // Later writes of the key wait, so the answer takes the path that has just worked.
        if (!result.isDone() && attempt >= primaryAttempt) {
          timer.cancel();
          primaryAttempt = attemptCount + 1;
          sendAttemptTo(nodeId);
        }
        return;
      }
      if (response.message().getIsOverloaded()) {
        route.observeAnswer(nodeId, nowNanos);
        route.observeRefusal(request, nowNanos);
        refusedAttemptCount++;
      }
    }
    if (attempt == attemptCount) {
      holderNodeId = NO_NODE;
    }
    if (result.isDone() || attempt != attemptCount) {
      return;
    }
    timer.cancel();
    // An empty response comes from a node that is overloaded or knows no leader.
    boolean isRefused = response != null && !response.message().hasLeader();
    isLeaderOverloaded = response != null && response.message().getIsOverloaded();
    long remainingNanos = deadlineNanos - scheduler.getNanoTime();
    if (isLeaderOverloaded && remainingNanos < MIN_OVERLOADED_RETRY_NANOS) {
      // A relay of an earlier release may have sent another copy, which is valid until then.
      scheduleAttempt(remainingNanos);
    } else if (!isRefused && attemptCount - primaryAttempt + 1 < route.getHostNodeIds().size()) {
      sendAttempt();
    } else {
      scheduleAttempt(RETRY_DELAY_NANOS);
    }
  }

  private void scheduleAttempt(long delayNanos) {
    long remainingNanos = deadlineNanos - scheduler.getNanoTime();
    timer =
        scheduler.schedule(
            Duration.ofNanos(Math.max(0, Math.min(delayNanos, remainingNanos))), this::handleTimer);
  }

  private void handleTimer() {
    long nowNanos = scheduler.getNanoTime();
    boolean isRelayed = attemptCount > primaryAttempt && holderNodeId != NO_NODE;
    if (nowNanos - deadlineNanos < 0
        && (route.isWaitingForLink(holderNodeId, lastRequest, nowNanos)
            || (droppedAttemptCount > 0 && holderNodeId != NO_NODE)
            || (refusedAttemptCount > 0 && holderNodeId == route.getPreferredNodeId()))) {
      scheduleAttempt(RETRY_DELAY_NANOS);
    } else if (nowNanos - deadlineNanos >= 0 || route.tryHedge(holderNodeId, isRelayed, nowNanos)) {
      timedAttemptCount++;
      sendAttempt();
    } else {
      scheduleAttempt(
          isRelayed
              ? RETRY_DELAY_NANOS
              : route.getNanosUntilSilent(holderNodeId, /* isRelayed= */ false, nowNanos));
    }
  }
}
