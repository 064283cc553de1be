package io.homeward.s3.http;

import io.homeward.s3.wire.RequestBody;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Response;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response. The response may precede the end of the request. The rest of the
 * body is then discarded for a bounded time, because closing a socket with unread bytes resets it,
 * and the client would see the reset instead of the response.
 */
final class Exchange implements RequestBody {
  /** Discarding a body up to this size is cheaper than a new connection. */
  private static final long MAX_KEEP_ALIVE_DISCARD_BYTES = 1 << 20;

  private static final int MAX_DISCARD_SECONDS = 10;

  /** Reserved for a download until its first bytes have arrived and are counted themselves. */
  private static final long FIRST_READ_BYTES = 64 * 1024;

  /** Above this share of the response budget, stalled downloads are closed to admit new ones. */
  private static final double EVICTION_RATIO = 0.625;

  /** A slow client's receive window stays closed for seconds, although it keeps reading. */
  private static final long EVICTION_TIMEOUT_SECONDS = 15;

  private final Channel channel;
  private final HttpConnection connection;
  private final ConnectionGroup group;
  private final HttpRequest request;
  private final EvictingBudget.Reservation reservation;

  /** Once it is done, the rest of the body is discarded. */
  private final CompletableFuture<Void> bodyOutcome = new CompletableFuture<>();

  private @Nullable Consumer consumer;
  private @Nullable ResponseSender sender;
  private boolean isContinueExpected;
  private boolean isConsumerBusy;
  private boolean isRequestEnded;
  private boolean isResponseSent;
  private boolean isKeepAlive;
  private boolean isDownloadAdmitted;
  private boolean isShed;
  private long receivedBytes;

  /** The time since the client last made the progress that the exchange waits for. */
  private int waitedSeconds;

  Exchange(Channel channel, HttpConnection connection, ConnectionGroup group, HttpRequest request) {
    this.channel = channel;
    this.connection = connection;
    this.group = group;
    this.request = request;
    reservation =
        group.getDocumentBudget().createReservation(() -> failBody(createMemoryRefusal()));
    isContinueExpected = HttpUtil.is100ContinueExpected(request);
    isKeepAlive = requestsKeepAlive(request);
  }

  /** Returns whether the connection stays open if {@code request} is answered before its body. */
  static boolean survivesEarlyResponse(HttpRequest request) {
    return requestsKeepAlive(request)
        && isBodyShort(request)
        && !HttpUtil.is100ContinueExpected(request);
  }

  private static boolean requestsKeepAlive(HttpRequest request) {
    return request.protocolVersion().equals(HttpVersion.HTTP_1_1) && HttpUtil.isKeepAlive(request);
  }

  static S3Exception createMemoryRefusal() {
    return S3Error.SLOW_DOWN.createException("The gateway's buffers for clients are full");
  }

  /** Passes the request to the handler, or answers with {@code refusal} and closes. */
  void start(@Nullable S3Exception refusal) {
    if (refusal == null) {
      group.getHandler().handle(request, this).whenComplete(this::respond);
    } else {
      isKeepAlive = false;
      group.getHandler().refuseRequest(request, this, refusal).whenComplete(this::respond);
    }
  }

