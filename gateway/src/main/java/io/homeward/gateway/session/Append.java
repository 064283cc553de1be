package io.homeward.gateway.session;

import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.placement.NodeStatus;
import io.homeward.gateway.relay.Relay;
import io.homeward.gateway.session.Chunk.StoredRange;
import io.homeward.protocol.gateway.RelayAppendRequest;
import io.homeward.protocol.gateway.RelayAppendResponse;
import io.homeward.protocol.gateway.ReplicaOutcome;
import io.homeward.protocol.storage.AppendResponse;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.storage.StorageClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One attempt to store a chunk on every replica of one extent. */
final class Append {
  /** Receives at most one call per attempt, and none after {@link #abandon}. */
  interface Listener {
    void onSynced(Append append, StoredRange range);

    void onAppendFailed(Append append);

    void onSourceUnreadable(Append append);
  }

  /** Hedging deals with slow nodes, so this only has to outlast an overloaded machine. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final GatewayContext context;
  private final Chunk chunk;
  private final OpenExtent extent;
  private final Listener listener;
  private final long offset;
  private final long sentNanos;
  private final List<NodeStatus> awaitedNodes;
  private boolean isPending = true;
  private boolean isLate;

  Append(GatewayContext context, Chunk chunk, OpenExtent extent, Listener listener, long nowNanos) {
    this.context = context;
    this.chunk = chunk;
    this.extent = extent;
    this.listener = listener;
    offset = extent.allocateRange(chunk.length, nowNanos);
    sentNanos = nowNanos;
    NodeStatus relay = extent.getRelay();
    awaitedNodes = new ArrayList<>(relay == null ? extent.getNodes() : List.of(relay));
  }

  Chunk getChunk() {
    return chunk;
  }

  void send() {
    var options = new CallOptions(chunk.kind.getTrafficClass(), TIMEOUT);
    NodeStatus relay = extent.getRelay();
    if (relay != null) {
      sendThroughRelay(relay, options);
    } else if (chunk.source != null) {
      failSource();
    } else {
      sendToReplicas(options);
    }
  }

  /** Steers other chunks away from the nodes that have not answered, until they do. */
  void markLate() {
    if (!isLate) {
      isLate = true;
      awaitedNodes.forEach(node -> node.addLateAppends(1));
    }
  }

  /** Gives up the range, and returns whether it was still pending. */
  boolean abandon() {
    if (!isPending) {
      return false;
    }
    isPending = false;
    extent.discardRange(offset, chunk.length);
    return true;
  }

  private void sendToReplicas(CallOptions options) {
    List<CompletableFuture<AppendResponse>> responses =
        new StorageClient(context.rpc())
            .append(extent.getLocation(), offset, chunk.bytes.retainedDuplicate(), options);
    for (int i = 0; i < responses.size(); i++) {
      NodeStatus node = extent.getNodes().get(i);
      responses
          .get(i)
          .whenComplete(
              (response, _) -> {
                stopAwaiting(node);
                concludeIfDecided(recordOutcome(node, response));
              });
    }
  }

  private void sendThroughRelay(NodeStatus relay, CallOptions options) {
    var request =
        RelayAppendRequest.newBuilder()
            .setExtent(extent.getLocation())
            .setOffset(offset)
            .setIsSmall(chunk.kind == ChunkKind.SMALL);
    if (chunk.source != null) {
      request.setSource(chunk.source);
    }
    var envelope = new Envelope<>(request.build(), chunk.bytes.retainedDuplicate());
    context
        .rpc()
        .callWithPayload(relay.getId(), Relay.APPEND, envelope, options)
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
      failSource();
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

  private void failSource() {
    extent.close();
    if (abandon()) {
      listener.onSourceUnreadable(this);
    }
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
      extent.close();
      if (abandon()) {
        listener.onAppendFailed(this);
      }
    } else if (isPending && awaitedNodes.isEmpty()) {
      isPending = false;
      extent.storeRange(offset, chunk.length);
      listener.onSynced(this, new StoredRange(extent, offset, chunk.length, sentNanos));
    }
  }
}
