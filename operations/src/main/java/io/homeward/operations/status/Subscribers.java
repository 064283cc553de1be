package io.homeward.operations.status;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.SubscriberStatus;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.cluster.Subscriber;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.SubscriptionStatus;
import io.homeward.protocol.index.SubscriptionStatuses;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Merges what the shards say about each notification target of each bucket. */
final class Subscribers {
  /** A shorter lag is normal while a shard elects a leader. */
  private static final int WARNING_LAG_SECONDS = 10;

  private record Key(String bucket, String target, String homeRegion) {}

  record ShardAnswer(String homeRegion, Optional<SubscriptionStatuses> statuses) {}

  private Subscribers() {}

  /** Never fails. It asks no shard in a cluster without a target. */
  static CompletableFuture<List<SubscriberStatus>> collectStatuses(OperationsContext context) {
    ClusterSnapshot snapshot = context.getSnapshot();
    if (snapshot.getMap().getNotificationTargetsCount() == 0) {
      return completedFuture(List.of());
    }
    return context
        .startCall(
            () ->
                Futures.collectAll(
                    snapshot.getShards().stream()
                        .map(shard -> queryShard(context, shard))
                        .toList()))
        .thenApply(answers -> mergeAnswers(snapshot, answers));
  }

  static List<String> listWarnings(List<SubscriberStatus> subscribers) {
    List<String> warnings = new ArrayList<>();
    for (SubscriberStatus each : subscribers) {
      String subject = "Target %s of bucket %s".formatted(each.target(), each.bucket());
      if (each.discardedCount() > 0) {
        warnings.add(
            "%s has refused %d events for so long that they were discarded. `homeward notification-target reattach %s --bucket %s` ends this warning."
                .formatted(subject, each.discardedCount(), each.target(), each.bucket()));
      }
      if (each.detachmentReason() != null) {
        warnings.add(
            "%s is detached and misses events: %s. Repair it, then run `homeward notification-target reattach %s --bucket %s --backfill`."
                .formatted(subject, each.detachmentReason(), each.target(), each.bucket()));
      } else if (each.lagSeconds() != null && each.lagSeconds() > WARNING_LAG_SECONDS) {
        warnings.add(
            "%s is %.0f s behind.".formatted(subject, each.lagSeconds())
                + (each.lastError() == null ? "" : " Last error: " + each.lastError()));
      }
    }
    return warnings;
  }

  private static CompletableFuture<ShardAnswer> queryShard(OperationsContext context, Shard shard) {
    return context
        .router()
        .runQuery(shard.getId(), Query.newBuilder().setSubscriptions(true))
        .handle(
            (result, _) ->
                new ShardAnswer(
                    shard.getHomeRegion(),
                    Optional.ofNullable(result).map(QueryResult::getSubscriptions)));
  }

  static List<SubscriberStatus> mergeAnswers(ClusterSnapshot snapshot, List<ShardAnswer> answers) {
    Map<Key, List<SubscriptionStatus>> statusesByKey =
        new TreeMap<>(Comparator.comparing(Key::bucket).thenComparing(Key::target));
    for (Bucket bucket : snapshot.getBuckets()) {
      for (Subscriber subscriber : bucket.getSettings().getSubscribersList()) {
        if (subscriber.hasEvents()) {
          statusesByKey.put(
              createKey(snapshot, subscriber, bucket.getHomeRegion()),
              new ArrayList<>(describeLostHomes(snapshot, subscriber)));
        }
      }
    }
    Set<String> incompleteHomes = new HashSet<>();
    for (ShardAnswer answer : answers) {
      if (answer.statuses().isEmpty()) {
        incompleteHomes.add(answer.homeRegion());
        continue;
      }
      for (SubscriptionStatus status : answer.statuses().get().getStatusesList()) {
        Subscription subscription = status.getSubscription();
        if (subscription.getSubscriber().hasEvents()
            && (!subscription.getIsRemoved()
                || subscription.getRowCount() > 0
                || subscription.getLossMillis() != 0
                || !subscription.getDetachmentReason().isEmpty())) {
          statusesByKey
              .computeIfAbsent(
                  createKey(snapshot, subscription.getSubscriber(), answer.homeRegion()),
                  _ -> new ArrayList<>())
              .add(status);
        }
      }
    }
    return statusesByKey.entrySet().stream()
        .map(
            entry ->
                mergeShards(
                    entry.getKey(),
                    entry.getValue(),
                    !incompleteHomes.contains(entry.getKey().homeRegion())
                        && !snapshot.isRegionLost(entry.getKey().homeRegion())))
        .toList();
  }

  /** A lost home's queues cannot answer, and count as detached. */
  private static List<SubscriptionStatus> describeLostHomes(
      ClusterSnapshot snapshot, Subscriber subscriber) {
    return subscriber.getFormerHomeRegionsList().stream()
        .filter(snapshot::isRegionLost)
        .map(
            region ->
                SubscriptionStatus.newBuilder()
                    .setSubscription(
                        Subscription.newBuilder()
                            .setDetachmentReason(
                                "the events that waited in region=%s are lost with it"
                                    .formatted(region)))
                    .build())
        .toList();
  }

  private static Key createKey(ClusterSnapshot snapshot, Subscriber subscriber, String homeRegion) {
    String target =
        snapshot
            .findNotificationTarget(subscriber.getId())
            .map(NotificationTarget::getName)
            .orElse("(removed)");
    return new Key(subscriber.getEvents().getBucketName(), target, homeRegion);
  }

  private static SubscriberStatus mergeShards(
      Key key, List<SubscriptionStatus> statuses, boolean isComplete) {
    List<Subscription> subscriptions =
        statuses.stream().map(SubscriptionStatus::getSubscription).toList();
    Optional<SubscriptionStatus> lastFailure =
        statuses.stream()
            .filter(status -> !status.getLastError().isEmpty())
            .max(Comparator.comparingLong(SubscriptionStatus::getLastErrorMillis));
    return new SubscriberStatus(
        key.bucket(),
        key.target(),
        isComplete ? subscriptions.stream().mapToLong(Subscription::getRowCount).sum() : null,
        isComplete
            ? statuses.stream().mapToLong(SubscriptionStatus::getLagMillis).max().orElse(0) / 1000.0
            : null,
        lastFailure.map(SubscriptionStatus::getLastError).orElse(null),
        lastFailure
            .map(status -> Instant.ofEpochMilli(status.getLastErrorMillis()).toString())
            .orElse(null),
        subscriptions.stream()
            .map(Subscription::getDetachmentReason)
            .filter(reason -> !reason.isEmpty())
            .findFirst()
            .orElse(null),
        subscriptions.stream().mapToLong(Subscription::getDiscardedCount).sum(),
        subscriptions.stream()
            .anyMatch(subscription -> !subscription.getBackfillCursor().isEmpty()));
  }
}
