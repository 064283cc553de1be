package io.homeward.storage.cache;

import static io.homeward.storage.Placements.getEndOffset;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.load.FlowId;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.CacheReadRequest;
import io.homeward.protocol.storage.CancelReadsRequest;
import io.homeward.protocol.storage.CancelReadsResponse;
import io.homeward.protocol.storage.CheckBacklogRequest;
import io.homeward.protocol.storage.CheckBacklogResponse;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.FillCacheRequest;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.PushResponse;
import io.homeward.protocol.storage.ReadFlow;
import io.homeward.protocol.storage.ReadResponse;
import io.homeward.protocol.storage.ReadStatus;
import io.homeward.rpc.Envelope;
import io.homeward.storage.ByteRanges;
import io.homeward.storage.LinkOverloadException;
import io.homeward.storage.Placements;
import io.homeward.storage.ReadResponses;
import io.homeward.storage.cache.ReadWaiters.StreamKey;
import io.homeward.storage.disk.Buffers;
import io.homeward.storage.read.ClusterExtentReader;
import io.homeward.storage.read.PlacementReader;
import io.homeward.storage.read.ReadPriority;
import io.homeward.storage.read.RemoteReadQueue;
import io.homeward.storage.read.RemoteReadQueue.QueuedRead;
import io.homeward.storage.read.RouteMonitor;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's share of its region's cache of other regions' bytes. It is keyed by extent and
 * logical offset, so it is never stale. A read fetches only the bytes that are neither cached nor
 * on their way. Other regions may also push bytes that a reader is about to request.
 *
 * <p>Copies home pass through the cache only when that saves link traffic: when their bytes are
 * here already, or while clients in this region read a good share of what is being copied.
 */
public final class RegionalCache {
  private static final int SHARE_DIVISOR = 4;

  /** Pushed bytes stay in memory for their first reader, even if no file has room for them. */
  private static final Duration PUSH_RETENTION = Duration.ofSeconds(1);

  /** For this long after the cache is cleared, a push may carry erased bytes. */
  private static final Duration MAX_PUSH_DELAY = Duration.ofSeconds(30);

  private record ExtentKey(long extentId, long nonce) {
    static ExtentKey create(ExtentLocation extent) {
      return new ExtentKey(extent.getExtentId(), extent.getNonce());
    }
  }

  /** A range of one extent. Its bytes are on their way, then in memory, then in a file. */
  private static final class Entry {
    final ExtentKey extentKey;
    final ByteRange range;
    final CompletableFuture<Void> loaded = new CompletableFuture<>();

    /** The read that loads the entry for a client, until it ends. */
    @Nullable QueuedRead read;

    /** The placement that the entry is loaded from, until that ends. */
    @Nullable Placement source;

    @Nullable ByteBuf data;
    CacheFiles.@Nullable Address address;

    /** The cache was cleared during the load, so the bytes must not reach a file. */
    boolean isDiscarded;

    Entry(ExtentKey extentKey, ByteRange range) {
      this.extentKey = extentKey;
      this.range = range;
    }
  }

  private final PlacementReader reader;
  private final RemoteReadQueue remoteReads;
  private final RouteMonitor routes;
  private final ReadWaiters waiters = new ReadWaiters();
  private final CacheFiles files;
  private final Counter hitBytesCounter;
  private final Counter missBytesCounter;
  private final Map<ExtentKey, NavigableMap<Long, Entry>> entriesByExtent = new HashMap<>();
  private final CacheBudget budget = new CacheBudget();
  private final Scheduler scheduler;
  private final PushWaiters pushWaiters;
  private final Counter pushedBytesCounter;
  private long discardEndNanos;

  // Requested bytes of extents that have not been relocated. Both halve periodically.
  private long recentForegroundBytes;
  private long recentBackgroundBytes;

