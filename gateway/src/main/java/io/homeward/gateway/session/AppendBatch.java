package io.homeward.gateway.session;

import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.PayloadAllocator;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.placement.NodeStatus;
import io.homeward.gateway.relay.Relay;
import io.homeward.protocol.gateway.RelayAppendRequest;
import io.homeward.protocol.gateway.RelayAppendResponse;
import io.homeward.protocol.gateway.ReplicaOutcome;
import io.homeward.protocol.storage.AppendResponse;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.storage.StorageClient;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive bytes of one extent, which each replica receives and answers as one, and the appends
 * that end in them. An answer covers all earlier bytes too, so an append may start in an earlier
 * batch.
 */
final class AppendBatch {
  /** Hedging deals with slow nodes, so this only has to outlast an overloaded machine. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final int MIN_COMPONENT_BYTES = 16 << 10;

  private final GatewayContext context;
  private final OpenExtent extent;
  private final Consumer<AppendBatch> onDecided;
  private final List<Append> appends = new ArrayList<>();

  /** Kept even for an abandoned append, since a replica accepts no gap. */
  private final List<ByteBuf> payloads = new ArrayList<>();

  private final List<NodeStatus> awaitedNodes = new ArrayList<>();
  private final long offset;
  private int length;
  private boolean isLate;
  private boolean isDecided;

  AppendBatch(
      GatewayContext context, OpenExtent extent, long offset, Consumer<AppendBatch> onDecided) {
    this.offset = offset;
    this.context = context;
    this.extent = extent;
    this.onDecided = onDecided;
  }

  void addAppend(Append append) {
    appends.add(append);
    payloads.add(append.getChunk().bytes.retainedDuplicate());
    length += append.getChunk().length;
  }

  int getLength() {
    return length;
  }

  long getOffset() {
    return offset;
  }

  /** Returns whether the first append ends within the first {@code headLength} bytes. */
  boolean completesAppendWithin(int headLength) {
    return appends.getFirst().getEndOffset() <= offset + headLength;
  }

  /**
   * Keeps the first {@code headLength} bytes, which are about to be sent, and returns a batch of
   * the rest.
   */
  AppendBatch splitAt(int headLength, long nowNanos) {
    var tail = new AppendBatch(context, extent, offset + headLength, onDecided);
    tail.length = length - headLength;
    while (length > headLength) {
      ByteBuf last = payloads.getLast();
      int movedLength = Math.min(last.readableBytes(), length - headLength);
      if (movedLength == last.readableBytes()) {
        tail.payloads.addFirst(payloads.removeLast());
      } else {
        int splitIndex = last.writerIndex() - movedLength;
        tail.payloads.addFirst(last.retainedSlice(splitIndex, movedLength));
        last.writerIndex(splitIndex);
        appends.getLast().recordSend(nowNanos);
      }
      tail.appends.addFirst(appends.removeLast());
      length -= movedLength;
    }
    return tail;
  }

  void send(long nowNanos) {
    appends.forEach(append -> append.recordSend(nowNanos));
    ByteBuf payload = joinPayloads();
    Chunk chunk = appends.getFirst().getChunk();
    var options = new CallOptions(chunk.kind.getTrafficClass(), TIMEOUT);
    NodeStatus relay = extent.getRelay();
    if (relay != null) {
      sendThroughRelay(relay, chunk, payload, options);
    } else if (chunk.source != null) {
      payload.release();
      decide(append -> append.failSource(Failures.createSourceUnreachable()));
    } else {
      sendToReplicas(payload, options, chunk.kind == ChunkKind.SMALL);
    }
  }

  /** TLS makes at least one record of each component, so short payloads are copied instead. */
  private ByteBuf joinPayloads() {
    ByteBuf joined;
    if (payloads.size() == 1) {
      joined = payloads.getFirst();
    } else if (length / payloads.size() >= MIN_COMPONENT_BYTES) {
      joined = Unpooled.wrappedBuffer(payloads.toArray(ByteBuf[]::new));
    } else {
      joined = PayloadAllocator.INSTANCE.directBuffer(length);
      for (ByteBuf payload : payloads) {
        joined.writeBytes(payload);
        payload.release();
      }
    }
    payloads.clear();
    return joined;
  }

