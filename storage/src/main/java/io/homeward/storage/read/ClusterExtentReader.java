package io.homeward.storage.read;

import io.homeward.common.Futures;
import io.homeward.common.load.FlowId;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.CachePush;
import io.homeward.protocol.storage.CacheReadRequest;
import io.homeward.protocol.storage.CheckBacklogRequest;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.storage.ByteRanges;
import io.homeward.storage.CacheSegments;
import io.homeward.storage.ExtentReader;
import io.homeward.storage.ExtentReader.LocationResolver;
import io.homeward.storage.ExtentStream;
import io.homeward.storage.LinkOverloadException;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageException;
import io.homeward.storage.StorageException.Reason;
import io.homeward.storage.StorageMethods;
import io.homeward.storage.StorageTopology;
import io.homeward.storage.disk.Buffers;
import io.homeward.storage.read.HedgePolicy.CallKind;
import io.homeward.storage.read.HedgedRead.Source;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads this region's bytes from their replicas, and other regions' through its cache nodes. */
public final class ClusterExtentReader implements ExtentReader {
  /** A cache node that takes longer counts as not backlogged, and the read finds out the rest. */
  private static final CallOptions BACKLOG_CHECK_OPTIONS =
      new CallOptions(TrafficClass.READ, Duration.ofMillis(300));

  private final RpcClient rpc;
  private final StorageTopology topology;
  private final SourceHealth health;
  private final PlacementReader placementReader;
  private final SharedReadState sharedState;
  private final RemoteReadQueue remoteReads;
  private final BackgroundReads backgroundReads;

  /** The reader belongs to the scheduler of {@code rpc}. */
  public ClusterExtentReader(RpcClient rpc, StorageTopology topology) {
    this(rpc, topology, new SharedReadState());
  }

  /** Creates one of several readers that share {@code sharedState}. */
  public ClusterExtentReader(RpcClient rpc, StorageTopology topology, SharedReadState sharedState) {
    this.sharedState = sharedState;
    this.rpc = rpc;
    this.topology = topology;
    health = new SourceHealth(rpc, topology);
    placementReader = new PlacementReader(rpc, topology, health);
    backgroundReads = new BackgroundReads(placementReader, rpc.getScheduler());
    remoteReads = new RemoteReadQueue(placementReader, sharedState.linkQueues, rpc.getScheduler());
  }

  @Override
  public ExtentStream openStream(
      List<Fragment> fragments,
      Collection<ExtentLocation> knownLocations,
      LocationResolver resolver,
      FlowId flowId,
      List<CachePush> pushes) {
    return createStream(
        fragments, knownLocations, resolver, flowId, pushes, /* background= */ null);
  }

  @Override
  public ExtentStream openBackgroundStream(
      List<Fragment> fragments,
      Collection<ExtentLocation> knownLocations,
      LocationResolver resolver) {
    return createStream(
        fragments,
        knownLocations,
        resolver,
        FlowId.INTERNAL,
        /* pushes= */ List.of(),
        backgroundReads);
  }

  private ExtentStream createStream(
      List<Fragment> fragments,
      Collection<ExtentLocation> knownLocations,
      LocationResolver resolver,
      FlowId flowId,
      List<CachePush> pushes,
      @Nullable BackgroundReads background) {
    var requests = new StreamRequests(sharedState.createStreamId(), flowId, pushes, rpc);
    var reads =
        new RelocatingReads(
            this, requests, background, health.getScheduler(), knownLocations, resolver);
    return new FragmentStream(fragments, reads, health.getScheduler(), sharedState.readAheadBudget);
  }

  @Override
  public CompletableFuture<Boolean> isLinkBacklogged(
      Fragment fragment,
      ExtentLocation extent,
      FlowId flowId,
      int downloadCount,
      Duration toleratedWait) {
    long offset = fragment.getOffset();
    ExtentLocation source = selectLocation(extent, offset + 1);
    if (placementReader.isLocal(source)) {
      return CompletableFuture.completedFuture(false);
    }
    int cacheNodeId = selectCacheNode(source.getExtentId(), offset);
    if (cacheNodeId == 0) {
      return CompletableFuture.completedFuture(
          remoteReads.isBacklogged(source.getRegion(), flowId, downloadCount, toleratedWait));
    }
    long length = Math.min(fragment.getLength(), CacheSegments.getSegmentEnd(offset) - offset);
    CheckBacklogRequest request =
        CheckBacklogRequest.newBuilder()
            .setLocation(source.toBuilder().clearPlacement().clearHomePrefix())
            .setRange(Placements.createRange(offset, length))
            .setFlow(StreamRequests.encodeFlow(flowId))
            .setDownloadCount(downloadCount)
            .setToleratedWaitSeconds((int) toleratedWait.toSeconds())
            .build();
    return rpc.call(cacheNodeId, StorageMethods.CHECK_BACKLOG, request, BACKLOG_CHECK_OPTIONS)
        .handle((response, failure) -> failure == null && response.getIsBacklogged());
  }

  /** Keeps a gateway's or an index node's reader connected to this region's storage nodes. */
  public ConnectionWarmer warmLocalConnections() {
    return new ConnectionWarmer(rpc, topology::listCacheNodes, placementReader::hasClientReads);
  }

  /** Keeps a cache or an index node's reader connected to the other regions' storage nodes. */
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

