package io.homeward.storage.read;

import com.google.common.hash.Hashing;
import io.homeward.common.Futures;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.CacheReadRequest;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.rpc.RpcClient;
import io.homeward.storage.ByteRanges;
import io.homeward.storage.ExtentReader;
import io.homeward.storage.ExtentReader.LocationResolver;
import io.homeward.storage.ExtentStream;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageException;
import io.homeward.storage.StorageException.Reason;
import io.homeward.storage.StorageMethods;
import io.homeward.storage.StorageTopology;
import io.homeward.storage.disk.Buffers;
import io.homeward.storage.read.HedgePolicy.CallKind;
import io.homeward.storage.read.HedgedRead.Source;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads this region's bytes from their replicas, and other regions' through its cache nodes. */
public final class ClusterExtentReader implements ExtentReader {
  /** One node of each region caches each segment of an extent. */
  private static final int CACHE_SEGMENT_BYTES = 4 << 20;

  private final RpcClient rpc;
  private final StorageTopology topology;
  private final SourceHealth health;
  private final PlacementReader placementReader;
  private final ReadAheadBudget readAheadBudget;

  /** The reader belongs to the scheduler of {@code rpc}. */
  public ClusterExtentReader(RpcClient rpc, StorageTopology topology) {
    this(rpc, topology, new ReadAheadBudget());
  }

  /** Creates one of several readers that share {@code readAheadBudget}. */
  public ClusterExtentReader(
      RpcClient rpc, StorageTopology topology, ReadAheadBudget readAheadBudget) {
    this.readAheadBudget = readAheadBudget;
    this.rpc = rpc;
    this.topology = topology;
    health = new SourceHealth(rpc, topology);
    placementReader = new PlacementReader(rpc, topology, health);
  }

  @Override
  public ExtentStream openStream(
      List<Fragment> fragments,
      Collection<ExtentLocation> knownLocations,
      LocationResolver resolver) {
    var reads = new RelocatingReads(this, health.getScheduler(), knownLocations, resolver);
    return new FragmentStream(fragments, reads, health.getScheduler(), readAheadBudget);
  }

  /** Keeps a gateway's or an index node's reader connected to this region's storage nodes. */
  public ConnectionWarmer warmLocalConnections() {
    return new ConnectionWarmer(rpc, topology::listCacheNodes, placementReader::hasClientReads);
  }

  /** Keeps a cache node's reader connected to the other regions' storage nodes. */
  public ConnectionWarmer warmRemoteConnections() {
    return new ConnectionWarmer(rpc, topology::listRemoteNodes, placementReader::hasClientReads);
  }

  /** Returns whether no replica of {@code extent} is on this side of a partition. */
  boolean isCutOff(ExtentLocation extent) {
    return !topology.isRegionReachable(extent.getRegion()) && !placementReader.isLocal(extent);
  }

  /** Returns the reader that bypasses the cache. */
  public PlacementReader getPlacementReader() {
    return placementReader;
  }

  /** Returns the bytes of ascending logical {@code ranges}, back to back. */
  public CompletableFuture<ByteBuf> readRanges(
      ExtentLocation extent, List<ByteRange> ranges, ReadPriority priority) {
    long endOffset = Placements.getEndOffset(ranges.getLast());
    long prefixLength = Placements.getHomePrefixLength(extent);
    if (ranges.getFirst().getOffset() >= prefixLength) {
      return readLocation(extent, ranges, priority);
    }
    if (endOffset > prefixLength) {
      return Buffers.collectAll(
              List.of(
                  readRanges(extent, ByteRanges.clip(ranges, 0, prefixLength), priority),
                  readLocation(extent, ByteRanges.clip(ranges, prefixLength, endOffset), priority)))
          .thenApply(Buffers::concatenate);
    }
    ExtentLocation first = selectLocation(extent, endOffset);
    ExtentLocation second = first.hasHomePrefix() ? extent.getHomePrefix() : extent;
    return readLocation(first, ranges, priority)
        .exceptionallyCompose(
            failure ->
                isCutOff(second)
                    ? CompletableFuture.failedFuture(failure)
                    : readLocation(second, ranges, priority));
  }

