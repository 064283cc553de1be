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
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes one connection's frames, with one flush per pass of its event loop. Small frames share a
 * buffer and its TLS records, and large payloads are encrypted without a copy. Frames wait in a
 * {@link SendQueue} for the pacer's turn, or while the socket is full. Used only on that event
 * loop.
 */
final class FrameWriter implements PacedStream {
  private static final long STALL_CHECK_INTERVAL_MILLIS = 20;
  private static final long MAX_BUFFERED_BYTES = 256L << 20;

  /** The channel cannot drop a frame, so it gets no more while it has this many bytes. */
  private static final int MAX_CHANNEL_BYTES = 1 << 20;

  private static final long QUEUE_CHECK_INTERVAL_MILLIS = 100;

  /**
   * By then the other end has closed a paced connection that delivers nothing, but a partition may
   * hide that for minutes.
   */
  private static final int MAX_BLOCKED_CHECK_COUNT = 300;

  /** Copying a frame of up to this size costs less than a write and a record for its prefix. */
  private static final int MAX_COPIED_FRAME_BYTES = 64 << 10;

  /** The size of one TLS record. */
  private static final int BATCH_BYTES = 16 << 10;

  /** TLS allocates one buffer for each write, which must fit Netty's pool. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private static final int DATAGRAM_COPY_COUNT = 2;

  private final Channel channel;
  private final @Nullable SendBudget budget;
  private final Supplier<TcpMonitor.State> tcpState;
  private final LongSupplier nanoClock;
  private final SendQueue queue;
  private final Runnable flushTask = this::flush;
  private Runnable sendListener = () -> {};
  private SendQueue.DropListener dropListener = (_, _, _) -> {};
  private @Nullable ByteBuf batch;
  private int blockedCheckCount;
  private boolean isStalled;
  private boolean isFlushScheduled;
  private boolean isQueueCheckScheduled;

  /** {@code budget} is null for a connection that is not paced. */
  FrameWriter(Channel channel, @Nullable SendBudget budget, SendQueueBudget.Account account) {
    this(channel, budget, account, new TcpMonitor(channel)::readState, System::nanoTime);
  }

  FrameWriter(
      Channel channel,
      @Nullable SendBudget budget,
      SendQueueBudget.Account account,
      Supplier<TcpMonitor.State> tcpState,
      LongSupplier nanoClock) {
    this.channel = channel;
    this.budget = budget;
    this.tcpState = tcpState;
    this.nanoClock = nanoClock;
    queue =
        new SendQueue(
            account,
            selectPacing(budget),
            (type, callId, hasTimedOut) ->
                channel.eventLoop().execute(() -> dropListener.onDrop(type, callId, hasTimedOut)));
    // This class joins small writes, so a handler need not copy and cut them into records.
    Channels.listHandlers(channel, SslHandler.class).forEach(tls -> tls.setWrapDataSize(0));
    channel.closeFuture().addListener(_ -> discardHeldBuffers());
  }

  private static SendQueue.Pacing selectPacing(@Nullable SendBudget budget) {
    if (budget == null) {
      return SendQueue.Pacing.NONE;
    }
    return budget.isForCalls() ? SendQueue.Pacing.CALLS : SendQueue.Pacing.TRANSFERS;
  }

  /** Returns whether the other end has stopped reading for so long that no frame may be added. */
  boolean isFull() {
    return getHeldBytes() + channel.bytesBeforeWritable() > MAX_BUFFERED_BYTES
        && channel.isActive();
  }

  void writeSignal(Frame.Type type) {
    write(type, 0, 0, Envelope.of(Empty.getDefaultInstance()));
  }

  /** Writes a frame that has no deadline. */
  void write(Frame.Type type, int methodId, long callId, Envelope<? extends MessageLite> content) {
    write(type, methodId, callId, content, Frame.NO_DEADLINE);
  }

