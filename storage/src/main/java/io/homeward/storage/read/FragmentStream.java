package io.homeward.storage.read;

import static com.google.common.base.Preconditions.checkState;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Layout;
import io.homeward.storage.ExtentStream;
import io.homeward.storage.LinkOverloadException;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageException;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads fragments in chunks, as far ahead as keeps a fast consumer supplied. */
final class FragmentStream implements ExtentStream {
  /** Distant chunks end at multiples of this, so that all readers make the same cache requests. */
  private static final int CHUNK_BYTES = 512 << 10;

  /** The rest of a fragment up to this length takes one request. */
  private static final int MAX_UNSPLIT_BYTES = 256 << 10;

  /** A short first chunk arrives ahead of the read-ahead. */
  private static final int FIRST_CHUNK_BYTES = 16 << 10;

  // Within a region a read is quick, so a long stream starts on demand. A viewer that stalls or
  // leaves then costs little more than its socket takes.
  private static final int ON_DEMAND_BYTES = 1 << 20;
  private static final int FIRST_ON_DEMAND_CHUNK_BYTES = 128 << 10;

  /** A chunk of a coded extent in this region takes one call per node, so it spans more bytes. */
  private static final int MAX_CODED_CHUNK_FACTOR = 4;

  /** What a stream may read, only on demand, when the shared budget is used up. */
  private static final int UNBUDGETED_CHUNK_BYTES = 64 << 10;

  private static final int INITIAL_WINDOW_BYTES = 8 << 20;
  private static final int MAX_WINDOW_BYTES = 96 << 20;
  private static final int MAX_CHUNK_COUNT = 1024;

  // A consumer that takes this much of a distant stream in this time is a download and no player.
  // It gets a window that fills a long link at once, which saves three round trips of growth.
  private static final int FAST_START_BYTES = 6 << 20;
  private static final long FAST_START_NANOS = Duration.ofMillis(600).toNanos();
  private static final int FAST_START_WINDOW_BYTES = 40 << 20;

  /**
   * Limits a consumer's wait for one chunk. The timeouts of the cache node, the link's queue and
   * each replica add up to minutes, but clients time out after 60 s. A background read has no such
   * limit, since its repetition would wait behind its response.
   */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(55);

  private record Chunk(
      Fragment fragment,
      long offset,
      CompletableFuture<ByteBuf> data,
      int length,
      int budgetBytes) {}

  private final List<Fragment> fragments;
  private final RelocatingReads reads;
  private final Scheduler scheduler;
  private final ReadAheadBudget budget;
  private final long openedNanos;
  private final Deque<Chunk> chunks = new ArrayDeque<>();
  private AdaptiveWindow window;
  private boolean isReadingLocally;
  private int fragmentIndex;
  private long requestedFragmentBytes;
  private long aheadBytes;
  private long remainingFastStartBytes;
  private long remainingOnDemandBytes;

  /** Requested bytes that have not arrived. The rest of {@code aheadBytes} await the consumer. */
  private long inFlightBytes;

  private @Nullable CompletableFuture<ByteBuf> lastResult;
  private boolean isClosed;

  FragmentStream(
      List<Fragment> fragments,
      RelocatingReads reads,
      Scheduler scheduler,
      ReadAheadBudget budget) {
    long length = 0;
    boolean hasEmptyFragment = false;
    for (Fragment fragment : fragments) {
      length += fragment.getLength();
      hasEmptyFragment |= fragment.getLength() == 0;
    }
    // A copy for each of a long list's many readers would be outside any budget.
    this.fragments =
        hasEmptyFragment
            ? fragments.stream().filter(fragment -> fragment.getLength() > 0).toList()
            : fragments;
    this.reads = reads;
    this.scheduler = scheduler;
    this.budget = budget;
    boolean isLong = length > ON_DEMAND_BYTES;
    remainingOnDemandBytes =
        isLong && reads.isLocal(fragments.getFirst(), fragments.getFirst().getOffset())
            ? ON_DEMAND_BYTES
            : 0;
    remainingFastStartBytes = remainingOnDemandBytes == 0 ? FAST_START_BYTES : 0;
    openedNanos = scheduler.getNanoTime();
    window = createWindow();
  }

  @Override
  public boolean hasNext() {
    return !isClosed && (!chunks.isEmpty() || fragmentIndex < fragments.size());
  }

  @Override
  public CompletableFuture<ByteBuf> readNext() {
    checkState(hasNext(), "The stream is closed or at its end");
    boolean isReadAhead = !chunks.isEmpty();
    requestChunks();
    Chunk chunk = chunks.remove();
    var result = new CompletableFuture<ByteBuf>();
    lastResult = result;
    CompletableFuture<ByteBuf> read = isReadAhead ? repeatIfExpired(chunk) : chunk.data();
    if (!read.isDone() && !reads.isBackground()) {
      Futures.pollUntilDone(scheduler, result, READ_TIMEOUT, () -> failWithTimeout(result));
    }
    // Asynchronous even if the chunk is there, so that a consumer's loop cannot recurse.
    read.whenCompleteAsync(
        (data, failure) -> {
          recordConsumption(chunk.length());
          budget.release(chunk.budgetBytes());
          if (failure != null) {
            result.completeExceptionally(failure);
          } else if (!result.complete(data)) {
            data.release();
          }
        },
        scheduler);
    return result;
  }

