package io.homeward.s3.http;

import com.google.common.base.CharMatcher;
import io.homeward.s3.wire.S3Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMessageDecoderResult;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes requests, and estimates the memory that it and its messages retain. */
final class MeteredRequestDecoder extends HttpRequestDecoder {
  private static final HttpDecoderConfig CONFIG =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(S3Limits.MAX_REQUEST_LINE_BYTES)
          .setMaxHeaderSize(S3Limits.MAX_HEADER_BYTES)
          .setHeadersFactory(new BoundedHeadersFactory(S3Limits.MAX_HEADER_COUNT))
          .setTrailersFactory(new BoundedHeadersFactory(S3Limits.MAX_TRAILER_COUNT))
          .setMaxChunkSize(Integer.MAX_VALUE);

  /** The objects behind one header, query parameter or piece of a body. */
  private static final long ENTRY_OVERHEAD_BYTES = 160;

  private static final long REQUEST_OVERHEAD_BYTES = 400;
  private static final CharMatcher PARAMETER_SEPARATOR = CharMatcher.is('&');

  private @Nullable HttpMessage incompleteHead;

  /** The bytes consumed since the last decoded message. */
  private long consumedBytes;

  /** Netty's line buffer grows to the longest line, and never shrinks. */
  private long lineBufferBytes;

  MeteredRequestDecoder() {
    super(CONFIG);
  }

  /** Excludes the bytes of a body. A request's target is held raw, split and decoded. */
  static long estimateHeapBytes(HttpObject message) {
    if (message instanceof HttpRequest request) {
      int headerBytes =
          request.decoderResult() instanceof HttpMessageDecoderResult result
              ? result.headerSize()
              : S3Limits.MAX_HEADER_BYTES;
      int entryCount = request.headers().size() + PARAMETER_SEPARATOR.countIn(request.uri());
      return REQUEST_OVERHEAD_BYTES
          + 3L * request.uri().length()
          + headerBytes
          + ENTRY_OVERHEAD_BYTES * entryCount;
    }
    boolean hasTrailers =
        message instanceof LastHttpContent last && !last.trailingHeaders().isEmpty();
    return hasTrailers ? S3Limits.MAX_HEADER_BYTES : ENTRY_OVERHEAD_BYTES;
  }

  /** Call it between reads. An incomplete line retains the whole buffer into which it was read. */
  long estimateRetainedBytes() {
    int headerCount = incompleteHead == null ? 0 : incompleteHead.headers().size();
    return lineBufferBytes
        + consumedBytes
        + ENTRY_OVERHEAD_BYTES * headerCount
        + internalBuffer().capacity();
  }

  /** Frees the headers of a closed connection, whose pipeline Netty keeps until a later task. */
  void discardIncompleteHead() {
    if (incompleteHead != null) {
      incompleteHead.headers().clear();
    }
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    incompleteHead = super.createMessage(initialLine);
    return incompleteHead;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    int startIndex = input.readerIndex();
    super.decode(context, input, output);
    consumedBytes += input.readerIndex() - startIndex;
    if (incompleteHead != null || output.isEmpty()) {
      lineBufferBytes = Math.clamp(consumedBytes, lineBufferBytes, S3Limits.MAX_HEADER_BYTES);
    }
    if (!output.isEmpty()) {
      incompleteHead = null;
      consumedBytes = 0;
    }
  }
}
