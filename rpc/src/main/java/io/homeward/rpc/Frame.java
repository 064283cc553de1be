package io.homeward.rpc;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * One unit on a connection: {@code type:1 method_id:2 call_id:8 message_size:4 payload_size:4}, in
 * big-endian order, then the message and the payload. The receiver owns {@code payload}.
 */
record Frame(Type type, int methodId, long callId, byte[] message, ByteBuf payload) {
  static final int HEADER_SIZE = 19;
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

  /** Encodes everything that precedes the payload. */
  static ByteBuf encodePrefix(
      ByteBufAllocator allocator,
      Type type,
      int methodId,
      long callId,
      Envelope<? extends MessageLite> content) {
    int messageSize = content.message().getSerializedSize();
    ByteBuf prefix = allocator.directBuffer(HEADER_SIZE + messageSize);
    prefix.writeByte(type.ordinal()).writeShort(methodId).writeLong(callId);
    prefix.writeInt(messageSize).writeInt(content.payload().readableBytes());
    try {
      CodedOutputStream output =
          CodedOutputStream.newInstance(prefix.nioBuffer(HEADER_SIZE, messageSize));
      content.message().writeTo(output);
      output.flush();
    } catch (IOException e) {
      prefix.release();
      throw new UncheckedIOException(e);
    }
    return prefix.writerIndex(HEADER_SIZE + messageSize);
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
    Type type = TYPES[input.readByte()];
    int methodId = input.readUnsignedShort();
    long callId = input.readLong();
    int messageSize = input.readInt();
    int payloadSize = input.readInt();
    byte[] message = ByteBufUtil.getBytes(input, input.readerIndex(), messageSize);
    input.skipBytes(messageSize);
    ByteBuf payload =
        payloadSize == 0 ? Unpooled.EMPTY_BUFFER : input.readRetainedSlice(payloadSize);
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