  /** Read-ahead can expire in a link's queue behind the chunks that this stream has received. */
  private CompletableFuture<ByteBuf> repeatIfExpired(Chunk chunk) {
    return chunk
        .data()
        .exceptionallyCompose(
            failure ->
                !isClosed && Futures.unwrap(failure) instanceof LinkOverloadException
                    ? readChunk(chunk.fragment(), chunk.offset(), chunk.length())
                    : CompletableFuture.failedFuture(failure));
  }

  private static void failWithTimeout(CompletableFuture<ByteBuf> result) {
    result.completeExceptionally(
        new StorageException(
            StorageException.Reason.SOURCE_UNREACHABLE,
            0,
            "No bytes arrived within timeout=" + READ_TIMEOUT));
  }

  private void recordConsumption(int byteCount) {
    aheadBytes -= byteCount;
    remainingOnDemandBytes -= byteCount;
    if (remainingFastStartBytes > 0) {
      remainingFastStartBytes -= byteCount;
      if (remainingFastStartBytes <= 0
          && scheduler.getNanoTime() - openedNanos < FAST_START_NANOS) {
        window.raiseTo(FAST_START_WINDOW_BYTES);
      }
    }
  }

  private AdaptiveWindow createWindow() {
    return new AdaptiveWindow(
        2 * CHUNK_BYTES, budget.isContended() ? 0 : INITIAL_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }

  /** A window that has grown within the region would queue on a slow link until it times out. */
  private void resetWindowAtLink(Fragment fragment, long offset) {
    if (reads.isLocal(fragment, offset)) {
      isReadingLocally = true;
    } else if (isReadingLocally && reads.isLocated(fragment)) {
      isReadingLocally = false;
      remainingFastStartBytes = 0;
      window = createWindow();
    }
  }

  private void requestChunks() {
    while (fragmentIndex < fragments.size()
        && (chunks.isEmpty()
            || (remainingOnDemandBytes <= 0
                && aheadBytes < window.getBytes()
                && chunks.size() < MAX_CHUNK_COUNT))) {
      Fragment fragment = fragments.get(fragmentIndex);
      long offset = fragment.getOffset() + requestedFragmentBytes;
      resetWindowAtLink(fragment, offset);
      int length = getChunkLength(fragment, offset);
      boolean hasBudget = budget.tryAcquire(length);
      if (!hasBudget) {
        if (!chunks.isEmpty()) {
          return;
        }
        length = Math.min(length, UNBUDGETED_CHUNK_BYTES);
      }
      requestedFragmentBytes += length;
      if (requestedFragmentBytes == fragment.getLength()) {
        fragmentIndex++;
        requestedFragmentBytes = 0;
      }
      aheadBytes += length;
      chunks.add(
          new Chunk(
              fragment,
              offset,
              readChunk(fragment, offset, length),
              length,
              hasBudget ? length : 0));
    }
  }

  private int getChunkLength(Fragment fragment, long offset) {
    long remainingLength = fragment.getLength() - requestedFragmentBytes;
    if (remainingLength <= MAX_UNSPLIT_BYTES) {
      return (int) remainingLength;
    }
    Layout localLayout = reads.findLocalLayout(fragment, offset);
    if (localLayout != null) {
      return (int) Math.min(remainingLength, getMaxLocalChunkLength(localLayout));
    }
    long maxLength =
        fragmentIndex == 0 && requestedFragmentBytes == 0 ? FIRST_CHUNK_BYTES : remainingLength;
    return (int) Math.min(CHUNK_BYTES - offset % CHUNK_BYTES, maxLength);
  }

  private long getMaxLocalChunkLength(Layout layout) {
    if (remainingOnDemandBytes > 0) {
      long consumedBytes = ON_DEMAND_BYTES - remainingOnDemandBytes;
      return Math.clamp(3 * consumedBytes, FIRST_ON_DEMAND_CHUNK_BYTES, CHUNK_BYTES);
    }
    int maxFactor = budget.isContended() ? 1 : MAX_CODED_CHUNK_FACTOR;
    return (long) CHUNK_BYTES * Math.min(maxFactor, Placements.getRequiredReplicaCount(layout));
  }

  private CompletableFuture<ByteBuf> readChunk(Fragment fragment, long offset, int length) {
    long startNanos = scheduler.getNanoTime();
    AdaptiveWindow chunkWindow = window;
    inFlightBytes += length;
    return reads
        .readRange(fragment, Placements.createRange(offset, length))
        .whenComplete(
            (_, _) -> {
              boolean isConsumerWaiting = lastResult != null && !lastResult.isDone();
              boolean mayGrow = isConsumerWaiting && inFlightBytes >= window.getBytes() / 4;
              inFlightBytes -= length;
              chunkWindow.recordCompletion(length, startNanos, scheduler.getNanoTime(), mayGrow);
            });
  }

  @Override
  public void close() {
    isClosed = true;
    reads.stop();
    while (!chunks.isEmpty()) {
      Chunk chunk = chunks.remove();
      chunk
          .data()
          .whenComplete(
              (data, failure) -> {
                budget.release(chunk.budgetBytes());
                if (failure == null) {
                  data.release();
                }
              });
    }
    if (lastResult != null) {
      lastResult.cancel(false);
    }
  }
}
