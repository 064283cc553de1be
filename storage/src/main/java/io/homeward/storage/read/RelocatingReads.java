package io.homeward.storage.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Layout;
import io.homeward.storage.ExtentReader.LocationResolver;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageException;
import io.homeward.storage.StorageException.Reason;
import io.homeward.storage.disk.Buffers;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The reads of one stream. When one fails, it looks the extent up again and follows a move. */
final class RelocatingReads {
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** The wait for a new location of an extent that is cut off, since the index may be too. */
  private static final Duration CUT_OFF_LOOKUP_TIMEOUT = Duration.ofMillis(500);

  /** An unchanged placement is not asked again after a read that took this long to fail. */
  private static final Duration RETRY_PERIOD = Duration.ofSeconds(3);

  private final ClusterExtentReader reader;
  private final StreamRequests requests;

  /** Null if a client waits for the stream. */
  private final @Nullable BackgroundReads background;

  private final Scheduler scheduler;
  private final LocationResolver resolver;
  private final Map<Long, CompletableFuture<ExtentLocation>> locations = new HashMap<>();
  private boolean isStopped;

  RelocatingReads(
      ClusterExtentReader reader,
      StreamRequests requests,
      @Nullable BackgroundReads background,
      Scheduler scheduler,
      Collection<ExtentLocation> knownLocations,
      LocationResolver resolver) {
    this.reader = reader;
    this.requests = requests;
    this.background = background;
    this.scheduler = scheduler;
    this.resolver = resolver;
    knownLocations.forEach(known -> locations.put(known.getExtentId(), completedFuture(known)));
  }

  /** Ends all retries, and cancels the reads that wait for a link. */
  void stop() {
    isStopped = true;
    requests.cancelReads();
  }

  boolean isLocated(Fragment fragment) {
    return findLocation(fragment) != null;
  }

  /** Returns whether the byte at {@code offset} of the extent is known to be in this region. */
  boolean isLocal(Fragment fragment, long offset) {
    return findLocalLayout(fragment, offset) != null;
  }

  /** Returns the layout of the copy that holds the byte at {@code offset}, if that is local. */
  @Nullable Layout findLocalLayout(Fragment fragment, long offset) {
    ExtentLocation location = findLocation(fragment);
    ExtentLocation source = location == null ? null : reader.selectLocation(location, offset + 1);
    return source != null && reader.getPlacementReader().isLocal(source)
        ? source.getPlacement().getLayout()
        : null;
  }

  private @Nullable ExtentLocation findLocation(Fragment fragment) {
    CompletableFuture<ExtentLocation> lookup = locations.get(fragment.getExtentId());
    return lookup != null && lookup.state() == Future.State.SUCCESS ? lookup.join() : null;
  }

  /** Reads {@code range}, which lies within {@code fragment}. */
  CompletableFuture<ByteBuf> readRange(Fragment fragment, ByteRange range) {
    long startNanos = scheduler.getNanoTime();
    HotChunkCache hotChunks = reader.getHotChunks();
    ByteBuf cached = hotChunks.findChunk(fragment, range, startNanos);
    if (cached != null) {
      return completedFuture(cached);
    }
    CompletableFuture<ExtentLocation> lookup =
        locations.computeIfAbsent(fragment.getExtentId(), this::resolveLocation);
    return tryRead(lookup, fragment, range, 1, startNanos)
        .thenApply(
            bytes -> {
              if (background == null) {
                hotChunks.recordRead(fragment, range, bytes, startNanos);
              }
              return bytes;
            });
  }

  private CompletableFuture<ByteBuf> tryRead(
      CompletableFuture<ExtentLocation> lookup,
      Fragment fragment,
      ByteRange range,
      int attempt,
      long startNanos) {
    return lookup.thenCompose(
        extent ->
            readUnlessCutOff(checkNonce(fragment, extent), range, startNanos)
                .exceptionallyCompose(
                    failure ->
                        isStopped || attempt == MAX_ATTEMPT_COUNT
                            ? CompletableFuture.failedFuture(failure)
                            : retryRead(lookup, fragment, range, attempt, startNanos, failure)));
  }

