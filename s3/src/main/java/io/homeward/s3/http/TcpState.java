package io.homeward.s3.http;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.time.Duration;

/** Asks the kernel for the state of a connection that Netty's events show late or not at all. */
final class TcpState {
  private static final int TCP_ESTABLISHED = 1;

  private TcpState() {}

  /** Returns false once the peer's FIN has arrived, even if unread bytes precede it. */
  static boolean isEstablished(Channel channel) {
    return channel.isActive()
        && (!(channel instanceof EpollSocketChannel socket)
            || socket.tcpInfo().state() == TCP_ESTABLISHED);
  }

  /**
   * Returns whether the socket has both sent data and received an acknowledgement within {@code
   * period}. A closed window stops the former, and a dead peer the latter.
   */
  static boolean hasDeliveredWithin(Channel channel, Duration period) {
    if (!channel.isActive() || !(channel instanceof EpollSocketChannel socket)) {
      return false;
    }
    EpollTcpInfo info = socket.tcpInfo();
    return Math.max(info.lastDataSent(), info.lastAckRecv()) < period.toMillis();
  }
}
