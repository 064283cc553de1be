package io.homeward.rpc.transport;

import io.homeward.rpc.CallOptions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The frames that wait for one connection's pacer or socket. A frame that has not begun is dropped
 * when its call times out. On a paced connection a large one is dropped after half of that time,
 * since it would otherwise use the link and still arrive too late. Used only on the connection's
 * event loop. See journal/decisions/send-queues.md.
 */
final class SendQueue {
  /** On a paced connection, whose calls have no order, such frames overtake the larger ones. */
  static final int MAX_SMALL_FRAME_BYTES = 2 << 10;

  // A frame of this size and with less time than this is urgent: it may time out if it shares the
  // link with many others.
  private static final int MIN_URGENT_FRAME_BYTES = 8 << 10;
  private static final long MAX_URGENT_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** Which frames wait for the pacer. The others overtake them. */
  enum Pacing {
    NONE(0),
    /** Those above {@link #MAX_SMALL_FRAME_BYTES}. */
    TRANSFERS(1),
    /**
     * The large ones of sheddable calls, all of which are urgent. A request may need two such
     * calls, so they wait for only a quarter of the timeout.
     */
    CALLS(3);

    /** The multiple of its wait that must remain of a paced frame's timeout. */
    private final int remainingTimeFactor;

    Pacing(int remainingTimeFactor) {
      this.remainingTimeFactor = remainingTimeFactor;
    }
  }

  /** Learns of a frame that will not be sent. */
  @FunctionalInterface
  interface DropListener {
    void onDrop(Frame.Type type, long callId, boolean hasTimedOut);
  }

  private static final class Entry {
    final Frame.Type type;
    final long callId;
    final long queuedNanos;
    final long deadlineNanos;
    final int chargedBytes;
    ByteBuf prefix = Unpooled.EMPTY_BUFFER;
    ByteBuf payload = Unpooled.EMPTY_BUFFER;
    boolean isPaced;
    int sizeBytes;
    int sentBytes;

    Entry(Frame.Type type, long callId, long queuedNanos, long deadlineNanos, int chargedBytes) {
      this.type = type;
      this.callId = callId;
      this.queuedNanos = queuedNanos;
      this.deadlineNanos = deadlineNanos;
      this.chargedBytes = chargedBytes;
    }
  }

  private final SendQueueBudget.Account account;
  private final Pacing pacing;
  private final DropListener dropListener;
  private final Deque<Entry> overtakingEntries = new ArrayDeque<>();
  private final Deque<Entry> entries = new ArrayDeque<>();

  /** The frame of which a part has been sent. */
  private @Nullable Entry begunEntry;

  private long heldBytes;

  /** {@code dropListener} must not call this queue. */
  SendQueue(SendQueueBudget.Account account, Pacing pacing, DropListener dropListener) {
    this.account = account;
    this.pacing = pacing;
    this.dropListener = dropListener;
  }

  long getHeldBytes() {
    return heldBytes;
  }

  /** Returns whether no queued byte must precede a new frame that {@code isPaced} or not. */
  boolean allowsBypass(boolean isPaced) {
    return heldBytes == 0
        || (mayOvertake(isPaced) && begunEntry == null && overtakingEntries.isEmpty());
  }

  boolean isPaced(long callId, int sizeBytes) {
    return switch (pacing) {
      case NONE -> false;
      case TRANSFERS -> sizeBytes > MAX_SMALL_FRAME_BYTES;
      case CALLS ->
          Frame.isSheddable(callId)
              && sizeBytes - Frame.HEADER_SIZE > CallOptions.MAX_UNSHEDDABLE_BYTES;
    };
  }

  private boolean mayOvertake(boolean isPaced) {
    return pacing != Pacing.NONE && !isPaced;
  }

  /** Queues or drops a frame, and takes ownership of its buffers. */
  void addFrame(
      Frame.Type type,
      long callId,
      ByteBuf prefix,
      ByteBuf payload,
      long deadlineNanos,
      long nowNanos) {
    int sizeBytes = prefix.readableBytes() + payload.readableBytes();
    // The requests after a hello depend on it.
    int chargedBytes =
        type == Frame.Type.HELLO
            ? 0
            : account.getCharge(prefix.readableBytes(), payload.readableBytes());
    if (chargedBytes > 0 && !account.tryAcquire(chargedBytes, sizeBytes <= MAX_SMALL_FRAME_BYTES)) {
      prefix.release();
      payload.release();
      dropListener.onDrop(type, Frame.getPlainId(callId), /* hasTimedOut= */ false);
      return;
    }
    var entry = new Entry(type, Frame.getPlainId(callId), nowNanos, deadlineNanos, chargedBytes);
    entry.prefix = prefix;
    entry.payload = payload;
    entry.sizeBytes = sizeBytes;
    entry.isPaced = isPaced(callId, sizeBytes);
    (mayOvertake(entry.isPaced) ? overtakingEntries : entries).add(entry);
    heldBytes += sizeBytes;
  }

