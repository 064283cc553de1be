package io.homeward.shard.leader;

import static com.google.common.base.Preconditions.checkState;
import static io.homeward.shard.leader.SimulatedIndex.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Futures;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.testing.InMemoryConsensus;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.EventType;
import io.homeward.protocol.cluster.SharedSettings;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.SubscriptionStatus;
import io.homeward.shard.api.EventPublisher.Event;
import io.homeward.shard.leader.SimulatedIndex.Client;
import io.homeward.shard.state.ChangeQueues;
import io.homeward.testkit.SimulatedScheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leaders' delivery of one bucket's events to two targets. */
class EventDeliveryTest {
  private static final long HEALTHY_ID = 1;
  private static final long FAILING_ID = 2;

  private final SimulatedIndex cluster = new SimulatedIndex(EventDeliveryTest::addTargets);
  private final SimulatedScheduler scheduler = cluster.scheduler;
  private final Client client = cluster.new Client(6);
  private final Map<Long, List<Event>> eventsByTargetId =
      Map.of(HEALTHY_ID, new ArrayList<>(), FAILING_ID, new ArrayList<>());
  private Predicate<String> isKeyRefused = _ -> true;

  @BeforeEach
  void recordEvents() {
    cluster.eventPublisher =
        (target, events) -> {
          if (target.getId() == FAILING_ID && isKeyRefused.test(events.getFirst().row().getKey())) {
            return CompletableFuture.failedFuture(new IOException("refused"));
          }
          eventsByTargetId.get(target.getId()).addAll(events);
          return CompletableFuture.completedFuture(null);
        };
  }

  @Test
  void failingTargetDelaysOnlyItselfAndKeepsItsEventsAcrossALeaderChange() {
    client.put("key", "content");

    assertThat(eventsByTargetId.get(HEALTHY_ID)).map(Event::dataRegion).containsExactly("usw");
    cluster.consensus.electLeader(cluster.getShardId("key"), 5);
    scheduler.runFor(Duration.ofMinutes(1));
    SubscriptionStatus status = getFailingStatus("key");
    assertThat(status.getLastError()).isEqualTo("refused");
    assertThat(status.getLagMillis()).isGreaterThanOrEqualTo(60_000);
    isKeyRefused = _ -> false;
    scheduler.runFor(Duration.ofSeconds(6));
    assertThat(eventsByTargetId.get(FAILING_ID))
        .map(Event::row)
        .map(ChangeRow::getKey)
        .containsExactly("key");
    assertThat(getFailingStatus("key").getSubscription().getRowCount()).isZero();
  }

  @Test
  void refusedEventHoldsBackNoOtherAndIsNotTrimmed() {
    isKeyRefused = "refused"::equals;
    client.put("refused", "content");
    putKeys("", 6000);

    assertThat(listKeys(FAILING_ID)).hasSize(6000);
    cluster.consensus.electLeader(cluster.getShardId("refused"), 5);
    isKeyRefused = _ -> false;
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(listKeys(FAILING_ID)).hasSize(6001);
    assertThat(hasChangeRows()).isFalse();
  }

  /** A busy loop of the shard has the same effect as this delay of the target. */
  @Test
  void windowGrowsForABacklogAndShrinksWhileTheTargetIsDown() {
    var isUp = new AtomicBoolean(true);
    var attemptCount = new AtomicInteger();
    cluster.eventPublisher =
        (target, events) -> {
          if (target.getId() == HEALTHY_ID) {
            return CompletableFuture.completedFuture(null);
          }
          attemptCount.incrementAndGet();
          return Futures.sleep(scheduler, Duration.ofMillis(200))
              .thenRun(
                  () -> {
                    checkState(isUp.get(), "refused");
                    eventsByTargetId.get(FAILING_ID).addAll(events);
                  });
        };

    putKeys("first", 6000);
    assertThat(listKeys(FAILING_ID)).hasSize(6000);

    isUp.set(false);
    putKeys("second", 6000);
    scheduler.runFor(Duration.ofSeconds(20));
    attemptCount.set(0);
    scheduler.runFor(Duration.ofSeconds(5));
    assertThat(attemptCount).hasValueBetween(1, 32 * SimulatedIndex.SHARD_COUNT);

    isUp.set(true);
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(listKeys(FAILING_ID)).hasSize(12_000);
  }

  /** On a busy leader, a confirmed read takes as long as with this distance between the voters. */
  @Test
  void deliversABurstOfSeveralPagesWithoutARoundOfHeartbeatsForEach() {
    var quorumRoundTrip = Duration.ofMillis(100);
    var connectivity =
        new InMemoryConsensus.Connectivity() {
          @Override
          public boolean canSend(int sourceNodeId, int targetNodeId) {
            return true;
          }

          @Override
          public Duration getRoundTrip(int firstNodeId, int secondNodeId) {
            return quorumRoundTrip;
          }
        };
    var busyCluster =
        new SimulatedIndex(
            EventDeliveryTest::addTargets, root -> new InMemoryConsensus(root, connectivity));
    var eventCount = new AtomicInteger();
    busyCluster.eventPublisher =
        (target, events) -> {
          eventCount.addAndGet(target.getId() == HEALTHY_ID ? events.size() : 0);
          return CompletableFuture.completedFuture(null);
        };
    Client writer = busyCluster.new Client(6);
    putKeys(busyCluster, writer, "first", 100);
    busyCluster.scheduler.runFor(Duration.ofSeconds(3));
    eventCount.set(0);

    putKeys(busyCluster, writer, "burst", 6000);
    busyCluster.scheduler.runFor(quorumRoundTrip);

    assertThat(eventCount).hasValue(6000);
  }

