package io.homeward.shard.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Futures;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CatalogResponse.Status;
import io.homeward.protocol.extents.CheckRedundancy;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.protocol.extents.ExtentSpec;
import io.homeward.protocol.extents.FragmentList;
import io.homeward.protocol.extents.OpenExtentReport;
import io.homeward.protocol.extents.OpenSession;
import io.homeward.protocol.extents.RegisterExtents;
import io.homeward.protocol.extents.ReplicaKeyList;
import io.homeward.protocol.extents.ReportOpenExtents;
import io.homeward.protocol.extents.UpdateExtents;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.ExtentTails;
import io.homeward.shard.api.SessionIds;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sessions and extent rows, as gateways and shards use them. It belongs to its router's scheduler.
 * A call fails like the router's if the shard is unreachable, and may be repeated. A call on a
 * session fails with {@link SessionExpiredException} once that has expired.
 */
public final class ExtentCatalogClient {
  /** How often a writer renews its session. Safety rests on fences, not on this interval. */
  public static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(2);

  /**
   * How long a session lasts without a renewal while its gateway's region is cut off. Nothing moves
   * home then, so long uploads may as well survive it.
   */
  public static final Duration PARTITION_TIMEOUT = Duration.ofMinutes(5);

  private record SlotKey(String homeRegion, int slot) {}

  private final ShardRouter router;
  private final ClusterView clusterView;
  private final RandomGenerator random;
  private final Map<SlotKey, Long> openTokens = new HashMap<>();

  public ExtentCatalogClient(ShardRouter router, ClusterView clusterView, RandomGenerator random) {
    this.router = router;
    this.clusterView = clusterView;
    this.random = random;
  }

  /**
   * Returns a new session id, and expires the slot's earlier sessions.
   *
   * @param slot from {@link SessionIds#createSlot}
   */
  public CompletableFuture<Long> openSession(String homeRegion, int slot) {
    // Every attempt until the first answer has one token, so that a delayed attempt cannot expire
    // the session that a later one opened.
    var key = new SlotKey(homeRegion, slot);
    long token = openTokens.computeIfAbsent(key, _ -> random.nextLong());
    var open = OpenSession.newBuilder().setSlot(slot).setOpenToken(token);
    var request = CatalogRequest.newBuilder().setOpenSession(open);
    return callSessionShard(homeRegion, SessionIds.create(slot, 0), request)
        .thenApply(
            response -> {
              openTokens.remove(key, token);
              return response.getSessionId();
            });
  }

  /** Extends the session's lease, without a log entry. */
  public CompletableFuture<Void> renewSession(String homeRegion, long sessionId) {
    var request = CatalogRequest.newBuilder().setRenewSessionId(sessionId);
    return callSessionShard(homeRegion, sessionId, request).thenApply(_ -> null);
  }

  /** Expires the session at once. Recovery seals and settles the extents that it leaves. */
  public CompletableFuture<Void> closeSession(String homeRegion, long sessionId) {
    var request = CatalogRequest.newBuilder().setCloseSessionId(sessionId);
    return callSessionShard(homeRegion, sessionId, request).thenApply(_ -> null);
  }

  /**
   * Records open extents before anything is written to them, and returns them.
   *
   * @param sequence positive, and greater than that of the session's previous registration. Repeat
   *     a call until it is answered, or its extents stay open until the session ends.
   */
  public CompletableFuture<List<ExtentLocation>> registerExtents(
      String homeRegion, long sessionId, long sequence, List<ExtentSpec> extents) {
    var register =
        RegisterExtents.newBuilder()
            .setSessionId(sessionId)
            .addAllExtents(extents)
            .setSequence(sequence);
    return callSessionShard(
            homeRegion, sessionId, CatalogRequest.newBuilder().setRegisterExtents(register))
        .thenApply(CatalogResponse::getLocationsList);
  }

  /** Seals, releases and settles in one step. */
  public CompletableFuture<Void> updateExtents(String homeRegion, UpdateExtents update) {
    var request = CatalogRequest.newBuilder().setUpdateExtents(update);
    return callSessionShard(homeRegion, update.getSessionId(), request).thenApply(_ -> null);
  }

