package io.homeward.rpc.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.homeward.rpc.TrafficClass;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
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
  private static final int MAX_UNSENT_BYTES = 64 << 10;

  private final String bulkAlgorithm;
  private volatile boolean isBulkAlgorithmRefused;

  /** {@code bulkAlgorithm} is the kernel's name of the congestion control between regions. */
  SocketTuning(String bulkAlgorithm, MeterRegistry meters) {
    this.bulkAlgorithm = bulkAlgorithm;
    Gauge.builder(RpcNode.BBR_GAUGE_NAME, () -> isBulkAlgorithmRefused ? 1 : 0)
        .description("1 if the kernel refused BBR for the last bulk connection to another region")
        .register(meters);
  }

  void configure(Channel channel, boolean isDistant, TrafficClass trafficClass) {
    boolean isDistantBulk = isDistant && trafficClass != TrafficClass.CONTROL;
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (isDistant && trafficClass.isPaced()) {
      // Bytes must wait ahead of the pacer, not behind it.
      channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(1, MAX_UNSENT_BYTES));
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) MAX_UNSENT_BYTES);
    }
    // Bulk transfers need BBR: loss-based control carries a twentieth as much at 0.1% loss on a
    // long link. Everything else avoids it, because it spreads bursts over time and regularly
    // shrinks its window to four packets. Reno is available to every user.
    if (channel instanceof EpollSocketChannel) {
      boolean isSelected = selectCongestionControl(channel, isDistantBulk ? bulkAlgorithm : "reno");
      // A closed socket refuses every option.
      if (isDistantBulk && channel.isOpen()) {
        isBulkAlgorithmRefused = !isSelected;
      }
    }
  }

  private static boolean selectCongestionControl(Channel channel, String name) {
    try {
      channel
          .config()
          .setOption(
              new RawUnixChannelOption(
                  "TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, name.length()),
              ByteBuffer.wrap(name.getBytes(US_ASCII)));
      return true;
    } catch (ChannelException e) {
      LOG.debug("The kernel refuses congestion control {}; using its default", name, e);
      return false;
    }
  }
}
