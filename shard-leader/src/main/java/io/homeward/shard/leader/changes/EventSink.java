package io.homeward.shard.leader.changes;

import com.google.common.collect.Lists;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.Subscription;
import io.homeward.shard.api.EventPublisher;
import io.homeward.shard.api.EventPublisher.Event;
import io.homeward.shard.leader.ShardLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Publishes a queue's rows to the notification target, as the cluster map now defines that. */
final class EventSink implements ChangeSink {
  private static final int MIN_WEBHOOK_REQUEST_COUNT = 32;

  /** Each request waits twice for the shard's loop, whose passes take 10 ms or more under load. */
  private static final int MAX_WEBHOOK_REQUEST_COUNT = 512;

  private static final Duration READ_DELAY = Duration.ofMillis(10);
  private static final int MAX_KAFKA_ROW_COUNT = 1024;

  private final ClusterView view;
  private final EventPublisher publisher;
  private final ExtentRegions regions;
  private final String homeRegion;
  private final long targetId;

  EventSink(ShardLoop loop, String homeRegion, long targetId) {
    this.homeRegion = homeRegion;
    this.targetId = targetId;
    view = loop.router().getClusterView();
    publisher = loop.eventPublisher();
    regions =
        new ExtentRegions(loop.router().getScheduler(), loop.createCatalogClient(), homeRegion);
  }

  @Override
  public int getMaxRowCount() {
    return findTarget()
        .map(target -> target.hasKafka() ? MAX_KAFKA_ROW_COUNT : target.getWebhook().getBatchSize())
        .orElse(1);
  }

  /** Kafka keeps the order of a key's records, so it gets one batch at a time. */
  @Override
  public int getMaxBatchCount() {
    return findTarget().filter(NotificationTarget::hasWebhook).isPresent()
        ? Math.max(MIN_WEBHOOK_REQUEST_COUNT, MAX_WEBHOOK_REQUEST_COUNT / getMaxRowCount())
        : 1;
  }

  @Override
  public int getMinBatchCount() {
    return Math.min(MIN_WEBHOOK_REQUEST_COUNT, getMaxBatchCount());
  }

  @Override
  public Duration getReadDelay() {
    return READ_DELAY;
  }

  @Override
  public CompletableFuture<?> deliverBatch(ChangeBatch batch) {
    NotificationTarget target = findTarget().orElse(null);
    if (target == null) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("The cluster map of the shard's leader lacks the target"));
    }
    if (batch.rows().size() > getMaxRowCount()) {
      // The target was replaced by one with smaller batches.
      return Futures.collectAll(
          Lists.partition(batch.rows(), getMaxRowCount()).stream()
              .map(rows -> publishRows(target, batch.subscription(), rows))
              .toList());
    }
    return publishRows(target, batch.subscription(), batch.rows());
  }

  private CompletableFuture<Void> publishRows(
      NotificationTarget target, Subscription subscription, List<ChangeRow> rows) {
    String bucketName = subscription.getSubscriber().getEvents().getBucketName();
    List<CompletableFuture<Event>> events = new ArrayList<>();
    for (ChangeRow row : rows) {
      events.add(
          regions
              .findRegion(row.getEvent().getExtentId())
              .thenApply(
                  region ->
                      new Event(subscription.getBucketId(), bucketName, homeRegion, region, row)));
    }
    return Futures.collectAll(events)
        .thenCompose(all -> publisher.publishEvents(target, all))
        .thenApply(_ -> null);
  }

  private Optional<NotificationTarget> findTarget() {
    return view.getSnapshot().findNotificationTarget(targetId);
  }
}