  public RegionalCache(
      Scheduler scheduler, ClusterExtentReader reader, CacheFiles files, MeterRegistry meters) {
    this.scheduler = scheduler;
    discardEndNanos = scheduler.getNanoTime();
    pushWaiters = new PushWaiters(scheduler);
    pushedBytesCounter =
        Counter.builder("homeward.storage.cache.pushed.bytes")
            .description("Bytes that other regions have pushed to the regional cache")
            .register(meters);
    this.reader = reader.getPlacementReader();
    remoteReads = reader.getRemoteReadQueue();
    routes = reader.createRouteMonitor();
    this.files = files;
    hitBytesCounter =
        Counter.builder("homeward.storage.cache.bytes")
            .description("Bytes read through the regional cache, by hit or miss")
            .tags("result", "hit")
            .register(meters);
    missBytesCounter =
        Counter.builder("homeward.storage.cache.bytes")
            .description("Bytes read through the regional cache, by hit or miss")
            .tags("result", "miss")
            .register(meters);
  }

  CacheBudget getBudget() {
    return budget;
  }

  public CompletableFuture<?> deleteAllFiles() {
    discardEndNanos = scheduler.getNanoTime() + MAX_PUSH_DELAY.toNanos();
    entriesByExtent
        .values()
        .forEach(entries -> entries.values().forEach(entry -> entry.isDiscarded = true));
    return files.deleteAllFiles();
  }

  public void runPeriodicTasks() {
    recentForegroundBytes /= 2;
    recentBackgroundBytes /= 2;
    files.deleteExpiredFiles();
  }

  /** Cached bytes need no link, so their readers are never refused. */
  public CheckBacklogResponse handleBacklogCheck(CheckBacklogRequest request) {
    ExtentLocation extent = request.getLocation();
    boolean isBacklogged =
        remoteReads.isBacklogged(
                extent.getRegion(),
                decodeFlow(request.getFlow()),
                request.getDownloadCount(),
                Duration.ofSeconds(request.getToleratedWaitSeconds()))
            && !findGaps(ExtentKey.create(extent), List.of(request.getRange())).isEmpty();
    return CheckBacklogResponse.newBuilder().setIsBacklogged(isBacklogged).build();
  }

  public CancelReadsResponse handleCancellation(int sourceNodeId, CancelReadsRequest request) {
    var stream = new StreamKey(sourceNodeId, request.getStreamId());
    waiters.cancelStream(stream);
    pushWaiters.cancelStream(stream);
    return CancelReadsResponse.getDefaultInstance();
  }

  /** Takes ownership of {@code bytes}, and keeps those that are neither cached nor on their way. */
  public PushResponse handleFill(int sourceNodeId, FillCacheRequest request, ByteBuf bytes) {
    try {
      var range = Placements.createRange(request.getOffset(), bytes.readableBytes());
      ByteRanges.checkReadable(List.of(range));
      pushedBytesCounter.increment(bytes.readableBytes());
      var extentKey = new ExtentKey(request.getExtentId(), request.getNonce());
      for (ByteRange gap : findGaps(extentKey, List.of(range))) {
        int index = bytes.readerIndex() + (int) (gap.getOffset() - range.getOffset());
        ByteBuf data = Buffers.compact(bytes.retainedSlice(index, (int) gap.getLength()));
        Entry entry = addEntry(extentKey, gap);
        entry.isDiscarded = scheduler.getNanoTime() - discardEndNanos < 0;
        storeEntry(entry, data, reserveForFirstReader(gap.getLength()));
      }
    } finally {
      bytes.release();
    }
    pushWaiters.recordChunk(sourceNodeId);
    return PushResponse.getDefaultInstance();
  }

  private CompletableFuture<Void> reserveForFirstReader(long byteCount) {
    if (!budget.hasRoomForPush(byteCount)) {
      return completedFuture(null);
    }
    budget.addBytes(byteCount);
    return Futures.sleep(scheduler, PUSH_RETENTION).thenRun(() -> budget.removeBytes(byteCount));
  }

  public CompletableFuture<Envelope<ReadResponse>> handleRead(
      int sourceNodeId, CacheReadRequest request) {
    ByteRanges.checkReadable(request.getRangesList());
    ExtentKey extentKey = ExtentKey.create(request.getLocation());
    ByteRange pushed = request.getPush().getRange();
    List<ByteRange> awaitedRanges =
        ByteRanges.clip(request.getRangesList(), pushed.getOffset(), getEndOffset(pushed));
    BooleanSupplier hasBytes = () -> findGaps(extentKey, awaitedRanges).isEmpty();
    if (hasBytes.getAsBoolean()) {
      return serveRead(sourceNodeId, request);
    }
    var stream = new StreamKey(sourceNodeId, request.getStreamId());
    return pushWaiters
        .awaitPush(request.getPush().getPusherNodeId(), stream, hasBytes)
        .thenCompose(
            isNeeded ->
                isNeeded
                    ? serveRead(sourceNodeId, request)
                    : completedFuture(
                        ReadResponses.createFailure(ReadStatus.READ_STATUS_OVERLOADED)));
  }

