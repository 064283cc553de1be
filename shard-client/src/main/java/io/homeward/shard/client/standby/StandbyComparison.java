package io.homeward.shard.client.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.net.UrlEscapers;
import com.google.protobuf.ByteString;
import io.homeward.cluster.view.StandbyDifferences;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.StandbyCheckpoint;
import io.homeward.protocol.index.VersionDigest;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.client.routing.IndexRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares every version of a bucket with its standby's, in both directions, while clients write.
 * It changes nothing. Use it once, on the router's scheduler.
 */
public final class StandbyComparison {
  private static final int MAX_DESCRIPTION_COUNT = 100;
  private static final int SUSPECTS_PER_RECHECK = 1000;

  /** A second recheck rules out a version that has changed and changed back during the first. */
  private static final int RECHECK_COUNT = 2;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(60);

  /** {@code descriptions} covers the first differences. */
  public record Result(
      long comparedVersionCount, StandbyDifferences differences, List<String> descriptions) {}

  /** A version with its digest, if it exists, in each home. */
  private record Difference(VersionDigest inPrimary, VersionDigest inStandby) {}

  private final IndexRouter router;
  private final StandbyInspector inspector;
  private final VersionQueries queries;
  private final Bucket primary;
  private final Bucket standby;
  private final boolean isFollowing;
  private final List<String> descriptions = new ArrayList<>();
  private long comparedVersionCount;
  private long missingCount;
  private long extraCount;
  private long conflictCount;

  /** With {@code isFollowing}, a difference counts only once the standby has caught up. */
  public StandbyComparison(IndexRouter router, Bucket primary, boolean isFollowing) {
    this.router = router;
    this.primary = primary;
    this.isFollowing = isFollowing;
    standby = Standbys.getStandby(primary);
    inspector = new StandbyInspector(router);
    queries = new VersionQueries(router, /* describesVersions= */ false);
  }

  /** Fails if a shard does not answer, or a following standby does not catch up. */
  public CompletableFuture<Result> compareVersions() {
    List<CompletableFuture<Void>> scans = new ArrayList<>();
    for (Bucket bucket : List.of(primary, standby)) {
      for (Shard shard : router.getClusterView().getSnapshot().getShards(bucket.getHomeRegion())) {
        var done = new CompletableFuture<Void>();
        scans.add(done);
        scanPage(bucket, shard.getId(), ByteString.EMPTY, new ArrayList<>(), done);
      }
    }
    return Futures.collectAll(scans)
        .thenApply(
            _ ->
                new Result(
                    comparedVersionCount,
                    new StandbyDifferences(missingCount, extraCount, conflictCount),
                    List.copyOf(descriptions)));
  }

  private void scanPage(
      Bucket bucket,
      int shardId,
      ByteString cursor,
      List<Difference> suspects,
      CompletableFuture<Void> done) {
    queries
        .scanDigests(bucket, shardId, cursor)
        .thenCompose(
            page ->
                addSuspects(bucket, page.getVersionsList(), suspects)
                    .thenCompose(
                        _ ->
                            page.getNextCursor().isEmpty()
                                    || suspects.size() >= SUSPECTS_PER_RECHECK
                                ? reportSuspects(suspects)
                                : completedFuture(null))
                    .thenApply(_ -> page.getNextCursor()))
        .whenComplete(
            (nextCursor, failure) -> {
              if (failure != null) {
                done.completeExceptionally(failure);
              } else if (nextCursor.isEmpty()) {
                done.complete(null);
              } else {
                scanPage(bucket, shardId, nextCursor, suspects, done);
              }
            });
  }

