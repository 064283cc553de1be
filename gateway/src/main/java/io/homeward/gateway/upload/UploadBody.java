package io.homeward.gateway.upload;

import io.homeward.common.PayloadAllocator;
import io.homeward.common.load.FlowId;
import io.homeward.gateway.common.BufferBudget;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.LinkRequests;
import io.homeward.gateway.encryption.ContentKey;
import io.homeward.gateway.placement.RegionStatus;
import io.homeward.gateway.read.FragmentCursor;
import io.homeward.gateway.session.Chunk;
import io.homeward.gateway.session.Chunk.StoredRange;
import io.homeward.gateway.session.ChunkKind;
import io.homeward.gateway.session.ChunkWriter;
import io.homeward.gateway.session.OpenExtent;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.protocol.encryption.ContentSecret;
import io.homeward.protocol.gateway.SourceBytes;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Cuts an upload's bytes into chunks and stores them while more arrive. It holds the stored ranges
 * until the caller either commits or releases them.
 */
final class UploadBody implements Chunk.Listener {
  /** The limit of a small upload, and of a chunk that a relay reads. */
  static final int CHUNK_BYTES = 1 << 20;

  /** The nearby code's stripe size. */
  private static final int STRIPE_BYTES = 64 << 10;

  /** An append costs ten wake-ups at any length. This much still takes one write to a disk. */
  private static final int MAX_CHUNK_BYTES = 31 * STRIPE_BYTES;

  /** A shorter chunk would waste too much of its last stripe. */
  private static final int MIN_CODED_CHUNK_BYTES = 256 << 10;

  /** Halving anything longer leaves enough to be coded. */
  private static final int MAX_LAST_CHUNK_BYTES = 3 * MIN_CODED_CHUNK_BYTES;

  private static final int MIN_CHUNK_BYTES = 4 << 10;
  static final int LOCAL_WINDOW_BYTES = 5 << 20;

  /** Covers the bandwidth-delay product of a long link. */
  private static final int REMOTE_WINDOW_BYTES = 24 << 20;

  /** A copy's chunks hold no memory here, and a relay limits those that it works on. */
  private static final int COPY_WINDOW_BYTES = 96 << 20;

  /** More than the socket buffers of a client and of this gateway usually hold together. */
  private static final int MAX_SOCKET_BYTES = 32 << 20;

  private final ChunkWriter writer;
  private final BufferBudget buffers;
  private final Supplier<RegionStatus> destination;
  private final long maxSize;
  private final int bufferedWindowBytes;
  private final RequestDeadline deadline;
  private final FlowId flowId;

  /** Null if the bytes are stored as they are. Each is encrypted once, on its way into a chunk. */
  private final @Nullable ContentKey key;

  /** Null if the upload was admitted for this region. */
  private final LinkRequests.@Nullable Request linkRequest;

  private final List<Chunk> chunksInFlight = new ArrayList<>();
  private final TreeMap<Integer, StoredRange> rangesByChunkIndex = new TreeMap<>();

  /** Completes when the body has ended and is stored, and fails as soon as any chunk does. */
  private final CompletableFuture<Void> stored = new CompletableFuture<>();

  private @Nullable ByteBuf partialChunk;
  private @Nullable CompletableFuture<Void> windowOpened;
  private int windowBytes;
  private int chunkCount;
  private long sentBytes;
  private long bytesInFlight;
  private boolean hasEnded;
  private boolean isCopy;

  UploadBody(
      ChunkWriter writer,
      BufferBudget buffers,
      Supplier<RegionStatus> destination,
      long maxSize,
      RequestDeadline deadline,
      FlowId flowId,
      LinkRequests.@Nullable Request linkRequest,
      @Nullable ContentKey key) {
    this.key = key;
    this.linkRequest = linkRequest;
    if (linkRequest != null) {
      stored.whenComplete((_, _) -> linkRequest.close());
    }
    this.flowId = flowId;
    this.deadline = deadline;
    this.writer = writer;
    this.buffers = buffers;
    this.destination = destination;
    this.maxSize = maxSize;
    bufferedWindowBytes = destination.get().isLocal() ? LOCAL_WINDOW_BYTES : REMOTE_WINDOW_BYTES;
    buffers.addUploads(1);
  }

  /** Records that the bytes come from the store, so that the client's request is complete. */
  void markAsCopy() {
    isCopy = true;
  }

  /** Takes ownership of {@code bytes}. The future completes when more bytes are welcome. */
  CompletableFuture<Void> writeBytes(ByteBuf bytes) {
    windowBytes = bufferedWindowBytes;
    while (bytes.isReadable() && !stored.isDone()) {
      int chunkLength = getChunkLength();
      if (partialChunk == null && bytes.readableBytes() >= chunkLength) {
        buffers.addBytes(chunkLength);
        ByteBuf plaintext = bytes.readRetainedSlice(chunkLength);
        sendBytes(key == null ? plaintext : key.cipher().transformToCopy(sentBytes, plaintext));
      } else {
        fillPartialChunk(bytes, chunkLength);
      }
    }
    bytes.release();
    return awaitWindow();
  }

