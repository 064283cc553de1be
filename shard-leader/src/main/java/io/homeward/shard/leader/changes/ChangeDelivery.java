package io.homeward.shard.leader.changes;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.SourceShardState;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.SubscriptionStatus;
import io.homeward.protocol.index.SubscriptionStatuses;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.leader.outbox.OutboxDelivery;
import io.homeward.shard.state.ChangeQueues;
import io.homeward.shard.state.SubscriptionId;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Delivers each subscription's queue to its sink, for one term of a shard's leader. The deliveries
 * are independent, so a sink that fails delays no other.
 */
public final class ChangeDelivery implements Cancellable {
  private static final Duration TRIM_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(5);

  private record Delivery(long attachment, OutboxDelivery<?> outbox) {}

  /** All deliveries have failed since {@code firstNanos}, at {@code acknowledgedSequence}. */
  private record Failure(
      String message, long epochMillis, long acknowledgedSequence, long firstNanos) {}

  private final Scheduler scheduler;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final Function<Subscription, Optional<ChangeSink>> createSink;
  private final SubscriptionMaintenance maintenance;
  private final Map<SubscriptionId, Delivery> deliveries = new HashMap<>();
  private final Map<SubscriptionId, Failure> lastFailures = new HashMap<>();
  private final Set<SubscriptionId> changedIds = new LinkedHashSet<>();
  private boolean isCancelled;

  /**
   * Starts the deliveries.
   *
   * @param maxByteCount the size of all queues together above which the largest is detached
   * @param createSink returns none for a subscriber that reads its queue by itself
   */
  public ChangeDelivery(
      ShardLoop loop,
      ReplicatedGroup<Command, CommandResult> group,
      long maxByteCount,
      Function<Subscription, Optional<ChangeSink>> createSink) {
    this.group = group;
    this.createSink = createSink;
    scheduler = loop.router().getScheduler();
    maintenance = new SubscriptionMaintenance(loop, group, maxByteCount);
    ChangeQueues.listSubscriptions(group.getLocalState())
        .forEach(subscription -> handleChange(SubscriptionId.of(subscription)));
  }

  /** The state machine calls it for each changed subscription, before its rows can be read. */
  public void handleChange(SubscriptionId id) {
    if (changedIds.isEmpty()) {
      scheduler.execute(this::followChanges);
    }
    changedIds.add(id);
  }

  public CompletableFuture<SubscriptionStatuses> readStatuses() {
    Map<SubscriptionId, Failure> failures = Map.copyOf(lastFailures);
    long nowMillis = scheduler.getEpochMillis();
    return group.readInBackground(
        ReadSize.MANY_ROWS,
        store -> {
          var statuses = SubscriptionStatuses.newBuilder();
          for (Subscription subscription : ChangeQueues.listSubscriptions(store)) {
            SubscriptionStatus.Builder status =
                statuses.addStatusesBuilder().setSubscription(subscription);
            ChangeQueues.findRowMillis(store, subscription, subscription.getAcknowledgedSequence())
                .ifPresent(millis -> status.setLagMillis(Math.max(0, nowMillis - millis)));
            Failure failure = failures.get(SubscriptionId.of(subscription));
            if (failure != null) {
              status.setLastError(failure.message()).setLastErrorMillis(failure.epochMillis());
            }
          }
          return statuses.build();
        });
  }

  /**
   * Adds the last failure to {@code state}, unless its subscriber has acknowledged a change since.
   */
  public void describeFailure(SourceShardState.Builder state) {
    Subscription subscription = state.getSubscription();
    Failure failure = lastFailures.get(SubscriptionId.of(subscription));
    if (failure != null
        && subscription.getRowCount() > 0
        && failure.acknowledgedSequence() == subscription.getAcknowledgedSequence()) {
      state
          .setDeliveryError(failure.message())
          .setFailingMillis(
              Duration.ofNanos(scheduler.getNanoTime() - failure.firstNanos()).toMillis());
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
    maintenance.cancel();
    deliveries.values().forEach(delivery -> delivery.outbox().cancel());
  }

  private void followChanges() {
    List<SubscriptionId> ids = List.copyOf(changedIds);
    changedIds.clear();
    if (!isCancelled) {
      ids.forEach(this::followChange);
    }
  }

  private void followChange(SubscriptionId id) {
    Subscription subscription =
        ChangeQueues.findSubscription(group.getLocalState(), id).orElse(null);
    if (subscription == null) {
      lastFailures.remove(id);
      stopDelivery(id);
      return;
    }
    maintenance.handleChange(subscription);
    long attachment = subscription.getSubscriber().getAttachment();
    if (!ChangeQueues.isAttached(subscription) || !isDelivering(id, attachment)) {
      stopDelivery(id);
    }
    if (subscription.getRowCount() > 0) {
      if (!deliveries.containsKey(id)) {
        createSink.apply(subscription).ifPresent(sink -> startDelivery(id, attachment, sink));
      }
      Optional.ofNullable(deliveries.get(id))
          .ifPresent(delivery -> delivery.outbox().scheduleDelivery());
    }
  }

  private boolean isDelivering(SubscriptionId id, long attachment) {
    Delivery delivery = deliveries.get(id);
    return delivery != null && delivery.attachment() == attachment;
  }

  private void startDelivery(SubscriptionId id, long attachment, ChangeSink sink) {
    var outbox =
        new ChangeOutbox(
            id, scheduler, group, sink, failure -> handleFailure(id, attachment, failure));
    var delays = new OutboxDelivery.Delays(sink.getReadDelay(), TRIM_DELAY, MAX_RETRY_DELAY);
    deliveries.put(id, new Delivery(attachment, new OutboxDelivery<>(scheduler, outbox, delays)));
  }

  private void stopDelivery(SubscriptionId id) {
    Optional.ofNullable(deliveries.remove(id)).ifPresent(delivery -> delivery.outbox().cancel());
  }

  private void handleFailure(SubscriptionId id, long attachment, Throwable failure) {
    if (!isCancelled && isDelivering(id, attachment)) {
      String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
      long sequence =
          ChangeQueues.findSubscription(group.getLocalState(), id)
              .map(Subscription::getAcknowledgedSequence)
              .orElse(0L);
      Failure previous = lastFailures.get(id);
      long firstNanos =
          previous != null && previous.acknowledgedSequence() == sequence
              ? previous.firstNanos()
              : scheduler.getNanoTime();
      lastFailures.put(id, new Failure(message, scheduler.getEpochMillis(), sequence, firstNanos));
      if (failure instanceof DetachmentException) {
        var _ = maintenance.detach(id, message);
      }
    }
  }
}