  /** The scan of the standby looks only for versions that the primary lacks. */
  private CompletableFuture<Void> addSuspects(
      Bucket scanned, List<VersionDigest> versions, List<Difference> suspects) {
    boolean isPrimary = scanned.getId() == primary.getId();
    comparedVersionCount += isPrimary ? versions.size() : 0;
    return queries
        .findDigests(isPrimary ? standby : primary, versions)
        .thenAccept(
            others -> {
              for (int index = 0; index < versions.size(); index++) {
                VersionDigest own = versions.get(index);
                VersionDigest other = others.get(index);
                if (isPrimary && !own.equals(other)) {
                  suspects.add(new Difference(own, other));
                } else if (!isPrimary && !other.hasDigest()) {
                  suspects.add(new Difference(other, own));
                }
              }
            });
  }

  private CompletableFuture<Void> reportSuspects(List<Difference> suspects) {
    CompletableFuture<List<Difference>> confirmed = completedFuture(List.copyOf(suspects));
    suspects.clear();
    for (int round = 0; isFollowing && round < RECHECK_COUNT; round++) {
      confirmed = confirmed.thenCompose(this::recheckSuspects);
    }
    return confirmed.thenAccept(differences -> differences.forEach(this::addDifference));
  }

  /** Keeps those that still differ after the standby has caught up, and have not changed since. */
  private CompletableFuture<List<Difference>> recheckSuspects(List<Difference> suspects) {
    if (suspects.isEmpty()) {
      return completedFuture(suspects);
    }
    List<VersionDigest> earlier = suspects.stream().map(Difference::inPrimary).toList();
    return awaitCatchUp(null, router.getScheduler().getNanoTime() + CATCH_UP_TIMEOUT.toNanos())
        .thenCompose(_ -> queries.findDigests(standby, earlier))
        .thenCompose(
            inStandby ->
                queries
                    .findDigests(primary, earlier)
                    .thenApply(
                        later ->
                            IntStream.range(0, earlier.size())
                                .filter(index -> later.get(index).equals(earlier.get(index)))
                                .filter(index -> !later.get(index).equals(inStandby.get(index)))
                                .mapToObj(
                                    index -> new Difference(later.get(index), inStandby.get(index)))
                                .toList()));
  }

  private CompletableFuture<Void> awaitCatchUp(
      @Nullable StandbyCheckpoint target, long deadlineNanos) {
    return inspector
        .inspectStandby(primary)
        .thenCompose(
            report -> {
              StandbyCheckpoint checkpoint =
                  target == null && report.getState() == StandbyState.FOLLOWING
                      ? report.createCheckpoint()
                      : target;
              if (checkpoint != null && report.hasReached(checkpoint)) {
                return completedFuture(null);
              }
              if (report.getState() == StandbyState.STALLED) {
                throw new IndexException(
                    IndexStatus.INDEX_STATUS_UNAVAILABLE,
                    "The standby takes no changes: " + report.findDeliveryError().orElse(""));
              }
              if (router.getScheduler().getNanoTime() - deadlineNanos >= 0) {
                throw new IndexException(
                    IndexStatus.INDEX_STATUS_UNAVAILABLE,
                    "The standby has state=%s, and did not catch up within %d s"
                        .formatted(report.getState(), CATCH_UP_TIMEOUT.toSeconds()));
              }
              return Futures.sleep(router.getScheduler(), POLL_INTERVAL)
                  .thenCompose(_ -> awaitCatchUp(checkpoint, deadlineNanos));
            });
  }

  private void addDifference(Difference difference) {
    VersionDigest version = difference.inPrimary();
    String finding;
    if (!version.hasDigest()) {
      extraCount++;
      finding = "exists only in";
    } else if (difference.inStandby().hasDigest()) {
      conflictCount++;
      finding = "differs in";
    } else {
      missingCount++;
      finding = "is missing in";
    }
    if (descriptions.size() < MAX_DESCRIPTION_COUNT) {
      descriptions.add(
          "standby: version %d of %s/%s %s region %s"
              .formatted(
                  version.getVersion(),
                  primary.getName(),
                  UrlEscapers.urlFragmentEscaper().escape(version.getKey()),
                  finding,
                  standby.getHomeRegion()));
    }
  }
}
