package io.homeward.shard.leader.write;

import com.google.common.collect.Comparators;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.UnexpectedFailures;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.erasure.ErasureResult;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.UploadRow;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.state.ShardQueries;
import io.homeward.shard.state.UploadTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Removes a leader's expired multipart uploads, and those of deleted buckets. It scans them in
 * rotation, a page at a time, and migrates the completions from before feature version 5.
 */
public final class UploadExpiry implements Cancellable {
  private static final Duration MAX_ROTATION_INTERVAL = Duration.ofSeconds(30);
  private static final Duration PAGE_INTERVAL = Duration.ofMillis(250);
  private static final Duration SETTINGS_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int PAGE_SIZE = 256;

  /** Only gateways that have yet to hear of feature version 5 add to what these scans find. */
  private static final int RESULT_SCAN_COUNT = 3;

  private final IndexRouter router;
  private final Scheduler scheduler;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final Duration configuredExpiry;
  private long nextNumber;
  private int cleanScanCount;
  private boolean isCancelled;

  public UploadExpiry(
      IndexRouter router,
      ReplicatedGroup<Command, CommandResult> group,
      Duration configuredExpiry) {
    this.router = router;
    this.group = group;
    this.configuredExpiry = configuredExpiry;
    scheduler = router.getScheduler();
    long startNanos = scheduler.getNanoTime();
    scheduler.execute(() -> scheduleRotation(startNanos));
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }

  /** Expires a page of uploads, with the records of destroyed objects whatever their age. */
  public CompletableFuture<QueryResult> eraseRecords(long startNumber) {
    return (startNumber == 0 ? eraseCompletionResults() : CompletableFuture.completedFuture(null))
        .thenCompose(
            _ -> group.read(store -> UploadTable.readUploads(store, startNumber, PAGE_SIZE)))
        .thenCompose(
            page ->
                // Only a current map shows that a bucket was deleted a moment ago.
                (startNumber == 0 && !page.isEmpty()
                        ? Futures.completeOn(scheduler, router.getClusterView().refresh())
                        : findSnapshot(page))
                    .thenCompose(snapshot -> expireUploads(page, snapshot, /* isErasing= */ true))
                    .thenApply(
                        _ ->
                            page.size() < PAGE_SIZE
                                ? 0
                                : UploadTable.getNumber(page.getLast()) + 1))
        .thenApply(
            number ->
                QueryResult.newBuilder()
                    .setErasure(ErasureResult.newBuilder().setNextNumber(number))
                    .build());
  }

  private CompletableFuture<?> eraseCompletionResults() {
    if (router.getClusterView().getSnapshot().featureVersion() < FeatureVersion.V5) {
      return CompletableFuture.completedFuture(null);
    }
    return group
        .readInBackground(ReadSize.MANY_ROWS, ShardQueries::hasCompletionResults)
        .thenCompose(
            isNeeded -> {
              cleanScanCount = isNeeded ? 0 : cleanScanCount + 1;
              return isNeeded
                  ? group.propose(Command.newBuilder().setEraseCompletionResults(true).build())
                  : CompletableFuture.completedFuture(null);
            });
  }

  private Duration getExpiry() {
    return router
        .getClusterView()
        .getSnapshot()
        .findSharedSettings()
        .map(shared -> Duration.ofMillis(shared.getMultipartExpiryMillis()))
        .orElse(configuredExpiry);
  }

  private Duration getRotationInterval() {
    Duration interval = Comparators.min(getExpiry().dividedBy(4), MAX_ROTATION_INTERVAL);
    // The parts of a deleted bucket must be released in time for their compaction.
    return router
        .getClusterView()
        .getSnapshot()
        .findSharedSettings()
        .map(shared -> Duration.ofMillis(shared.getEraseDeadlineMillis() / 8))
        .map(limit -> Comparators.min(interval, limit))
        .orElse(interval);
  }