  @Override
  public CompletableFuture<Void> read(Consumer newConsumer) {
    consumer = newConsumer;
    if (isContinueExpected && !bodyOutcome.isDone()) {
      isContinueExpected = false;
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    resumeBody();
    return bodyOutcome;
  }

  @Override
  public boolean isConnected() {
    return TcpState.isEstablished(channel);
  }

  @Override
  public SocketAddress getClientAddress() {
    return channel.remoteAddress();
  }

  @Override
  public long getReceivedBytes() {
    return receivedBytes;
  }

  @Override
  public boolean isEncrypted() {
    return channel.pipeline().get(SslHandler.class) != null;
  }

  @Override
  public boolean isCertificateName(String hostName) {
    return CertificateNames.containsName(channel, hostName);
  }

  @Override
  public void reserveMemory(String accessKeyId, long totalBytes) {
    reservation.resize(accessKeyId, totalBytes);
    if (reservation.isReleased()) {
      throw createMemoryRefusal();
    }
  }

  @Override
  public void reserveAdditionalMemory(String accessKeyId, long byteCount) {
    // Only an evictable reservation can be refused.
    reservation.unpin();
    reserveMemory(accessKeyId, reservation.getByteCount() + byteCount);
    reservation.pin();
  }

  @Override
  public void pinMemory() {
    reservation.pin();
  }

  @Override
  public void admitDownload() {
    if (!group.getResponseBudget().canAdmit()) {
      throw createMemoryRefusal();
    }
    group.getResponseBudget().add(FIRST_READ_BYTES);
    isDownloadAdmitted = true;
  }

  @Override
  public void markShed() {
    isShed = true;
  }

  boolean canAccept(HttpObject message) {
    if (isRequestEnded) {
      return false;
    }
    return bodyOutcome.isDone()
        || (consumer != null && !isConsumerBusy)
        || (message instanceof HttpContent content && !content.content().isReadable());
  }

  void accept(HttpObject message) {
    if (message.decoderResult().isFailure()) {
      isKeepAlive = false;
      bodyOutcome.completeExceptionally(
          S3Error.INCOMPLETE_BODY.createException("The body's HTTP chunking is malformed"));
      return;
    }
    if (!bodyOutcome.isDone() && message instanceof HttpContent content) {
      consume(content.content());
    }
    if (message instanceof LastHttpContent) {
      isRequestEnded = true;
      pinMemory();
      endIfComplete();
      resumeBody();
    }
  }

  /** Ends an unfinished body with {@code failure}, and discards what is queued. */
  void failBody(Throwable failure) {
    if (!isRequestEnded) {
      bodyOutcome.completeExceptionally(failure);
      connection.processQueue();
    }
  }

  void handleDisconnect() {
    bodyOutcome.completeExceptionally(
        S3Error.INCOMPLETE_BODY.createException("The client closed the connection"));
    if (sender != null) {
      sender.cancel();
    }
  }

  /** Called once per second. Time spent waiting for the store does not count. */
  void countSecond() {
    long stallSeconds = group.getLimits().stallTimeout().toSeconds();
    if (isResponseSent) {
      if (++waitedSeconds > MAX_DISCARD_SECONDS) {
        connection.close();
      }
    } else if (sender != null) {
      waitedSeconds = sender.pollIsStalled() ? waitedSeconds + 1 : 0;
      boolean isMemoryScarce = group.getResponseBudget().getUsedRatio() > EVICTION_RATIO;
      long timeoutSeconds =
          isMemoryScarce ? Math.min(EVICTION_TIMEOUT_SECONDS, stallSeconds) : stallSeconds;
      // Netty sees progress only after half of the socket's unsent bytes have left.
      if (waitedSeconds > timeoutSeconds
          && !TcpState.hasDeliveredWithin(channel, Duration.ofSeconds(timeoutSeconds))) {
        connection.close();
      }
    } else if (consumer != null && !isConsumerBusy && ++waitedSeconds > stallSeconds) {
      isKeepAlive &= isRequestEnded;
      failBody(
          S3Error.REQUEST_TIMEOUT.createException(
              "No byte of the body arrived for %d seconds", stallSeconds));
    }
  }

  private void consume(ByteBuf bytes) {
    if (consumer == null || !bytes.isReadable()) {
      return;
    }
    waitedSeconds = 0;
    receivedBytes += bytes.readableBytes();
    CompletableFuture<Void> readiness;
    try {
      readiness = consumer.accept(bytes);
    } catch (RuntimeException e) {
      bodyOutcome.completeExceptionally(e);
      return;
    }
    if (readiness.isDone() && !readiness.isCompletedExceptionally()) {
      return;
    }
    isConsumerBusy = true;
    readiness.whenComplete(
        (_, failure) -> {
          isConsumerBusy = false;
          if (failure != null) {
            bodyOutcome.completeExceptionally(failure);
          }
          resumeBody();
        });
  }

  private void resumeBody() {
    if (isRequestEnded && consumer != null && !isConsumerBusy) {
      bodyOutcome.complete(null);
    }
    connection.processQueue();
  }

  private void respond(@Nullable S3Response handlerResponse, @Nullable Throwable failure) {
    reservation.release();
    consumer = null;
    group.getResponseBudget().remove(isDownloadAdmitted ? FIRST_READ_BYTES : 0);
    S3Response response =
        handlerResponse != null
            ? handlerResponse
            : group.getHandler().refuse(S3Exception.from(Objects.requireNonNull(failure)));
    bodyOutcome.complete(null);
    if (isShed) {
      group.getRefusalPacer().sendRefusal(() -> sendResponse(response));
      connection.processQueue();
    } else {
      sendResponse(response);
    }
  }

  private void sendResponse(S3Response response) {
    if (!channel.isActive()) {
      response.discard();
      return;
    }
    isKeepAlive &=
        !group.isDraining()
            && !connection.isExpired()
            && !isContinueExpected
            && (isRequestEnded || isBodyShort(request));
    waitedSeconds = 0;
    connection.recordResponse(response.content().readableBytes() + response.remainingLength());
    sender =
        new ResponseSender(channel, group.getResponseBudget(), response, this::handleResponseSent);
    sender.start(request.method().equals(HttpMethod.HEAD), isKeepAlive);
    connection.processQueue();
  }

  private static boolean isBodyShort(HttpRequest request) {
    return request.decoderResult().isSuccess()
        && !HttpUtil.isTransferEncodingChunked(request)
        && HttpUtil.getContentLength(request, 0L) <= MAX_KEEP_ALIVE_DISCARD_BYTES;
  }

  private void handleResponseSent() {
    isResponseSent = true;
    waitedSeconds = 0;
    endIfComplete();
  }

  private void endIfComplete() {
    if (!isResponseSent || !isRequestEnded) {
      return;
    }
    if (isKeepAlive) {
      connection.endExchange();
    } else {
      connection.close();
    }
  }
}
