package io.homeward.s3.accesslog;

import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectReader;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.s3.wire.S3Response;
import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Counts the bytes that a download takes from its reader, until it ends or is cut off. */
public final class CountingReader implements ObjectReader {
  private final ObjectReader reader;
  private final LongConsumer onEnd;
  private long byteCount;
  private boolean isClosed;

  private CountingReader(ObjectReader reader, long firstByteCount, LongConsumer onEnd) {
    this.reader = reader;
    this.onEnd = onEnd;
    byteCount = firstByteCount;
  }

  /** Returns an equal response. {@code onEnd} gets the size of the body, once that is known. */
  public static S3Response countSentBytes(
      S3Response response, boolean isHeadRequest, LongConsumer onEnd) {
    long contentBytes = isHeadRequest ? 0 : response.content().readableBytes();
    ObjectReader reader = response.reader();
    if (reader == null) {
      onEnd.accept(contentBytes);
      return response;
    }
    return new S3Response(
        response.status(),
        response.headers(),
        response.content(),
        new CountingReader(reader, contentBytes, onEnd),
        response.remainingLength());
  }

  @Override
  public ObjectInfo getInfo() {
    return reader.getInfo();
  }

  @Override
  public Optional<ByteSelection.Span> getSpan() {
    return reader.getSpan();
  }

  @Override
  public Optional<PartInfo> getPart() {
    return reader.getPart();
  }

  @Override
  public CompletableFuture<ByteBuf> read() {
    return reader
        .read()
        .thenApply(
            bytes -> {
              byteCount += bytes.readableBytes();
              return bytes;
            });
  }

  @Override
  public void suspend(int returnedByteCount) {
    byteCount -= returnedByteCount;
    reader.suspend(returnedByteCount);
  }

  @Override
  public void close() {
    reader.close();
    if (!isClosed) {
      isClosed = true;
      onEnd.accept(byteCount);
    }
  }
}
