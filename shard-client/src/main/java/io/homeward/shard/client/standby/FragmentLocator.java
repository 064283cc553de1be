package io.homeward.shard.client.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.ExtentTails;
import io.homeward.shard.client.ShardRouter;
import io.homeward.shard.client.routing.PendingExtentSearch;
import io.homeward.shard.client.standby.FragmentCopies.Availability;
import io.homeward.storage.Placements;
import io.homeward.storage.ReplicaInspection;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Determines where fragments can be read, whether their shard answers, is silent or is lost. A
 * replica counts only if its node confirms it. An instance serves one operation, on the scheduler
 * of {@code rpc}, and waits only once for a silent shard.
 */
public final class FragmentLocator {
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(2);

  /** Who has named the locations. */
  private enum Source {
    CATALOG,
    SILENT_SHARD,
    STORAGE_NODES
  }

  /**
   * What is known of one shard's extents before the inspection.
   *
   * @param deadFragments those whose range the shard has released
   * @param lostBytes what the shard knows to be lost or unreadable
   * @param otherNodeIds may hold replicas that {@code locations} omits
   */
  private record Lookup(
      Source source,
      List<ExtentLocation> locations,
      Set<Fragment> deadFragments,
      ExtentTails lostBytes,
      Set<Integer> otherNodeIds) {
    Lookup(Source source, List<ExtentLocation> locations, Set<Integer> otherNodeIds) {
      this(source, locations, Set.of(), ExtentTails.NONE, otherNodeIds);
    }
  }

  private final RpcClient rpc;
  private final ShardRouter router;
  private final ClusterSnapshot snapshot;
  private final ClusterHealth health;
  private final Set<Integer> silentShardIds = new HashSet<>();

  public FragmentLocator(
      RpcClient rpc, ShardRouter router, ClusterSnapshot snapshot, ClusterHealth health) {
    this.rpc = rpc;
    this.router = router;
    this.snapshot = snapshot;
    this.health = health;
  }

  /** Never fails. The result has every one of {@code fragments}. */
  public CompletableFuture<Map<Fragment, FragmentCopies>> locateFragments(
      Collection<Fragment> fragments) {
    Map<Fragment, FragmentCopies> copiesByFragment = new HashMap<>();
    Map<Integer, List<Fragment>> fragmentsByShardId =
        fragments.stream()
            .distinct()
            .collect(
                Collectors.groupingBy(
                    fragment -> ExtentIds.getShardId(fragment.getExtentId()),
                    TreeMap::new,
                    Collectors.toList()));
    return Futures.collectAll(
            fragmentsByShardId.entrySet().stream()
                .map(group -> locateInShard(group.getKey(), group.getValue(), copiesByFragment))
                .toList())
        .thenApply(_ -> copiesByFragment);
  }

  /** A shard that has lost commits lacks extents whose replicas still exist. */
  private CompletableFuture<Void> locateInShard(
      int shardId, List<Fragment> fragments, Map<Fragment, FragmentCopies> copiesByFragment) {
    return lookUpExtents(shardId, fragments)
        .thenCompose(
            lookup -> {
              Set<Long> knownIds =
                  Set.copyOf(Lists.transform(lookup.locations(), ExtentLocation::getExtentId));
              List<Fragment> unknown =
                  fragments.stream()
                      .filter(each -> !knownIds.contains(each.getExtentId()))
                      .toList();
              CompletableFuture<Void> inspected =
                  inspectCopies(lookup, fragments, copiesByFragment);
              return lookup.source() != Source.CATALOG || unknown.isEmpty()
                  ? inspected
                  : inspected
                      .thenCompose(_ -> askStorageNodes(listExtentIds(unknown)))
                      .thenCompose(found -> inspectCopies(found, unknown, copiesByFragment));
            });
  }

  private static List<Long> listExtentIds(List<Fragment> fragments) {
    return fragments.stream().map(Fragment::getExtentId).distinct().toList();
  }

  private CompletableFuture<Lookup> askStorageNodes(List<Long> extentIds) {
    return new PendingExtentSearch(rpc, snapshot, health)
        .locateExtents(extentIds)
        .thenApply(
            found -> new Lookup(Source.STORAGE_NODES, found.locations(), found.silentNodeIds()));
  }

  private CompletableFuture<Lookup> lookUpExtents(int shardId, List<Fragment> fragments) {
    List<Long> extentIds = listExtentIds(fragments);
    if (snapshot.isShardLost(shardId)) {
      return askStorageNodes(extentIds);
    }
    boolean mayAnswer =
        !silentShardIds.contains(shardId)
            && snapshot
                .findShard(shardId)
                .filter(shard -> health.isRegionReachable(shard.getHomeRegion()))
                .isPresent();
    return mayAnswer
        ? askCatalog(shardId, extentIds, fragments)
            .exceptionallyCompose(_ -> searchWithoutCatalog(shardId, extentIds))
        : searchWithoutCatalog(shardId, extentIds);
  }