  /** Queues a forwarder's bytes, which it limits itself, and takes ownership of them. */
  void addBytes(ByteBuf bytes) {
    var entry = new Entry(Frame.Type.HELLO, 0, 0, Frame.NO_DEADLINE, 0);
    entry.payload = bytes;
    entry.sizeBytes = bytes.readableBytes();
    entries.add(entry);
    heldBytes += entry.sizeBytes;
  }

  /** Returns the unsent bytes of the next frame. */
  int getNextFrameBytes() {
    Entry next = peekNextEntry();
    return next == null ? 0 : next.sizeBytes - next.sentBytes;
  }

  private @Nullable Entry peekNextEntry() {
    if (begunEntry != null) {
      return begunEntry;
    }
    return overtakingEntries.isEmpty() ? entries.peek() : overtakingEntries.peek();
  }

  /** Returns how long the next frame has waited if it is urgent, or else 0. */
  long getUrgentWaitNanos(long nowNanos) {
    Entry next = peekNextEntry();
    return next != null
            && (pacing == Pacing.CALLS ? next.isPaced : next.sizeBytes >= MIN_URGENT_FRAME_BYTES)
            && next.deadlineNanos != Frame.NO_DEADLINE
            && next.deadlineNanos - next.queuedNanos < MAX_URGENT_TIMEOUT_NANOS
        ? Math.max(1, nowNanos - next.queuedNanos)
        : 0;
  }

  /** Passes ownership of the next bytes, at most {@code maxBytes}, to {@code output}. */
  void takeBytes(int maxBytes, long nowNanos, Consumer<ByteBuf> output) {
    int remainingBytes = maxBytes;
    while (remainingBytes > 0) {
      Entry entry = begunEntry != null ? begunEntry : pollLiveEntry(nowNanos);
      if (entry == null) {
        return;
      }
      int startOffset = entry.sentBytes;
      int length = Math.min(remainingBytes, entry.sizeBytes - startOffset);
      int prefixBytes = entry.prefix.readableBytes();
      entry.sentBytes += length;
      heldBytes -= length;
      remainingBytes -= length;
      passSlice(entry.prefix, startOffset, entry.sentBytes, output);
      passSlice(entry.payload, startOffset - prefixBytes, entry.sentBytes - prefixBytes, output);
      begunEntry = entry;
      if (entry.sentBytes == entry.sizeBytes) {
        begunEntry = null;
        releaseEntry(entry);
      }
    }
  }

  /** Slices leave the indexes of the caller's buffer as they are. */
  private static void passSlice(
      ByteBuf buffer, int startOffset, int endOffset, Consumer<ByteBuf> output) {
    int start = Math.max(0, startOffset);
    int end = Math.min(buffer.readableBytes(), endOffset);
    if (start < end) {
      output.accept(buffer.retainedSlice(buffer.readerIndex() + start, end - start));
    }
  }

  private @Nullable Entry pollLiveEntry(long nowNanos) {
    Entry entry;
    do {
      entry = overtakingEntries.isEmpty() ? entries.poll() : overtakingEntries.remove();
    } while (entry != null && dropIfLate(entry, nowNanos));
    return entry;
  }

  void dropLateFrames(long nowNanos) {
    dropLateFrames(overtakingEntries, nowNanos);
    dropLateFrames(entries, nowNanos);
  }

  private void dropLateFrames(Deque<Entry> queue, long nowNanos) {
    for (int count = queue.size(); count > 0; count--) {
      Entry entry = queue.remove();
      if (!dropIfLate(entry, nowNanos)) {
        queue.add(entry);
      }
    }
  }

  private boolean dropIfLate(Entry entry, long nowNanos) {
    if (entry.deadlineNanos == Frame.NO_DEADLINE) {
      return false;
    }
    long remainingNanos = entry.deadlineNanos - nowNanos;
    long minRemainingNanos =
        entry.isPaced ? pacing.remainingTimeFactor * (nowNanos - entry.queuedNanos) : 0;
    if (remainingNanos > minRemainingNanos) {
      return false;
    }
    releaseEntry(entry);
    dropListener.onDrop(entry.type, entry.callId, /* hasTimedOut= */ remainingNanos <= 0);
    return true;
  }

  void discardFrames() {
    if (begunEntry != null) {
      releaseEntry(begunEntry);
      begunEntry = null;
    }
    overtakingEntries.forEach(this::releaseEntry);
    overtakingEntries.clear();
    entries.forEach(this::releaseEntry);
    entries.clear();
  }

  private void releaseEntry(Entry entry) {
    heldBytes -= entry.sizeBytes - entry.sentBytes;
    entry.prefix.release();
    entry.payload.release();
    if (entry.chargedBytes > 0) {
      account.release(entry.chargedBytes);
    }
  }
}
