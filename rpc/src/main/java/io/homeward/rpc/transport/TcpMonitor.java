package io.homeward.rpc.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads the kernel's state of a connection. Without epoll it reads nothing. */
final class TcpMonitor {
  /** Linux's struct tcp_info. Netty's own view of it counts resent segments, whose size varies. */
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", /* level= */ 6, /* optname= */ 11, /* length= */ 216);

  private static final int UNACKED_OFFSET = 24;
  private static final int SND_CWND_OFFSET = 80;
  private static final int BYTES_RETRANS_OFFSET = 208;

  /** BBR shrinks its window to this many segments every 10 s, for 200 ms and a round trip. */
  private static final int MIN_WINDOW_SEGMENTS = 4;

  /**
   * The state of a connection.
   *
   * @param resentBytes since the previous state
   * @param isStalled whether the congestion window is minimal and full
   */
  record State(long resentBytes, boolean isStalled) {
    static final State UNKNOWN = new State(0, false);
  }

  private final Channel channel;
  private long totalResentBytes;

  TcpMonitor(Channel channel) {
    this.channel = channel;
  }

  State readState() {
    if (!(channel instanceof EpollSocketChannel) || !channel.isActive()) {
      return State.UNKNOWN;
    }
    try {
      ByteBuffer info = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
      long addedBytes = info.getLong(BYTES_RETRANS_OFFSET) - totalResentBytes;
      totalResentBytes += addedBytes;
      int windowSegments = info.getInt(SND_CWND_OFFSET);
      return new State(
          addedBytes,
          windowSegments <= MIN_WINDOW_SEGMENTS
              && info.getInt(UNACKED_OFFSET) >= Math.max(1, windowSegments));
    } catch (ChannelException e) {
      // The connection has just closed.
      return State.UNKNOWN;
    }
  }
}