  private CompletableFuture<Lookup> askCatalog(
      int shardId, List<Long> extentIds, List<Fragment> fragments) {
    var locate = CatalogRequest.newBuilder();
    locate.getLocateExtentsBuilder().addAllExtentIds(extentIds);
    var findDead = CatalogRequest.newBuilder();
    findDead.getFindDeadFragmentsBuilder().addAllFragments(fragments);
    return router
        .callCatalog(shardId, locate.build())
        .thenCombine(
            snapshot.featureVersion() < FeatureVersion.V5
                ? completedFuture(CatalogResponse.getDefaultInstance())
                : router.callCatalog(shardId, findDead.build()),
            (located, dead) ->
                new Lookup(
                    Source.CATALOG,
                    located.getLocationsList(),
                    Set.copyOf(dead.getDeadFragmentsList()),
                    new ExtentTails(located.getLostOffsetsMap()),
                    Set.of()));
  }

  /** A silent shard may have moved an extent to any node. */
  private CompletableFuture<Lookup> searchWithoutCatalog(int shardId, List<Long> extentIds) {
    silentShardIds.add(shardId);
    Set<Integer> nodeIds =
        snapshot.getNodes().stream().map(Node::getId).collect(Collectors.toSet());
    return router
        .locateForRead(shardId, extentIds)
        .exceptionally(_ -> List.of())
        .thenApply(locations -> new Lookup(Source.SILENT_SHARD, locations, nodeIds));
  }

  private CompletableFuture<Void> inspectCopies(
      Lookup lookup, List<Fragment> fragments, Map<Fragment, FragmentCopies> copiesByFragment) {
    var inspection = new ReplicaInspection();
    for (ExtentLocation extent : lookup.locations()) {
      Stream.of(extent, extent.getHomePrefix())
          .flatMap(each -> each.getPlacement().getReplicasList().stream())
          .filter(replica -> mayAnswer(replica.getNodeId()))
          .forEach(replica -> inspection.addReplica(extent.getExtentId(), replica));
    }
    Map<Long, ExtentLocation> extentsById =
        Maps.uniqueIndex(lookup.locations(), ExtentLocation::getExtentId);
    return inspection
        .run(rpc, INSPECTION_TIMEOUT)
        .thenRun(
            () -> {
              for (Fragment fragment : fragments) {
                Optional<ExtentLocation> location =
                    Optional.ofNullable(extentsById.get(fragment.getExtentId()))
                        .filter(extent -> Placements.belongsTo(fragment, extent))
                        .filter(_ -> !lookup.deadFragments().contains(fragment));
                copiesByFragment.put(
                    fragment,
                    location
                        .map(extent -> assessCopies(fragment, extent, lookup, inspection))
                        .orElseGet(() -> assessAbsence(fragment, lookup)));
              }
            });
  }

  private static FragmentCopies assessAbsence(Fragment fragment, Lookup lookup) {
    return lookup.otherNodeIds().isEmpty()
        ? FragmentCopies.createLost(fragment)
        : new FragmentCopies(
            fragment,
            Availability.UNREADABLE,
            Optional.empty(),
            List.of(),
            lookup.otherNodeIds(),
            lookup.source() == Source.STORAGE_NODES);
  }

  private FragmentCopies assessCopies(
      Fragment fragment, ExtentLocation extent, Lookup lookup, ReplicaInspection inspection) {
    long endOffset = Placements.getFragmentEnd(fragment);
    List<ExtentLocation> sources =
        Stream.of(extent, Placements.preferHomePrefix(extent, endOffset)).distinct().toList();
    List<Placement> confirmed =
        sources.stream()
            .map(
                source ->
                    filterReplicas(source, each -> inspection.isComplete(source, each, endOffset)))
            .toList();
    List<Placement> remaining =
        sources.stream()
            .map(source -> filterReplicas(source, each -> !snapshot.isRemoved(each.getNodeId())))
            .toList();
    Set<Integer> holderIds =
        remaining.stream()
            .flatMap(placement -> placement.getReplicasList().stream())
            .map(Replica::getNodeId)
            .collect(Collectors.toSet());
    Availability availability;
    if (coversBytes(confirmed)) {
      availability =
          lookup.lostBytes().overlaps(fragment) ? Availability.UNREADABLE : Availability.READABLE;
    } else {
      holderIds = Sets.union(holderIds, lookup.otherNodeIds());
      availability =
          coversBytes(remaining) || !lookup.otherNodeIds().isEmpty()
              ? Availability.UNREADABLE
              : Availability.LOST;
    }
    return new FragmentCopies(
        fragment,
        availability,
        Optional.of(extent),
        confirmed,
        holderIds,
        lookup.source() == Source.STORAGE_NODES);
  }

  private static Placement filterReplicas(ExtentLocation source, Predicate<Replica> filter) {
    return Placement.newBuilder()
        .setLayout(source.getPlacement().getLayout())
        .addAllReplicas(source.getPlacement().getReplicasList().stream().filter(filter).toList())
        .build();
  }

  private static boolean coversBytes(List<Placement> placements) {
    return placements.stream()
        .anyMatch(placement -> ExtentRows.countSpareReplicas(placement, _ -> true) >= 0);
  }

  private boolean mayAnswer(int nodeId) {
    return !snapshot.isRemoved(nodeId)
        && !health.isDown(nodeId)
        && snapshot
            .findNode(nodeId)
            .filter(node -> health.isRegionReachable(node.getRegion()))
            .isPresent();
  }
}