  /**
   * Lets the catalog start to copy these extents home. It may be lost. Returns the ids of those
   * whose seal a request awaits.
   */
  public CompletableFuture<List<Long>> reportOpenExtents(List<OpenExtentReport> reports) {
    return callPerShard(
            reports,
            OpenExtentReport::getExtentId,
            group ->
                CatalogRequest.newBuilder()
                    .setReportOpenExtents(ReportOpenExtents.newBuilder().addAllExtents(group)))
        .thenApply(
            responses ->
                responses.stream()
                    .flatMap(each -> each.getAwaitedExtentIdsList().stream())
                    .toList());
  }

  /** Releases ranges that no row refers to any longer. They stay readable for a grace period. */
  public CompletableFuture<Void> releaseRanges(List<Fragment> fragments) {
    return callPerShard(
            fragments,
            Fragment::getExtentId,
            group -> CatalogRequest.newBuilder().setReleaseRanges(toFragmentList(group)))
        .thenApply(_ -> null);
  }

  /**
   * Restarts the grace period of whatever is released of {@code fragments}. Needs feature version
   * 4.
   */
  public CompletableFuture<Void> retainRanges(List<Fragment> fragments) {
    return callPerShard(
            fragments,
            Fragment::getExtentId,
            group -> CatalogRequest.newBuilder().setRetainRanges(toFragmentList(group)))
        .thenApply(_ -> null);
  }

  /** Returns current locations, in any order and without the extents that no longer exist. */
  public CompletableFuture<List<ExtentLocation>> locateExtents(Collection<Long> extentIds) {
    return callLocate(extentIds)
        .thenApply(
            responses ->
                responses.stream().flatMap(each -> each.getLocationsList().stream()).toList());
  }

  /** Like {@link #locateExtents}, but see {@link ShardRouter#locateForRead}. */
  public CompletableFuture<List<ExtentLocation>> locateForRead(Collection<Long> extentIds) {
    return locatePerShard(extentIds, router::locateForRead);
  }

  /** Like {@link #locateForRead}, but omits the extents of a shard that fails. Never fails. */
  public CompletableFuture<List<ExtentLocation>> locateReachable(Collection<Long> extentIds) {
    return locatePerShard(
        extentIds,
        (shardId, ids) -> router.locateForRead(shardId, ids).exceptionally(_ -> List.of()));
  }

  /** Returns false without a location, and if only removed nodes had the fragment's bytes. */
  public boolean mayHoldBytes(@Nullable ExtentLocation location, Fragment fragment) {
    if (location == null) {
      return false;
    }
    ClusterSnapshot snapshot = clusterView.getSnapshot();
    long endOffset = Placements.getFragmentEnd(fragment);
    return Stream.of(location, Placements.preferHomePrefix(location, endOffset))
        .map(ExtentLocation::getPlacement)
        .filter(
            placement ->
                placement.getPacking().getRangesCount() == 0
                    || endOffset
                        <= Placements.getEndOffset(
                            placement.getPacking().getRangesList().getLast()))
        .anyMatch(
            placement ->
                ExtentRows.countSpareReplicas(
                        placement, replica -> !snapshot.isRemoved(replica.getNodeId()))
                    >= 0);
  }

  /** Returns what is lost of {@code extentIds}: everything of an extent without a row. */
  public CompletableFuture<ExtentTails> findLostBytes(Collection<Long> extentIds) {
    return callLocate(extentIds).thenApply(ExtentCatalogClient::collectLostBytes);
  }

  /**
   * Asks the storage nodes whether every fragment would survive the loss of two more nodes. Those
   * that would not are repaired at once, so the caller may ask again shortly.
   *
   * @param inspectedReplicas replicas that were just found, and need no second inspection
   * @param requiresHome whether the fragments must also be in their home region
   */
  public CompletableFuture<Redundancy> checkRedundancy(
      List<Fragment> fragments, List<ReplicaInfo> inspectedReplicas, boolean requiresHome) {
    return callPerShard(
            fragments,
            Fragment::getExtentId,
            group ->
                CatalogRequest.newBuilder()
                    .setCheckRedundancy(
                        CheckRedundancy.newBuilder()
                            .addAllFragments(group)
                            .addAllInspectedReplicas(inspectedReplicas)
                            .setRequiresHome(requiresHome)))
        .thenApply(
            responses ->
                new Redundancy(
                    responses.stream().allMatch(each -> each.getStatus() == Status.STATUS_OK),
                    responses.stream().anyMatch(CatalogResponse::getIsRepairing)
                        && responses.stream()
                            .allMatch(
                                each ->
                                    each.getStatus() == Status.STATUS_OK || each.getIsRepairing()),
                    collectLostBytes(responses)));
  }

