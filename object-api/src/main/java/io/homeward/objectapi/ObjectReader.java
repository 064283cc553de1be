package io.homeward.objectapi;

import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One version of an object, and a stream of its selected bytes. */
public interface ObjectReader extends AutoCloseable {
  ObjectInfo getInfo();

  /** Returns the selected bytes, or empty if the range or the part number is past the end. */
  Optional<ByteSelection.Span> getSpan();

  /** Returns the part of a multipart object that a {@link ByteSelection.Part} selected. */
  Optional<PartInfo> getPart();

  /**
   * Returns the next verified bytes of the span: at least one, and at most a few MiB. The caller
   * releases the buffer. It has one call in progress at a time, and makes none past the end. The
   * reader may read a bounded amount ahead, from the first call on.
   */
  CompletableFuture<ByteBuf> read();

  /**
   * Takes back the last {@code byteCount} bytes of the latest read, so that the next read starts
   * with them, and frees what was read ahead. No read may be in progress.
   */
  void suspend(int byteCount);

  /** Cancels reading. A call in progress still ends, with bytes or with a failure. */
  @Override
  void close();
}