  /**
   * Returns where the bytes below {@code endOffset} are read first: in this region, or else at
   * home.
   */
  ExtentLocation selectLocation(ExtentLocation extent, long endOffset) {
    return !extent.hasHomePrefix() || placementReader.isLocal(extent)
        ? extent
        : Placements.preferHomePrefix(extent, endOffset);
  }

  private CompletableFuture<ByteBuf> readLocation(
      ExtentLocation extent, List<ByteRange> ranges, ReadPriority priority) {
    if (placementReader.isLocal(extent)) {
      return placementReader.readLogical(extent, ranges, priority);
    }
    List<CompletableFuture<ByteBuf>> parts = new ArrayList<>();
    List<ByteRange> remaining = ranges;
    while (!remaining.isEmpty()) {
      long segmentIndex = remaining.getFirst().getOffset() / CACHE_SEGMENT_BYTES;
      long endOffset = (segmentIndex + 1) * CACHE_SEGMENT_BYTES;
      int cacheNodeId = selectCacheNode(extent.getExtentId(), segmentIndex);
      List<ByteRange> segmentRanges = ByteRanges.clip(remaining, 0, endOffset);
      parts.add(
          cacheNodeId == 0
              ? placementReader.readLogical(extent, segmentRanges, priority)
              : readThroughCache(cacheNodeId, extent, segmentRanges, priority));
      remaining = ByteRanges.clip(remaining, endOffset, Long.MAX_VALUE);
    }
    return Buffers.collectAll(parts).thenApply(Buffers::concatenate);
  }

  /** Uses rendezvous hashing, so a node's failure moves only its own segments. 0 means none. */
  private int selectCacheNode(long extentId, long segmentIndex) {
    int bestNodeId = 0;
    long bestScore = Long.MIN_VALUE;
    for (int nodeId : topology.listCacheNodes()) {
      long score =
          Hashing.murmur3_32_fixed()
              .newHasher()
              .putLong(extentId)
              .putLong(segmentIndex)
              .putInt(nodeId)
              .hash()
              .asInt();
      if (score > bestScore && !health.isSuspect(nodeId)) {
        bestNodeId = nodeId;
        bestScore = score;
      }
    }
    return bestNodeId;
  }

  private CompletableFuture<ByteBuf> readThroughCache(
      int cacheNodeId, ExtentLocation extent, List<ByteRange> ranges, ReadPriority priority) {
    CacheReadRequest request =
        CacheReadRequest.newBuilder()
            .setLocation(extent)
            .addAllRanges(ranges)
            .setBackground(priority == ReadPriority.BACKGROUND)
            .build();
    CompletableFuture<ByteBuf> cached =
        placementReader.callNode(
            cacheNodeId, StorageMethods.READ_CACHED, request, ranges, priority);
    Source direct =
        new Source(
            0,
            () ->
                priority == ReadPriority.FOREGROUND && hasFoundNoCopy(cached)
                    ? cached
                    : placementReader.readLogical(extent, ranges, priority));
    // A cache failure is reported as missing bytes, so that the replicas' own failure outweighs it.
    CompletableFuture<ByteBuf> cachedOrMissing =
        cached.exceptionally(
            failure -> {
              throw new StorageException(
                  Reason.SOURCE_DAMAGED, 0, "Cache: " + failure.getMessage());
            });
    return HedgedRead.readFirst(
        health.getHedgePolicy(extent.getRegion(), CallKind.CACHE),
        List.of(new Source(cacheNodeId, () -> cachedOrMissing), direct));
  }

  /** Then the extent has most likely moved, and asking its replicas again only costs time. */
  private static boolean hasFoundNoCopy(CompletableFuture<ByteBuf> cached) {
    return cached.isCompletedExceptionally()
        && Futures.unwrap(cached.exceptionNow()) instanceof StorageException failure
        && failure.getReason() == Reason.SOURCE_DAMAGED;
  }
}