  HotChunkCache getHotChunks() {
    return sharedState.hotChunks;
  }

  public RouteMonitor createRouteMonitor() {
    return new RouteMonitor(health);
  }

  public RemoteReadQueue getRemoteReadQueue() {
    return remoteReads;
  }

  /** Returns the bytes of ascending logical {@code ranges}, back to back. */
  public CompletableFuture<ByteBuf> readRanges(
      ExtentLocation extent, List<ByteRange> ranges, ReadPriority priority) {
    return readRanges(extent, ranges, priority, /* requests= */ null);
  }

  /** {@code requests} is null for a read that belongs to no stream. */
  CompletableFuture<ByteBuf> readRanges(
      ExtentLocation extent,
      List<ByteRange> ranges,
      ReadPriority priority,
      @Nullable StreamRequests requests) {
    long endOffset = Placements.getEndOffset(ranges.getLast());
    long prefixLength = Placements.getHomePrefixLength(extent);
    if (ranges.getFirst().getOffset() >= prefixLength) {
      return readLocation(extent, ranges, priority, requests);
    }
    if (endOffset > prefixLength) {
      return Buffers.collectAll(
              List.of(
                  readRanges(extent, ByteRanges.clip(ranges, 0, prefixLength), priority, requests),
                  readLocation(
                      extent,
                      ByteRanges.clip(ranges, prefixLength, endOffset),
                      priority,
                      requests)))
          .thenApply(Buffers::concatenate);
    }
    ExtentLocation first = selectLocation(extent, endOffset);
    ExtentLocation second = first.hasHomePrefix() ? extent.getHomePrefix() : extent;
    return readLocation(first, ranges, priority, requests)
        .exceptionallyCompose(
            failure ->
                isCutOff(second) || Futures.unwrap(failure) instanceof LinkOverloadException
                    ? CompletableFuture.failedFuture(failure)
                    : readLocation(second, ranges, priority, requests));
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
      ExtentLocation extent,
      List<ByteRange> ranges,
      ReadPriority priority,
      @Nullable StreamRequests requests) {
    if (placementReader.isLocal(extent)) {
      return placementReader.readLogical(extent, ranges, priority);
    }
    if (requests != null && requests.isCancelled()) {
      return StreamRequests.createCancelledRead();
    }
    List<CompletableFuture<ByteBuf>> parts = new ArrayList<>();
    List<ByteRange> remaining = ranges;
    while (!remaining.isEmpty()) {
      long offset = remaining.getFirst().getOffset();
      long endOffset = CacheSegments.getSegmentEnd(offset);
      int cacheNodeId = selectCacheNode(extent.getExtentId(), offset);
      List<ByteRange> segmentRanges = ByteRanges.clip(remaining, 0, endOffset);
      parts.add(
          cacheNodeId == 0
              ? readDirectly(extent, segmentRanges, priority, requests)
              : readThroughCache(cacheNodeId, extent, segmentRanges, priority, requests));
      remaining = ByteRanges.clip(remaining, endOffset, Long.MAX_VALUE);
    }
    return Buffers.collectAll(parts).thenApply(Buffers::concatenate);
  }

  private int selectCacheNode(long extentId, long offset) {
    return CacheSegments.selectNode(
        topology.listCacheNodes(), nodeId -> !health.isSuspect(nodeId), extentId, offset);
  }

  /** Reads another region's replicas without the cache. */
  private CompletableFuture<ByteBuf> readDirectly(
      ExtentLocation extent,
      List<ByteRange> ranges,
      ReadPriority priority,
      @Nullable StreamRequests requests) {
    if (requests == null) {
      return placementReader.readLogical(extent, ranges, priority);
    }
    return requests.isCancelled()
        ? StreamRequests.createCancelledRead()
        : requests.trackDirectRead(remoteReads.addRead(extent, ranges, requests.getFlowId()));
  }

  private CompletableFuture<ByteBuf> readThroughCache(
      int cacheNodeId,
      ExtentLocation extent,
      List<ByteRange> ranges,
      ReadPriority priority,
      @Nullable StreamRequests requests) {
    CacheReadRequest.Builder request =
        CacheReadRequest.newBuilder()
            .setLocation(extent)
            .addAllRanges(ranges)
            .setBackground(priority == ReadPriority.BACKGROUND);
    if (requests != null) {
      request
          .setStreamId(requests.getStreamId())
          .setFlow(StreamRequests.encodeFlow(requests.getFlowId()));
      requests.findPush(cacheNodeId, extent.getExtentId(), ranges).ifPresent(request::setPush);
    }
    CompletableFuture<ByteBuf> cached =
        placementReader.callNode(
            cacheNodeId, StorageMethods.READ_CACHED, request.build(), ranges, priority);
    if (requests != null) {
      requests.trackCacheCall(cacheNodeId, cached);
    }
    Source direct =
        new Source(
            0,
            () ->
                priority == ReadPriority.FOREGROUND
                        && (hasFoundNoCopy(cached) || hasLeftQueue(cached))
                    ? cached
                    : readDirectly(extent, ranges, priority, requests));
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

  /** Then a direct read would only add to the load of the same link. */
  private static boolean hasLeftQueue(CompletableFuture<ByteBuf> cached) {
    return cached.isCompletedExceptionally()
        && Futures.unwrap(cached.exceptionNow()) instanceof LinkOverloadException;
  }
}
