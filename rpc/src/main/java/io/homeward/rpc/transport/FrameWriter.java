package io.homeward.rpc.transport;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import io.homeward.common.Channels;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.pacing.PacedStream;
import io.homeward.rpc.pacing.SendBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes one connection's frames, with one flush per pass of its event loop. Small frames share a
 * buffer and its TLS records, and large payloads are encrypted without a copy. On a paced
 * connection it holds bytes back until the pacer gives it a turn. Used only on that event loop.
 */
final class FrameWriter implements PacedStream {
  private static final long STALL_CHECK_INTERVAL_MILLIS = 20;
  private static final long MAX_BUFFERED_BYTES = 256L << 20;

  /** Copying a frame of up to this size costs less than a write and a record for its prefix. */
  private static final int MAX_COPIED_FRAME_BYTES = 64 << 10;

  /** The size of one TLS record. */
  private static final int BATCH_BYTES = 16 << 10;

  /** TLS allocates one buffer for each write, which must fit Netty's pool. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private final Channel channel;
  private final @Nullable SendBudget budget;
  private final Supplier<TcpMonitor.State> tcpState;
  private final ArrayDeque<ByteBuf> heldBuffers = new ArrayDeque<>();
  private final Runnable flushTask = this::flush;
  private Runnable sendListener = () -> {};
  private @Nullable ByteBuf batch;
  private long heldBytes;
  private boolean isStalled;
  private boolean isFlushScheduled;

  /** {@code budget} is null for a connection that is not paced. */
  FrameWriter(Channel channel, @Nullable SendBudget budget) {
    this(channel, budget, new TcpMonitor(channel)::readState);
  }

  FrameWriter(Channel channel, @Nullable SendBudget budget, Supplier<TcpMonitor.State> tcpState) {
    this.channel = channel;
    this.budget = budget;
    this.tcpState = tcpState;
    // This class joins small writes, so a handler need not copy and cut them into records.
    Channels.listHandlers(channel, SslHandler.class).forEach(tls -> tls.setWrapDataSize(0));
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
    ByteBuf payload = content.payload();
    int prefixSize = Frame.getPrefixSize(content);
    int size = prefixSize + payload.readableBytes();
    if (trySendNow(size)) {
      boolean isBatched = size <= MAX_COPIED_FRAME_BYTES;
      ByteBuf output = reserveBatch(isBatched ? size : prefixSize);
      Frame.writePrefix(output, type, methodId, callId, content);
      if (isBatched) {
        output.writeBytes(payload, payload.readerIndex(), payload.readableBytes());
        payload.release();
      } else {
        writeBuffer(payload);
      }
      scheduleFlush();
      return;
    }
    heldBuffers.add(Frame.encodePrefix(channel.alloc(), type, methodId, callId, content));
    heldBuffers.add(payload);
    heldBytes += size;
    requestTurns();
  }

  /** Writes bytes that are no frame, and takes ownership of them. */
  void writeBytes(ByteBuf bytes) {
    if (!channel.isOpen()) {
      bytes.release();
    } else if (trySendNow(bytes.readableBytes())) {
      writeBuffer(bytes);
      scheduleFlush();
    } else {
      heldBuffers.add(bytes);
      heldBytes += bytes.readableBytes();
      requestTurns();
    }
  }

  private boolean trySendNow(int sizeBytes) {
    return budget == null || (heldBytes == 0 && budget.trySendNow(sizeBytes));
  }

  long getHeldBytes() {
    return heldBytes;
  }

  /** Runs {@code listener} after each turn. */
  void setSendListener(Runnable listener) {
    sendListener = listener;
  }

  /** Asks the pacer for turns. Call it when the socket accepts bytes again. */
  void requestTurns() {
    if (budget != null && getSendableBytes() > 0) {
      budget.offer(this);
    }
  }

  @Override
  public long getSendableBytes() {
    return channel.isWritable() && !isStalled ? heldBytes : 0;
  }

  @Override
  public void send(int sizeBytes) {
    heldBytes -= sizeBytes;
    int remainingBytes = sizeBytes;
    while (!heldBuffers.isEmpty() && heldBuffers.element().readableBytes() <= remainingBytes) {
      remainingBytes -= heldBuffers.element().readableBytes();
      writeBuffer(heldBuffers.remove());
    }
    if (remainingBytes > 0) {
      // Slices leave the indexes of the caller's buffer as they are.
      ByteBuf head = heldBuffers.remove();
      int start = head.readerIndex();
      heldBuffers.addFirst(
          head.slice(start + remainingBytes, head.readableBytes() - remainingBytes));
      writeBuffer(head.retainedSlice(start, remainingBytes));
    }
    channel.flush();
    checkTcpState();
    sendListener.run();
  }

  /** Bytes written to a stalled connection would all leave at once when its window reopens. */
  private void checkTcpState() {
    TcpMonitor.State state = tcpState.get();
    if (budget != null && state.resentBytes() > 0) {
      budget.recordRetransmission(state.resentBytes());
    }
    isStalled = state.isStalled();
    if (isStalled) {
      var _ =
          channel
              .eventLoop()
              .schedule(this::recheckStall, STALL_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void recheckStall() {
    checkTcpState();
    requestTurns();
  }

  /** Returns the buffer of small frames, with room for {@code size} more bytes. */
  private ByteBuf reserveBatch(int size) {
    if (batch != null && batch.writableBytes() < size) {
      sendBatch();
    }
    if (batch == null) {
      batch = channel.alloc().directBuffer(Math.max(BATCH_BYTES, size));
    }
    return batch;
  }

  private void sendBatch() {
    ByteBuf frames = batch;
    if (frames != null) {
      batch = null;
      channel.write(frames, channel.voidPromise());
    }
  }

  private void writeBuffer(ByteBuf buffer) {
    sendBatch();
    // Slices, because the TLS handler advances the reader index.
    for (int index = buffer.readerIndex(); index < buffer.writerIndex(); index += MAX_WRITE_BYTES) {
      int length = Math.min(MAX_WRITE_BYTES, buffer.writerIndex() - index);
      channel.write(buffer.retainedSlice(index, length), channel.voidPromise());
    }
    buffer.release();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      channel.eventLoop().execute(flushTask);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    sendBatch();
    channel.flush();
  }

  private void discardHeldBuffers() {
    if (batch != null) {
      batch.release();
      batch = null;
    }
    heldBuffers.forEach(ByteBuf::release);
    heldBuffers.clear();
    heldBytes = 0;
  }
}