  /** Starts a rotation once the interval in force has passed since {@code startNanos}. */
  private void scheduleRotation(long startNanos) {
    Duration remaining = getRotationInterval().minusNanos(scheduler.getNanoTime() - startNanos);
    if (!remaining.isPositive()) {
      if (!isCancelled && cleanScanCount < RESULT_SCAN_COUNT) {
        eraseCompletionResults();
      }
      expirePage();
    } else if (!isCancelled) {
      scheduler.schedule(
          Comparators.min(remaining, SETTINGS_POLL_INTERVAL), () -> scheduleRotation(startNanos));
    }
  }

  private void expirePage() {
    if (isCancelled) {
      return;
    }
    List<UploadRow> page = UploadTable.readUploads(group.getLocalState(), nextNumber, PAGE_SIZE);
    boolean isLastPage = page.size() < PAGE_SIZE;
    nextNumber = isLastPage ? 0 : UploadTable.getNumber(page.getLast()) + 1;
    findSnapshot(page)
        .thenCompose(snapshot -> expireUploads(page, snapshot, /* isErasing= */ false))
        .whenComplete(
            (_, failure) -> {
              UnexpectedFailures.report(failure);
              long endNanos = scheduler.getNanoTime();
              scheduler.schedule(
                  PAGE_INTERVAL, isLastPage ? () -> scheduleRotation(endNanos) : this::expirePage);
            });
  }

  /** A map copy that lacks a bucket may only be older than the bucket, unless it is refreshed. */
  private CompletableFuture<ClusterSnapshot> findSnapshot(List<UploadRow> page) {
    ClusterSnapshot snapshot = router.getClusterView().getSnapshot();
    return page.stream().allMatch(upload -> snapshot.findBucket(upload.getBucketId()).isPresent())
        ? CompletableFuture.completedFuture(snapshot)
        : Futures.completeOn(scheduler, router.getClusterView().refresh());
  }

  private CompletableFuture<List<CommandResult>> expireUploads(
      List<UploadRow> page, ClusterSnapshot snapshot, boolean isErasing) {
    long oldestMillis = scheduler.findAgreedEpochMillis().orElse(0) - getExpiry().toMillis();
    // The record of a completion has the key's name, which must not outlast the erase deadline.
    long oldestCompletionMillis =
        snapshot
            .findSharedSettings()
            .map(shared -> scheduler.getEpochMillis() - shared.getEraseDeadlineMillis() / 4)
            .orElse(oldestMillis);
    List<CompletableFuture<CommandResult>> proposals = new ArrayList<>();
    CompletableFuture<CommandResult> lastAbort = CompletableFuture.completedFuture(null);
    for (UploadRow upload : page) {
      long changedMillis =
          Math.max(
              upload.getInfo().getInitiatedMillis(),
              upload.getCompletedObject().getLastModifiedMillis());
      if (changedMillis < oldestMillis
          || ((isErasing || changedMillis < oldestCompletionMillis)
              && ShardQueries.hasDeletedData(group.getLocalState(), upload))
          || snapshot
              .findBucket(upload.getBucketId())
              .filter(
                  bucket ->
                      !UploadTable.hasEndedInFailover(
                          upload.getInfo(), bucket.getSettings().getMinimumNumber()))
              .isEmpty()) {
        var command = Command.newBuilder().setExpireUploadNumber(UploadTable.getNumber(upload));
        if (upload.hasCompletedObject()) {
          proposals.add(group.propose(command.build()));
        } else {
          // An abort may delete 10,000 parts, so writes wait for one at a time.
          lastAbort = lastAbort.thenCompose(_ -> group.propose(command.build()));
          proposals.add(lastAbort);
        }
      } else if (UploadTable.lacksCompletionHash(upload)
          && snapshot.featureVersion() >= FeatureVersion.V5) {
        proposals.add(
            group.propose(
                Command.newBuilder()
                    .setHashCompletionNumber(UploadTable.getNumber(upload))
                    .build()));
      }
    }
    return Futures.collectAll(proposals);
  }
}
