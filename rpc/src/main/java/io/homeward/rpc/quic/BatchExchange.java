package io.homeward.rpc.quic;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * One end of an exchange of messages over lossy datagrams. Messages form numbered batches, and each
 * batch is sent in two datagrams. A batch that is not acknowledged in time is handed to TCP, so no
 * message is sent more than three times. Used on one thread, whose clock the caller passes in. See
 * journal/decisions/commits-under-packet-loss.md.
 *
 * <pre>
 * datagram: highest_received_sequence:8 received_bitmap:8 batch...
 * batch:    sequence:8 size:2 message...
 * message:  connection_id:8 size:2 frame
 * </pre>
 */
final class BatchExchange {
  /** Fits QUIC's minimum packet of 1,200 bytes, which every path carries. */
  static final int MAX_DATAGRAM_SIZE = 1152;

  private static final int DATAGRAM_HEADER_SIZE = 2 * Long.BYTES;
  private static final int BATCH_HEADER_SIZE = Long.BYTES + Short.BYTES;
  static final int MAX_BATCH_CONTENT_SIZE =
      MAX_DATAGRAM_SIZE - DATAGRAM_HEADER_SIZE - BATCH_HEADER_SIZE;

  /** Datagrams ignore congestion, so beyond this limit messages take TCP, which does not. */
  static final int MAX_UNACKNOWLEDGED_BYTES = 1 << 20;

  /**
   * The copy of a batch waits, so that one burst of loss rarely takes both. Between the two delays
   * it shares the datagram of a new batch, if there is one.
   */
  static final long MIN_COPY_DELAY_NANOS = Duration.ofMillis(4).toNanos();

  static final long MAX_COPY_DELAY_NANOS = Duration.ofMillis(8).toNanos();

  /** How long an acknowledgement waits for a batch that goes the other way. */
  static final long ACK_DELAY_NANOS = Duration.ofMillis(25).toNanos();

  /**
   * After this many packets without a loss, too few messages need their copy to affect the p99. A
   * copy then waits as long as an acknowledgement for a datagram to share.
   */
  static final int LOSS_FREE_PACKET_COUNT = 1000;

  private static final long RESEND_MARGIN_NANOS = 2 * ACK_DELAY_NANOS;
  private static final long MAX_SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** With half a bitmap per acknowledgement, the next one makes up for a lost one. */
  private static final int MAX_BATCHES_PER_ACK = Long.SIZE / 2;

  /** The other end, and the receivers of its messages. */
  interface Endpoint {
    /** Takes ownership of {@code datagram}. */
    void sendDatagram(ByteBuf datagram);

    /** Returns false if no connection has this id. {@code frame} is valid only during the call. */
    boolean deliverFrame(long connectionId, ByteBuf frame);
  }

  private static final class Batch {
    final long sequence;
    final long sentNanos;
    final List<Message> messages = new ArrayList<>();
    int contentSize;

    Batch(long sequence, long sentNanos) {
      this.sequence = sequence;
      this.sentNanos = sentNanos;
    }
  }

  private final Endpoint endpoint;
  private final ByteBufAllocator allocator;
  private final QuicMetrics metrics;
  private final ReceiveWindow received = new ReceiveWindow();
  private final List<Batch> unsentBatches = new ArrayList<>();
  private final ArrayDeque<Batch> uncopiedBatches = new ArrayDeque<>();
  private final ArrayDeque<Batch> unacknowledgedBatches = new ArrayDeque<>();
  private long roundTripNanos = Duration.ofMillis(300).toNanos();
  private long maxCopyDelayNanos = MAX_COPY_DELAY_NANOS;
  private long lostPacketCount;
  private long sentPacketCountAtLoss;
  private int unacknowledgedBytes;
  private long lastSequence;
  private long highestAcknowledgedSequence;
  private long silenceStartNanos;
  private int unreportedBatchCount;
  private long ackDueNanos;

  BatchExchange(Endpoint endpoint, ByteBufAllocator allocator, QuicMetrics metrics) {
    this.endpoint = endpoint;
    this.allocator = allocator;
    this.metrics = metrics;
  }

