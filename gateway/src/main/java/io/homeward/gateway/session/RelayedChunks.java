package io.homeward.gateway.session;

import io.homeward.common.load.LinkQueue;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.objectapi.ObjectStoreException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one writer whose bytes cross a link. Each waits in the link's queue before it gets
 * a range of an extent, so that a cancelled chunk leaves no gap and sends nothing.
 */
final class RelayedChunks {
  private record Entry(LinkQueue queue, LinkQueue.Transfer transfer) {}

  private final GatewayContext context;
  private final Map<Chunk, Entry> entries = new LinkedHashMap<>();

  /** The latest chunk that was hedged without evidence that the link has spare capacity. */
  private @Nullable Chunk probingChunk;

  /** When home was last silent. The time until then does not count as a wait for a busy link. */
  private long homeSilenceNanos;

  RelayedChunks(GatewayContext context) {
    this.context = context;
    homeSilenceNanos = context.getNanoTime();
  }

  /** Sets {@link Chunk#isQueued} until {@code onStart} runs. */
  void addChunk(Chunk chunk, String region, Runnable onStart) {
    LinkQueue queue = context.linkState().relayQueues().getQueue(region);
    chunk.isQueued = true;
    LinkQueue.Transfer transfer =
        queue.addTransfer(
            chunk.listener.getFlowId(),
            chunk.length,
            context.getScheduler(),
            () -> {
              chunk.isQueued = false;
              onStart.run();
            });
    entries.put(chunk, new Entry(queue, transfer));
  }

  /** Records that the attempt which was sent at {@code sentNanos} has stored {@code chunk}. */
  void recordSync(Chunk chunk, long sentNanos) {
    Entry entry = entries.remove(chunk);
    if (entry != null) {
      entry.transfer().recordCompletion(sentNanos);
      chunk.listener.onRelayed(context.getNanoTime() - chunk.createdNanos);
    }
  }

  /** Bytes that have been sent occupy the link, and so the window, until they are answered. */
  void removeChunk(Chunk chunk) {
    Entry entry = entries.remove(chunk);
    if (entry == null) {
      return;
    }
    if (chunk.appends.isEmpty()) {
      entry.transfer().release();
    } else {
      chunk.appends.getLast().setOnDecided(entry.transfer()::release);
    }
  }

  /**
   * Returns whether a late chunk may be sent again. On a congested link, the first copy is most
   * likely still on its way, and a second one would only wait behind it.
   */
  boolean tryStartHedge(Chunk chunk, long nowNanos) {
    Entry entry = entries.get(chunk);
    Append append = chunk.appends.getLast();
    if (entry == null
        || !append.getExtent().hasOnlyNodes(node -> !context.health().isDown(node.getId()))) {
      return true;
    }
    if (entry.queue().hasRecentSlowCompletion(nowNanos)) {
      return false;
    }
    if (entry.queue().hasFastCompletionSince(append.getSentNanos())) {
      return true;
    }
    if (probingChunk == null || !entries.containsKey(probingChunk)) {
      probingChunk = chunk;
    }
    return chunk.equals(probingChunk);
  }

  /** Calls {@code failChunk} for each queued chunk that has timed out or whose client has left. */
  void failAbandonedChunks(
      long nowNanos, boolean isShardSilent, BiConsumer<Chunk, ObjectStoreException> failChunk) {
    if (isShardSilent) {
      homeSilenceNanos = nowNanos;
    }
    for (Chunk chunk : List.copyOf(entries.keySet())) {
      if (!chunk.isQueued) {
        continue;
      }
      try {
        chunk.listener.getDeadline().checkClientConnected();
      } catch (ObjectStoreException e) {
        failChunk.accept(chunk, e);
      }
      long waitNanos = Math.min(nowNanos - chunk.createdNanos, nowNanos - homeSilenceNanos);
      if (waitNanos >= LinkQueue.QUEUE_TIMEOUT.toNanos()) {
        failChunk.accept(chunk, Failures.createLinkOverloaded());
      }
    }
  }
}
