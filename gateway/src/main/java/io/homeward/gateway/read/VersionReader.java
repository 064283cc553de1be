package io.homeward.gateway.read;

import com.google.common.math.LongMath;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.FragmentListBudget;
import io.homeward.gateway.encryption.KeystreamCursor;
import io.homeward.gateway.encryption.ReadKeys;
import io.homeward.gateway.read.DownloadAdmission.Download;
import io.homeward.objectapi.ByteSelection.Span;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.protocol.encryption.KeystreamRange;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.storage.Fragment;
import io.homeward.storage.ExtentStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a span of one version: first the bytes that came with the lookup, then its fragments. */
public final class VersionReader implements ObjectReader {
  private static final long RESUMED_STREAM_BYTES = 128 << 10;

  private final SourceReader sources;
  private final Download download;
  private final ReadRetryPolicy retryPolicy;
  private final SharedFragmentList list;
  private final ObjectInfo info;
  private final Optional<PartInfo> part;
  private final Optional<Span> span;
  private final FragmentListLoader laterPages;
  private final RangeRetention retention;
  private final ReadKeys keys;

  /** Sees the stored bytes that start the span, and does not own them. */
  private final Consumer<ByteBuf> onFirstBytes;

  private ByteBuf firstBytes;
  private @Nullable ExtentStream stream;

  /** The latest lookup, and the position of its first fragment. Positions count within the span. */
  private LookupResult page;

  /** A first page with a successor is full, so its reservation covers each later one. */
  private long reservedPageBytes;

  private long pagePosition;
  private long position;

  /** Bounds the read-ahead of a reader that was suspended, and is likely to be suspended again. */
  private long maxStreamBytes = Long.MAX_VALUE;

  private boolean hasStarted;
  private boolean isClosed;

  /** Takes ownership of {@code firstBytes}, {@code list} and the reservation of {@code lookup}. */
  VersionReader(
      SourceReader sources,
      Download download,
      ReadRetryPolicy retryPolicy,
      SharedFragmentList list,
      LookupResult lookup,
      Optional<Span> span,
      ByteBuf firstBytes,
      Consumer<ByteBuf> onFirstBytes,
      FragmentListLoader laterPages,
      RangeRetention retention,
      ReadKeys keys) {
    this.keys = keys;
    this.retention = retention;
    this.sources = sources;
    this.download = download;
    this.retryPolicy = retryPolicy;
    this.list = list;
    info = lookup.getInfo();
    part = lookup.getPartsList().stream().findFirst();
    this.span = span;
    this.firstBytes = firstBytes;
    this.onFirstBytes = onFirstBytes;
    this.laterPages = laterPages;
    page = lookup;
    reservedPageBytes = FragmentListBudget.countBytes(lookup);
  }

  /** Returns the latest lookup, which begins at the span's start until the first read. */
  public LookupResult getLookup() {
    return page;
  }

  /** Adds the locations that the index has omitted from the lookup. Call it before any read. */
  public CompletableFuture<Void> locateAllExtents() {
    return Failures.translate(sources.findMissingLocations(page))
        .thenAccept(
            locations -> {
              if (locations.isEmpty() || isClosed) {
                return;
              }
              LookupResult locatedPage = page.toBuilder().addAllLocations(locations).build();
              if (!list.tryReservePage(locatedPage)) {
                throw Failures.createFragmentListBudgetFull();
              }
              list.releaseBytes(reservedPageBytes);
              reservedPageBytes = FragmentListBudget.countBytes(locatedPage);
              page = locatedPage;
            });
  }

  /** Returns the keystreams of bytes of the latest lookup, from {@code spanPosition} on. */
  public List<KeystreamRange> listKeystreams(long spanPosition, long length) {
    return keys.listKeystreams(page, span.orElseThrow().offset() + spanPosition, length);
  }

  /** Returns ranges that cover the fragments of the current and the later pages. */
  Stream<Fragment> streamRanges() {
    return Stream.concat(
        RangeRetention.mergeByExtent(page.getFragmentsList()).stream(), laterPages.streamRanges());
  }

