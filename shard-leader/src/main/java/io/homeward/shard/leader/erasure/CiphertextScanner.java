package io.homeward.shard.leader.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.common.Futures;
import io.homeward.common.UnexpectedFailures;
import io.homeward.consensus.ReadSize;
import io.homeward.protocol.erasure.EraseIndexFilesRequest;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.IndexMethods;
import io.homeward.shard.leader.catalog.CatalogLog;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.catalog.NodeStates;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Schedules the compaction of released ciphertext by the erase deadline, as for plaintext, while
 * deleting its secret is not enough: a running node keeps another copy of the index, or the home
 * needs the space.
 */
public final class CiphertextScanner {
  /** A compaction is due after half of the deadline, so a pass finds it in time. */
  private static final int PASSES_PER_DEADLINE = 8;

  /** Leaders may change more often than passes are due. */
  private static final Duration MAX_FIRST_DELAY = Duration.ofMinutes(1);

  private static final double MIN_FILL_RATIO = 0.8;
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(10));

  private final LeaderEnvironment environment;
  private final CatalogLog log;
  private final String homeRegion;
  private long lastPassNanos;
  private boolean hasFinishedPass;
  private boolean isBusy;

  public CiphertextScanner(LeaderEnvironment environment, CatalogLog log, String homeRegion) {
    this.environment = environment;
    this.log = log;
    this.homeRegion = homeRegion;
    lastPassNanos = environment.getNanoTime();
  }

  public void tick() {
    Duration interval = environment.settings().eraseDeadline().dividedBy(PASSES_PER_DEADLINE);
    Duration delay = hasFinishedPass ? interval : Comparators.min(interval, MAX_FIRST_DELAY);
    if (isBusy || environment.getNanoTime() - lastPassNanos < delay.toNanos()) {
      return;
    }
    isBusy = true;
    lastPassNanos = environment.getNanoTime();
    (isSpaceShort() ? completedFuture(true) : hasIndexCopy(interval))
        .thenAccept(
            isNeeded -> {
              if (isNeeded) {
                scanPage(0);
              } else {
                endPass(/* isFinished= */ true);
              }
            });
  }

  private boolean isSpaceShort() {
    List<DiskUsage> disks =
        new NodeStates(environment.view(), environment.health())
            .listWorkingNodes(homeRegion).stream()
                .map(node -> environment.health().getHealth(node.getId()).disk())
                .filter(disk -> !disk.isStorageFailed())
                .toList();
    long capacityBytes = disks.stream().mapToLong(DiskUsage::capacityBytes).sum();
    long freeBytes = disks.stream().mapToLong(DiskUsage::freeBytes).sum();
    return freeBytes < (1 - MIN_FILL_RATIO) * capacityBytes;
  }

  /** A younger copy may be the quarantine of a rebuild, which soon ends by itself. */
  private CompletableFuture<Boolean> hasIndexCopy(Duration minAge) {
    var request =
        EraseIndexFilesRequest.newBuilder().setMinCopyAgeMillis(minAge.toMillis()).build();
    return Futures.collectAll(
            environment.view().getSnapshot().getIndexNodes().stream()
                .filter(node -> node.getRegion().equals(homeRegion))
                .map(
                    node ->
                        environment
                            .rpc()
                            .call(node.getId(), IndexMethods.ERASE_FILES, request, OPTIONS)
                            .handle(
                                (response, failure) ->
                                    failure == null && response.getCopyPathsCount() > 0))
                .toList())
        .thenApply(answers -> answers.contains(true));
  }

  private void scanPage(long startAfterExtentId) {
    log.readInBackground(
            ReadSize.MANY_ROWS,
            catalog ->
                ExtentPage.read(catalog, startAfterExtentId, CiphertextScanner::keepsReleasedBytes))
        .thenCompose(
            page ->
                Futures.collectAll(page.createErasures().stream().map(log::propose).toList())
                    .thenApply(_ -> page.lastExtentId()))
        .whenComplete(
            (lastExtentId, failure) -> {
              UnexpectedFailures.report(failure);
              if (failure != null || lastExtentId == 0 || log.isClosed()) {
                endPass(failure == null);
              } else {
                environment.getScheduler().execute(() -> scanPage(lastExtentId));
              }
            });
  }

  private static boolean keepsReleasedBytes(ExtentRow row) {
    return row.getIsEncrypted()
        && ExtentRows.hasLiveBytes(row)
        && row.getLastDropAfterMillis() > 0
        && row.getCompactAtMillis() == 0;
  }

  private void endPass(boolean isFinished) {
    isBusy = false;
    hasFinishedPass = isFinished;
  }
}
