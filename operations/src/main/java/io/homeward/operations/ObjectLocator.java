package io.homeward.operations;

import com.google.common.collect.Sets;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.common.Futures;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.VersionNames;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMessages.ObjectName;
import io.homeward.operations.api.ObjectLocation;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.ListExtents;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.object.VersionId;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Layout;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.ExtentTails;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.standby.FragmentCopies;
import io.homeward.shard.client.standby.FragmentCopies.Availability;
import io.homeward.shard.client.standby.FragmentLocator;
import io.homeward.storage.Placements;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the extents and nodes that hold an object's bytes now. Its calls block. */
final class ObjectLocator {
  private static final Set<IndexStatus> MISSING_STATUSES =
      Set.of(IndexStatus.INDEX_STATUS_NO_SUCH_KEY, IndexStatus.INDEX_STATUS_NO_SUCH_VERSION);

  private final OperationsContext context;
  private final ExtentCatalogClient catalog;

  ObjectLocator(OperationsContext context, RandomGenerator random) {
    this.context = context;
    catalog = new ExtentCatalogClient(context.router(), context.cluster().getView(), random);
  }

  ObjectLocation locateObject(ObjectName name) {
    return BucketQueries.runQuery(
        context, name.bucket(), (snapshot, bucket) -> locateInBucket(name, snapshot, bucket));
  }

  private ObjectLocation locateInBucket(ObjectName name, ClusterSnapshot snapshot, Bucket bucket) {
    var bucketRef = new BucketRef(bucket.getId(), bucket.getHomeRegion(), snapshot.getVersion());
    var request =
        LookupRequest.newBuilder()
            .setKey(name.key())
            .setIncludeFragments(true)
            .setReturnsDeleteMarker(true);
    if (!name.versionId().equals(VersionNames.CURRENT)) {
      request.setVersionId(parseVersionId(name, bucket));
    }
    LookupResult page = lookUpObject(name, bucketRef, request.build());
    if (page.getInfo().getIsDeleteMarker()) {
      throw new AdminException(AdminException.NOT_FOUND, describeDeleteMarker(name));
    }
    long size = page.getInfo().getSize();
    request.setRequiredVersion(page.getInfo().getVersion());
    Map<Long, List<Fragment>> fragmentsByExtentId = new LinkedHashMap<>();
    long offset = 0;
    while (true) {
      for (Fragment fragment : page.getFragmentsList()) {
        fragmentsByExtentId
            .computeIfAbsent(fragment.getExtentId(), _ -> new ArrayList<>())
            .add(fragment);
        offset += fragment.getLength();
      }
      if (offset >= size || page.getFragmentsCount() == 0) {
        break;
      }
      request.setRange(Placements.createRange(offset, size - offset));
      page = lookUpObject(name, bucketRef, request.build());
    }
    List<ObjectLocation.Extent> extents = describeExtents(snapshot, bucket, fragmentsByExtentId);
    String state = getState(extents, bucket.getHomeRegion());
    if (state.equals(ObjectLocation.LOST)) {
      // The extents of a replaced version lose their rows too. This fails if it was replaced.
      lookUpObject(name, bucketRef, request.setIncludeFragments(false).build());
    }
    return new ObjectLocation(state, size, bucket.getHomeRegion(), extents);
  }

  private static String describeDeleteMarker(ObjectName name) {
    return name.versionId().equals(VersionNames.CURRENT)
        ? "The newest version of key=%s in bucket=%s is a delete marker. Earlier versions may still be stored; `homeward locate --version-id` finds each."
            .formatted(name.key(), name.bucket())
        : "versionId=%s of key=%s in bucket=%s is a delete marker, which has no bytes"
            .formatted(name.versionId(), name.key(), name.bucket());
  }