  private CompletableFuture<Envelope<ReadResponse>> serveRead(
      int sourceNodeId, CacheReadRequest request) {
    ExtentKey extentKey = ExtentKey.create(request.getLocation());
    long byteCount = Placements.sumLengths(request.getRangesList());
    List<ByteRange> gaps = findGaps(extentKey, request.getRangesList());
    long missingBytes = Placements.sumLengths(gaps);
    if (request.getBackground()) {
      recentBackgroundBytes += byteCount;
      if ((byteCount - missingBytes) * SHARE_DIVISOR < byteCount
          && recentForegroundBytes * SHARE_DIVISOR < recentBackgroundBytes) {
        return completedFuture(ReadResponses.createFailure(ReadStatus.READ_STATUS_BYPASS));
      }
    } else if (!request.getLocation().getPlacement().hasPacking()) {
      recentForegroundBytes += byteCount;
    }
    if (!budget.hasRoomForRead(byteCount)
        || (!gaps.isEmpty() && routes.isUnreachable(request.getLocation()))) {
      return completedFuture(ReadResponses.createFailure(ReadStatus.READ_STATUS_UNAVAILABLE));
    }
    // The missing bytes count from the start of their read, since a queued read holds no memory.
    budget.addBytes(byteCount - missingBytes);
    hitBytesCounter.increment((double) (byteCount - missingBytes));
    missBytesCounter.increment((double) missingBytes);
    List<Entry> newEntries = gaps.stream().map(gap -> addEntry(extentKey, gap)).toList();
    List<CompletableFuture<ByteBuf>> parts = new ArrayList<>();
    List<Entry> entries = new ArrayList<>();
    for (ByteRange range : request.getRangesList()) {
      for (Entry entry : findEntries(extentKey, range)) {
        entries.add(entry);
        parts.add(readEntry(entry, range));
      }
    }
    Placement placement = request.getLocation().getPlacement();
    boolean awaitsOtherPlacement =
        entries.stream().anyMatch(entry -> entry.source != null && !entry.source.equals(placement));
    if (!gaps.isEmpty()) {
      loadEntries(request, gaps, newEntries);
    }
    CompletableFuture<Envelope<ReadResponse>> response =
        Buffers.collectAll(parts)
            .handle(
                (buffers, failure) -> {
                  budget.removeBytes(byteCount - missingBytes);
                  return failure == null
                      ? ReadResponses.createSuccess(Buffers.concatenate(buffers))
                      : describeFailure(request, failure, awaitsOtherPlacement);
                });
    List<QueuedRead> reads =
        entries.stream().map(entry -> entry.read).filter(Objects::nonNull).distinct().toList();
    return waiters.addWaiter(new StreamKey(sourceNodeId, request.getStreamId()), reads, response);
  }

  private static Envelope<ReadResponse> describeFailure(
      CacheReadRequest request, Throwable failure, boolean awaitsOtherPlacement) {
    if (request.getStreamId() != 0 && Futures.unwrap(failure) instanceof LinkOverloadException) {
      return ReadResponses.createFailure(ReadStatus.READ_STATUS_OVERLOADED);
    }
    // Another reader's replicas may be retired, which says nothing about those of this request.
    return awaitsOtherPlacement
        ? ReadResponses.createFailure(ReadStatus.READ_STATUS_UNAVAILABLE)
        : ReadResponses.describeFailure(failure);
  }

  private static FlowId decodeFlow(ReadFlow flow) {
    return new FlowId(flow.getKeyHash(), flow.getIsSmall());
  }

  /** Returns the entries that overlap {@code range}, in order. */
  private List<Entry> findEntries(ExtentKey extentKey, ByteRange range) {
    NavigableMap<Long, Entry> entries =
        entriesByExtent.getOrDefault(extentKey, Collections.emptyNavigableMap());
    Map.Entry<Long, Entry> floor = entries.floorEntry(range.getOffset());
    long startOffset =
        floor != null && getEndOffset(floor.getValue().range) > range.getOffset()
            ? floor.getKey()
            : range.getOffset();
    return List.copyOf(entries.subMap(startOffset, getEndOffset(range)).values());
  }

