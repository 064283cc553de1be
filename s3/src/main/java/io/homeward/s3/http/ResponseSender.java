package io.homeward.s3.http;

import com.google.common.base.Throwables;
import io.homeward.common.Futures;
import io.homeward.objectapi.ObjectReader;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.S3Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one response. It reads the next bytes only when the socket has taken the previous ones.
 *
 * <p>Bytes that Netty has accepted cannot be taken back. When memory becomes scarce, Netty
 * therefore gets only small pieces, and a viewer that stalls returns the rest to its reader.
 */
final class ResponseSender {
  private static final Logger LOG = LoggerFactory.getLogger(ResponseSender.class);
  private static final long MEMORY_RETRY_MILLIS = 100;
  private static final int PIECE_BYTES = 16 << 10;
  private static final int MIN_PIECE_BYTES = 8 << 10;

  /** Above this share of the budget, objects are sent in pieces, which costs a copy. */
  private static final double PIECES_RATIO = 0.25;

  /** Above this share, a full socket counts as a stall at once, and pieces are smallest. */
  private static final double EAGER_SUSPENSION_RATIO = 0.5;

  private final Channel channel;
  private final BufferBudget budget;
  private final S3Response response;
  private final Runnable sentCallback;
  private @Nullable ObjectReader reader;

  /** Read from the object, and not yet written. It counts against the budget. */
  private ByteBuf heldBytes = Unpooled.EMPTY_BUFFER;

  /** The bytes of the body that have not been written, including the held ones. */
  private long remainingLength;

  private boolean isWriting;

  /** The unsent bytes at the last {@link #pollIsStalled}, or -1 if a write has started since. */
  private long polledUnsentBytes;

  ResponseSender(Channel channel, BufferBudget budget, S3Response response, Runnable sentCallback) {
    this.channel = channel;
    this.budget = budget;
    this.response = response;
    this.sentCallback = sentCallback;
    reader = response.reader();
    remainingLength = response.remainingLength();
  }

  void start(boolean isHeadRequest, boolean isKeepAlive) {
    HttpHeaders headers = response.headers();
    HttpResponseStatus status = response.status();
    ByteBuf content = response.content();
    if (!isKeepAlive) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    if (!headers.contains(HttpHeaderNames.CONTENT_LENGTH)
        && !status.equals(HttpResponseStatus.NOT_MODIFIED)) {
      headers.setInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
    }
    if (isHeadRequest) {
      content.release();
      content = Unpooled.EMPTY_BUFFER;
    }
    if (remainingLength == 0 && (reader == null || content.readableBytes() <= PIECE_BYTES)) {
      write(
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, status, content, headers, EmptyHttpHeaders.INSTANCE));
    } else {
      channel.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, headers));
      remainingLength += content.readableBytes();
      holdAndWrite(content);
    }
  }

  /** Stops reading the object. */
  void cancel() {
    dropHeldBytes();
    if (reader != null) {
      ObjectReader closing = reader;
      reader = null;
      closing.close();
    }
  }

  /** Returns whether the client has taken none of the waiting bytes since the previous call. */
  boolean pollIsStalled() {
    ChannelOutboundBuffer outbound = channel.unsafe().outboundBuffer();
    if (!isWriting || outbound == null) {
      return false;
    }
    long previousUnsentBytes = polledUnsentBytes;
    polledUnsentBytes = outbound.totalPendingWriteBytes() - outbound.currentProgress();
    boolean isStalled = polledUnsentBytes == previousUnsentBytes;
    if (isStalled) {
      suspendReader();
    }
    return isStalled;
  }

  private void suspendReader() {
    if (reader != null) {
      reader.suspend(heldBytes.readableBytes());
      dropHeldBytes();
    }
  }

  private void dropHeldBytes() {
    budget.remove(heldBytes.readableBytes());
    heldBytes.release();
    heldBytes = Unpooled.EMPTY_BUFFER;
  }

  private void holdAndWrite(ByteBuf bytes) {
    heldBytes = bytes;
    budget.add(bytes.readableBytes());
    writeHeldBytes();
  }

  private void writeHeldBytes() {
    ByteBuf piece;
    if (budget.getUsedRatio() > PIECES_RATIO) {
      // A slice would keep the whole buffer in memory.
      int maxLength =
          budget.getUsedRatio() > EAGER_SUSPENSION_RATIO ? MIN_PIECE_BYTES : PIECE_BYTES;
      int length = Math.min(maxLength, heldBytes.readableBytes());
      piece = channel.alloc().directBuffer(length).writeBytes(heldBytes, length);
      if (!heldBytes.isReadable()) {
        dropHeldBytes();
      }
    } else {
      piece = heldBytes;
      heldBytes = Unpooled.EMPTY_BUFFER;
    }
    budget.remove(piece.readableBytes());
    remainingLength -= piece.readableBytes();
    write(remainingLength == 0 ? new DefaultLastHttpContent(piece) : new DefaultHttpContent(piece));
    if (isWriting && budget.getUsedRatio() > EAGER_SUSPENSION_RATIO) {
      suspendReader();
    }
  }

  private void write(HttpContent message) {
    int byteCount = message.content().readableBytes();
    budget.add(byteCount);
    isWriting = true;
    polledUnsentBytes = -1;
    channel
        .writeAndFlush(message)
        .addListener(
            outcome -> {
              budget.remove(byteCount);
              isWriting = false;
              if (!outcome.isSuccess()) {
                cancel();
                channel.close();
              } else if (remainingLength == 0) {
                cancel();
                sentCallback.run();
              } else {
                // A new task, so that a fast download does not hold the loop.
                channel.eventLoop().execute(this::readNext);
              }
            });
  }

  private void readNext() {
    if (reader == null) {
      return;
    }
    if (heldBytes.isReadable()) {
      writeHeldBytes();
    } else if (budget.isExceeded()) {
      channel.eventLoop().schedule(this::readNext, MEMORY_RETRY_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      reader.read().whenComplete(this::handleRead);
    }
  }

  private void handleRead(@Nullable ByteBuf bytes, @Nullable Throwable failure) {
    if (bytes != null) {
      holdAndWrite(bytes);
    } else if (failure != null && channel.isActive()) {
      // The status has been sent. A body shorter than its Content-Length tells the client.
      LOG.atWarn()
          .addKeyValue("request_id", response.headers().get(AmzHeaders.REQUEST_ID))
          .log(
              "A download failed with {} bytes left: {}",
              remainingLength,
              Throwables.getCausalChain(Futures.unwrap(failure)));
      channel.close();
    }
  }
}