  private static VersionId parseVersionId(ObjectName name, Bucket bucket) {
    try {
      return VersionNames.parseName(bucket.getId(), name.key(), name.versionId());
    } catch (ObjectStoreException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static String getState(List<ObjectLocation.Extent> extents, String homeRegion) {
    if (extents.stream().anyMatch(ObjectLocation.Extent::isLost)) {
      return ObjectLocation.LOST;
    }
    if (extents.stream().anyMatch(extent -> extent.isUnreadable())) {
      return ObjectLocation.UNREADABLE;
    }
    return extents.stream().allMatch(extent -> extent.region().equals(homeRegion))
        ? ObjectLocation.HOME
        : ObjectLocation.PENDING;
  }

  private LookupResult lookUpObject(ObjectName name, BucketRef bucket, LookupRequest request) {
    try {
      var result = context.startCall(() -> context.index().lookUpObject(bucket, request)).join();
      result.payload().release();
      return result.message();
    } catch (CompletionException e) {
      if (Futures.unwrap(e) instanceof IndexException failure
          && MISSING_STATUSES.contains(failure.getStatus())) {
        String version = name.versionId().isEmpty() ? "" : " with versionId=" + name.versionId();
        throw new AdminException(
            AdminException.NOT_FOUND,
            "key=%s%s does not exist in bucket=%s".formatted(name.key(), version, name.bucket()));
      }
      throw e;
    }
  }

  private List<ObjectLocation.Extent> describeExtents(
      ClusterSnapshot snapshot, Bucket bucket, Map<Long, List<Fragment>> fragmentsByExtentId) {
    Set<Long> ownIds =
        Sets.filter(
            fragmentsByExtentId.keySet(),
            extentId ->
                snapshot
                    .findShard(ExtentIds.getShardId(extentId))
                    .filter(shard -> shard.getHomeRegion().equals(bucket.getHomeRegion()))
                    .isPresent());
    Map<Long, ExtentLocation> locations =
        context.startCall(() -> catalog.locateExtents(ownIds)).join().stream()
            .collect(Collectors.toMap(ExtentLocation::getExtentId, location -> location));
    ExtentTails lostBytes = context.startCall(() -> catalog.findLostBytes(ownIds)).join();
    var locator =
        new FragmentLocator(
            context.rpc(), context.router(), snapshot, context.cluster().getHealth());
    List<Fragment> awaitedFragments =
        fragmentsByExtentId.values().stream()
            .flatMap(List::stream)
            .filter(fragment -> !ownIds.contains(fragment.getExtentId()))
            .toList();
    Map<Fragment, FragmentCopies> awaitedCopies =
        context.startCall(() -> locator.locateFragments(awaitedFragments)).join();
    List<ObjectLocation.Extent> extents = new ArrayList<>();
    fragmentsByExtentId.forEach(
        (extentId, fragments) -> {
          if (ownIds.contains(extentId)) {
            ExtentLocation location = locations.get(extentId);
            extents.add(
                describeExtent(
                    fragments, location, assessOwnExtent(fragments, location, lostBytes)));
          } else {
            FragmentCopies worst =
                Collections.max(
                    fragments.stream().map(awaitedCopies::get).toList(),
                    Comparator.comparing(FragmentCopies::availability));
            extents.add(
                describeExtent(fragments, worst.location().orElse(null), worst.availability()));
          }
        });
    return extents;
  }

  private Availability assessOwnExtent(
      List<Fragment> fragments, @Nullable ExtentLocation extent, ExtentTails lostBytes) {
    if (extent != null && fragments.stream().noneMatch(lostBytes::overlaps)) {
      return Availability.READABLE;
    }
    return extent == null || isLossFinal(extent.getExtentId())
        ? Availability.LOST
        : Availability.UNREADABLE;
  }

  private ObjectLocation.Extent describeExtent(
      List<Fragment> fragments, @Nullable ExtentLocation extent, Availability availability) {
    boolean isLost = availability == Availability.LOST;
    boolean isUnreadable = availability == Availability.UNREADABLE;
    String id = "%016x".formatted(fragments.getFirst().getExtentId());
    long bytes = fragments.stream().mapToLong(Fragment::getLength).sum();
    if (extent == null) {
      return new ObjectLocation.Extent(
          id, "", List.of(), List.of(), "", bytes, isLost, isUnreadable);
    }
    ExtentLocation location =
        Placements.preferHomePrefix(
            extent, fragments.stream().mapToLong(Placements::getFragmentEnd).max().orElseThrow());
    List<Integer> nodeIds =
        location.getPlacement().getReplicasList().stream()
            .map(replica -> replica.getNodeId())
            .toList();
    Layout layout = location.getPlacement().getLayout();
    return new ObjectLocation.Extent(
        id,
        location.getRegion(),
        nodeIds.stream().map(context::getNodeName).toList(),
        nodeIds.stream()
            .filter(
                nodeId ->
                    context.cluster().getHealth().getHealth(nodeId).liveness() != Liveness.ALIVE)
            .map(context::getNodeName)
            .toList(),
        Placements.isCoded(layout)
            ? layout.getDataCount() + "+" + layout.getParityCount()
            : "copies",
        bytes,
        isLost,
        isUnreadable);
  }

  private boolean isLossFinal(long extentId) {
    var request =
        CatalogRequest.newBuilder()
            .setListExtents(
                ListExtents.newBuilder().setStartAfterExtentId(extentId - 1).setLimit(1))
            .build();
    return context
        .startCall(() -> context.router().callCatalog(ExtentIds.getShardId(extentId), request))
        .join()
        .getRowsList()
        .stream()
        .filter(row -> ExtentRows.getId(row) == extentId)
        .allMatch(row -> ExtentRows.findLostOffset(row).isPresent() && !ExtentRows.mayRecover(row));
  }
}