  private List<ByteRange> findGaps(ExtentKey extentKey, List<ByteRange> ranges) {
    List<ByteRange> gaps = new ArrayList<>();
    for (ByteRange range : ranges) {
      long offset = range.getOffset();
      for (Entry entry : findEntries(extentKey, range)) {
        if (entry.range.getOffset() > offset) {
          gaps.add(Placements.createRange(offset, entry.range.getOffset() - offset));
        }
        offset = getEndOffset(entry.range);
      }
      if (offset < getEndOffset(range)) {
        gaps.add(Placements.createRange(offset, getEndOffset(range) - offset));
      }
    }
    return gaps;
  }

  private Entry addEntry(ExtentKey extentKey, ByteRange range) {
    var entry = new Entry(extentKey, range);
    entriesByExtent.computeIfAbsent(extentKey, _ -> new TreeMap<>()).put(range.getOffset(), entry);
    return entry;
  }

  private void removeEntry(Entry entry) {
    NavigableMap<Long, Entry> entries = entriesByExtent.get(entry.extentKey);
    if (entries != null && entries.remove(entry.range.getOffset(), entry) && entries.isEmpty()) {
      entriesByExtent.remove(entry.extentKey);
    }
  }

  private void loadEntries(CacheReadRequest request, List<ByteRange> gaps, List<Entry> entries) {
    ExtentLocation extent = request.getLocation();
    entries.forEach(entry -> entry.source = extent.getPlacement());
    CompletableFuture<Void> started;
    CompletableFuture<ByteBuf> loaded;
    if (request.getBackground()) {
      started = completedFuture(null);
      loaded = started.thenCompose(_ -> reader.readLogical(extent, gaps, ReadPriority.BACKGROUND));
    } else {
      QueuedRead read = remoteReads.addRead(extent, gaps, decodeFlow(request.getFlow()));
      entries.forEach(entry -> entry.read = read);
      started = read.whenStarted();
      loaded = read.getData();
    }
    long byteCount = Placements.sumLengths(gaps);
    started.thenRun(
        () -> {
          budget.addBytes(byteCount);
          loaded.whenComplete((_, _) -> budget.removeBytes(byteCount));
        });
    routes
        .failWhenUnreachable(extent, loaded)
        .whenComplete(
            (data, failure) -> {
              for (Entry entry : entries) {
                entry.read = null;
                entry.source = null;
              }
              if (failure != null) {
                entries.forEach(this::removeEntry);
                entries.forEach(entry -> entry.loaded.completeExceptionally(failure));
                return;
              }
              for (Entry entry : entries) {
                storeEntry(
                    entry,
                    data.readRetainedSlice((int) entry.range.getLength()),
                    completedFuture(null));
              }
              data.release();
            });
  }

  /** {@code data} stays in memory until it is written and {@code retention} is complete. */
  private void storeEntry(Entry entry, ByteBuf data, CompletableFuture<Void> retention) {
    entry.data = data;
    entry.loaded.complete(null);
    if (entry.isDiscarded) {
      retention.thenRun(
          () -> {
            removeEntry(entry);
            data.release();
          });
      return;
    }
    files
        .store(data, () -> removeEntry(entry))
        .thenCombine(retention, (address, _) -> address)
        .whenComplete(
            (address, failure) -> {
              entry.address = address;
              entry.data = null;
              data.release();
              if (failure != null) {
                removeEntry(entry);
              }
            });
  }

  /** Returns the part of {@code entry} that lies within {@code range}. */
  private CompletableFuture<ByteBuf> readEntry(Entry entry, ByteRange range) {
    long startOffset = Math.max(range.getOffset(), entry.range.getOffset());
    int index = (int) (startOffset - entry.range.getOffset());
    int length = (int) (Math.min(getEndOffset(range), getEndOffset(entry.range)) - startOffset);
    if (entry.address == null) {
      return entry.loaded.thenApply(_ -> requireNonNull(entry.data).retainedSlice(index, length));
    }
    return files
        .readBytes(entry.address, index, length)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                removeEntry(entry);
              }
            });
  }
}
