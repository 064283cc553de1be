package io.homeward.shard.leader.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.ExpireObjects;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.shard.api.LifecycleRules;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.state.ExpiryScanner;
import io.homeward.shard.state.ShardQueries;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * Applies the buckets' lifecycle rules to a leader's shard, once a day and after each change of the
 * rules. Buckets take turns page by page. The position is in the shard's rows, so the next leader
 * continues from it. journal/decisions/lifecycle-expiry.md has the measurements behind the rates.
 */
public final class ExpiryTask {
  /** Of a whole home, like the next rate. Its shards have equal shares. */
  private static final int EXPIRIES_PER_SECOND = 12_000;

  /** Twice what a daily scan of 15 billion rows needs. */
  private static final int ROWS_PER_SECOND = 350_000;

  private static final int MAX_PAGE_ROW_COUNT = 2000;

  /** A command is applied without interruption, so commits wait for at most this many expiries. */
  private static final int MAX_PAGE_APPLY_COST = 48;

  /** Bounds what the next leader scans again after pages that expired nothing. */
  private static final int MAX_UNLOGGED_PAGE_COUNT = 100;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** A scan of one bucket that is needed while the day and the generation stay the same. */
  private record ScanReason(long dayNumber, long settingsGeneration) {}

  private static final class Scan {
    ExpireObjects lastPage = ExpireObjects.getDefaultInstance();
    int unloggedPageCount;
  }

  private final String homeRegion;
  private final Scheduler scheduler;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final BooleanSupplier isRecovering;
  private final LongPredicate mayServeBucket;
  private final Counter expiredCounter;

  /** The buckets that have rules, as of {@link #mapVersion} and {@link #dayNumber}. */
  private Map<Long, ScanReason> reasonsByBucketId = Map.of();

  private final SequencedMap<Long, Scan> scansByBucketId = new LinkedHashMap<>();
  private long mapVersion;
  private long dayNumber;

  private ExpiryTask(
      String homeRegion,
      ShardLoop loop,
      ReplicatedGroup<Command, CommandResult> group,
      BooleanSupplier isRecovering,
      LongPredicate mayServeBucket) {
    this.homeRegion = homeRegion;
    this.group = group;
    this.isRecovering = isRecovering;
    this.mayServeBucket = mayServeBucket;
    scheduler = loop.router().getScheduler();
    expiredCounter =
        Counter.builder("homeward.lifecycle.expirations")
            .description(
                "Objects, versions, delete markers and uploads that lifecycle rules have expired")
            .register(loop.catalogEnvironment().registry());
  }

  /**
   * Runs until it is cancelled.
   *
   * @param isRecovering whether the shard may lack settings that it lost in a resume
   * @param mayServeBucket false for a bucket that another home may have taken over, with other
   *     rules
   */
  public static Cancellable start(
      String homeRegion,
      ShardLoop loop,
      ReplicatedGroup<Command, CommandResult> group,
      BooleanSupplier isRecovering,
      LongPredicate mayServeBucket) {
    return new MapDrivenTask(
        loop.router(),
        Duration.ZERO,
        new ExpiryTask(homeRegion, loop, group, isRecovering, mayServeBucket)::runStep);
  }

  /** Returns whether any bucket has rules. */
  private CompletableFuture<Boolean> runStep(ClusterSnapshot snapshot) {
    OptionalLong agreedMillis = scheduler.findAgreedEpochMillis();
    if (agreedMillis.isEmpty()) {
      return Futures.sleep(scheduler, POLL_INTERVAL).thenApply(_ -> true);
    }
    long nowMillis = agreedMillis.getAsLong();
    long dayMillis = LifecycleRules.getDayMillis(snapshot);
    queueScans(snapshot, nowMillis / dayMillis);
    if (reasonsByBucketId.isEmpty()) {
      return completedFuture(false);
    }
    CompletableFuture<Duration> pause =
        scansByBucketId.isEmpty() || isRecovering.getAsBoolean()
            ? completedFuture(POLL_INTERVAL)
            : scanNextPage(snapshot, dayMillis, nowMillis);
    return pause.thenCompose(delay -> Futures.sleep(scheduler, delay)).thenApply(_ -> true);
  }