  @Test
  void largestQueueIsDetachedAtTheByteLimitAndABackfillReplacesItsEvents() {
    putKeys("k".repeat(1000), 6000);

    assertThat(listKeys(HEALTHY_ID)).hasSize(6000);
    assertThat(getFailingStatus("any").getSubscription().getDetachmentReason())
        .contains("max_change_log_bytes");
    assertThat(hasChangeRows()).isFalse();
    isKeyRefused = _ -> false;
    cluster.view.update(
        map ->
            map.getBucketsBuilder(0)
                .getSettingsBuilder()
                .setGeneration(map.getVersion())
                .getSubscribersBuilder(1)
                .setAttachment(1)
                .setRequestsBackfill(true));
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(listKeys(FAILING_ID)).isEqualTo(listKeys(HEALTHY_ID));
  }

  @Test
  void subscriberIsDetachedAtHalfOfTheEraseDeadline() {
    cluster.view.update(map -> map.setSharedSettings(createSharedSettings(Duration.ofMinutes(2))));
    client.put("key", "content");

    scheduler.runFor(Duration.ofSeconds(58));
    assertThat(hasChangeRows()).isTrue();
    scheduler.runFor(Duration.ofSeconds(4));

    assertThat(hasChangeRows()).isFalse();
    assertThat(getFailingStatus("key").getSubscription().getDetachmentReason())
        .contains("erase_deadline");
  }

  @Test
  void deletedBucketsEventsAreDeliveredBeforeItsSubscriptionsEnd() {
    client.put("key", "content");
    deleteBucket();

    isKeyRefused = _ -> false;
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(listKeys(FAILING_ID)).containsExactly("key");
    assertThat(streamShardStates().flatMap(store -> ChangeQueues.listSubscriptions(store).stream()))
        .isEmpty();
  }

  @Test
  void lossOfADeletedBucketsEventsIsReportedForTheEraseDeadline() {
    cluster.view.update(map -> map.setSharedSettings(createSharedSettings(Duration.ofMinutes(2))));
    client.put("key", "content");
    deleteBucket();

    scheduler.runFor(Duration.ofSeconds(160));
    assertThat(hasChangeRows()).isFalse();
    assertThat(streamShardStates().flatMap(store -> ChangeQueues.listSubscriptions(store).stream()))
        .singleElement()
        .matches(subscription -> subscription.getDetachmentReason().contains("erase_deadline"));
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(streamShardStates().flatMap(store -> ChangeQueues.listSubscriptions(store).stream()))
        .isEmpty();
  }

  @Test
  void removalOfTheTargetDiscardsItsEvents() {
    client.put("key", "content");
    deleteBucket();

    cluster.view.update(map -> map.removeNotificationTargets(1));
    scheduler.runFor(Duration.ofSeconds(3));

    assertThat(streamShardStates().flatMap(store -> ChangeQueues.listSubscriptions(store).stream()))
        .isEmpty();
  }

  private void deleteBucket() {
    for (int shardId = 1; shardId <= SimulatedIndex.SHARD_COUNT; shardId++) {
      scheduler.await(client.router.getShardControl().closeBucket(shardId, BUCKET.bucketId(), 1));
    }
    cluster.view.update(ClusterMap.Builder::clearBuckets);
    scheduler.runFor(Duration.ofSeconds(5));
  }

  private void putKeys(String prefix, int keyCount) {
    putKeys(cluster, client, prefix, keyCount);
    scheduler.runFor(Duration.ofSeconds(3));
  }

  private static void putKeys(SimulatedIndex cluster, Client client, String prefix, int keyCount) {
    cluster.scheduler.await(
        Futures.collectAll(
            IntStream.range(0, keyCount)
                .mapToObj(index -> client.startPut(client.createPut(prefix + index, "x")).answer())
                .toList()));
  }

  private Set<String> listKeys(long targetId) {
    return eventsByTargetId.get(targetId).stream()
        .map(event -> event.row().getKey())
        .collect(Collectors.toSet());
  }

  private SubscriptionStatus getFailingStatus(String key) {
    return scheduler
        .await(
            client.router.runQuery(
                cluster.getShardId(key), Query.newBuilder().setSubscriptions(true)))
        .getSubscriptions()
        .getStatuses(1);
  }

  private boolean hasChangeRows() {
    return streamShardStates()
        .anyMatch(store -> ChangeQueues.findOldestRowMillis(store).isPresent());
  }

  private Stream<KeyValueReader> streamShardStates() {
    return IntStream.rangeClosed(1, SimulatedIndex.SHARD_COUNT)
        .mapToObj(cluster.consensus::getLatestState);
  }

  static SharedSettings.Builder createSharedSettings(Duration eraseDeadline) {
    return SharedSettings.newBuilder()
        .setEraseDeadlineMillis(eraseDeadline.toMillis())
        .setGracePeriodMillis(10_000)
        .setRepairDelayMillis(30_000)
        .setSessionTimeoutMillis(30_000)
        .setMultipartExpiryMillis(60_000);
  }

  private static void addTargets(ClusterMap.Builder map) {
    BucketSettings.Builder settings =
        map.getBucketsBuilder(0).getSettingsBuilder().setGeneration(1);
    for (long id : List.of(HEALTHY_ID, FAILING_ID)) {
      map.addNotificationTargetsBuilder().setId(id).getWebhookBuilder().setBatchSize(1);
      settings.addSubscribersBuilder().setId(id).getEventsBuilder().setBucketName("clips");
      settings
          .addNotificationRulesBuilder()
          .setSubscriberId(id)
          .addEventTypes(EventType.EVENT_TYPE_PUT);
    }
  }
}