  /** Block checksums bind the bytes to the location, and the nonce binds that to the fragment. */
  private static ExtentLocation checkNonce(Fragment fragment, ExtentLocation extent) {
    if (!Placements.belongsTo(fragment, extent)) {
      throw new StorageException(
          Reason.SOURCE_DAMAGED,
          0,
          "extentId=%d has nonce=%x, but the fragment was written to nonce=%x"
              .formatted(extent.getExtentId(), extent.getNonce(), fragment.getExtentNonce()));
    }
    return extent;
  }

  boolean isBackground() {
    return background != null;
  }

  /** Without this, a read from a cut-off region would wait for each replica's timeout in turn. */
  private CompletableFuture<ByteBuf> readUnlessCutOff(
      ExtentLocation extent, ByteRange range, long startNanos) {
    var result = new CompletableFuture<ByteBuf>();
    failWhenCutOff(result, extent, range, getCutOffDelay(startNanos));
    Buffers.forwardOutcome(
        background != null
            ? background.readRange(
                reader.selectLocation(extent, Placements.getEndOffset(range)), range)
            : reader.readRanges(extent, List.of(range), ReadPriority.FOREGROUND, requests),
        result);
    return result;
  }

  private Duration getCutOffDelay(long startNanos) {
    Duration elapsed = Duration.ofNanos(scheduler.getNanoTime() - startNanos);
    return Comparators.max(Duration.ZERO, Deadlines.SOURCE_REGION_WAIT.minus(elapsed));
  }

  private void failWhenCutOff(
      CompletableFuture<?> result, ExtentLocation extent, ByteRange range, Duration delay) {
    Futures.pollUntilDone(
        scheduler,
        result,
        delay,
        () -> {
          if (reader.isCutOff(reader.selectLocation(extent, Placements.getEndOffset(range)))) {
            result.completeExceptionally(StorageException.createCutOff(extent.getRegion()));
          }
        });
  }

  @SuppressWarnings("UndefinedEquals") // Lookups are compared by identity.
  private CompletableFuture<ByteBuf> retryRead(
      CompletableFuture<ExtentLocation> failedLookup,
      Fragment fragment,
      ByteRange range,
      int attempt,
      long startNanos,
      Throwable failure) {
    ExtentLocation failed = failedLookup.join();
    // The chunks that fail together share one lookup.
    CompletableFuture<ExtentLocation> lookup =
        locations.compute(
            failed.getExtentId(),
            (id, current) -> failedLookup.equals(current) ? resolveLocation(id) : current);
    CompletableFuture<ExtentLocation> limitedLookup = lookup.copy();
    failWhenCutOff(
        limitedLookup, failed, range, getCutOffDelay(startNanos).plus(CUT_OFF_LOOKUP_TIMEOUT));
    return limitedLookup.thenCompose(
        current -> {
          if (hasMoved(failed, current, Placements.getEndOffset(range))) {
            return tryRead(lookup, fragment, range, attempt + 1, startNanos);
          }
          if (scheduler.getNanoTime() - startNanos > RETRY_PERIOD.toNanos()) {
            return CompletableFuture.failedFuture(failure);
          }
          return Futures.sleep(scheduler, RETRY_DELAY)
              .thenCompose(_ -> tryRead(lookup, fragment, range, attempt + 1, startNanos));
        });
  }

  private static boolean hasMoved(ExtentLocation previous, ExtentLocation current, long endOffset) {
    return !current.getPlacement().equals(previous.getPlacement())
        || (Placements.getHomePrefixLength(previous) < endOffset
            && Placements.getHomePrefixLength(current) >= endOffset);
  }

  private CompletableFuture<ExtentLocation> resolveLocation(long extentId) {
    return Futures.completeOn(scheduler, resolver.resolveLocation(extentId))
        .exceptionally(
            failure -> {
              throw new StorageException(
                  Reason.SOURCE_UNREACHABLE,
                  0,
                  "Cannot locate extentId=%d: %s".formatted(extentId, Futures.unwrap(failure)));
            });
  }
}
