package io.homeward.s3.http;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;

/**
 * Decides whether the client of a connection still waits for its answer. A FIN can mean either: the
 * client has closed its socket, or it has shut down only its output after the request.
 *
 * <p>A FIN counts as a half-close if it directly follows the request. An interim response then
 * verifies that, because a closed socket answers it with a reset and an open one acknowledges it.
 * The probe alone would not do, since a TCP proxy acknowledges it for a client that has timed out.
 */
final class ClientPresence {
  /**
   * The longest time from a request's last byte to a half-close, and then to the probe's result.
   */
  private static final Duration HALF_CLOSE_WINDOW = Duration.ofMillis(250);

  private final Channel channel;
  private volatile boolean isHalfClosed;
  private volatile long finNanos;
  private volatile boolean isProbeSent;
  private volatile boolean isProbeAcknowledged;
  private boolean isProbeStarted;

  ClientPresence(Channel channel) {
    this.channel = channel;
  }

  /** Call it when all input has been decoded. Closes the channel unless that is a half-close. */
  void handleInputShutdown() {
    if (isHalfClosed) {
      return;
    }
    EpollTcpInfo info = TcpState.findInfo(channel);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    // A TLS client that closes sends an alert, so its FIN always follows data directly.
    if (info == null
        || !isFinAfterData(info)
        || (tls != null && tls.sslCloseFuture().isSuccess())) {
      channel.close();
      return;
    }
    finNanos = System.nanoTime() - Duration.ofMillis(info.lastAckRecv()).toNanos();
    isHalfClosed = true;
  }

  boolean isHalfClosed() {
    return isHalfClosed;
  }

  boolean isReset() {
    EpollTcpInfo info = TcpState.findInfo(channel);
    return info != null && info.state() == TcpState.TCP_CLOSE;
  }

  /** Sends at most one probe per connection. Call it only before a final response has started. */
  void sendProbe() {
    if (!isProbeStarted) {
      isProbeStarted = true;
      channel
          .writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE))
          .addListener(outcome -> isProbeSent = outcome.isSuccess());
    }
  }

  /**
   * Asks the kernel, because after a pause Netty delivers a request before the FIN behind it. Any
   * thread may call it.
   */
  boolean isWaiting() {
    boolean hadSentProbe = isProbeSent;
    EpollTcpInfo info = TcpState.findInfo(channel);
    if (info == null || info.state() == TcpState.TCP_ESTABLISHED) {
      return channel.isActive();
    }
    if (!isHalfClosed) {
      return isFinAfterData(info) && info.lastAckRecv() <= HALF_CLOSE_WINDOW.toMillis();
    }
    if (hadSentProbe && info.unacked() == 0) {
      isProbeAcknowledged = true;
    }
    return info.state() == TcpState.TCP_CLOSE_WAIT
        && (isProbeAcknowledged || System.nanoTime() - finNanos <= HALF_CLOSE_WINDOW.toNanos());
  }

  /** The FIN is the last segment that carried an acknowledgement. */
  private static boolean isFinAfterData(EpollTcpInfo info) {
    return info.state() == TcpState.TCP_CLOSE_WAIT
        && info.lastDataRecv() - info.lastAckRecv() <= HALF_CLOSE_WINDOW.toMillis();
  }
}
