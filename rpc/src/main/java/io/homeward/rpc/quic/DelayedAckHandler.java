package io.homeward.rpc.quic;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;

/**
 * Netty's QUIC codec sends acknowledgements at the end of each read, which doubles the packets.
 * This handler precedes it and delays that event, so that most acknowledgements share a packet with
 * data. Meanwhile the codec neither flushes the socket nor asks for more datagrams, so {@link
 * QuicSession} does both.
 */
final class DelayedAckHandler extends ChannelInboundHandlerAdapter {
  /** Later than the acknowledgements of batches, whose datagrams then carry these as well. */
  static final long DELAY_NANOS = BatchExchange.ACK_DELAY_NANOS * 3 / 2;

  private boolean isScheduled;

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (!isScheduled) {
      isScheduled = true;
      context.executor().schedule(() -> completeRead(context), DELAY_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void completeRead(ChannelHandlerContext context) {
    isScheduled = false;
    context.fireChannelReadComplete();
  }
}
