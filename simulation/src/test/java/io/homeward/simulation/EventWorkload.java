package io.homeward.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.notification.NotificationTargets;
import io.homeward.common.Futures;
import io.homeward.objectapi.EventNames;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.KafkaTarget;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.index.Subscription;
import io.homeward.shard.state.ChangeQueues;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Does what an operator does for events. */
final class EventWorkload {
  private static final List<String> TARGET_NAMES =
      List.of(SimulatedTargets.FLAKY_NAME, SimulatedTargets.INTERMITTENT_NAME);

  private final SimulatedCluster cluster;
  private CompletableFuture<?> reattachment = completedFuture(null);

  EventWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Subscribes both targets to every change of the buckets that exist. */
  CompletableFuture<?> subscribe() {
    SimulatedNode.NodeProcess process =
        cluster.listProcesses().stream()
            .filter(
                each ->
                    each.view().getSnapshot().hasRole(each.member().getNodeId(), Role.ROLE_INDEX))
            .findFirst()
            .orElseThrow();
    return Futures.collectAll(TARGET_NAMES.stream().map(name -> addTarget(process, name)).toList())
        .thenCompose(
            _ ->
                Futures.collectAll(
                    process.view().getSnapshot().getBuckets().stream()
                        .map(bucket -> addRules(process, bucket))
                        .toList()));
  }

  /**
   * Starts a backfill for a detached subscriber. Returns whether all are attached and up to date.
   */
  boolean reattachAndCheckDrained() {
    if (!reattachment.isDone()) {
      return false;
    }
    List<Subscription> subscriptions =
        cluster.invariants.listSubscriptions().stream()
            .filter(each -> each.getSubscriber().hasEvents())
            .toList();
    subscriptions.stream()
        .filter(EventWorkload::hasMissedEvents)
        .findFirst()
        .ifPresent(this::reattach);
    return subscriptions.stream()
        .allMatch(
            each ->
                !hasMissedEvents(each)
                    && each.getBackfillCursor().isEmpty()
                    && each.getTrimmedSequence() == each.getLastSequence());
  }

  private static boolean hasMissedEvents(Subscription subscription) {
    return !ChangeQueues.isAttached(subscription) || subscription.getDiscardedCount() > 0;
  }

  private void reattach(Subscription subscription) {
    String targetName =
        cluster
            .getNewestSnapshot()
            .findNotificationTarget(subscription.getSubscriber().getId())
            .orElseThrow()
            .getName();
    reattachment =
        cluster
            .listProcesses()
            .getFirst()
            .buckets()
            .changeSettings(
                subscription.getSubscriber().getEvents().getBucketName(),
                settings -> NotificationTargets.reattachSubscriber(settings, targetName, true));
  }

  private CompletableFuture<Void> addTarget(SimulatedNode.NodeProcess process, String name) {
    var target = NotificationTarget.newBuilder().setName(name);
    if (cluster.random.nextInt(3) == 0) {
      target.setKafka(KafkaTarget.getDefaultInstance());
    } else {
      target.getWebhookBuilder().setBatchSize(cluster.random.nextInt(1, 4));
    }
    return process.targets().addTarget(target.build(), false).thenApply(_ -> null);
  }

  private CompletableFuture<Void> addRules(SimulatedNode.NodeProcess process, Bucket bucket) {
    return process
        .buckets()
        .changeSettings(
            bucket.getName(),
            settings -> {
              for (String name : TARGET_NAMES) {
                settings
                    .addNotificationRulesBuilder()
                    .setTargetArn(NotificationTargets.getArn(name))
                    .addAllEventTypes(EventNames.listTypes("s3:ObjectCreated:*"))
                    .addAllEventTypes(EventNames.listTypes("s3:ObjectRemoved:*"));
              }
            })
        .thenRun(
            () ->
                cluster.invariants.events.expectEvents(
                    bucket.getId(),
                    TARGET_NAMES.stream().map(NotificationTargets::computeId).toList()));
  }
}
