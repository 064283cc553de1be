package io.homeward.gateway.read;

import io.homeward.gateway.common.Failures;
import io.homeward.objectapi.ByteSelection.Span;
import io.homeward.objectapi.ObjectReader;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.storage.ExtentStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a span of one version: first the bytes that came with the lookup, then its fragments. */
public final class VersionReader implements ObjectReader {
  private final SourceReader sources;
  private final LookupResult lookup;
  private final Optional<Span> span;

  /** Returns the fragments of a span of this same version, or of the span's beginning. */
  private final Function<Span, CompletableFuture<LookupResult>> lookUpSpan;

  private ByteBuf firstBytes;
  private @Nullable ExtentStream stream;

  /** The bytes of the span that {@link #firstBytes} and all streams so far cover. */
  private long locatedLength;

  private boolean isClosed;

  /** Takes ownership of {@code firstBytes}. */
  VersionReader(
      SourceReader sources,
      LookupResult lookup,
      Optional<Span> span,
      ByteBuf firstBytes,
      Function<Span, CompletableFuture<LookupResult>> lookUpSpan) {
    this.sources = sources;
    this.lookup = lookup;
    this.span = span;
    this.firstBytes = firstBytes;
    this.lookUpSpan = lookUpSpan;
    locatedLength = firstBytes.readableBytes();
  }

  public LookupResult getLookup() {
    return lookup;
  }

  @Override
  public ObjectInfo getInfo() {
    return lookup.getInfo();
  }

  @Override
  public Optional<Span> getSpan() {
    return span;
  }

  @Override
  public Optional<PartInfo> getPart() {
    return lookup.getPartsList().stream().findFirst();
  }

  @Override
  public CompletableFuture<ByteBuf> read() {
    if (firstBytes.isReadable()) {
      ByteBuf bytes = firstBytes;
      firstBytes = Unpooled.EMPTY_BUFFER;
      return CompletableFuture.completedFuture(bytes);
    }
    if (stream != null && stream.hasNext()) {
      return Failures.translate(stream.readNext());
    }
    if (stream == null && FragmentCursor.sumLengths(lookup.getFragmentsList()) > locatedLength) {
      return readFragments(lookup, locatedLength);
    }
    Span whole = span.orElseThrow();
    return lookUpSpan
        .apply(new Span(whole.offset() + locatedLength, whole.length() - locatedLength))
        .thenCompose(page -> readFragments(page, 0));
  }

  @Override
  public void close() {
    isClosed = true;
    firstBytes.release();
    firstBytes = Unpooled.EMPTY_BUFFER;
    if (stream != null) {
      stream.close();
    }
  }

  private CompletableFuture<ByteBuf> readFragments(LookupResult page, long skippedLength) {
    if (isClosed) {
      return CompletableFuture.failedFuture(Failures.createUnavailable("The read was cancelled."));
    }
    if (stream != null) {
      stream.close();
    }
    var cursor = new FragmentCursor(page.getFragmentsList());
    cursor.takeBytes(skippedLength);
    var fragments = cursor.takeBytes(Long.MAX_VALUE);
    locatedLength += FragmentCursor.sumLengths(fragments);
    stream = sources.openStream(fragments, page.getLocationsList());
    return Failures.translate(stream.readNext());
  }
}