  /** Halves the remaining bytes, because the client waits for the last chunk's transfer. */
  private int getChunkLength() {
    long remainingBytes = Math.max(1, maxSize - sentBytes);
    if (maxSize <= CHUNK_BYTES || remainingBytes <= MAX_LAST_CHUNK_BYTES) {
      return (int) remainingBytes;
    }
    long stripeCount = Math.ceilDiv(remainingBytes / 2, STRIPE_BYTES);
    return (int) Math.min(stripeCount * STRIPE_BYTES, MAX_CHUNK_BYTES);
  }

  /** Adds stored bytes of {@code region}, at most {@link #CHUNK_BYTES} of them, in that region. */
  CompletableFuture<Void> writeSource(SourceBytes source, Supplier<RegionStatus> region) {
    windowBytes = COPY_WINDOW_BYTES;
    sendPartialChunk();
    if (!stored.isDone()) {
      int length = Math.toIntExact(FragmentCursor.sumLengths(source.getFragmentsList()));
      SourceBytes keyed = key == null ? source : key.addTargetKeystream(source, sentBytes);
      sendChunk(length, Unpooled.EMPTY_BUFFER, keyed, ChunkKind.COPY, region);
    }
    return awaitWindow();
  }

  /** Ends the body. The future completes when every byte is synced on all its replicas. */
  CompletableFuture<Void> finish() {
    sendPartialChunk();
    markEnded();
    if (chunksInFlight.isEmpty()) {
      stored.complete(null);
    }
    return stored;
  }

  /** Returns the future of {@link #finish}, which also fails if the body is aborted. */
  CompletableFuture<Void> getStored() {
    return stored;
  }

  /** Returns the secret that decrypts the stored bytes, or null if they are plaintext. */
  @Nullable ContentSecret getSecret() {
    return key == null ? null : key.secret();
  }

  /** Returns the number of bytes written so far. */
  long getSize() {
    return sentBytes + (partialChunk == null ? 0 : partialChunk.readableBytes());
  }

  /** Returns the stored ranges in order, with adjacent ones merged. */
  List<Fragment> listFragments() {
    List<Fragment> fragments = new ArrayList<>(rangesByChunkIndex.size());
    for (StoredRange range : rangesByChunkIndex.values()) {
      long extentId = range.extent().getLocation().getExtentId();
      Fragment last = fragments.isEmpty() ? Fragment.getDefaultInstance() : fragments.getLast();
      boolean isAdjacent =
          last.getExtentId() == extentId && last.getOffset() + last.getLength() == range.offset();
      long mergedLength = isAdjacent ? fragments.removeLast().getLength() : 0;
      fragments.add(
          Fragment.newBuilder()
              .setExtentId(extentId)
              .setExtentNonce(range.extent().getLocation().getNonce())
              .setOffset(range.offset() - mergedLength)
              .setLength(mergedLength + range.length())
              .build());
    }
    return fragments;
  }

  List<ExtentLocation> listExtents() {
    return rangesByChunkIndex.values().stream()
        .map(StoredRange::extent)
        .distinct()
        .map(OpenExtent::getLocation)
        .toList();
  }

  boolean hasBytesSentBefore(long limitNanos) {
    for (StoredRange range : rangesByChunkIndex.values()) {
      if (range.sentNanos() - limitNanos < 0) {
        return true;
      }
    }
    return false;
  }

  /** Records that the index has accepted the ranges. */
  void commitRanges() {
    rangesByChunkIndex.values().forEach(range -> range.extent().commitRange());
    rangesByChunkIndex.clear();
  }

  /** Frees every range. No commit may have been accepted, or still be acceptable (I7). */
  void releaseRanges() {
    rangesByChunkIndex
        .values()
        .forEach(range -> range.extent().releaseRange(range.offset(), range.length()));
    rangesByChunkIndex.clear();
  }

  /** Discards a body that was never submitted for a commit. */
  void abort() {
    onFailed(Failures.createUnavailable("The upload was aborted."));
  }

  @Override
  public RequestDeadline getDeadline() {
    return deadline;
  }

  @Override
  public boolean mayHaveSentLastByte() {
    return isCopy || hasEnded || maxSize - getSize() <= MAX_SOCKET_BYTES;
  }

  @Override
  public boolean isAcceptingBytes() {
    return !isCopy && !hasEnded && windowOpened == null;
  }

  @Override
  public FlowId getFlowId() {
    return flowId;
  }

  @Override
  public void onRelayed(long delayNanos) {
    if (linkRequest != null) {
      linkRequest.recordDelay(delayNanos);
    }
  }

