package io.homeward.shard.leader.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.Terms;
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
import java.util.HashSet;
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
 * when an extent of the home becomes lost or unreadable, and for each new attachment while the home
 * has such extents or may have lost commits.
 */
public final class StandbyRepair implements Cancellable {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyRepair.class);
  private static final Duration PAGE_INTERVAL = Duration.ofMillis(50);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(500);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  /** For the versions whose bytes the primary lacked too. */
  private static final Duration RESCAN_INTERVAL = Duration.ofMinutes(10);

  private static final int MAX_EXTENT_COUNT = 256;

  private final String homeRegion;
  private final IndexRouter router;
  private final ExtentCatalogClient catalog;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final MapDrivenTask task;
  private final Cancellable redirection;

  /** As of the last check of the home's lost extents. */
  private Map<Long, Long> attachmentsByStandbyId = Map.of();

  private Set<Long> lostExtentIds = Set.of();
  private long nextCheckNanos;

  /** The standbys for whose sake the running scan has started. */
  private Set<Long> unscannedIds = Set.of();

  /** The standbys of which the running scan has failed to repair a page. They get another. */
  private final Set<Long> failedIds = new HashSet<>();

  /** Null between two scans. */
  private @Nullable ByteString cursor;

  private @Nullable Long rescanNanos;

  private StandbyRepair(
      String homeRegion, ShardLoop loop, ReplicatedGroup<Command, CommandResult> group) {
    this.homeRegion = homeRegion;
    this.group = group;
    router = loop.router();
    catalog = loop.createCatalogClient();
    task = new MapDrivenTask(router, PAGE_INTERVAL, this::runStep);
    redirection = SourceRedirection.start(homeRegion, loop, group);
  }

  public static StandbyRepair start(
      String homeRegion, ShardLoop loop, ReplicatedGroup<Command, CommandResult> group) {
    return new StandbyRepair(homeRegion, loop, group);
  }

  /** Returns whether the standby may have lost bytes that it does not await yet. */
  public boolean isRepairing(long standbyId) {
    return attachmentsByStandbyId.containsKey(standbyId)
        ? unscannedIds.contains(standbyId) || failedIds.contains(standbyId)
        : !lostExtentIds.isEmpty() || hasForcedResume();
  }

  @Override
  public void cancel() {
    task.cancel();
    redirection.cancel();
  }

  /** Returns whether this home has a standby that follows a primary. */
  private CompletableFuture<Boolean> runStep(ClusterSnapshot snapshot) {
    List<Bucket> primaries =
        Standbys.listPrimaries(snapshot, homeRegion).stream()
            .filter(primary -> !primary.getSettings().getStandby().hasAbandonment())
            .toList();
    if (primaries.isEmpty()) {
      attachmentsByStandbyId = Map.of();
      continueScan(ByteString.EMPTY);
      return completedFuture(false);
    }
    if (cursor != null) {
      return repairPage(primaries, cursor).thenApply(_ -> true);
    }
    Map<Long, Long> attachments =
        primaries.stream()
            .map(Bucket::getSettings)
            .collect(
                Collectors.toMap(
                    settings -> settings.getStandby().getId(), Standbys::getAttachment));
    boolean isCheckDue =
        !attachments.equals(attachmentsByStandbyId)
            || router.getScheduler().getNanoTime() - nextCheckNanos >= 0;
    return (isCheckDue
            ? startScanIfDue(snapshot, attachments)
            : Futures.sleep(router.getScheduler(), IDLE_INTERVAL))
        .thenApply(_ -> true);
  }

  private CompletableFuture<Void> startScanIfDue(
      ClusterSnapshot snapshot, Map<Long, Long> attachments) {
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
              long nowNanos = router.getScheduler().getNanoTime();
              unscannedIds =
                  lostExtentIds.containsAll(extentIds)
                      ? attachments.entrySet().stream()
                          .filter(
                              entry ->
                                  unscannedIds.contains(entry.getKey())
                                      || needsScan(entry.getKey(), entry.getValue(), extentIds))
                          .map(Map.Entry::getKey)
                          .collect(Collectors.toSet())
                      : attachments.keySet();
              if (!unscannedIds.isEmpty() || (rescanNanos != null && nowNanos - rescanNanos >= 0)) {
                cursor = ByteString.EMPTY;
                rescanNanos = null;
              }
              if (pages.stream().anyMatch(CatalogResponse::getHasMore)) {
                scheduleRescan();
              }
              lostExtentIds = extentIds;
              attachmentsByStandbyId = attachments;
              nextCheckNanos = nowNanos + CHECK_INTERVAL.toNanos();
            });
  }

  /** A new standby may be a former primary, and a repeated backfill follows lost commits. */
  private boolean needsScan(long standbyId, long attachment, Set<Long> extentIds) {
    Long previous = attachmentsByStandbyId.get(standbyId);
    return previous == null ? !extentIds.isEmpty() || hasForcedResume() : previous != attachment;
  }

  private boolean hasForcedResume() {
    return Terms.getForcedResumeCount(group.getLeadership().term()) > 0;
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
                        primaries.stream().map(primary -> repairOrPostpone(primary, page)).toList())
                    .thenRun(() -> continueScan(page.nextCursor())));
  }

  private void continueScan(ByteString nextCursor) {
    cursor = nextCursor.isEmpty() ? null : nextCursor;
    if (cursor == null) {
      unscannedIds = Set.copyOf(failedIds);
      failedIds.clear();
    }
  }

  /** A primary that does not answer delays no other bucket's standby. */
  private CompletableFuture<Void> repairOrPostpone(Bucket primary, ObjectFragments page) {
    long standbyId = primary.getSettings().getStandby().getId();
    return failedIds.contains(standbyId)
        ? completedFuture(null)
        : repairVersions(primary, page)
            .exceptionally(
                failure -> {
                  LOG.warn(
                      "The repair of the standby of bucket={} will be repeated: {}",
                      primary.getName(),
                      Futures.unwrap(failure).toString());
                  failedIds.add(standbyId);
                  return null;
                });
  }

  private CompletableFuture<Void> repairVersions(Bucket primary, ObjectFragments page) {
    Bucket standby = Standbys.getStandby(primary);
    List<StoredVersion> versions =
        page.versions().stream()
            .filter(version -> version.key().getBucketId() == standby.getId())
            .toList();
    return VersionTransfer.findDamagedFragments(
            catalog, versions.stream().flatMap(version -> version.fragments().stream()).toList())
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
}
