package io.homeward.s3.http;

import io.homeward.common.Channels;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Response;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link Exchange} at a time. The socket is not read while a decoded message waits in the
 * queue, so the queue holds at most two reads.
 *
 * <p>Each request runs on the loop that the {@link LoopBalancer} selects for its kind, to which the
 * connection moves before the exchange starts. A read counts as small if the connection's previous
 * response was.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** The idle timeout of a connection that is about to be closed anyway. */
  private static final int SHORT_IDLE_SECONDS = 1;

  private static final int MAX_SMALL_BODY_BYTES = 256 << 10;

  /** An ordinary request's head stays below this, so that its connection is never evicted. */
  private static final int MAX_UNCOUNTED_HEAD_BYTES = 8 << 10;

  /** A longer queue is counted at once, instead of at the end of the read. */
  private static final int MAX_UNCOUNTED_QUEUE_BYTES = 256 << 10;

  private static final Pattern MANY_KEYS_PARAMETER =
      Pattern.compile("[?&](list-type|prefix|delimiter|marker|max-keys|encoding-type|delete)\\b");

  private final Channel channel;
  private final ConnectionGroup acceptingGroup;
  private final LoopBalancer balancer;
  private final MeteredRequestDecoder decoder;
  private final BodyWatermarkHandler watermark;
  private final int slot;
  private final boolean isOverLimit;
  private final long acceptedNanos = System.nanoTime();
  private final Queue<HttpObject> queue = new ArrayDeque<>(4);
  private volatile ConnectionGroup group;
  private @Nullable Exchange exchange;

  /** The group of the request that runs, or is next in the queue. */
  private @Nullable ConnectionGroup requestGroup;

  private EvictingBudget.Reservation headReservation;
  private long queueHeapBytes;
  private long exchangeHeapBytes;
  private long reservedUploadBytes;
  private boolean isLargeUploadCounted;
  private boolean isLargeBodyCounted;
  private boolean isReadGathered;
  private boolean isLargeResponseCounted;
  private boolean wasResponseSmall;
  private boolean isMoving;
  private boolean isProcessingQueue;
  private boolean isDiscardingBody;
  private boolean hasUnsentRefusal;
  private int idleSeconds;

  HttpConnection(
      Channel channel,
      ConnectionGroup group,
      LoopBalancer balancer,
      MeteredRequestDecoder decoder,
      BodyWatermarkHandler watermark,
      boolean isOverLimit) {
    this.channel = channel;
    this.group = group;
    this.balancer = balancer;
    this.decoder = decoder;
    this.watermark = watermark;
    headReservation = group.getHeadBudget().createReservation(this::evictConnection);
    acceptingGroup = group;
    slot = balancer.allocateSlot();
    this.isOverLimit = isOverLimit;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var object = (HttpObject) message;
    if (isDiscardingBody || (object instanceof HttpRequest request && tryShedRequest(request))) {
      isDiscardingBody = !(object instanceof LastHttpContent);
      ReferenceCountUtil.release(object);
      return;
    }
    group.getRequestBudget().add(getSize(object));
    queueHeapBytes += MeteredRequestDecoder.estimateHeapBytes(object);
    queue.add(object);
    processQueue();
    if (!queue.isEmpty() && exchange != null && group.getRequestBudget().isExceeded()) {
      exchange.failBody(Exchange.createMemoryRefusal());
    }
    if (queueHeapBytes > MAX_UNCOUNTED_QUEUE_BYTES) {
      updateHeadReservation();
    }
  }

  /**
   * Refuses a request of an overloaded flow without an exchange, a signature check or a move to
   * another loop. See journal/decisions/overload-queues.md.
   */
  private boolean tryShedRequest(HttpRequest request) {
    if (hasUnsentRefusal) {
      // The connection may move to another loop for this request.
      channel.flush();
    }
    // A client that reads no response gets an exchange, which pauses its socket.
    boolean isIdle = exchange == null && queue.isEmpty() && !isMoving && !hasUnsentRefusal;
    if (!isIdle
        || !group.getHandler().isShedding()
        || isOverLimit
        || group.isDraining()
        || isExpired()
        || !Exchange.survivesEarlyResponse(request)) {
      return false;
    }
    byte[] response = group.getHandler().shedRequest(request);
    if (response == null) {
      return false;
    }
    idleSeconds = 0;
    hasUnsentRefusal = true;
    // The decoder precedes the encoder, so its writes are not encoded again.
    channel
        .pipeline()
        .context(decoder)
        .write(channel.alloc().directBuffer(response.length).writeBytes(response))
        .addListener(_ -> hasUnsentRefusal = false);
    group.getRefusalPacer().sendRefusal(this::flushRefusal);
    return true;
  }

  /** A connection that has left this loop has sent its refusal before. */
  private void flushRefusal() {
    if (group.getScheduler().isCurrentThread() && !isMoving) {
      channel.flush();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    updateHeadReservation();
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

  /** Called once, when the channel has closed. */
  void leaveGroup() {
    clearRequestGroup();
    headReservation.release();
    group.removeClosed(this);
  }

  /** Called once per second. */
  void countSecond() {
    watermark.requestRead();
    updateHeadReservation();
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

  /** Returns whether the client should reconnect, and has sent no further request yet. */
  boolean isExpired() {
    return group.getLimits().rotation().isExpired(acceptedNanos)
        && queue.stream().noneMatch(HttpRequest.class::isInstance);
  }

  /** Records that the running exchange sends a body of {@code length}. */
  void recordResponse(long length) {
    wasResponseSmall = length <= MAX_SMALL_BODY_BYTES;
    if (!wasResponseSmall && requestGroup != null) {
      isLargeResponseCounted = true;
      requestGroup.addLargeResponses(1);
    }
  }

  /** Goes on to the next request. */
  void endExchange() {
    exchange = null;
    exchangeHeapBytes = 0;
    idleSeconds = 0;
    clearRequestGroup();
    processQueue();
  }

  /** Delivers as many queued messages as can be taken now. */
  void processQueue() {
    // An exchange that has ended may call late, from the loop that the connection has left.
    if (!group.getScheduler().isCurrentThread() || isMoving || isProcessingQueue) {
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
    // Nothing usually follows a complete body, and pausing the socket costs two system calls.
    boolean isReading =
        queue.isEmpty() || (queue.size() == 1 && queue.element() instanceof LastHttpContent);
    if (channel.config().isAutoRead() != isReading && channel.isActive()) {
      channel.config().setAutoRead(isReading);
    }
  }

  /**
   * A head's sender is not authenticated yet, so connections of similar size share an account. The
   * size of a flood's connections is then the one that is evicted.
   */
  private void updateHeadReservation() {
    long byteCount = decoder.estimateRetainedBytes() + queueHeapBytes + exchangeHeapBytes;
    headReservation.resize(
        Long.numberOfLeadingZeros(byteCount), Math.max(0, byteCount - MAX_UNCOUNTED_HEAD_BYTES));
  }

  private void evictConnection() {
    if (exchange == null) {
      S3Response refusal = group.getHandler().refuse(Exchange.createMemoryRefusal());
      new ResponseSender(channel, group.getResponseBudget(), refusal, () -> {})
          .start(/* isHeadRequest= */ false, /* isKeepAlive= */ false);
    }
    close();
    decoder.discardIncompleteHead();
    processQueue();
  }

  private boolean canDeliver(HttpObject message) {
    if (!channel.isActive()) {
      return true;
    }
    if (exchange != null) {
      return exchange.canAccept(message);
    }
    if (requestGroup == null && message instanceof HttpRequest request) {
      ConnectionGroup target = reserveGroup(request);
      requestGroup = target;
      if (target != group) {
        moveTo(target);
      }
    }
    return requestGroup == null || requestGroup == group;
  }

  private ConnectionGroup reserveGroup(HttpRequest request) {
    if (isOverLimit || request.decoderResult().isFailure()) {
      return group;
    }
    long length = HttpUtil.getContentLength(request, Long.MAX_VALUE);
    if (request.method().equals(HttpMethod.PUT)
        && !request.headers().contains(AmzHeaders.COPY_SOURCE)) {
      if (length > MAX_SMALL_BODY_BYTES) {
        ConnectionGroup selected = balancer.selectLargeUploadGroup();
        selected.addLargeUploads(1);
        selected.addLargeBodies(1);
        isLargeUploadCounted = true;
        isLargeBodyCounted = true;
        return selected;
      }
      ConnectionGroup selected = balancer.selectGroup(slot);
      if (selected.tryReserveUploadBytes(length)) {
        reservedUploadBytes = length;
        return selected;
      }
    }
    if (isCpuIntensive(request)) {
      return balancer.selectSpareGroup(slot);
    }
    if (request.method().equals(HttpMethod.DELETE)) {
      return balancer.selectGroup(slot);
    }
    if (request.method().equals(HttpMethod.HEAD)
        || (request.method().equals(HttpMethod.GET) && wasResponseSmall)) {
      ConnectionGroup selected = balancer.selectReadGroup(slot);
      if (selected.tryGatherRead()) {
        isReadGathered = true;
        return selected;
      }
    }
    return acceptingGroup;
  }

  /** Guesses whether a request takes milliseconds of its loop: a listing, batch delete or copy. */
  private static boolean isCpuIntensive(HttpRequest request) {
    return request.headers().contains(AmzHeaders.COPY_SOURCE)
        || (request.uri().indexOf('?') >= 0 && MANY_KEYS_PARAMETER.matcher(request.uri()).find());
  }

  private void endLargeBody() {
    if (isLargeBodyCounted && requestGroup != null) {
      isLargeBodyCounted = false;
      requestGroup.addLargeBodies(-1);
    }
  }

  private void clearRequestGroup() {
    endLargeBody();
    if (requestGroup != null) {
      requestGroup.releaseUploadBytes(reservedUploadBytes);
      requestGroup.addLargeUploads(isLargeUploadCounted ? -1 : 0);
      requestGroup.addLargeResponses(isLargeResponseCounted ? -1 : 0);
      if (isReadGathered) {
        requestGroup.releaseGatheredRead();
      }
    }
    isReadGathered = false;
    isLargeResponseCounted = false;
    isLargeUploadCounted = false;
    requestGroup = null;
    reservedUploadBytes = 0;
  }

  private void moveTo(ConnectionGroup target) {
    Channels.moveChannel(
        channel,
        target.getScheduler().eventLoop(),
        () -> {
          group.getRequestBudget().remove(getQueuedSize());
          headReservation.release();
          group.removeConnection(this);
          isMoving = true;
          group = target;
        },
        () -> {
          target.getRequestBudget().add(getQueuedSize());
          isMoving = false;
          if (channel.isOpen()) {
            headReservation = target.getHeadBudget().createReservation(this::evictConnection);
            target.addConnection(this);
          }
          processQueue();
          updateHeadReservation();
        });
  }

  private long getQueuedSize() {
    return queue.stream().mapToLong(HttpConnection::getSize).sum();
  }

  private void deliver(HttpObject message) {
    group.getRequestBudget().remove(getSize(message));
    long heapBytes = MeteredRequestDecoder.estimateHeapBytes(message);
    queueHeapBytes -= heapBytes;
    if (message instanceof LastHttpContent) {
      endLargeBody();
    }
    try {
      if (!channel.isActive()) {
        return;
      }
      if (exchange != null) {
        exchange.accept(message);
      } else if (message instanceof HttpRequest request) {
        exchangeHeapBytes = heapBytes;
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
          "The request line is limited to %d bytes, and the headers to %d bytes in %d lines",
          S3Limits.MAX_REQUEST_LINE_BYTES, S3Limits.MAX_HEADER_BYTES, S3Limits.MAX_HEADER_COUNT);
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