  void setRoundTripNanos(long nanos) {
    roundTripNanos = nanos;
  }

  /** Takes the connection's totals, and delays copies less while packets are being lost. */
  void observePacketCounts(long sentCount, long lostCount) {
    if (lostCount != lostPacketCount) {
      lostPacketCount = lostCount;
      sentPacketCountAtLoss = sentCount;
    }
    boolean isLossFree = sentCount - sentPacketCountAtLoss >= LOSS_FREE_PACKET_COUNT;
    maxCopyDelayNanos = isLossFree ? ACK_DELAY_NANOS : MAX_COPY_DELAY_NANOS;
  }

  /** Queues a message for the {@link #flush} that must follow at the same time. */
  void addMessage(Message message, long nowNanos) {
    int size = message.getEncodedSize();
    if (unacknowledgedBytes + size > MAX_UNACKNOWLEDGED_BYTES) {
      divertToTcp(message);
      return;
    }
    Batch batch =
        unsentBatches.isEmpty()
                || unsentBatches.getLast().contentSize + size > MAX_BATCH_CONTENT_SIZE
            ? addBatch(nowNanos)
            : unsentBatches.getLast();
    batch.messages.add(message);
    batch.contentSize += size;
    unacknowledgedBytes += size;
    metrics.sentMessages().increment();
  }

  /** Queues an empty batch, unless an acknowledgement is expected anyway. */
  void addHeartbeat(long nowNanos) {
    if (unacknowledgedBatches.isEmpty()) {
      addBatch(nowNanos);
    }
  }

  /** Sends the new batches, and whatever else is due. */
  void flush(long nowNanos) {
    while (getNanosUntilResend(nowNanos) <= 0) {
      abandonOldestBatch();
    }
    if (highestAcknowledgedSequence < lastSequence) {
      // Only repeated losses tell a broken path from one lost acknowledgement.
      addHeartbeat(nowNanos);
    }
    if (unsentBatches.isEmpty()
        && !isDue(uncopiedBatches, maxCopyDelayNanos, nowNanos)
        && (unreportedBatchCount == 0 || nowNanos - ackDueNanos < 0)) {
      return;
    }
    List<Batch> batches = new ArrayList<>(unsentBatches);
    while (isDue(uncopiedBatches, MIN_COPY_DELAY_NANOS, nowNanos)) {
      batches.add(uncopiedBatches.remove());
    }
    uncopiedBatches.addAll(unsentBatches);
    unsentBatches.clear();
    sendBatches(batches);
  }

  /** Returns when {@link #flush} has work next, or {@link Long#MAX_VALUE}. */
  long getFlushDelayNanos(long nowNanos) {
    return Math.min(
        unreportedBatchCount == 0 ? Long.MAX_VALUE : ackDueNanos - nowNanos,
        Math.min(
            getRemainingNanos(uncopiedBatches, maxCopyDelayNanos, nowNanos),
            getNanosUntilResend(nowNanos)));
  }

  /** Throws an {@link IndexOutOfBoundsException} if {@code datagram} is malformed. */
  void receiveDatagram(ByteBuf datagram, long nowNanos) {
    acceptAcknowledgement(datagram.readLong(), datagram.readLong(), nowNanos);
    while (datagram.isReadable()) {
      long sequence = datagram.readLong();
      ByteBuf content = datagram.readSlice(datagram.readUnsignedShort());
      if (!received.contains(sequence) && deliverBatch(content)) {
        received.add(sequence);
        if (unreportedBatchCount++ == 0) {
          ackDueNanos = nowNanos + ACK_DELAY_NANOS;
        }
      }
    }
    if (unreportedBatchCount >= MAX_BATCHES_PER_ACK) {
      sendBatches(List.of());
    }
  }

  /** Returns whether the other end has acknowledged a batch. */
  boolean isConfirmed() {
    return highestAcknowledgedSequence > 0;
  }

  /** Returns whether datagrams have stopped arriving in either direction. */
  boolean isBroken(long nowNanos) {
    return highestAcknowledgedSequence < lastSequence
        && nowNanos - silenceStartNanos > getResendDelayNanos() + MAX_SILENCE_NANOS;
  }

