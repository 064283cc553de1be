package io.homeward.shard.leader.changes;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.SubscriptionStatus;
import io.homeward.shard.client.routing.IndexRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a shard's Kafka queues wait for the older events that their buckets' former homes still
 * have. Each failover raises the generation of the settings, so that orders the homes' events.
 */
final class FormerQueues implements Cancellable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Outlasts an election. Events do not wait for a home that is down. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

  private record Waiter(Subscription subscription, long generation, Runnable onPassed) {}

  /** {@code statuses} is empty if the shard has not answered. */
  private record Answer(Shard shard, Optional<List<SubscriptionStatus>> statuses) {}

  private final String homeRegion;
  private final IndexRouter router;
  private final Scheduler scheduler;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Map<Integer, Long> silenceStartNanosByShardId = new HashMap<>();
  private boolean isPolling;
  private boolean isCancelled;

  FormerQueues(String homeRegion, IndexRouter router) {
    this.homeRegion = homeRegion;
    this.router = router;
    scheduler = router.getScheduler();
  }

  /** Runs {@code onPassed} once no former home has an event from before {@code generation}. */
  void awaitOlderEvents(Subscription subscription, long generation, Runnable onPassed) {
    waiters.add(new Waiter(subscription, generation, onPassed));
    if (!isPolling) {
      isPolling = true;
      scheduler.execute(this::pollShards);
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }

  private void pollShards() {
    if (isCancelled || waiters.isEmpty()) {
      isPolling = false;
      return;
    }
    List<Waiter> polled = List.copyOf(waiters);
    waiters.clear();
    ClusterSnapshot snapshot = router.getClusterView().getSnapshot();
    Futures.collectAll(
            polled.stream()
                .flatMap(waiter -> listFormerHomes(waiter).stream())
                .distinct()
                .filter(region -> !region.equals(homeRegion) && !snapshot.isRegionLost(region))
                .flatMap(region -> snapshot.getShards(region).stream())
                .map(this::queryShard)
                .toList())
        .thenAccept(
            answers -> {
              for (Waiter waiter : polled) {
                if (answers.stream().anyMatch(answer -> isBlocking(answer, waiter))) {
                  waiters.add(waiter);
                } else {
                  waiter.onPassed().run();
                }
              }
              scheduler.schedule(POLL_INTERVAL, this::pollShards);
            });
  }

  private CompletableFuture<Answer> queryShard(Shard shard) {
    return router
        .runQuery(shard.getId(), Query.newBuilder().setSubscriptions(true))
        .handle(
            (result, failure) -> {
              if (failure != null) {
                silenceStartNanosByShardId.putIfAbsent(shard.getId(), scheduler.getNanoTime());
                return new Answer(shard, Optional.empty());
              }
              silenceStartNanosByShardId.remove(shard.getId());
              return new Answer(shard, Optional.of(result.getSubscriptions().getStatusesList()));
            });
  }

  private boolean isBlocking(Answer answer, Waiter waiter) {
    if (!listFormerHomes(waiter).contains(answer.shard().getHomeRegion())) {
      return false;
    }
    long nowNanos = scheduler.getNanoTime();
    long silenceNanos =
        nowNanos - silenceStartNanosByShardId.getOrDefault(answer.shard().getId(), nowNanos);
    return answer
        .statuses()
        .map(statuses -> statuses.stream().anyMatch(status -> hasOlderEvent(status, waiter)))
        .orElseGet(
            () -> silenceNanos < SILENCE_TIMEOUT.toNanos() && !isAbandoned(answer.shard(), waiter));
  }

  /** A forced failover has already waited for that home. */
  private boolean isAbandoned(Shard shard, Waiter waiter) {
    return router
        .getClusterView()
        .getSnapshot()
        .findBucket(waiter.subscription().getBucketId())
        .map(bucket -> bucket.getSettings().getStandby())
        .filter(
            standby ->
                standby.hasAbandonment() && standby.getHomeRegion().equals(shard.getHomeRegion()))
        .isPresent();
  }

  private static boolean hasOlderEvent(SubscriptionStatus status, Waiter waiter) {
    Subscription former = status.getSubscription();
    return former.getSubscriber().getId() == waiter.subscription().getSubscriber().getId()
        && Standbys.isSameBucket(former.getBucketId(), waiter.subscription().getBucketId())
        && status.hasFirstGeneration()
        && status.getFirstGeneration() < waiter.generation();
  }

  private static List<String> listFormerHomes(Waiter waiter) {
    return waiter.subscription().getSubscriber().getFormerHomeRegionsList();
  }
}
