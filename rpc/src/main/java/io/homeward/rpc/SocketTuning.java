package io.homeward.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Socket options of connections between nodes. */
final class SocketTuning {
  private static final Logger LOG = LoggerFactory.getLogger(SocketTuning.class);
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final byte[] BBR = "bbr".getBytes(US_ASCII);
  private static final ChannelOption<ByteBuffer> CONGESTION_CONTROL =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, BBR.length);
  private static final int MAX_UNSENT_BYTES = 64 << 10;

  private SocketTuning() {}

  static void configure(Channel channel, boolean isDistant, boolean isPaced) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (isPaced) {
      // Bytes must wait ahead of the pacer, not behind it.
      channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(1, MAX_UNSENT_BYTES));
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) MAX_UNSENT_BYTES);
    }
    if (isDistant && channel instanceof EpollSocketChannel) {
      try {
        // Loss-based congestion control carries a twentieth as much at 0.1% loss on a long link.
        channel.config().setOption(CONGESTION_CONTROL, ByteBuffer.wrap(BBR));
      } catch (ChannelException e) {
        LOG.debug("The kernel offers no BBR; using its default congestion control", e);
      }
    }
  }
}
