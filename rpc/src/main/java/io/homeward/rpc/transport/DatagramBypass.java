package io.homeward.rpc.transport;

import com.google.protobuf.MessageLite;
import io.homeward.common.Cancellable;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.rpc.quic.Message;
import io.homeward.rpc.quic.QuicSession;
import io.homeward.rpc.quic.QuicTransport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.concurrent.RejectedExecutionException;

/** Either end of a TCP connection uses it to exchange frames through the {@link QuicTransport}. */
final class DatagramBypass {
  /** Runs on the transport's thread. Its frames have no payload. */
  @FunctionalInterface
  interface Receiver {
    void receiveFrame(Frame frame, QuicSession session, DatagramBypass bypass);
  }

  private final Channel channel;
  private final long connectionId;
  private final Cancellable registration;

  DatagramBypass(
      QuicTransport transport,
      Channel channel,
      PeerIdentity peer,
      long connectionId,
      Receiver receiver) {
    this.channel = channel;
    this.connectionId = connectionId;
    registration =
        transport.addReceiver(
            peer,
            connectionId,
            (bytes, session) -> receiver.receiveFrame(readFrame(bytes), session, this));
    channel.closeFuture().addListener(_ -> close());
  }

  static boolean fitsDatagram(Envelope<? extends MessageLite> content) {
    return !content.payload().isReadable()
        && Frame.HEADER_SIZE + Frame.getContentSize(content) <= Message.MAX_FRAME_SIZE;
  }

  /**
   * Sends a frame that {@link #fitsDatagram}. Any thread may call.
   *
   * @param writer the TCP connection's, which repeats the frame if it is not acknowledged
   */
  void sendFrame(
      QuicSession session,
      FrameWriter writer,
      Frame.Type type,
      int methodId,
      long callId,
      Envelope<? extends MessageLite> content,
      long deadlineNanos) {
    content.payload().release();
    Envelope<? extends MessageLite> message = Envelope.of(content.message());
    ByteBuf encoded = Frame.encodePrefix(channel.alloc(), type, methodId, callId, message);
    byte[] frame = ByteBufUtil.getBytes(encoded);
    encoded.release();
    session.send(
        new Message(
            connectionId,
            frame,
            () -> execute(() -> writer.write(type, methodId, callId, message, deadlineNanos))));
  }

  /** Runs {@code task} on the TCP connection's event loop, unless that has stopped. */
  void execute(Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException e) {
      // The node is stopping, and the connection has closed.
    }
  }

  /** Like {@link #execute}, but at once if the caller runs on that loop. */
  void dispatch(Runnable task) {
    if (channel.eventLoop().inEventLoop()) {
      task.run();
    } else {
      execute(task);
    }
  }

  void close() {
    registration.cancel();
  }

  private static Frame readFrame(ByteBuf bytes) {
    int size = bytes.readableBytes();
    Frame frame = Frame.read(bytes.slice(bytes.readerIndex(), Frame.peekSize(bytes)));
    if (Frame.HEADER_SIZE + frame.message().length != size) {
      frame.payload().release();
      throw new CorruptedFrameException("A datagram's frame of size=" + size + " has extra bytes");
    }
    return frame;
  }
}
