package io.homeward.common;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * Lets the kernel gather the bytes of a large message before it wakes the event loop, since a
 * wake-up costs more than the packet that causes it. Used only on the channel's loop.
 */
public final class ReceiveLowWatermark {
  private static final IntegerUnixChannelOption SO_RCVLOWAT =
      new IntegerUnixChannelOption("SO_RCVLOWAT", /* level= */ 1, /* optname= */ 18);

  /** Fewer bytes often arrive in one packet, which is not worth two system calls. */
  private static final int MIN_BYTES = 48 << 10;

  /** A TLS engine may have taken this much of an incomplete record from the socket. */
  private static final int MAX_RECORD_BYTES = 17 << 10;

  private final Channel channel;
  private final int maxBytes;
  private int watermarkBytes = 1;

  public ReceiveLowWatermark(Channel channel, int maxBytes) {
    this.maxBytes = maxBytes;
    this.channel = channel;
  }

  /**
   * Call it after every read. The other end must send {@code byteCount} more bytes than have been
   * delivered, without waiting for an answer. With 0, every byte is delivered at once, including
   * those that have arrived already.
   */
  public void expectBytes(long byteCount) {
    long unreadBytes = byteCount - MAX_RECORD_BYTES;
    int newBytes = unreadBytes < MIN_BYTES ? 1 : (int) Math.min(unreadBytes, maxBytes);
    if (newBytes != watermarkBytes && channel instanceof EpollSocketChannel && channel.isOpen()) {
      watermarkBytes = newBytes;
      channel.config().setOption(SO_RCVLOWAT, newBytes);
    }
  }

  /**
   * Makes a channel that is about to connect offer a window of about {@code sizeBytes}, not 64 KiB.
   * Linux enlarges the receive buffer to hold the watermark, and keeps tuning it afterwards, which
   * SO_RCVBUF would end.
   */
  public static void enlargeInitialWindow(Channel channel, int sizeBytes) {
    channel.config().setOption(SO_RCVLOWAT, sizeBytes);
    channel.config().setOption(SO_RCVLOWAT, 1);
  }
}
