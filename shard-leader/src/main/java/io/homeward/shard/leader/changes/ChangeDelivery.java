package io.homeward.shard.leader.changes;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.SourceShardState;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.SubscriptionStatus;
import io.homeward.protocol.index.SubscriptionStatuses;
import io.homeward.shard.api.EventSource;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Delivers each subscription's queue to its sink, for one term of a shard's leader. The deliveries
 * are independent, so a sink that fails delays no other.
 */
public final class ChangeDelivery implements Cancellable {
  private static final OutboxDelivery.Delays SINK_DELAYS =
      new OutboxDelivery.Delays(Duration.ZERO, Duration.ofMillis(100), Duration.ofSeconds(5));

  private record Delivery(
      long attachment,
      Consumer<Subscription> follow,
      Cancellable task,
      LongSupplier getAttemptedSequence,
      LongSupplier getAnsweredSequence) {}

  /** All deliveries have failed since {@code firstNanos}, at {@code acknowledgedSequence}. */
  private record Failure(
      String message, long epochMillis, long acknowledgedSequence, long firstNanos) {}

  private final String homeRegion;
  private final ShardLoop loop;
  private final Scheduler scheduler;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final Function<Subscription, Optional<ChangeSink>> createSink;
  private final SubscriptionMaintenance maintenance;
  private final FormerQueues formerQueues;
  private final EventSource source;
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
      Shard shard,
      ShardLoop loop,
      ReplicatedGroup<Command, CommandResult> group,
      long maxByteCount,
      Function<Subscription, Optional<ChangeSink>> createSink) {
    homeRegion = shard.getHomeRegion();
    this.loop = loop;
    this.group = group;
    this.createSink = createSink;
    scheduler = loop.router().getScheduler();
    formerQueues = new FormerQueues(homeRegion, loop.router());
    ClusterSnapshot snapshot = loop.router().getClusterView().getSnapshot();
    source =
        new EventSource(
            snapshot.getMap().getClusterId(),
            shard.getId(),
            Math.max(1, snapshot.getShards(homeRegion).size()),
            this::confirmLeadership,
            new CompletableFuture<>());
    maintenance =
        new SubscriptionMaintenance(loop, group, maxByteCount, this::getAttemptedSequence);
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
    Map<SubscriptionId, Long> answeredSequences = new HashMap<>();
    deliveries.forEach(
        (id, each) -> answeredSequences.put(id, each.getAnsweredSequence().getAsLong()));
    long nowMillis = scheduler.getEpochMillis();
    return group.readInBackground(
        ReadSize.MANY_ROWS,
        store -> {
          var statuses = SubscriptionStatuses.newBuilder();
          for (Subscription subscription : ChangeQueues.listSubscriptions(store)) {
            SubscriptionStatus.Builder status =
                statuses.addStatusesBuilder().setSubscription(subscription);
            for (ChangeRow first :
                ChangeQueues.readChanges(
                    store, subscription, subscription.getAcknowledgedSequence(), 1)) {
              status.setLagMillis(Math.max(0, nowMillis - first.getTimeMillis()));
            }
            long answeredSequence =
                Math.max(
                    subscription.getAcknowledgedSequence(),
                    answeredSequences.getOrDefault(SubscriptionId.of(subscription), 0L));
            for (ChangeRow first :
                ChangeQueues.readChanges(store, subscription, answeredSequence, 1)) {
              status.setFirstGeneration(first.getEvent().getSettingsGeneration());
            }
            Failure failure = failures.get(SubscriptionId.of(subscription));
            if (failure != null) {
              status.setLastError(failure.message()).setLastErrorMillis(failure.epochMillis());
            }
            if (subscription.getSubscriber().hasEvents() && subscription.getRowCount() > 0) {
              // Most queues make no attempt while their target is down.
              loop.eventDispatcher()
                  .findOutage(subscription.getSubscriber().getId())
                  .ifPresent(
                      outage ->
                          status
                              .setLastError(outage.message())
                              .setLastErrorMillis(outage.epochMillis()));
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
    formerQueues.cancel();
    deliveries.values().forEach(delivery -> delivery.task().cancel());
    source.termEnd().complete(null);
  }

  private CompletableFuture<?> confirmLeadership() {
    return completedFuture(null)
        .thenComposeAsync(_ -> group.read(_ -> true), scheduler)
        // The read may have succeeded in a later term of this node.
        .thenRunAsync(() -> checkState(!isCancelled, "The leader's term has ended"), scheduler);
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
        createDelivery(subscription).ifPresent(delivery -> deliveries.put(id, delivery));
      }
      Optional.ofNullable(deliveries.get(id))
          .ifPresent(delivery -> delivery.follow().accept(subscription));
    }
  }

  private boolean isDelivering(SubscriptionId id, long attachment) {
    Delivery delivery = deliveries.get(id);
    return delivery != null && delivery.attachment() == attachment;
  }

  private Optional<Delivery> createDelivery(Subscription subscription) {
    SubscriptionId id = SubscriptionId.of(subscription);
    long attachment = subscription.getSubscriber().getAttachment();
    Consumer<Throwable> onFailure = failure -> handleFailure(id, attachment, failure);
    if (subscription.getSubscriber().hasEvents()) {
      var events =
          new EventDelivery(subscription, homeRegion, source, loop, group, formerQueues, onFailure);
      return Optional.of(
          new Delivery(
              attachment,
              events::followSubscription,
              events,
              events::getAttemptedSequence,
              events::getAnsweredSequence));
    }
    return createSink
        .apply(subscription)
        .map(sink -> new ChangeOutbox(id, scheduler, group, sink, loop.standbyPages(), onFailure))
        .map(outbox -> new OutboxDelivery<>(scheduler, outbox, SINK_DELAYS))
        .map(
            outbox ->
                new Delivery(attachment, _ -> outbox.scheduleDelivery(), outbox, () -> 0, () -> 0));
  }

  private long getAttemptedSequence(SubscriptionId id) {
    Delivery delivery = deliveries.get(id);
    return delivery == null ? 0 : delivery.getAttemptedSequence().getAsLong();
  }

  private void stopDelivery(SubscriptionId id) {
    Optional.ofNullable(deliveries.remove(id)).ifPresent(delivery -> delivery.task().cancel());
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
