package io.homeward.linksimulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;

/** One direction of one connection: reads {@code source}, and writes {@code target} via a link. */
final class Flow extends ChannelInboundHandlerAdapter {
  private static final int MAX_BUFFERED_BYTES = 64 << 10;

  private final Channel source;
  private final Channel target;
  private final LinkQueue link;
  private final LinkQueue endToEndLink;
  private final int machineId;
  private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>();
  private int bufferedBytes;
  private long lastArrivalNanos = Long.MIN_VALUE;

  private Flow(
      Channel source, Channel target, LinkQueue link, LinkQueue endToEndLink, int machineId) {
    this.endToEndLink = endToEndLink;
    this.source = source;
    this.target = target;
    this.link = link;
    this.machineId = machineId;
  }

  /**
   * Starts to forward {@code firstBytes} and all later bytes of {@code source}. {@code
   * endToEndLink} joins their origin and destination, and differs from {@code link} on a detour.
   */
  static void start(
      Channel source,
      Channel target,
      LinkQueue link,
      LinkQueue endToEndLink,
      int machineId,
      ByteBuf firstBytes) {
    var flow = new Flow(source, target, link, endToEndLink, machineId);
    target
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelWritabilityChanged(ChannelHandlerContext context) {
                flow.updateReading();
              }
            });
    source.pipeline().addLast(flow);
    flow.enqueue(firstBytes);
    source.closeFuture().addListener(_ -> source.eventLoop().execute(flow::enqueueEnd));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    enqueue((ByteBuf) message);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  LinkQueue getEndToEndLink() {
    return endToEndLink;
  }

  void resume() {
    link.offer(this);
  }

  int getMachineId() {
    return machineId;
  }

  /** Returns when a segment due at {@code dueNanos} is delivered: not before an earlier one. */
  long orderArrival(long dueNanos) {
    lastArrivalNanos = Math.max(lastArrivalNanos, dueNanos);
    return lastArrivalNanos;
  }

  boolean hasSegment() {
    return !buffers.isEmpty();
  }

  ByteBuf takeSegment(int maxBytes) {
    ByteBuf head = buffers.element();
    ByteBuf segment =
        head.readableBytes() <= maxBytes ? buffers.remove() : head.readRetainedSlice(maxBytes);
    bufferedBytes -= segment.readableBytes();
    updateReading();
    return segment;
  }

  void deliver(ByteBuf segment) {
    if (segment.isReadable()) {
      target.write(segment);
    } else {
      target.writeAndFlush(segment).addListener(ChannelFutureListener.CLOSE);
    }
  }

  void flush() {
    target.flush();
  }

  private void enqueue(ByteBuf bytes) {
    if (bytes.isReadable()) {
      buffers.add(bytes);
      bufferedBytes += bytes.readableBytes();
      link.offer(this);
    } else {
      bytes.release();
    }
    updateReading();
  }

  private void enqueueEnd() {
    buffers.add(Unpooled.EMPTY_BUFFER);
    link.offer(this);
  }

  private void updateReading() {
    boolean isTargetReady = target.isWritable() || !target.isOpen();
    source.config().setAutoRead(bufferedBytes < MAX_BUFFERED_BYTES && isTargetReady);
  }
}
