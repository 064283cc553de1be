package io.homeward.cluster;

import io.homeward.cluster.view.ShardControl;
import io.homeward.cluster.view.StandbyDifferences;
import io.homeward.cluster.view.StandbyProgress;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.RecentRevocations;
import io.homeward.protocol.index.CopyState;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Shards that keep only what {@link ShardControl} specifies, and answer after random delays. */
final class FakeShards implements ShardControl {
  private record ShardBucket(int shardId, long bucketId) {}

  private record Attempt(long number, boolean isClosed) {}

  final Map<Integer, Long> minimumVersions = new HashMap<>();
  final Map<Integer, RecentRevocations> recentRevocations = new HashMap<>();
  final Set<Integer> unreachableShardIds = new HashSet<>();
  double timeoutProbability;
  private final Map<ShardBucket, BucketSettings> loggedSettings = new HashMap<>();
  private final Map<ShardBucket, Attempt> attempts = new HashMap<>();
  private final Set<ShardBucket> occupied = new HashSet<>();
  private final Map<ShardBucket, Long> deletedDates = new HashMap<>();
  private final Scheduler scheduler;
  private final RandomGenerator random;

  FakeShards(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  /** Stores an object, unless the bucket is closed in that shard. */
  void putObject(int shardId, long bucketId) {
    if (!getAttempt(shardId, bucketId).isClosed()) {
      occupied.add(new ShardBucket(shardId, bucketId));
    }
  }

  void setDeletedDate(int shardId, long bucketId, long modifiedMillis) {
    deletedDates.put(new ShardBucket(shardId, bucketId), modifiedMillis);
  }

  boolean hasObject(long bucketId) {
    return occupied.stream().anyMatch(entry -> entry.bucketId() == bucketId);
  }

  boolean isClosedAnywhere(long bucketId) {
    return attempts.entrySet().stream()
        .anyMatch(entry -> entry.getKey().bucketId() == bucketId && entry.getValue().isClosed());
  }

  @Override
  public CompletableFuture<Boolean> isBucketEmpty(int shardId, long bucketId) {
    return call(shardId, () -> !occupied.contains(new ShardBucket(shardId, bucketId)));
  }

  @Override
  public CompletableFuture<Long> closeBucket(int shardId, long bucketId, long attempt) {
    return call(
        shardId,
        () -> {
          if (attempt > getAttempt(shardId, bucketId).number()) {
            attempts.put(new ShardBucket(shardId, bucketId), new Attempt(attempt, true));
          }
          return deletedDates.getOrDefault(new ShardBucket(shardId, bucketId), 0L);
        });
  }

  @Override
  public CompletableFuture<Void> reopenBucket(int shardId, long bucketId, long attempt) {
    return run(
        shardId,
        () -> {
          if (attempt >= getAttempt(shardId, bucketId).number()) {
            attempts.put(new ShardBucket(shardId, bucketId), new Attempt(attempt, false));
          }
        });
  }

  @Override
  public CompletableFuture<Void> raiseMinimumMapVersion(
      int shardId, long version, RecentRevocations recent) {
    return run(
        shardId,
        () -> {
          if (version > minimumVersions.getOrDefault(shardId, -1L)) {
            minimumVersions.put(shardId, version);
            recentRevocations.put(shardId, recent);
          }
        });
  }

  @Override
  public CompletableFuture<StandbyProgress> inspectStandby(Bucket primary) {
    throw new UnsupportedOperationException("No bucket has a standby");
  }

  @Override
  public CompletableFuture<CopyState> inspectCopy(int shardId, long bucketId) {
    return call(shardId, CopyState::getDefaultInstance);
  }

  @Override
  public CompletableFuture<List<Long>> listIncompleteCopies(int shardId) {
    return call(shardId, List::of);
  }

  @Override
  public CompletableFuture<StandbyDifferences> compareStandby(Bucket primary) {
    throw new UnsupportedOperationException("No bucket has a standby");
  }

  @Override
  public CompletableFuture<Optional<String>> findObsoleteSource(Bucket primary) {
    throw new UnsupportedOperationException("No bucket has a standby");
  }

  @Override
  public CompletableFuture<Optional<String>> findByteGaps(Bucket copy, boolean mayHaveLostCommits) {
    throw new UnsupportedOperationException("No bucket has a standby");
  }

  @Override
  public CompletableFuture<Void> setBucketSettings(
      int shardId, long bucketId, BucketSettings settings) {
    return run(
        shardId,
        () -> {
          if (settings.getGeneration() > getSettings(shardId, bucketId).getGeneration()) {
            loggedSettings.put(new ShardBucket(shardId, bucketId), settings);
          }
        });
  }

  public BucketSettings getSettings(int shardId, long bucketId) {
    return loggedSettings.getOrDefault(
        new ShardBucket(shardId, bucketId), BucketSettings.getDefaultInstance());
  }

  private Attempt getAttempt(int shardId, long bucketId) {
    return attempts.getOrDefault(new ShardBucket(shardId, bucketId), new Attempt(0, false));
  }

  private CompletableFuture<Void> run(int shardId, Runnable operation) {
    return call(
        shardId,
        () -> {
          operation.run();
          return null;
        });
  }

  /** A call that times out still takes effect, up to 10 s later. */
  private <T> CompletableFuture<T> call(int shardId, Supplier<T> operation) {
    if (unreachableShardIds.contains(shardId)) {
      return CompletableFuture.failedFuture(new IllegalStateException("unreachable"));
    }
    if (random.nextDouble() < timeoutProbability) {
      sleepUpTo(10_000).thenApply(_ -> operation.get());
      return CompletableFuture.failedFuture(new IllegalStateException("timeout"));
    }
    return sleepUpTo(200).thenApply(_ -> operation.get());
  }

  private CompletableFuture<Void> sleepUpTo(int maxMillis) {
    return Futures.sleep(scheduler, Duration.ofMillis(random.nextInt(maxMillis)));
  }
}
