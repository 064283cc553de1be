package io.homeward.operations;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.AwaitedPage;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.index.FoundKey;
import io.homeward.protocol.index.FoundKeys;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.StandbyQuery;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentTails;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Scans one shard of a promoted bucket for the versions whose bytes it awaits, and that no region
 * has. The cursor is the number of the last awaited row. Its calls block.
 */
record AwaitedKeyScan(OperationsContext context, Bucket bucket, int shardId) {
  private static final int PAGE_ROW_COUNT = 1000;

  static List<AwaitedKeyScan> listScans(OperationsContext context) {
    ClusterSnapshot snapshot = context.getSnapshot();
    return snapshot.getBuckets().stream()
        .filter(Standbys::isPromoted)
        .flatMap(
            bucket ->
                snapshot.getShards(bucket.getHomeRegion()).stream()
                    .map(shard -> new AwaitedKeyScan(context, bucket, shard.getId())))
        .toList();
  }

  /** Returns whether the former primary may still return with the bytes. */
  boolean mayRecover() {
    return Standbys.hasStandby(bucket)
        && !context.getSnapshot().isRegionLost(bucket.getSettings().getStandby().getHomeRegion());
  }

  boolean findsKeys() {
    return readNext(ByteString.EMPTY).getKeysCount() > 0;
  }

  FoundKeys readNext(ByteString cursor) {
    var query = StandbyQuery.newBuilder().setBucketId(bucket.getId());
    query
        .getAwaitedPageBuilder()
        .setAfterNumber(cursor.isEmpty() ? 0 : Longs.fromByteArray(cursor.toByteArray()))
        .setMaxRowCount(PAGE_ROW_COUNT)
        .setDescribesVersions(true);
    AwaitedPage page =
        context
            .startCall(
                () -> context.router().runQuery(shardId, Query.newBuilder().setStandby(query)))
            .join()
            .getStandby()
            .getAwaitedPage();
    Set<Long> locatedIds = Standbys.hasStandby(bucket) ? locateExtents(page) : Set.of();
    ExtentTails lost = findLostBytes(locatedIds);
    var found = FoundKeys.newBuilder();
    page.getRowsList().stream()
        .filter(
            row ->
                !row.getFragmentsList().stream()
                    .allMatch(
                        each -> locatedIds.contains(each.getExtentId()) && !lost.overlaps(each)))
        .map(this::describeKey)
        .distinct()
        .forEach(found::addKeys);
    if (page.getHasMore()) {
      found.setNextCursor(
          ByteString.copyFrom(Longs.toByteArray(page.getRowsList().getLast().getNumber())));
    }
    return found.build();
  }

  private Set<Long> locateExtents(AwaitedPage page) {
    List<Long> extentIds =
        page.getRowsList().stream()
            .flatMap(row -> row.getFragmentsList().stream())
            .map(Fragment::getExtentId)
            .distinct()
            .toList();
    Set<Long> locatedIds = new HashSet<>();
    ExtentIds.groupByShard(extentIds)
        .forEach(
            (catalogShardId, ids) ->
                context
                    .startCall(() -> context.router().locateForRead(catalogShardId, ids))
                    .join()
                    .forEach(location -> locatedIds.add(location.getExtentId())));
    return locatedIds;
  }

  /** Only a former primary that answers knows which of its extents are lost. */
  private ExtentTails findLostBytes(Set<Long> extentIds) {
    String region = bucket.getSettings().getStandby().getHomeRegion();
    return context.getSnapshot().getShards(region).isEmpty()
            || !context.cluster().getHealth().isRegionReachable(region)
        ? ExtentTails.NONE
        : context.startCall(() -> context.createCatalogClient().findLostBytes(extentIds)).join();
  }

  private FoundKey describeKey(AwaitedRow row) {
    var key =
        FoundKey.newBuilder()
            .setBucketId(bucket.getId())
            .setKey(row.getKey())
            .setIsNoncurrent(row.getIsNoncurrent());
    key.getVersionIdBuilder().setNumber(row.getHasVersionId() ? row.getVersion() : 0);
    return key.build();
  }
}
