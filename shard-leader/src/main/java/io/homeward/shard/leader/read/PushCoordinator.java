package io.homeward.shard.leader.read;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResultOrBuilder;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.CachePush;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.PushRequest;
import io.homeward.protocol.storage.PushResponse;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.storage.CacheSegments;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageMethods;
import io.homeward.storage.read.AdaptiveWindow;
import io.homeward.storage.read.ReadPriority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has the holders of a short selection push it to the cache of a distant reader's region, while the
 * lookup's reply travels there. See journal/decisions/a-lookup-fetches.md. Thread-safe.
 */
final class PushCoordinator {
  private static final int MAX_SELECTION_BYTES = 4 << 20;
  private static final int MAX_PUSH_COUNT = 16;

  /** Pushes cannot be cancelled and bypass the readers' queues, so a window limits them. */
  private static final class Link {
    final AdaptiveWindow window = new AdaptiveWindow(1, 2 * MAX_SELECTION_BYTES, 64 << 20);
    long runningBytes;
  }

  private record Selection(long versionHash, ByteRange range) {}

  private final IndexRouter router;
  private final ClusterHealth health;
  private final Map<String, Link> linksByReaderRegion = new HashMap<>();
  private final Map<Selection, List<CachePush>> runningPushes = new HashMap<>();

  /** Null until the first distant read, since it takes over a megabyte. */
  private @Nullable ReadHistory history;

  PushCoordinator(IndexRouter router, ClusterHealth health) {
    this.router = router;
    this.health = health;
  }

  /**
   * Returns the pushes of {@code result}'s bytes after the first {@code skippedBytes}, and starts
   * them unless they run for an earlier lookup.
   */
  synchronized List<CachePush> startPushes(
      LookupRequest request, LookupResultOrBuilder result, long skippedBytes) {
    String region = request.getReaderRegion();
    long version = result.getInfo().getVersion();
    var selection =
        new Selection(
            ReadHistory.hashVersion(region, request.getKey(), version), result.getRange());
    long nowNanos = router.getScheduler().getNanoTime();
    if (history == null) {
      history = new ReadHistory(nowNanos);
    }
    boolean isCached = history.recordRead(selection.versionHash(), selection.range(), nowNanos);
    if (!request.getAcceptsPushes() || selection.range().getLength() > MAX_SELECTION_BYTES) {
      return List.of();
    }
    Link link = linksByReaderRegion.computeIfAbsent(region, _ -> new Link());
    if (isCached
        || request.getCachedVersion() == version
        || link.runningBytes >= link.window.getBytes()) {
      return runningPushes.getOrDefault(selection, List.of());
    }
    List<PushRequest> requests = planPushes(region, result, skippedBytes);
    return requests.isEmpty() || requests.size() > MAX_PUSH_COUNT
        ? List.of()
        : sendRequests(link, selection, requests);
  }

  private List<CachePush> sendRequests(Link link, Selection selection, List<PushRequest> requests) {
    List<CachePush> pushes = requests.stream().map(PushRequest::getPush).toList();
    long byteCount = pushes.stream().mapToLong(push -> push.getRange().getLength()).sum();
    long startNanos = router.getScheduler().getNanoTime();
    link.runningBytes += byteCount;
    runningPushes.put(selection, pushes);
    Futures.collectAll(requests.stream().map(this::callPusher).toList())
        .whenComplete(
            (_, failure) -> endPushes(link, selection, byteCount, startNanos, failure == null));
    return pushes;
  }

  private CompletableFuture<PushResponse> callPusher(PushRequest request) {
    return router
        .getRpcClient()
        .call(
            request.getPush().getPusherNodeId(),
            StorageMethods.PUSH,
            request,
            ReadPriority.FOREGROUND.getCallOptions());
  }

  private synchronized void endPushes(
      Link link, Selection selection, long byteCount, long startNanos, boolean isSuccess) {
    if (isSuccess) {
      boolean mayGrow = 2 * link.runningBytes >= link.window.getBytes();
      link.window.recordCompletion(
          byteCount, startNanos, router.getScheduler().getNanoTime(), mayGrow);
    }
    link.runningBytes -= byteCount;
    runningPushes.remove(selection);
  }

  private List<PushRequest> planPushes(
      String readerRegion, LookupResultOrBuilder result, long skippedBytes) {
    ClusterSnapshot snapshot = router.getClusterView().getSnapshot();
    List<Integer> cacheNodeIds =
        snapshot.getActiveNodes(readerRegion, Role.ROLE_STORAGE).stream().map(Node::getId).toList();
    List<PushRequest> requests = new ArrayList<>();
    long position = 0;
    for (Fragment fragment : result.getFragmentsList()) {
      long offset = fragment.getOffset() + Math.max(0, skippedBytes - position);
      long endOffset = Placements.getFragmentEnd(fragment);
      position += fragment.getLength();
      ExtentLocation extent = findLocation(result, fragment);
      if (extent == null || hasReplicaIn(snapshot, extent, readerRegion)) {
        continue;
      }
      for (; offset < endOffset; offset = CacheSegments.getSegmentEnd(offset)) {
        long pushEndOffset = Math.min(endOffset, CacheSegments.getSegmentEnd(offset));
        ExtentLocation source = Placements.preferHomePrefix(extent, pushEndOffset);
        CachePush push =
            CachePush.newBuilder()
                .setExtentId(extent.getExtentId())
                .setRange(Placements.createRange(offset, pushEndOffset - offset))
                .setPusherNodeId(selectPusher(snapshot, source, offset))
                .setCacheNodeId(
                    CacheSegments.selectNode(
                        cacheNodeIds, id -> !health.isDown(id), extent.getExtentId(), offset))
                .build();
        if (push.getPusherNodeId() != 0 && push.getCacheNodeId() != 0) {
          requests.add(PushRequest.newBuilder().setPush(push).setLocation(source).build());
        }
      }
    }
    return requests;
  }

  /** Returns a live node with a replica of {@code source}, or else 0. */
  private int selectPusher(ClusterSnapshot snapshot, ExtentLocation source, long offset) {
    if (health.isRegionSilent(source.getRegion())) {
      return 0;
    }
    return CacheSegments.selectNode(
        source.getPlacement().getReplicasList().stream().map(Replica::getNodeId).toList(),
        id -> !health.isDown(id) && snapshot.hasRole(id, Role.ROLE_STORAGE),
        source.getExtentId(),
        offset);
  }

  private static @Nullable ExtentLocation findLocation(
      LookupResultOrBuilder result, Fragment fragment) {
    return result.getLocationsList().stream()
        .filter(location -> location.getExtentId() == fragment.getExtentId())
        .filter(location -> Placements.belongsTo(fragment, location))
        .findFirst()
        .orElse(null);
  }

  private static boolean hasReplicaIn(
      ClusterSnapshot snapshot, ExtentLocation extent, String region) {
    return extent.getPlacement().getReplicasList().stream()
        .flatMap(replica -> snapshot.findNode(replica.getNodeId()).stream())
        .anyMatch(node -> node.getRegion().equals(region));
  }
}