  /** Takes ownership of the payload. The frame's call times out at {@code deadlineNanos}. */
  void write(
      Frame.Type type,
      int methodId,
      long callId,
      Envelope<? extends MessageLite> content,
      long deadlineNanos) {
    if (!channel.isOpen()) {
      content.payload().release();
      return;
    }
    ByteBuf payload = content.payload();
    int prefixSize = Frame.getPrefixSize(content);
    int size = prefixSize + payload.readableBytes();
    if (trySendNow(callId, size)) {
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
    ByteBuf prefix = Frame.encodePrefix(channel.alloc(), type, methodId, callId, content);
    queue.addFrame(type, callId, prefix, payload, deadlineNanos, nanoClock.getAsLong());
    scheduleQueueCheck();
    requestTurns();
  }

  /** Writes bytes that are no frame, and takes ownership of them. */
  void writeBytes(ByteBuf bytes) {
    if (!channel.isOpen()) {
      bytes.release();
    } else if (getHeldBytes() == 0 && trySendNow(0, bytes.readableBytes())) {
      writeBuffer(bytes);
      scheduleFlush();
    } else {
      queue.addBytes(bytes);
      requestTurns();
    }
  }

  private boolean trySendNow(long callId, int sizeBytes) {
    boolean isPaced = queue.isPaced(callId, sizeBytes);
    return queue.allowsBypass(isPaced)
        && channel.bytesBeforeWritable() < MAX_CHANNEL_BYTES
        && (budget == null || !isPaced || budget.trySendNow(sizeBytes));
  }

  /**
   * Returns whether a frame may leave in two datagrams now, and if so charges them to the link.
   * Otherwise it must be written, and wait for its turn. Any thread may call it.
   */
  boolean tryChargeDatagrams(long callId, Envelope<? extends MessageLite> content) {
    int sizeBytes = Frame.getPrefixSize(content);
    return budget == null
        || !queue.isPaced(callId, sizeBytes)
        || budget.trySendNow(DATAGRAM_COPY_COUNT * sizeBytes);
  }

  long getHeldBytes() {
    return queue.getHeldBytes();
  }

  /** Tells {@code listener} of each dropped frame, in a later task. */
  void setDropListener(SendQueue.DropListener listener) {
    dropListener = listener;
  }

  /** Runs {@code listener} after each turn. */
  void setSendListener(Runnable listener) {
    sendListener = listener;
  }

  /** Arranges for the queue to be sent. Call it when the socket accepts bytes again. */
  void requestTurns() {
    if (getSendableBytes() == 0) {
      return;
    }
    if (budget == null) {
      scheduleFlush();
    } else {
      budget.offer(this);
    }
  }

  @Override
  public long getSendableBytes() {
    if (!channel.isWritable() || isStalled) {
      return 0;
    }
    // The rate of calls may be unlimited.
    return budget != null && budget.isForCalls()
        ? Math.min(getHeldBytes(), MAX_CHANNEL_BYTES)
        : getHeldBytes();
  }

  @Override
  public long getNextFrameBytes() {
    return Math.min(getSendableBytes(), queue.getNextFrameBytes());
  }

  @Override
  public long getUrgentWaitNanos(long nowNanos) {
    return queue.getUrgentWaitNanos(nowNanos);
  }

  @Override
  public void send(int sizeBytes) {
    blockedCheckCount = 0;
    queue.takeBytes(sizeBytes, nanoClock.getAsLong(), this::writeBuffer);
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

  private void scheduleQueueCheck() {
    if (!isQueueCheckScheduled && getHeldBytes() > 0) {
      isQueueCheckScheduled = true;
      var _ =
          channel
              .eventLoop()
              .schedule(this::checkQueue, QUEUE_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void checkQueue() {
    isQueueCheckScheduled = false;
    queue.dropLateFrames(nanoClock.getAsLong());
    boolean isBlocked = budget != null && getHeldBytes() > 0 && getSendableBytes() == 0;
    blockedCheckCount = isBlocked ? blockedCheckCount + 1 : 0;
    if (blockedCheckCount > MAX_BLOCKED_CHECK_COUNT) {
      channel.close();
    }
    scheduleQueueCheck();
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
    boolean sendsQueue = budget == null && getSendableBytes() > 0;
    if (sendsQueue) {
      queue.takeBytes(MAX_CHANNEL_BYTES, nanoClock.getAsLong(), this::writeBuffer);
    }
    sendBatch();
    channel.flush();
    if (sendsQueue) {
      requestTurns();
      sendListener.run();
    }
  }

  private void discardHeldBuffers() {
    if (batch != null) {
      batch.release();
      batch = null;
    }
    queue.discardFrames();
  }
}
