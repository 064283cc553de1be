package io.homeward.s3.http;

import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Limits;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link Exchange} at a time. The socket is not read while a decoded message waits in the
 * queue, so the queue holds at most one read.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** The idle timeout of a connection that is about to be closed anyway. */
  private static final int SHORT_IDLE_SECONDS = 1;

  private final Channel channel;
  private final ConnectionGroup group;
  private final boolean isOverLimit;
  private final Queue<HttpObject> queue = new ArrayDeque<>(4);
  private @Nullable Exchange exchange;
  private boolean isProcessingQueue;
  private int idleSeconds;

  HttpConnection(Channel channel, ConnectionGroup group, boolean isOverLimit) {
    this.channel = channel;
    this.group = group;
    this.isOverLimit = isOverLimit;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var object = (HttpObject) message;
    group.getRequestBudget().add(getSize(object));
    queue.add(object);
    processQueue();
    if (!queue.isEmpty() && exchange != null && group.getRequestBudget().isExceeded()) {
      exchange.failBody(Exchange.createMemoryRefusal());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (exchange != null) {
      exchange.handleDisconnect();
    }
    processQueue();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException || cause instanceof DecoderException) {
      LOG.debug("Closing the S3 connection from {}", channel.remoteAddress(), cause);
    } else {
      LOG.warn("Closing the S3 connection from {}", channel.remoteAddress(), cause);
    }
    close();
  }

  void close() {
    channel.close();
  }

  /** Called once per second. */
  void countSecond() {
    if (exchange != null) {
      exchange.countSecond();
      return;
    }
    long timeoutSeconds =
        isOverLimit || group.isDraining()
            ? SHORT_IDLE_SECONDS
            : group.getLimits().idleTimeout().toSeconds();
    if (++idleSeconds > timeoutSeconds) {
      close();
    }
  }

  /** Goes on to the next request. */
  void endExchange() {
    exchange = null;
    idleSeconds = 0;
    processQueue();
  }

  /** Delivers as many queued messages as can be taken now. */
  void processQueue() {
    if (isProcessingQueue) {
      return;
    }
    isProcessingQueue = true;
    try {
      while (!queue.isEmpty() && canDeliver(queue.element())) {
        deliver(queue.remove());
      }
    } finally {
      isProcessingQueue = false;
    }
    if (channel.config().isAutoRead() != queue.isEmpty() && channel.isActive()) {
      channel.config().setAutoRead(queue.isEmpty());
    }
  }

  private boolean canDeliver(HttpObject message) {
    return exchange == null || !channel.isActive() || exchange.canAccept(message);
  }

  private void deliver(HttpObject message) {
    group.getRequestBudget().remove(getSize(message));
    try {
      if (!channel.isActive()) {
        return;
      }
      if (exchange != null) {
        exchange.accept(message);
      } else if (message instanceof HttpRequest request) {
        exchange = new Exchange(channel, this, group, request);
        exchange.start(findRefusal(request));
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private @Nullable S3Exception findRefusal(HttpRequest request) {
    Throwable failure = request.decoderResult().cause();
    if (failure instanceof TooLongFrameException) {
      return S3Error.REQUEST_HEADER_SECTION_TOO_LARGE.createException(
          "The request line is limited to %d bytes, and the headers to %d",
          S3Limits.MAX_REQUEST_LINE_BYTES, S3Limits.MAX_HEADER_BYTES);
    }
    if (failure != null) {
      return S3Error.INVALID_REQUEST.createException("The request is not valid HTTP/1.1");
    }
    if (isOverLimit) {
      return S3Error.SLOW_DOWN.createException(
          "The gateway has reached its limit of %d connections",
          group.getLimits().maxConnectionCount());
    }
    return null;
  }

  private static int getSize(HttpObject message) {
    return message instanceof HttpContent content ? content.content().readableBytes() : 0;
  }
}