  private void queueScans(ClusterSnapshot snapshot, long currentDayNumber) {
    if (snapshot.getVersion() == mapVersion && currentDayNumber == dayNumber) {
      return;
    }
    mapVersion = snapshot.getVersion();
    dayNumber = currentDayNumber;
    Map<Long, ScanReason> reasons = new HashMap<>();
    for (Bucket bucket : snapshot.getBuckets()) {
      if (bucket.getSettings().hasLifecycle() && bucket.getHomeRegion().equals(homeRegion)) {
        var reason = new ScanReason(dayNumber, bucket.getSettings().getGeneration());
        reasons.put(bucket.getId(), reason);
        if (!reason.equals(reasonsByBucketId.get(bucket.getId()))) {
          scansByBucketId.putIfAbsent(bucket.getId(), new Scan());
        }
      }
    }
    reasonsByBucketId = reasons;
    scansByBucketId.keySet().retainAll(reasons.keySet());
  }

  /** Returns the pause before the next page. */
  private CompletableFuture<Duration> scanNextPage(
      ClusterSnapshot snapshot, long dayMillis, long nowMillis) {
    long bucketId = scansByBucketId.firstEntry().getKey();
    Scan scan = scansByBucketId.firstEntry().getValue();
    scansByBucketId.putLast(bucketId, scan);
    long requiredGeneration =
        Objects.requireNonNull(reasonsByBucketId.get(bucketId)).settingsGeneration();
    if (scan.lastPage.getSettingsGeneration() < requiredGeneration
        && ShardQueries.readBucketSettings(group.getLocalState(), bucketId).getGeneration()
            < requiredGeneration) {
      return completedFuture(POLL_INTERVAL);
    }
    long startNanos = scheduler.getNanoTime();
    int shardCount = snapshot.getShards(homeRegion).size();
    ExpireObjects previous = scan.lastPage;
    return group
        .readInBackground(
            ReadSize.MANY_ROWS,
            store ->
                new ExpiryScanner(
                        bucketId, dayMillis, nowMillis, MAX_PAGE_ROW_COUNT, MAX_PAGE_APPLY_COST)
                    .scanPage(store, previous))
        .thenCompose(
            page -> {
              if (page.isEmpty()) {
                scansByBucketId.remove(bucketId);
                return completedFuture(Duration.ZERO);
              }
              return logPage(scan, page.get().command())
                  .thenApply(
                      isAccepted ->
                          isAccepted
                              ? computePause(page.get(), shardCount, startNanos)
                              : POLL_INTERVAL);
            });
  }

  /** Returns false if the shard has refused the page, which is then scanned again. */
  private CompletableFuture<Boolean> logPage(Scan scan, ExpireObjects page) {
    if (!mayServeBucket.test(page.getBucketId())) {
      return completedFuture(false);
    }
    if (page.getExpiriesCount() == 0
        && !page.getProgress().getCursor().isEmpty()
        && ++scan.unloggedPageCount < MAX_UNLOGGED_PAGE_COUNT) {
      scan.lastPage = page;
      return completedFuture(true);
    }
    return group
        .propose(Command.newBuilder().setExpireObjects(page).build())
        .thenApply(
            result -> {
              expiredCounter.increment(result.getExpiredCount());
              boolean isAccepted = result.getStatus() == IndexStatus.INDEX_STATUS_OK;
              if (isAccepted) {
                scan.lastPage = page;
                scan.unloggedPageCount = 0;
              }
              return isAccepted;
            });
  }

  private Duration computePause(ExpiryScanner.Page page, int shardCount, long startNanos) {
    Duration shardsSecond = Duration.ofSeconds(shardCount);
    Duration minDuration =
        Comparators.max(
            shardsSecond.multipliedBy(page.applyCost()).dividedBy(EXPIRIES_PER_SECOND),
            shardsSecond.multipliedBy(page.rowCount()).dividedBy(ROWS_PER_SECOND));
    return Comparators.max(
        Duration.ZERO, minDuration.minusNanos(scheduler.getNanoTime() - startNanos));
  }
}
