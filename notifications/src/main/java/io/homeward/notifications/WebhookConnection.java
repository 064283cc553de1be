package io.homeward.notifications;

import io.homeward.shard.api.DeliveryException;
import io.homeward.shard.api.DeliveryException.Kind;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Carries one request at a time, and returns its channel to the pool after each. */
final class WebhookConnection extends SimpleChannelInboundHandler<HttpObject> {
  /**
   * Shorter than the keep-alive of common servers, so that no request races with their close. It is
   * also the resolution of the response timeout.
   */
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);

  /** The body is discarded, but an endless one would occupy the thread until the timeout. */
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  private static final int MIN_MESSAGE_BYTES = 256;

  private final ChannelPool pool;
  private final Duration responseTimeout;

  /** Null while the channel is in the pool. */
  private @Nullable CompletableFuture<Void> result;

  private long startNanos;
  private int responseBytes;
  private boolean hasFinalStatus;
  private boolean isReusable;

  WebhookConnection(ChannelPool pool, Duration responseTimeout) {
    this.pool = pool;
    this.responseTimeout = responseTimeout;
  }

  void sendRequest(Channel channel, FullHttpRequest request, CompletableFuture<Void> newResult) {
    result = newResult;
    startNanos = System.nanoTime();
    responseBytes = 0;
    hasFinalStatus = false;
    channel.writeAndFlush(request).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    responseBytes +=
        MIN_MESSAGE_BYTES
            + (message instanceof HttpContent content ? content.content().readableBytes() : 0);
    if (result == null
        || message.decoderResult().isFailure()
        || responseBytes > MAX_RESPONSE_BYTES) {
      abort(context, new IOException("The response is not valid HTTP"));
      return;
    }
    if (message instanceof HttpResponse response
        && response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
      hasFinalStatus = true;
      isReusable = HttpUtil.isKeepAlive(response);
      if (response.status().codeClass() == HttpStatusClass.SUCCESS) {
        result.complete(null);
      } else {
        int code = response.status().code();
        result.completeExceptionally(new DeliveryException(classifyStatus(code), "status=" + code));
      }
    }
    if (message instanceof LastHttpContent && hasFinalStatus) {
      if (!isReusable) {
        closeChannel(context);
      }
      releaseChannel(context);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent
        && (result == null || System.nanoTime() - startNanos > responseTimeout.toNanos())) {
      abort(
          context,
          new DeliveryException(
              Kind.TIMED_OUT, "No response within %d s".formatted(responseTimeout.toSeconds())));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (result != null) {
      abort(context, new IOException("The connection was closed before a response"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    abort(context, cause);
  }

  private static Kind classifyStatus(int code) {
    return switch (code) {
      case 429, 503 -> Kind.THROTTLED;
      case 408, 504 -> Kind.TIMED_OUT;
      case 502 -> Kind.UNKNOWN;
      default -> Kind.REFUSED;
    };
  }

  private void abort(ChannelHandlerContext context, Throwable cause) {
    if (result != null) {
      result.completeExceptionally(cause);
    }
    closeChannel(context);
    releaseChannel(context);
  }

  /** Skips the TLS shutdown, during which the pool would take the channel for usable. */
  private static void closeChannel(ChannelHandlerContext context) {
    if (context.channel().isOpen()) {
      context.pipeline().firstContext().close();
    }
  }

  private void releaseChannel(ChannelHandlerContext context) {
    if (result != null) {
      result = null;
      pool.release(context.channel());
    }
  }
}
