package io.homeward.linksimulator;

import io.homeward.common.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One direction of one connection: reads {@code source}, and writes {@code target} via a link. Both
 * channels run on {@code scheduler}. The link takes segments on any thread, while it holds its
 * lock.
 */
final class Flow extends ChannelInboundHandlerAdapter implements Receiver {
  private static final int MAX_BUFFERED_BYTES = 64 << 10;

  private final Scheduler scheduler;
  private final Channel source;
  private final Channel target;
  private final LinkQueue link;
  private final LinkQueue endToEndLink;
  private final int machineId;
  private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>();
  private final AtomicInteger bufferedBytes = new AtomicInteger();
  private long lastArrivalNanos = Long.MIN_VALUE;

  private Flow(
      Scheduler scheduler,
      Channel source,
      Channel target,
      LinkQueue link,
      LinkQueue endToEndLink,
      int machineId) {
    this.scheduler = scheduler;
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
      Scheduler scheduler,
      Channel source,
      Channel target,
      LinkQueue link,
      LinkQueue endToEndLink,
      int machineId,
      ByteBuf firstBytes) {
    var flow = new Flow(scheduler, source, target, link, endToEndLink, machineId);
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
    source
        .closeFuture()
        .addListener(_ -> source.eventLoop().execute(() -> flow.offerBytes(Unpooled.EMPTY_BUFFER)));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    enqueue((ByteBuf) message);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  Scheduler getScheduler() {
    return scheduler;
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
    int previousBytes = bufferedBytes.getAndAdd(-segment.readableBytes());
    if (previousBytes >= MAX_BUFFERED_BYTES
        && previousBytes - segment.readableBytes() < MAX_BUFFERED_BYTES) {
      scheduler.execute(this::updateReading);
    }
    return segment;
  }

  /** An empty {@code segment} is the end of the stream. */
  @Override
  public void deliver(ByteBuf segment) {
    if (segment.isReadable()) {
      target.write(segment);
    } else {
      target.writeAndFlush(segment).addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  public void flush() {
    target.flush();
  }

  private void enqueue(ByteBuf bytes) {
    if (bytes.isReadable()) {
      offerBytes(bytes);
    } else {
      bytes.release();
    }
    updateReading();
  }

  private void offerBytes(ByteBuf bytes) {
    synchronized (link) {
      buffers.add(bytes);
      bufferedBytes.addAndGet(bytes.readableBytes());
      link.offer(this);
    }
  }

  private void updateReading() {
    boolean isTargetReady = target.isWritable() || !target.isOpen();
    source.config().setAutoRead(bufferedBytes.get() < MAX_BUFFERED_BYTES && isTargetReady);
  }
}
