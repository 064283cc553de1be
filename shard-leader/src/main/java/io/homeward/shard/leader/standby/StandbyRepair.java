package io.homeward.shard.leader.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ListExtents;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.VersionRange;
import io.homeward.protocol.index.VersionRepair;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.client.standby.VersionTransfer;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.leader.bucket.MapDrivenTask;
import io.homeward.shard.state.ObjectFragments;
import io.homeward.shard.state.StoredVersion;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a standby shard copy the bytes again that its home has lost. It scans the shard's versions
 * when an extent of the home becomes lost or unreadable, and after a repeated backfill, which
 * follows lost commits.
 */
public final class StandbyRepair {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyRepair.class);
  private static final Duration PAGE_INTERVAL = Duration.ofMillis(50);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(10);

  /** For the versions whose bytes the primary lacked too. */
  private static final Duration RESCAN_INTERVAL = Duration.ofMinutes(10);

  private static final int MAX_EXTENT_COUNT = 256;

  private final String homeRegion;
  private final IndexRouter router;
  private final ExtentCatalogClient catalog;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final Map<Long, Long> attachmentsByStandbyId = new HashMap<>();
  private Set<Long> lostExtentIds = Set.of();

  /** Null between two scans. */
  private @Nullable ByteString cursor;

  private @Nullable Long rescanNanos;

  private StandbyRepair(
      String homeRegion, ShardLoop loop, ReplicatedGroup<Command, CommandResult> group) {
    this.homeRegion = homeRegion;
    this.group = group;
    router = loop.router();
    catalog = loop.createCatalogClient();
  }

  public static Cancellable start(
      String homeRegion, ShardLoop loop, ReplicatedGroup<Command, CommandResult> group) {
    return new MapDrivenTask(
        loop.router(), PAGE_INTERVAL, new StandbyRepair(homeRegion, loop, group)::runStep);
  }

  /** Returns whether this home has a standby that follows a primary. */
  private CompletableFuture<Boolean> runStep(ClusterSnapshot snapshot) {
    List<Bucket> primaries =
        Standbys.listPrimaries(snapshot, homeRegion).stream()
            .filter(primary -> !primary.getSettings().getStandby().hasAbandonment())
            .toList();
    if (primaries.isEmpty()) {
      return completedFuture(false);
    }
    CompletableFuture<?> step =
        cursor != null
            ? repairPage(primaries, cursor)
            : startScanIfDue(snapshot, primaries)
                .thenCompose(
                    _ ->
                        Futures.sleep(
                            router.getScheduler(), cursor == null ? IDLE_INTERVAL : Duration.ZERO));
    return step.thenApply(_ -> true);
  }

  private CompletableFuture<Void> startScanIfDue(ClusterSnapshot snapshot, List<Bucket> primaries) {
    var request =
        CatalogRequest.newBuilder()
            .setListExtents(
                ListExtents.newBuilder()
                    .setFilter(ListExtents.Filter.FILTER_LOST)
                    .setLimit(MAX_EXTENT_COUNT))
            .build();
    return Futures.collectAll(
            snapshot.getShards(homeRegion).stream()
                .map(shard -> router.callCatalog(shard.getId(), request))
                .toList())
        .thenAccept(
            pages -> {
              Set<Long> extentIds =
                  pages.stream()
                      .flatMap(page -> page.getRowsList().stream())
                      .map(ExtentRows::getId)
                      .collect(Collectors.toSet());
              boolean isAttachedAgain = recordAttachments(primaries);
              if (isAttachedAgain
                  || !lostExtentIds.containsAll(extentIds)
                  || (rescanNanos != null
                      && router.getScheduler().getNanoTime() - rescanNanos >= 0)) {
                cursor = ByteString.EMPTY;
                rescanNanos = null;
              }
              if (pages.stream().anyMatch(CatalogResponse::getHasMore)) {
                scheduleRescan();
              }
              lostExtentIds = extentIds;
            });
  }

  /** Returns whether a standby has another attachment than at the previous call. */
  private boolean recordAttachments(List<Bucket> primaries) {
    boolean hasChanged = false;
    for (Bucket primary : primaries) {
      long attachment = Standbys.getAttachment(primary.getSettings());
      Long previous =
          attachmentsByStandbyId.put(primary.getSettings().getStandby().getId(), attachment);
      hasChanged |= previous != null && previous != attachment;
    }
    return hasChanged;
  }

  private void scheduleRescan() {
    if (rescanNanos == null) {
      rescanNanos = router.getScheduler().getNanoTime() + RESCAN_INTERVAL.toNanos();
    }
  }

  private CompletableFuture<Void> repairPage(List<Bucket> primaries, ByteString startCursor) {
    return group
        .readInBackground(ReadSize.MANY_ROWS, store -> ObjectFragments.readPage(store, startCursor))
        .thenCompose(
            page ->
                Futures.collectAll(
                        primaries.stream().map(primary -> repairVersions(primary, page)).toList())
                    .thenRun(
                        () -> cursor = page.nextCursor().isEmpty() ? null : page.nextCursor()));
  }

  private CompletableFuture<Void> repairVersions(Bucket primary, ObjectFragments page) {
    Bucket standby = Standbys.getStandby(primary);
    List<StoredVersion> versions =
        page.versions().stream()
            .filter(version -> version.key().getBucketId() == standby.getId())
            .toList();
    return findDamagedFragments(
            versions.stream().flatMap(version -> version.fragments().stream()).toList())
        .thenCompose(
            damaged -> {
              List<VersionRange> ranges =
                  versions.stream()
                      .filter(version -> version.fragments().stream().anyMatch(damaged::contains))
                      .map(
                          version ->
                              VersionTransfer.createRange(version.key().getKey(), version.number()))
                      .toList();
              if (!ranges.isEmpty()) {
                LOG.warn(
                    "The standby of bucket={} has lost the bytes of versionCount={}",
                    primary.getName(),
                    ranges.size());
              }
              VersionRepair repair =
                  VersionRepair.newBuilder()
                      .setAttachment(Standbys.getAttachment(primary.getSettings()))
                      .addAllDamagedExtentIds(
                          damaged.stream().map(Fragment::getExtentId).distinct().sorted().toList())
                      .build();
              return new VersionTransfer(
                      router,
                      catalog,
                      primary,
                      standby,
                      updates ->
                          StandbyCommand.newBuilder()
                              .setRepair(repair.toBuilder().addAllUpdates(updates)))
                  .transferVersions(ranges);
            })
        .thenAccept(
            skipped -> {
              if (!skipped.isEmpty()) {
                scheduleRescan();
              }
            });
  }

  private CompletableFuture<Set<Fragment>> findDamagedFragments(List<Fragment> fragments) {
    return catalog
        .findLostBytes(fragments.stream().map(Fragment::getExtentId).toList())
        .thenCombine(
            catalog.findDeadFragments(fragments),
            (lost, dead) ->
                fragments.stream()
                    .filter(each -> lost.overlaps(each) || dead.contains(each))
                    .collect(Collectors.toSet()));
  }
}
