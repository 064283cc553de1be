package io.homeward.rpc.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.homeward.rpc.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * One unit on a connection: {@code type:1 method_id:2 call_id:8 message_size:4 payload_size:4}, in
 * big-endian order, then the message and the payload. The receiver owns {@code payload}.
 *
 * <p>Since feature version 5, the first two bytes of a request's {@code call_id} hold the call's
 * remaining timeout in units of 16 ms, or 0 if it has none. The next bit marks a sheddable call. A
 * response repeats that bit and the id, but not the timeout.
 */
record Frame(Type type, int methodId, long callId, byte[] message, ByteBuf payload) {
  static final int HEADER_SIZE = 19;
  static final long NO_DEADLINE = Long.MIN_VALUE;

  /** The method id of an error that replaces a response, since feature version 5. */
  static final int RESPONSE_DROPPED_CODE = 0xffff;

  private static final int CALL_ID_BITS = 48;
  private static final long SHEDDABLE_FLAG = 1L << (CALL_ID_BITS - 1);
  private static final long TIMEOUT_UNIT_NANOS = 16_000_000;
  private static final long MAX_TIMEOUT_UNITS = 0xffff;
  private static final int MESSAGE_SIZE_OFFSET = 11;
  private static final int PAYLOAD_SIZE_OFFSET = 15;
  private static final Type[] TYPES = Type.values();

  /** The ordinal is the value on the wire. */
  enum Type {
    HELLO,
    REQUEST,
    RESPONSE,
    ERROR,
    PING,
    PONG
  }

  /** Returns {@code callId} with {@code timeoutNanos}, rounded up, unless that is too long. */
  static long addTimeout(long callId, long timeoutNanos) {
    long unitCount = Math.max(0, timeoutNanos) / TIMEOUT_UNIT_NANOS + 1;
    return unitCount > MAX_TIMEOUT_UNITS ? callId : callId | (unitCount << CALL_ID_BITS);
  }

  static long removeTimeout(long callId) {
    return callId & ((1L << CALL_ID_BITS) - 1);
  }

  static long markSheddable(long callId) {
    return callId | SHEDDABLE_FLAG;
  }

  static boolean isSheddable(long callId) {
    return (callId & SHEDDABLE_FLAG) != 0;
  }

  /** Returns {@code callId} without its timeout and its flag. */
  static long getPlainId(long callId) {
    return callId & (SHEDDABLE_FLAG - 1);
  }

  /** Returns when the call of this request, which has just arrived, will have timed out. */
  long computeDeadlineNanos() {
    long unitCount = callId >>> CALL_ID_BITS;
    return unitCount == 0 ? NO_DEADLINE : System.nanoTime() + unitCount * TIMEOUT_UNIT_NANOS;
  }

  /** Encodes everything that precedes the payload. */
  static ByteBuf encodePrefix(
      ByteBufAllocator allocator,
      Type type,
      int methodId,
      long callId,
      Envelope<? extends MessageLite> content) {
    ByteBuf prefix = allocator.directBuffer(getPrefixSize(content));
    writePrefix(prefix, type, methodId, callId, content);
    return prefix;
  }

  /** Appends everything that precedes the payload to {@code output}, which has room for it. */
  static void writePrefix(
      ByteBuf output,
      Type type,
      int methodId,
      long callId,
      Envelope<? extends MessageLite> content) {
    int messageSize = content.message().getSerializedSize();
    try {
      CodedOutputStream stream =
          CodedOutputStream.newInstance(
              output.nioBuffer(output.writerIndex() + HEADER_SIZE, messageSize));
      content.message().writeTo(stream);
      stream.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.writeByte(type.ordinal()).writeShort(methodId).writeLong(callId);
    output.writeInt(messageSize).writeInt(content.payload().readableBytes());
    output.writerIndex(output.writerIndex() + messageSize);
  }

  static int getPrefixSize(Envelope<? extends MessageLite> content) {
    return HEADER_SIZE + content.message().getSerializedSize();
  }

  static long getContentSize(Envelope<? extends MessageLite> content) {
    return (long) content.message().getSerializedSize() + content.payload().readableBytes();
  }

  /** Returns the size of the whole frame whose header starts {@code input}, without reading it. */
  static int peekSize(ByteBuf input) {
    int start = input.readerIndex();
    int typeCode = input.getUnsignedByte(start);
    long contentSize =
        input.getUnsignedInt(start + MESSAGE_SIZE_OFFSET)
            + input.getUnsignedInt(start + PAYLOAD_SIZE_OFFSET);
    if (typeCode >= TYPES.length || contentSize > Envelope.MAX_SIZE_BYTES) {
      throw new CorruptedFrameException(
          "Invalid frame: type=%d, size=%d".formatted(typeCode, contentSize));
    }
    return HEADER_SIZE + (int) contentSize;
  }

  /** Reads a whole frame whose header has passed {@link #peekSize}. */
  static Frame read(ByteBuf input) {
    int payloadSize = input.getInt(input.readerIndex() + PAYLOAD_SIZE_OFFSET);
    int payloadIndex = input.readerIndex() + peekSize(input) - payloadSize;
    Frame frame =
        readHeader(
            input,
            payloadSize == 0
                ? Unpooled.EMPTY_BUFFER
                : input.retainedSlice(payloadIndex, payloadSize));
    input.readBytes(frame.message).skipBytes(payloadSize);
    return frame;
  }

  /** Reads a header. The caller fills the frame's message, and its payload to the capacity. */
  static Frame allocate(ByteBuf header, ByteBufAllocator allocator) {
    peekSize(header);
    int payloadSize = header.getInt(header.readerIndex() + PAYLOAD_SIZE_OFFSET);
    return readHeader(
        header,
        payloadSize == 0
            ? Unpooled.EMPTY_BUFFER
            : allocator.directBuffer(payloadSize, payloadSize));
  }

  private static Frame readHeader(ByteBuf input, ByteBuf payload) {
    Type type = TYPES[input.readByte()];
    int methodId = input.readUnsignedShort();
    long callId = input.readLong();
    byte[] message = new byte[input.readInt()];
    input.skipBytes(Integer.BYTES);
    return new Frame(type, methodId, callId, message, payload);
  }

  /** Parses the message. On failure, releases the payload. */
  <M> Envelope<M> parse(Parser<M> parser) {
    try {
      return new Envelope<>(parser.parseFrom(message), payload);
    } catch (InvalidProtocolBufferException e) {
      payload.release();
      throw new CorruptedFrameException("Invalid message for methodId=" + methodId, e);
    }
  }
}