  /** See {@link FragmentListLoader#loadPages}. */
  CompletableFuture<Void> loadPages() {
    return laterPages.loadPages();
  }

  @Override
  public ObjectInfo getInfo() {
    return info;
  }

  @Override
  public Optional<Span> getSpan() {
    return span;
  }

  @Override
  public Optional<PartInfo> getPart() {
    return part;
  }

  @Override
  public CompletableFuture<ByteBuf> read() {
    long startNanos = download.getNanoTime();
    return (hasStarted || isClosed ? readWithRetries(startNanos) : startReading())
        .thenApply(
            bytes -> {
              if (position == 0) {
                onFirstBytes.accept(bytes);
              }
              ByteBuf plaintext = decryptBytes(bytes);
              position += plaintext.readableBytes();
              download.recordRead(startNanos, position == span.orElseThrow().length());
              return plaintext;
            });
  }

  @Override
  public void suspend(int byteCount) {
    position -= byteCount;
    maxStreamBytes = RESUMED_STREAM_BYTES;
    closeStream();
  }

  @Override
  public void close() {
    if (!isClosed) {
      list.close();
      list.releaseBytes(reservedPageBytes);
    }
    isClosed = true;
    retention.removeReader(this);
    download.close();
    laterPages.close();
    firstBytes.release();
    firstBytes = Unpooled.EMPTY_BUFFER;
    closeStream();
  }

  private ByteBuf decryptBytes(ByteBuf bytes) {
    List<KeystreamRange> keystreams;
    try {
      keystreams = listKeystreams(position, bytes.readableBytes());
    } catch (RuntimeException e) {
      bytes.release();
      throw e;
    }
    return new KeystreamCursor(keystreams).decryptBytes(bytes);
  }

  /** Only the first read precedes the response's status, so only it can be refused. */
  private CompletableFuture<ByteBuf> startReading() {
    hasStarted = true;
    long skippedBytes = firstBytes.readableBytes();
    for (Fragment fragment : page.getFragmentsList()) {
      if (skippedBytes < fragment.getLength()) {
        CompletableFuture<ByteBuf> read =
            download
                .requestAdmission(fragment, skippedBytes, page.getLocationsList())
                .thenCompose(_ -> readNextBytes());
        download.watchClient(read, this::close);
        return read.exceptionallyCompose(
            failure -> CompletableFuture.failedFuture(isClosed ? createCancellation() : failure));
      }
      skippedBytes -= fragment.getLength();
    }
    return readNextBytes();
  }

  /** A retry opens a new stream, which has none of the failed read-ahead and extent lookups. */
  private CompletableFuture<ByteBuf> readWithRetries(long startNanos) {
    return readNextBytes()
        .exceptionallyCompose(
            failure -> {
              if (isClosed || !retryPolicy.allowsRetry(failure, startNanos)) {
                return CompletableFuture.failedFuture(failure);
              }
              suspend(0);
              return retryPolicy.awaitRetry().thenCompose(_ -> readWithRetries(startNanos));
            });
  }

  private CompletableFuture<ByteBuf> readNextBytes() {
    if (firstBytes.isReadable()) {
      ByteBuf bytes = firstBytes;
      firstBytes = Unpooled.EMPTY_BUFFER;
      return CompletableFuture.completedFuture(bytes);
    }
    if (stream != null && stream.hasNext()) {
      return Failures.translate(stream.readNext());
    }
    if (isClosed) {
      return CompletableFuture.failedFuture(createCancellation());
    }
    if (position >= pagePosition + FragmentCursor.sumLengths(page.getFragmentsList())) {
      page = laterPages.takePage();
      pagePosition = position;
    }
    closeStream();
    var fragments =
        new FragmentSlice(page.getFragmentsList(), position - pagePosition, maxStreamBytes);
    stream = sources.openStream(fragments, page, download.getFlowId());
    maxStreamBytes = LongMath.saturatedMultiply(maxStreamBytes, 4);
    return Failures.translate(stream.readNext());
  }

  private static ObjectStoreException createCancellation() {
    return Failures.createUnavailable("The read was cancelled.");
  }

  private void closeStream() {
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }
}