  /** Returns the fragments whose extent does not exist, or that overlap a released range. */
  public CompletableFuture<Set<Fragment>> findDeadFragments(List<Fragment> fragments) {
    return callPerShard(
            fragments,
            Fragment::getExtentId,
            group -> CatalogRequest.newBuilder().setFindDeadFragments(toFragmentList(group)))
        .thenApply(
            responses ->
                responses.stream()
                    .flatMap(each -> each.getDeadFragmentsList().stream())
                    .collect(toSet()));
  }

  /** Reports replicas that are missing, short or corrupt, so that they are replaced. */
  public CompletableFuture<Void> reportDamage(List<ReplicaKey> keys) {
    return callPerShard(
            keys,
            ReplicaKey::getExtentId,
            group ->
                CatalogRequest.newBuilder()
                    .setReportDamage(ReplicaKeyList.newBuilder().addAllKeys(group)))
        .thenApply(_ -> null);
  }

  /** Reports that replicas of {@code extentIds} hold bytes past the sealed length. */
  public CompletableFuture<Void> reportTails(List<Long> extentIds) {
    return callPerShard(
            extentIds,
            Long::longValue,
            group ->
                CatalogRequest.newBuilder()
                    .setReportTails(ExtentIdList.newBuilder().addAllExtentIds(group)))
        .thenApply(_ -> null);
  }

  private static CompletableFuture<List<ExtentLocation>> locatePerShard(
      Collection<Long> extentIds,
      BiFunction<Integer, List<Long>, CompletableFuture<List<ExtentLocation>>> locate) {
    return Futures.collectAll(
            ExtentIds.groupByShard(extentIds).entrySet().stream()
                .map(group -> locate.apply(group.getKey(), group.getValue()))
                .toList())
        .thenApply(groups -> groups.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<List<CatalogResponse>> callLocate(Collection<Long> extentIds) {
    return callPerShard(
        extentIds.stream().distinct().toList(),
        Long::longValue,
        group ->
            CatalogRequest.newBuilder()
                .setLocateExtents(ExtentIdList.newBuilder().addAllExtentIds(group)));
  }

  private static ExtentTails collectLostBytes(List<CatalogResponse> responses) {
    Map<Long, Long> offsets = new HashMap<>();
    responses.forEach(response -> offsets.putAll(response.getLostOffsetsMap()));
    return new ExtentTails(offsets);
  }

  private static FragmentList toFragmentList(List<Fragment> fragments) {
    return FragmentList.newBuilder().addAllFragments(fragments).build();
  }

  private CompletableFuture<CatalogResponse> callSessionShard(
      String homeRegion, long sessionId, CatalogRequest.Builder request) {
    ClusterSnapshot snapshot = clusterView.getSnapshot();
    if (snapshot.isRegionLost(homeRegion)) {
      return CompletableFuture.failedFuture(new SessionExpiredException(sessionId));
    }
    int shardId = SessionIds.getShardId(snapshot, homeRegion, SessionIds.getSlot(sessionId));
    return router
        .callCatalog(shardId, request.build())
        .thenApply(
            response -> {
              if (response.getStatus() == Status.STATUS_SESSION_EXPIRED) {
                throw new SessionExpiredException(sessionId);
              }
              if (response.getStatus() != Status.STATUS_OK) {
                throw new IllegalArgumentException("The catalog rejected request=" + request);
              }
              return response;
            });
  }

  private <T> CompletableFuture<List<CatalogResponse>> callPerShard(
      List<T> items,
      ToLongFunction<T> getExtentId,
      Function<List<T>, CatalogRequest.Builder> createRequest) {
    var itemsByShardId =
        items.stream()
            .collect(
                groupingBy(
                    item -> ExtentIds.getShardId(getExtentId.applyAsLong(item)),
                    TreeMap::new,
                    toList()));
    return Futures.collectAll(
        itemsByShardId.entrySet().stream()
            .map(
                group ->
                    router.callCatalog(
                        group.getKey(), createRequest.apply(group.getValue()).build()))
            .toList());
  }
}
