package io.homeward.rpc.pacing;

import io.homeward.common.Scheduler;
import io.homeward.protocol.rpc.ProbeRequest;
import io.homeward.protocol.rpc.ProbeResponse;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Measures the queue that one node's bytes meet on one link. */
final class LinkProber {
  private static final CallOptions PROBE_CALL =
      new CallOptions(TrafficClass.CONTROL, Duration.ofMillis(1500));
  private static final long MAX_SILENCE_NANOS = Duration.ofMillis(400).toNanos();

  /** The controller empties a queue sooner, so a delay that lasts this long is the path's. */
  private static final double MIN_BASE_WINDOW_SECONDS = 4;

  /** On a slow link, the bytes that wait in sockets keep a queue full for longer. */
  private static final double SOCKET_BACKLOG_BYTES = 20e6;

  private static final double MAX_BASE_WINDOW_SECONDS = 15;

  private final RpcClient client;
  private final Scheduler scheduler;
  private DelayFilter filter = new DelayFilter();
  private int targetNodeId;
  private boolean hasOutcome;
  private long callBacklogEndNanos;
  private long lastResponseNanos;

  /** Since when other nodes answer while the target does not. */
  private OptionalLong othersAnswerNanos = OptionalLong.empty();

  LinkProber(RpcClient client) {
    this.client = client;
    scheduler = client.getScheduler();
    lastResponseNanos = scheduler.getNanoTime();
    callBacklogEndNanos = lastResponseNanos;
  }

  /** Calls have hundreds of sockets, whose bytes can keep the queue of any link full for long. */
  void recordCallBacklog() {
    callBacklogEndNanos = scheduler.getNanoTime() + (long) (MIN_BASE_WINDOW_SECONDS * 1e9);
  }

  /** Keeps to one target, because each has its own clock. Its successor is {@code receiverId}. */
  void sendProbe(int receiverId, double linkBytesPerSecond) {
    if (targetNodeId == 0) {
      targetNodeId = receiverId;
    }
    int probedNodeId = targetNodeId;
    long sentNanos = scheduler.getNanoTime();
    double baseWindowSeconds =
        sentNanos - callBacklogEndNanos < 0
            ? MAX_BASE_WINDOW_SECONDS
            : Math.clamp(
                SOCKET_BACKLOG_BYTES / linkBytesPerSecond,
                MIN_BASE_WINDOW_SECONDS,
                MAX_BASE_WINDOW_SECONDS);
    callProbe(probedNodeId)
        .whenComplete(
            (response, failure) -> {
              hasOutcome = true;
              if (failure == null && probedNodeId == targetNodeId) {
                lastResponseNanos = scheduler.getNanoTime();
                othersAnswerNanos = OptionalLong.empty();
                filter.recordProbe(
                    sentNanos, response.getReceivedNanos(), (long) (baseWindowSeconds * 1e9));
              }
            });
    if (isSilent() && receiverId != targetNodeId) {
      callProbe(receiverId).thenRun(() -> considerTarget(receiverId));
    }
  }

  /** Returns whether any probe has ended. Until then, a full queue could pass for the path. */
  boolean hasOutcome() {
    return hasOutcome;
  }

  Optional<QueueEstimate> findQueue() {
    return isSilent() ? Optional.empty() : filter.findQueue();
  }

  /** A partition silences all nodes, and must not cost what is known about the path. */
  private void considerTarget(int nodeId) {
    long nowNanos = scheduler.getNanoTime();
    if (!isSilent()) {
      return;
    }
    if (othersAnswerNanos.isEmpty()) {
      othersAnswerNanos = OptionalLong.of(nowNanos);
    } else if (nowNanos - othersAnswerNanos.getAsLong() > 2 * MAX_SILENCE_NANOS) {
      targetNodeId = nodeId;
      filter = new DelayFilter();
      othersAnswerNanos = OptionalLong.empty();
    }
  }

  private boolean isSilent() {
    return scheduler.getNanoTime() - lastResponseNanos > MAX_SILENCE_NANOS;
  }

  private CompletableFuture<ProbeResponse> callProbe(int nodeId) {
    return client.call(nodeId, LinkPacer.PROBE, ProbeRequest.getDefaultInstance(), PROBE_CALL);
  }
}
