package io.homeward.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.CompletableFuture;

/** One request and its response on a connection. Used only on that connection's event loop. */
final class Exchange {
  /** A larger body waits for {@code 100 Continue}, so that a refusal costs no transfer. */
  private static final long MAX_UNANNOUNCED_BYTES = 1 << 20;

  final CompletableFuture<S3Response> result = new CompletableFuture<>();
  private final S3Request request;
  private final StringBuilder body = new StringBuilder();
  private boolean isSending;
  private boolean isSent;
  private boolean isKeepAlive;
  private long sentBytes;
  private int status;
  private String etag = "";
  private String versionId = "";
  private long startNanos = System.nanoTime();
  private long lastByteSentNanos;
  private long firstByteNanos;

  Exchange(S3Request request) {
    this.request = request;
  }

  /** Notes that the request no longer waits in the client's queue. */
  void recordDequeued() {
    startNanos = System.nanoTime();
  }

  void start(Channel channel, HttpRequest head) {
    isSending = request.contentLength <= MAX_UNANNOUNCED_BYTES;
    HttpUtil.set100ContinueExpected(head, !isSending);
    channel.write(head, channel.voidPromise());
    if (!request.text.isEmpty()) {
      channel.write(Unpooled.copiedBuffer(request.text, UTF_8), channel.voidPromise());
    }
    sendBody(channel);
  }

  void sendBody(Channel channel) {
    Content content = request.content;
    long length = content == null ? 0 : request.contentLength;
    while (isSending && content != null && sentBytes < length && channel.isWritable()) {
      ByteBuf bytes = content.getBytes(request.contentOffset + sentBytes, length - sentBytes);
      sentBytes += bytes.readableBytes();
      channel.write(bytes, channel.voidPromise());
    }
    if (isSending && sentBytes == length) {
      isSending = false;
      channel
          .write(LastHttpContent.EMPTY_LAST_CONTENT)
          .addListener(
              _ -> {
                isSent = true;
                lastByteSentNanos = System.nanoTime();
              });
    }
    channel.flush();
  }

  /** Returns true when the response is complete. */
  boolean receive(Channel channel, HttpObject message) {
    if (message.decoderResult().isFailure()) {
      channel.close();
      return false;
    }
    if (message instanceof HttpResponse head) {
      status = head.status().code();
      isKeepAlive = HttpUtil.isKeepAlive(head);
      etag = head.headers().get(HttpHeaderNames.ETAG, "").replace("\"", "");
      versionId = head.headers().get("x-amz-version-id", "");
      firstByteNanos = System.nanoTime();
      channel.config().setAutoRead(status != 200 || !request.isResponseIgnored);
      isSending = status == 100 && !isSent;
      sendBody(channel);
    }
    if (message instanceof HttpContent chunk) {
      if (request.verifier != null && status == 200) {
        request.verifier.accept(chunk.content());
      } else if (status != 200 || !request.isResponseIgnored) {
        body.append(chunk.content().toString(UTF_8));
      }
    }
    return message instanceof LastHttpContent && status >= 200;
  }

  boolean isConnectionReusable() {
    return isKeepAlive && isSent;
  }

  void complete() {
    finish(status, body.toString());
  }

  void finish(int finalStatus, String text) {
    long nowNanos = System.nanoTime();
    result.complete(
        new S3Response(
            finalStatus,
            etag,
            versionId,
            text,
            startNanos,
            isSent ? lastByteSentNanos : nowNanos,
            firstByteNanos,
            nowNanos));
  }
}
