package io.homeward.shard.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.EventType;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.protocol.index.Subscription;
import io.homeward.shard.api.DeliveryException;
import io.homeward.shard.api.DeliveryException.Kind;
import io.homeward.shard.api.EventPublisher.Event;
import io.homeward.shard.state.ChangeQueues;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One target that is slow, or that refuses the keys with a prefix. */
class FaultyTargetTest {
  private static final String REFUSED_PREFIX = "refused";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Multiset<String> acceptedKeys = HashMultiset.create();
  private SimulatedIndex cluster;
  private SimulatedIndex.Client client;
  private Kind refusalKind = Kind.REFUSED;
  private int requestCount;

  @ParameterizedTest
  @CsvSource({"1, REFUSED", "1, UNKNOWN", "100, REFUSED", "1000, UNKNOWN"})
  void refusedEventsHoldBackNoOther(int batchSize, Kind kind) {
    refusalKind = kind;
    startWebhook(batchSize);

    putKeys(createKeys(4000, index -> index % 20 == 0));
    runSeconds(60);

    assertThat(acceptedKeys.elementSet()).hasSize(3800);
    assertThat(acceptedKeys).hasSize(3800);
    assertThat(sumSubscriptions(Subscription::getRowCount)).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"REFUSED", "UNKNOWN"})
  void newEventPassesThousandsOfRefusedOnesWhichAreRetriedSlowly(Kind kind) {
    refusalKind = kind;
    startWebhook(1);
    putKeys(createKeys(6000, _ -> true));
    runSeconds(10);
    requestCount = 0;
    runSeconds(10);
    assertThat(requestCount).isBetween(1, 60 * SimulatedIndex.SHARD_COUNT);

    putKeys(List.of("valid"));
    runSeconds(1);

    assertThat(acceptedKeys).containsExactly("valid");
  }

  @Test
  void deliveredEventsLeaveTheLogBehindARefusedOne() {
    startWebhook(1);
    putKeys(createKeys(20, _ -> true));
    for (int round = 0; round < 10; round++) {
      String prefix = String.valueOf(round).repeat(1000);
      putKeys(Lists.transform(createKeys(600, _ -> false), key -> prefix + key));
      runSeconds(2);
    }
    for (int shardId = 1; shardId <= SimulatedIndex.SHARD_COUNT; shardId++) {
      cluster.consensus.electLeader(shardId, 5);
    }
    runSeconds(10);

    assertThat(listSubscriptions()).allMatch(ChangeQueues::isAttached);
    assertThat(acceptedKeys.elementSet()).hasSize(6000);
    assertThat(acceptedKeys.size()).isEqualTo(6000);
  }

  @Test
  void featureVersionFourKeepsTheRowsBehindARefusedOneUntilItRises() {
    startCluster(
        map -> {
          FeatureVersion.setVersion(map, FeatureVersion.V4);
          map.getNotificationTargetsBuilder(0).getWebhookBuilder().setBatchSize(1);
        });
    putKeys(createKeys(1000, _ -> false));
    runSeconds(2);
    assertThat(sumSubscriptions(Subscription::getRowCount)).isZero();
    acceptedKeys.clear();
    putKeys(createKeys(4000, index -> index % 20 == 0));
    runSeconds(20);
    assertThat(acceptedKeys.size()).isEqualTo(3800);
    assertThat(sumSubscriptions(Subscription::getDeliveredSequence)).isZero();

    cluster.view.update(FeatureVersion::setLatest);
    runSeconds(2);

    assertThat(sumSubscriptions(Subscription::getRowCount)).isEqualTo(200);
  }

  @Test
  void backfillPassesRefusedEvents() {
    startWebhook(1);
    setLimits(Duration.ofDays(7), 1 << 30);
    putKeys(createKeys(12_000, index -> index % 10 != 0));
    runSeconds(10);
    acceptedKeys.clear();

    cluster.view.update(
        map ->
            map.getBucketsBuilder(0)
                .getSettingsBuilder()
                .setGeneration(map.getVersion())
                .getSubscribersBuilder(0)
                .setAttachment(1)
                .setRequestsBackfill(true));
    runSeconds(30);

    assertThat(acceptedKeys.elementSet()).hasSize(1200);
  }

  @Test
  void overdueRefusedEventIsDiscardedWithoutADetachment() {
    startWebhook(1);
    setLimits(Duration.ofMinutes(2), 1 << 30);
    putKeys(createKeys(20, _ -> true));
    runSeconds(1);
    putKeys(createKeys(40, _ -> false));

    runSeconds(55);
    assertThat(sumSubscriptions(Subscription::getRowCount)).isEqualTo(20);
    runSeconds(10);

    assertThat(listSubscriptions()).allMatch(ChangeQueues::isAttached);
    assertThat(sumSubscriptions(Subscription::getRowCount)).isZero();
    assertThat(sumSubscriptions(Subscription::getDiscardedCount)).isEqualTo(20);
  }

  @Test
  void byteLimitInTheMapReplacesThatOfTheNode() {
    startWebhook(1);
    setLimits(Duration.ofDays(7), 1 << 30);

    putKeys(Lists.transform(createKeys(6000, _ -> true), key -> key + "k".repeat(1000)));
    runSeconds(5);

    assertThat(sumSubscriptions(Subscription::getRowCount)).isEqualTo(6000);
  }

  /** The one worker also handles the requests that have timed out, in 0.4 s per event. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void slowWebhookGetsEveryEvent(int batchSize) {
    startWebhook(batchSize);
    var idleNanos = new AtomicLong();
    cluster.eventPublisher =
        (_, events) -> {
          long nowNanos = cluster.scheduler.getNanoTime();
          idleNanos.set(Math.max(idleNanos.get(), nowNanos) + events.size() * 400_000_000L);
          Duration latency = Duration.ofNanos(idleNanos.get() - nowNanos);
          return latency.compareTo(TIMEOUT) < 0
              ? Futures.sleep(cluster.scheduler, latency).thenRun(() -> acceptEvents(events))
              : Futures.sleep(cluster.scheduler, TIMEOUT)
                  .thenCompose(_ -> failedFuture(new DeliveryException(Kind.TIMED_OUT, "late")));
        };

    putKeys(createKeys(400, _ -> false));
    runSeconds(batchSize == 1 ? 200 : 1200);

    assertThat(acceptedKeys.elementSet()).hasSize(400);
  }

  @Test
  void webhookWithARateLimitKeepsItsLargeBatches() {
    startWebhook(100);
    var nextAllowedNanos = new AtomicLong();
    cluster.eventPublisher =
        (_, events) -> {
          if (cluster.scheduler.getNanoTime() < nextAllowedNanos.get()) {
            return failedFuture(new DeliveryException(Kind.THROTTLED, "status=429"));
          }
          nextAllowedNanos.set(cluster.scheduler.getNanoTime() + 1_000_000_000);
          acceptEvents(events);
          return completedFuture(null);
        };

    putKeys(createKeys(6000, _ -> false));
    runSeconds(300);

    assertThat(acceptedKeys.size()).isEqualTo(6000);
  }

  @Test
  void webhookThatIsSlowButParallelGetsMoreRequestsAtOnce() {
    startWebhook(1);
    putKeys(createKeys(40, _ -> false));
    runSeconds(1);
    cluster.eventPublisher =
        (_, events) ->
            Futures.sleep(cluster.scheduler, Duration.ofSeconds(20))
                .thenRun(() -> acceptEvents(events));

    putKeys(createKeys(6000, _ -> false));
    runSeconds(900);

    assertThat(acceptedKeys.size()).isGreaterThan(5000);
  }

  @Test
  void unreachableTargetGetsOneProbeAtATime() {
    refusalKind = Kind.UNREACHABLE;
    startWebhook(1);
    putKeys(createKeys(2000, _ -> true));
    runSeconds(20);
    requestCount = 0;

    runSeconds(20);

    assertThat(requestCount).isBetween(1, 5 * SimulatedIndex.SHARD_COUNT);
  }

  @Test
  void kafkaGetsOnlyTheFailedRecordsAgainAndLaterOnesAfterThem() {
    startCluster(map -> map.getNotificationTargetsBuilder(0).getKafkaBuilder());
    var isPartitionDown = new AtomicBoolean(true);
    List<Long> failingKeySequences = new ArrayList<>();
    cluster.eventPublisher =
        (_, events) -> {
          Set<Integer> acknowledged =
              IntStream.range(0, events.size())
                  .filter(index -> !(isPartitionDown.get() && isRefused(events.get(index))))
                  .boxed()
                  .collect(Collectors.toSet());
          List<Event> accepted = acknowledged.stream().sorted().map(events::get).toList();
          acceptEvents(accepted);
          accepted.stream()
              .filter(FaultyTargetTest::isRefused)
              .forEach(event -> failingKeySequences.add(event.row().getSequence()));
          return accepted.size() == events.size()
              ? completedFuture(null)
              : failedFuture(new DeliveryException(Kind.UNREACHABLE, "down", acknowledged));
        };

    for (int round = 0; round < 3; round++) {
      putKeys(List.of(REFUSED_PREFIX));
      putKeys(createKeys(100, _ -> false));
      runSeconds(10);
    }
    isPartitionDown.set(false);
    putKeys(List.of(REFUSED_PREFIX));
    runSeconds(10);

    assertThat(acceptedKeys.size()).isEqualTo(304);
    assertThat(failingKeySequences).hasSize(4).isSorted();
  }

  private void startWebhook(int batchSize) {
    startCluster(
        map -> map.getNotificationTargetsBuilder(0).getWebhookBuilder().setBatchSize(batchSize));
  }

  private void startCluster(Consumer<ClusterMap.Builder> adjustMap) {
    cluster =
        new SimulatedIndex(
            map -> {
              map.addNotificationTargetsBuilder().setId(1);
              BucketSettings.Builder settings =
                  map.getBucketsBuilder(0).getSettingsBuilder().setGeneration(1);
              settings.addSubscribersBuilder().setId(1).getEventsBuilder().setBucketName("clips");
              settings
                  .addNotificationRulesBuilder()
                  .setSubscriberId(1)
                  .addEventTypes(EventType.EVENT_TYPE_PUT);
              adjustMap.accept(map);
            });
    cluster.eventPublisher = this::publishEvents;
    client = cluster.new Client(6);
  }

  private CompletableFuture<?> publishEvents(NotificationTarget target, List<Event> events) {
    requestCount++;
    if (events.stream().anyMatch(FaultyTargetTest::isRefused)) {
      return failedFuture(new DeliveryException(refusalKind, "refused"));
    }
    acceptEvents(events);
    return completedFuture(null);
  }

  private static boolean isRefused(Event event) {
    return event.row().getKey().startsWith(REFUSED_PREFIX);
  }

  private void acceptEvents(List<Event> events) {
    events.forEach(event -> acceptedKeys.add(event.row().getKey()));
  }

  private void setLimits(Duration eraseDeadline, long maxChangeLogBytes) {
    cluster.view.update(
        map ->
            map.setSharedSettings(
                EventDeliveryTest.createSharedSettings(eraseDeadline)
                    .setMaxChangeLogBytes(maxChangeLogBytes)));
  }

  private static List<String> createKeys(int count, IntPredicate isRefused) {
    return IntStream.range(0, count)
        .mapToObj(index -> (isRefused.test(index) ? REFUSED_PREFIX : "valid") + index)
        .toList();
  }

  private void putKeys(List<String> keys) {
    for (List<String> burst : Lists.partition(keys, 6000)) {
      cluster.scheduler.await(
          Futures.collectAll(
              burst.stream()
                  .map(key -> client.startPut(client.createPut(key, "x")).answer())
                  .toList()));
    }
  }

  private void runSeconds(int seconds) {
    cluster.scheduler.runFor(Duration.ofSeconds(seconds));
  }

  private List<Subscription> listSubscriptions() {
    return IntStream.rangeClosed(1, SimulatedIndex.SHARD_COUNT)
        .mapToObj(cluster.consensus::getLatestState)
        .flatMap(store -> ChangeQueues.listSubscriptions(store).stream())
        .toList();
  }

  private long sumSubscriptions(ToLongFunction<Subscription> getValue) {
    return listSubscriptions().stream().mapToLong(getValue).sum();
  }
}
