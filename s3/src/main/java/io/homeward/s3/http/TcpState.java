package io.homeward.s3.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Asks the kernel for the state of a connection that Netty's events show late or not at all. */
final class TcpState {
  static final int TCP_ESTABLISHED = 1;

  static final int TCP_CLOSE = 7;

  /** The peer's FIN has arrived, even if unread bytes precede it. */
  static final int TCP_CLOSE_WAIT = 8;

  private TcpState() {}

  /** Returns null if the channel is closed or does not use epoll. Any thread may call it. */
  static @Nullable EpollTcpInfo findInfo(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket) || !channel.isActive()) {
      return null;
    }
    try {
      EpollTcpInfo info = socket.tcpInfo();
      // After a concurrent close, the descriptor may belong to another socket.
      return channel.isActive() ? info : null;
    } catch (ChannelException e) {
      if (channel.isActive()) {
        throw e;
      }
      return null;
    }
  }

  /**
   * Returns whether the socket has both sent data and received an acknowledgement within {@code
   * period}. A closed window stops the former, and a dead peer the latter.
   */
  static boolean hasDeliveredWithin(Channel channel, Duration period) {
    EpollTcpInfo info = findInfo(channel);
    return info != null && Math.max(info.lastDataSent(), info.lastAckRecv()) < period.toMillis();
  }
}
