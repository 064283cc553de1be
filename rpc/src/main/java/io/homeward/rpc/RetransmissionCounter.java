package io.homeward.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/** Reads from the kernel how much of a connection was lost. Without epoll it reads nothing. */
final class RetransmissionCounter {
  private final Channel channel;
  private long segmentCount;

  RetransmissionCounter(Channel channel) {
    this.channel = channel;
  }

  /** Returns the bytes resent since the previous call. */
  long takeResentBytes() {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return 0;
    }
    try {
      EpollTcpInfo info = socket.tcpInfo();
      long addedCount = Math.max(0, info.totalRetrans() - segmentCount);
      segmentCount = info.totalRetrans();
      return addedCount * info.sndMss();
    } catch (ChannelException e) {
      // The connection has just closed.
      return 0;
    }
  }
}