  void markLate() {
    if (!isLate) {
      isLate = true;
      awaitedNodes.forEach(node -> node.addLateAppends(1));
    }
  }

  private void sendToReplicas(ByteBuf payload, CallOptions options, boolean measuresLatency) {
    long sentNanos = context.getNanoTime();
    awaitedNodes.addAll(extent.getNodes());
    List<CompletableFuture<AppendResponse>> responses =
        new StorageClient(context.rpc())
            .append(extent.getLocation(), getOffset(), payload, options);
    for (int i = 0; i < responses.size(); i++) {
      NodeStatus node = extent.getNodes().get(i);
      if (measuresLatency) {
        node.getLatency().recordSend(sentNanos);
      }
      responses
          .get(i)
          .whenComplete(
              (response, _) -> {
                stopAwaiting(node);
                recordTiming(node, sentNanos, measuresLatency, response != null);
                concludeIfDecided(recordOutcome(node, response));
              });
    }
  }

  private void recordTiming(
      NodeStatus node, long sentNanos, boolean measuresLatency, boolean isAnswered) {
    long nowNanos = context.getNanoTime();
    OutboundPath path = extent.getOutboundPath();
    if (measuresLatency) {
      node.getLatency().recordCompletion(sentNanos, path.getQueueDelayNanos(nowNanos), nowNanos);
    }
    if (isAnswered && node.getId() != context.nodeId()) {
      path.recordAnswer(sentNanos, nowNanos);
      if (measuresLatency) {
        path.addDelaySample(nowNanos - sentNanos - node.getLatency().getMinNanos(), nowNanos);
      }
    }
  }

  private void sendThroughRelay(
      NodeStatus relay, Chunk chunk, ByteBuf payload, CallOptions options) {
    awaitedNodes.add(relay);
    var request =
        RelayAppendRequest.newBuilder()
            .setExtent(extent.getLocation())
            .setOffset(getOffset())
            .setIsSmall(chunk.kind == ChunkKind.SMALL);
    if (chunk.source != null) {
      request
          .setSource(chunk.source)
          .setAllowsRefusal(
              context.clusterView().getSnapshot().featureVersion() >= FeatureVersion.V5);
    }
    context
        .rpc()
        .callWithPayload(
            relay.getId(), Relay.APPEND, new Envelope<>(request.build(), payload), options)
        .whenComplete(
            (response, failure) -> {
              stopAwaiting(relay);
              if (failure == null) {
                handleRelayResponse(response.message());
              } else {
                concludeIfDecided(recordOutcome(relay, null));
              }
            });
  }

  private void handleRelayResponse(RelayAppendResponse response) {
    if (response.getOutcomesCount() != extent.getNodes().size()) {
      decide(
          append ->
              append.failSource(
                  response.getIsOverloaded()
                      ? Failures.createRelayOverloaded()
                      : Failures.createSourceUnreachable()));
      return;
    }
    boolean isSynced = true;
    for (int i = 0; i < response.getOutcomesCount(); i++) {
      ReplicaOutcome outcome = response.getOutcomes(i);
      isSynced &=
          recordOutcome(
              extent.getNodes().get(i), outcome.hasResponse() ? outcome.getResponse() : null);
    }
    concludeIfDecided(isSynced);
  }

  private void stopAwaiting(NodeStatus node) {
    awaitedNodes.remove(node);
    if (isLate) {
      node.addLateAppends(-1);
    }
  }

  /** Returns whether the node has synced the bytes. */
  private boolean recordOutcome(NodeStatus node, @Nullable AppendResponse response) {
    if (response == null) {
      node.recordFailure(context.getNanoTime());
      return false;
    }
    node.recordResponse(response, context.getNanoTime());
    return response.getStatus() == AppendStatus.APPEND_STATUS_OK;
  }

  private void concludeIfDecided(boolean isSynced) {
    if (!isSynced) {
      decide(Append::failAppend);
    } else if (awaitedNodes.isEmpty()) {
      long nowNanos = context.getNanoTime();
      decide(append -> append.completeSync(nowNanos));
    }
  }

  private void decide(Consumer<Append> outcome) {
    if (!isDecided) {
      isDecided = true;
      onDecided.accept(this);
      appends.forEach(outcome);
      appends.forEach(Append::notifyDecided);
    }
  }
}
