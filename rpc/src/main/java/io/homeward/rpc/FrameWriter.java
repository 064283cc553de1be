package io.homeward.rpc;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import io.homeward.rpc.pacing.SendBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Writes one connection's frames, with one flush per pass of its event loop. On a paced connection
 * it holds bytes back until the link's coordinator grants them. Used only on that event loop.
 */
final class FrameWriter {
  /** A second request keeps the link busy while the first grant is on its way. */
  private static final int MAX_GRANT_REQUESTS = 2;

  private static final long MAX_BUFFERED_BYTES = 256L << 20;

  private final Channel channel;
  private final @Nullable SendBudget budget;
  private final ArrayDeque<ByteBuf> heldBuffers = new ArrayDeque<>();
  private final Runnable flushTask = this::flush;
  private long heldBytes;
  private long requestedBytes;
  private int grantRequestCount;
  private boolean isFlushScheduled;

  /** {@code budget} is null for a connection that is not paced. */
  FrameWriter(Channel channel, @Nullable SendBudget budget) {
    this.channel = channel;
    this.budget = budget;
    channel.closeFuture().addListener(_ -> discardHeldBuffers());
  }

  /** Returns whether the other end has stopped reading for so long that no frame may be added. */
  boolean isFull() {
    return heldBytes + channel.bytesBeforeWritable() > MAX_BUFFERED_BYTES && channel.isActive();
  }

  void writeSignal(Frame.Type type) {
    write(type, 0, 0, Envelope.of(Empty.getDefaultInstance()));
  }

  /** Takes ownership of the payload. */
  void write(Frame.Type type, int methodId, long callId, Envelope<? extends MessageLite> content) {
    if (!channel.isOpen()) {
      content.payload().release();
      return;
    }
    ByteBuf prefix = Frame.encodePrefix(channel.alloc(), type, methodId, callId, content);
    int size = prefix.readableBytes() + content.payload().readableBytes();
    if (budget == null || (heldBytes == 0 && budget.trySendNow(size))) {
      send(prefix);
      send(content.payload());
      return;
    }
    heldBuffers.add(prefix);
    heldBuffers.add(content.payload());
    heldBytes += size;
    requestGrants();
  }

  /** Asks only while the socket accepts bytes, since a grant that waits in it becomes a burst. */
  void requestGrants() {
    while (budget != null
        && grantRequestCount < MAX_GRANT_REQUESTS
        && requestedBytes < heldBytes
        && channel.isWritable()) {
      int size = (int) Math.min(heldBytes - requestedBytes, budget.getGrantSize());
      requestedBytes += size;
      grantRequestCount++;
      budget.requestGrant(size, () -> channel.eventLoop().execute(() -> sendGranted(size)));
    }
  }

  private void sendGranted(int grantedBytes) {
    if (!channel.isOpen()) {
      return;
    }
    requestedBytes -= grantedBytes;
    heldBytes -= grantedBytes;
    grantRequestCount--;
    int remainingBytes = grantedBytes;
    while (!heldBuffers.isEmpty() && heldBuffers.element().readableBytes() <= remainingBytes) {
      remainingBytes -= heldBuffers.element().readableBytes();
      send(heldBuffers.remove());
    }
    if (remainingBytes > 0) {
      // Slices leave the indexes of the caller's buffer as they are.
      ByteBuf head = heldBuffers.remove();
      int start = head.readerIndex();
      heldBuffers.addFirst(
          head.slice(start + remainingBytes, head.readableBytes() - remainingBytes));
      send(head.retainedSlice(start, remainingBytes));
    }
    channel.flush();
    requestGrants();
  }

  private void send(ByteBuf buffer) {
    if (!buffer.isReadable()) {
      buffer.release();
      return;
    }
    // The TLS handler advances the reader index, and may append to a buffer that has room.
    channel.write(buffer.slice(), channel.voidPromise());
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      channel.eventLoop().execute(flushTask);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    channel.flush();
  }

  private void discardHeldBuffers() {
    heldBuffers.forEach(ByteBuf::release);
    heldBuffers.clear();
    heldBytes = 0;
  }
}