  /** Records that the client is about to be told of the upload's success. */
  void recordSuccess(long nowNanos) {
    if (linkRequest != null) {
      linkRequest.recordSuccess(nowNanos);
    }
  }

  @Override
  public void onStored(Chunk chunk, StoredRange range) {
    chunksInFlight.remove(chunk);
    forgetChunk(chunk);
    rangesByChunkIndex.put(chunk.index, range);
    if (hasEnded && chunksInFlight.isEmpty()) {
      stored.complete(null);
    }
    CompletableFuture<Void> opened = windowOpened;
    if (opened != null && isWindowOpen()) {
      windowOpened = null;
      opened.complete(null);
    }
  }

  @Override
  public void onFailed(Throwable failure) {
    if (stored.isDone()) {
      return;
    }
    markEnded();
    if (partialChunk != null) {
      buffers.addBytes(-partialChunk.capacity());
      partialChunk.release();
      partialChunk = null;
    }
    for (Chunk chunk : chunksInFlight) {
      writer.cancelChunk(chunk);
      forgetChunk(chunk);
    }
    chunksInFlight.clear();
    releaseRanges();
    stored.completeExceptionally(failure);
    if (windowOpened != null) {
      windowOpened.completeExceptionally(failure);
    }
  }

  /** The buffer grows with the bytes received, so that a stalled client holds little memory. */
  private void fillPartialChunk(ByteBuf bytes, int chunkLength) {
    boolean isUnderPressure = buffers.isUnderPressure();
    ByteBuf buffer = partialChunk;
    int oldCapacity = buffer == null ? 0 : buffer.capacity();
    int filledLength = buffer == null ? 0 : buffer.readableBytes();
    int copiedLength = Math.min(bytes.readableBytes(), chunkLength - filledLength);
    int neededCapacity = filledLength + copiedLength;
    if (buffer == null || neededCapacity > oldCapacity) {
      long capacity = isUnderPressure ? 2L * neededCapacity : 16 * (sentBytes + neededCapacity);
      int newCapacity = (int) Math.min(capacity, chunkLength);
      ByteBuf grown = PayloadAllocator.INSTANCE.directBuffer(newCapacity);
      if (buffer != null) {
        grown.writeBytes(buffer);
        buffer.release();
      }
      buffer = grown;
      buffers.addBytes(buffer.capacity() - oldCapacity);
    }
    partialChunk = buffer;
    if (key == null) {
      buffer.writeBytes(bytes, copiedLength);
    } else {
      key.cipher().transferBytes(sentBytes + filledLength, bytes, buffer, copiedLength);
    }
    // Chunks grow with the upload even under pressure, which bounds the number of fragments.
    long pressureLength =
        Math.max(buffers.getFairShareBytes(), Math.max(MIN_CHUNK_BYTES, sentBytes / 1000));
    if (neededCapacity == chunkLength || (isUnderPressure && neededCapacity >= pressureLength)) {
      sendPartialChunk();
    }
  }

  private void sendPartialChunk() {
    ByteBuf bytes = partialChunk;
    if (bytes != null) {
      partialChunk = null;
      buffers.addBytes(bytes.readableBytes() - bytes.capacity());
      sendBytes(bytes);
    }
  }

  private void sendBytes(ByteBuf bytes) {
    int length = bytes.readableBytes();
    ChunkKind kind =
        maxSize <= CHUNK_BYTES
            ? ChunkKind.SMALL
            : length >= MIN_CODED_CHUNK_BYTES ? ChunkKind.CODED : ChunkKind.LARGE;
    sendChunk(length, bytes, null, kind, destination);
  }

  private void sendChunk(
      int length,
      ByteBuf bytes,
      @Nullable SourceBytes source,
      ChunkKind kind,
      Supplier<RegionStatus> region) {
    var chunk = new Chunk(chunkCount++, length, bytes, source, kind, region, this);
    chunksInFlight.add(chunk);
    sentBytes += length;
    bytesInFlight += length;
    writer.writeChunk(chunk);
  }

  private void forgetChunk(Chunk chunk) {
    bytesInFlight -= chunk.length;
    if (chunk.source == null) {
      buffers.addBytes(-chunk.length);
    }
  }

  private CompletableFuture<Void> awaitWindow() {
    if (stored.isDone()) {
      return stored;
    }
    if (windowOpened == null) {
      if (isWindowOpen() || sentBytes >= maxSize) {
        return CompletableFuture.completedFuture(null);
      }
      windowOpened = new CompletableFuture<>();
    }
    return windowOpened;
  }

  private boolean isWindowOpen() {
    return bytesInFlight == 0 || (bytesInFlight < windowBytes && !buffers.isUnderPressure());
  }

  private void markEnded() {
    if (!hasEnded) {
      hasEnded = true;
      buffers.addUploads(-1);
    }
  }
}