  /** Hands all messages in flight to TCP. */
  void abandonAllBatches() {
    while (!unacknowledgedBatches.isEmpty()) {
      abandonOldestBatch();
    }
    unsentBatches.clear();
    uncopiedBatches.clear();
  }

  private Batch addBatch(long nowNanos) {
    if (highestAcknowledgedSequence == lastSequence) {
      silenceStartNanos = nowNanos;
    }
    var batch = new Batch(++lastSequence, nowNanos);
    unsentBatches.add(batch);
    unacknowledgedBatches.add(batch);
    return batch;
  }

  private void sendBatches(List<Batch> batches) {
    ByteBuf datagram = startDatagram();
    for (Batch batch : batches) {
      if (datagram.readableBytes() + BATCH_HEADER_SIZE + batch.contentSize > MAX_DATAGRAM_SIZE) {
        endpoint.sendDatagram(datagram);
        datagram = startDatagram();
      }
      datagram.writeLong(batch.sequence).writeShort(batch.contentSize);
      for (Message message : batch.messages) {
        datagram.writeLong(message.connectionId());
        datagram.writeShort(message.frame().length).writeBytes(message.frame());
      }
    }
    unreportedBatchCount = 0;
    endpoint.sendDatagram(datagram);
  }

  private ByteBuf startDatagram() {
    metrics.sentDatagrams().increment();
    return allocator
        .directBuffer(MAX_DATAGRAM_SIZE)
        .writeLong(received.getHighestSequence())
        .writeLong(received.getBitmap());
  }

  /** A batch with an undeliverable message stays unacknowledged, so that it comes over TCP. */
  private boolean deliverBatch(ByteBuf content) {
    boolean isComplete = true;
    while (content.isReadable()) {
      long connectionId = content.readLong();
      isComplete &=
          endpoint.deliverFrame(connectionId, content.readSlice(content.readUnsignedShort()));
    }
    return isComplete;
  }

  private void acceptAcknowledgement(long highestSequence, long bitmap, long nowNanos) {
    if (highestSequence > highestAcknowledgedSequence) {
      highestAcknowledgedSequence = highestSequence;
      silenceStartNanos = nowNanos;
    }
    for (Iterator<Batch> batches = unacknowledgedBatches.iterator(); batches.hasNext(); ) {
      Batch batch = batches.next();
      if (batch.sequence > highestSequence) {
        return;
      }
      if (ReceiveWindow.isInBitmap(batch.sequence, highestSequence, bitmap)) {
        unacknowledgedBytes -= batch.contentSize;
        batches.remove();
      }
    }
  }

  private void abandonOldestBatch() {
    Batch batch = unacknowledgedBatches.remove();
    unacknowledgedBytes -= batch.contentSize;
    batch.messages.forEach(this::divertToTcp);
  }

  private void divertToTcp(Message message) {
    metrics.divertedMessages().increment();
    message.sendOverTcp().run();
  }

  /**
   * While earlier batches are still being acknowledged, a node is slow and resends only load it.
   */
  private long getNanosUntilResend(long nowNanos) {
    long remainingNanos = getRemainingNanos(unacknowledgedBatches, getResendDelayNanos(), nowNanos);
    Batch oldest = unacknowledgedBatches.peek();
    return oldest == null || oldest.sequence <= highestAcknowledgedSequence
        ? remainingNanos
        : Math.max(remainingNanos, silenceStartNanos + 2 * RESEND_MARGIN_NANOS - nowNanos);
  }

  private long getResendDelayNanos() {
    return roundTripNanos + RESEND_MARGIN_NANOS;
  }

  private static boolean isDue(ArrayDeque<Batch> batches, long delayNanos, long nowNanos) {
    return getRemainingNanos(batches, delayNanos, nowNanos) <= 0;
  }

  private static long getRemainingNanos(ArrayDeque<Batch> batches, long delayNanos, long nowNanos) {
    return batches.isEmpty() ? Long.MAX_VALUE : batches.element().sentNanos + delayNanos - nowNanos;
  }
}
