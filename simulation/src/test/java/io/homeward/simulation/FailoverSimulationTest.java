package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.homeward.cluster.notification.NotificationTargets;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.objectapi.ByteSelection;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.NotificationRule;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.ChangeLogCommand;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ListedObject;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.DeliveryException;
import io.homeward.shard.api.EventPublisher.Event;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.client.ShardedIndexClient;
import io.homeward.storage.StorageMethods;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A planned failover and a move, as clients see them. */
class FailoverSimulationTest {
  private static final WriteCondition NO_CONDITION = WriteCondition.getDefaultInstance();
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);

  @BeforeEach
  void addStandby() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    cluster.invariants.keystreams.mayMoveUploads = true;
    await(operator.addStandby("fra"));
    operator.waitForCatchUp();
  }

  @Test
  void failsNoRequestAndDelaysNoneForLong() {
    List<CompletableFuture<Duration>> requests = new ArrayList<>();
    IntStream.range(0, 5).forEach(index -> putObject("key" + index));
    Cancellable load =
        cluster.timeline.scheduleRepeatedly(
            Duration.ofMillis(10), () -> requests.add(startRandomRequest()));
    for (String home : List.of("fra", "sin")) {
      cluster.timeline.runFor(Duration.ofSeconds(4));
      assertThat(await(failOver(false)).getHomeRegion()).isEqualTo(home);
    }
    cluster.timeline.runFor(Duration.ofSeconds(2));
    load.cancel();

    assertThat(Collections.max(await(Futures.collectAll(requests)))).isLessThan(MAX_WAIT);
    operator.waitForCatchUp();
    assertThat(await(operator.compareVersions(false)).descriptions()).isEmpty();
    await(operator.readStandby());
  }

  @Test
  void readsAwaitedBytesAndKeepsVersionIds() {
    CheckedClient client = connect();
    await(
        client
            .getStore()
            .setBucketVersioning(
                client.bucket(),
                VersioningState.VERSIONING_STATE_ENABLED,
                CheckedClient.createCaller(client.process())));
    cluster.dropRules.add(
        message ->
            message.isRequest()
                && message.methodName().equals(StorageMethods.READ.name())
                && cluster.getRegion(message.sourceNodeId()).equals("fra"));
    cluster.timeline.runFor(Duration.ofSeconds(1));
    putObject("key");
    putObject("key");
    List<ListedObject> versions = listVersions();
    cluster.invariants.isBucketMoving = true;

    await(failOver(true));

    assertThat(listVersions()).isEqualTo(versions);
    await(connect().readObject("key", new ByteSelection.All()));
    cluster.timeline.runFor(Duration.ofSeconds(30));
    assertThatThrownBy(() -> await(operator.removeStandby()))
        .hasMessageContaining("the primary still awaits");
    putObject("key");
    assertThat(listVersions().subList(1, 3))
        .map(each -> each.getInfo().getVersionName())
        .isEqualTo(Lists.transform(versions, each -> each.getInfo().getVersionName()));

    cluster.dropRules.clear();
    cluster.timeline.runUntil(
        () -> !Standbys.hasStandby(operator.getPrimary()), Duration.ofMinutes(1));
    cluster.timeline.runFor(Duration.ofMinutes(2));
    assertThat(cluster.invariants.listVersions(TestMaps.BUCKET_ID)).isEmpty();
    assertThat(cluster.invariants.listExtents())
        .filteredOn(row -> ExtentRows.getLiveBytes(row) > 0)
        .allMatch(row -> ExtentRows.getRegion(row).equals("fra"));
    await(connect().readObject("key", new ByteSelection.All()));
  }

  @Test
  void isFinishedWithoutItsCoordinator() {
    SimulatedNode coordinator =
        cluster.nodes.stream()
            .filter(
                node ->
                    node.self.getId()
                        != cluster.consensus.getLeaderNodeId(ClusterSnapshot.MAP_GROUP_ID))
            .findFirst()
            .orElseThrow();
    coordinator
        .findProcess()
        .failover()
        .failOver(TestMaps.BUCKET_NAME, getStandbyId(), /* isMove= */ false);
    cluster.timeline.runUntil(
        () -> operator.getPrimary().getSettings().getStandby().getFailoverAttempt() != 0,
        Duration.ofSeconds(10));
    coordinator.crash();

    cluster.timeline.runUntil(
        () -> operator.getPrimary().getHomeRegion().equals("fra"), Duration.ofSeconds(30));
    cluster.timeline.runFor(Duration.ofSeconds(10));
    putObject("key");
  }

  @Test
  void keepsTheFormerPrimaryWhenANodeReturnsWithAnEarlierMap() {
    putObject("key");
    SimulatedNode node = cluster.nodes.getLast();
    node.crash();
    cluster.timeline.runFor(Duration.ofSeconds(10));
    await(failOver(false));

    node.start(SimulatedNode.DiskState.CURRENT);
    cluster.timeline.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getNewestSnapshot().getMap().getDeletedBucketsList()).isEmpty();
    assertThat(cluster.invariants.listVersions(TestMaps.BUCKET_ID)).hasSize(1);
  }

  @Test
  void swapsOnceForTwoCommands() {
    long standbyId = getStandbyId();
    List<CompletableFuture<Bucket>> commands =
        Stream.of(cluster.listProcesses().getFirst(), cluster.listProcesses().getLast())
            .map(
                process ->
                    process
                        .failover()
                        .failOver(TestMaps.BUCKET_NAME, standbyId, /* isMove= */ false))
            .toList();

    assertThat(await(Futures.collectAll(commands))).map(Bucket::getId).containsOnly(standbyId);
    cluster.timeline.runFor(Duration.ofSeconds(10));
    assertThat(operator.getPrimary().getId()).isEqualTo(standbyId);
  }

  @Test
  void reopensThePrimaryIfTheStandbyLacksAWrite() {
    cluster.dropRules.add(
        message ->
            message.body() instanceof ShardRequest request
                && request.getCommand().getStandby().hasBatch());
    putObject("key");

    assertThatThrownBy(() -> await(failOver(false)))
        .hasMessageContaining("region=sin still serves it");
    await(connect().readObject("key", new ByteSelection.All()));
  }

  @Test
  void swapsOnceForAPlannedAndAForcedCommand() {
    long standbyId = getStandbyId();
    putObject("key");
    CompletableFuture<Bucket> planned = operator.failOver("sin");
    operator.getProcess("fra").failover().forceFailover(TestMaps.BUCKET_NAME, standbyId);

    assertThat(await(planned).getId()).isEqualTo(standbyId);
    cluster.timeline.runFor(Duration.ofMinutes(1));
    assertThat(operator.getPrimary().getId()).isEqualTo(standbyId);
    operator.waitForEqualCopy();
  }

  @Test
  void staysConsistentUnderCommandsInBothDirections() {
    List<Long> ids = List.of(getStandbyId(), operator.getPrimary().getId());
    Set<String> homes = new HashSet<>();
    List<Cancellable> timers =
        List.of(
            cluster.timeline.scheduleRepeatedly(Duration.ofMillis(50), this::startRandomRequest),
            cluster.timeline.scheduleRepeatedly(
                Duration.ofMillis(300),
                () -> {
                  homes.add(operator.getPrimary().getHomeRegion());
                  cluster
                      .choose(cluster.listProcesses())
                      .failover()
                      .failOver(TestMaps.BUCKET_NAME, cluster.choose(ids), /* isMove= */ false);
                }));
    await(Futures.sleep(cluster.timeline, Duration.ofSeconds(20)));
    timers.forEach(Cancellable::cancel);
    await(Futures.sleep(cluster.timeline, Duration.ofSeconds(10)));

    assertThat(homes).hasSize(2);
    operator.waitForEqualCopy();
    await(connect().listObjects());
  }

  @Test
  void reportsAStandbyThatRefusesEveryBatchAndKeepsThePrimaryOpen() {
    for (Shard shard : cluster.getNewestSnapshot().getShards("fra")) {
      await(
          operator
              .getProcess("fra")
              .router()
              .getShardControl()
              .closeBucket(shard.getId(), getStandbyId(), 1));
    }
    putObject("key");
    CompletableFuture<?> comparison = operator.compareVersions(true);
    cluster.timeline.runFor(Duration.ofSeconds(8));
    long mapVersion = cluster.getNewestSnapshot().getVersion();

    assertThat(await(operator.inspectStandby()).getState()).isEqualTo(StandbyState.STALLED);
    assertThat(comparison).isCompletedExceptionally();
    assertThatThrownBy(() -> await(failOver(false)))
        .hasMessageContaining("takes no changes")
        .hasMessageContaining("The standby is removed or promoted");
    assertThat(cluster.getNewestSnapshot().getVersion()).isEqualTo(mapVersion);

    for (Shard shard : cluster.getNewestSnapshot().getShards("fra")) {
      await(
          operator
              .getProcess("fra")
              .router()
              .getShardControl()
              .reopenBucket(shard.getId(), getStandbyId(), 1));
    }
    operator.waitForEqualCopy();
  }

  @Test
  void servesNoReadFromAFormerPrimaryThatHasLostItsFence() {
    putObject("key");
    operator.waitForCatchUp();
    Bucket former = operator.getPrimary();
    Map<Integer, Integer> commitCounts = operator.countCommits("sin");
    await(failOver(false));
    putObject("key");
    cluster.invariants.standbys.forgetStandbys();
    cluster.invariants.isBucketMoving = true;
    operator.resumeHome("sin", SimulatedNode.DiskState.CURRENT, commitCounts);

    // It has a map from before the failover.
    var reference = new BucketRef(former.getId(), "sin", Long.MAX_VALUE);
    var index =
        new ShardedIndexClient(operator.getProcess("usw").router(), new CompositeMeterRegistry());
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    Cancellable load =
        cluster.timeline.scheduleRepeatedly(
            Duration.ofMillis(20),
            () ->
                lookups.add(
                    index.lookUpObject(
                        reference, LookupRequest.newBuilder().setKey("key").build())));
    cluster.timeline.runFor(Duration.ofSeconds(15));
    load.cancel();
    cluster.timeline.runFor(Duration.ofSeconds(10));

    assertThat(lookups).allMatch(CompletableFuture::isCompletedExceptionally);
    operator.waitForEqualCopy();
  }

  @Test
  void reportsADetachedTargetInEitherHomeUntilItIsAttachedAgain() {
    var events = new EventWorkload(cluster);
    await(events.subscribe());
    long targetId = NotificationTargets.computeId(SimulatedTargets.FLAKY_NAME);
    var detachment =
        ChangeLogCommand.newBuilder()
            .setBucketId(TestMaps.BUCKET_ID)
            .setSubscriberId(targetId)
            .setDetachmentReason("test");
    await(
        operator
            .getProcess("sin")
            .router()
            .runCommand(
                cluster.getNewestSnapshot().getShards("sin").getFirst().getId(),
                Command.newBuilder().setChangeLog(detachment)));

    for (int count = 0; count < 3; count++) {
      await(failOver(false));
      cluster.timeline.runFor(Duration.ofSeconds(5));
      assertThat(cluster.invariants.listSubscriptions())
          .filteredOn(each -> each.getDetachmentReason().equals("test"))
          .hasSize(1);
    }
    cluster.waitUntil("the attachment", events::reattachAndCheckDrained);
  }

  @Test
  void kafkaGetsAKeysEventsInOrderAcrossAFailoverAndAFailback() {
    await(new EventWorkload(cluster).subscribe());
    var kafka = NotificationTarget.newBuilder().setName(SimulatedTargets.FLAKY_NAME);
    kafka.getKafkaBuilder();
    await(operator.getProcess("sin").targets().addTarget(kafka.build(), /* mayReplace= */ true));
    cluster.timeline.runFor(Duration.ofSeconds(1));
    Set<String> cutOffRegions = new HashSet<>(Set.of("sin"));
    List<String> sequencers = new ArrayList<>();
    cluster.eventPublisher =
        (target, events) -> {
          if (target.getName().equals(kafka.getName())) {
            if (cutOffRegions.contains(events.getFirst().homeRegion())) {
              return CompletableFuture.failedFuture(new IOException("down"));
            }
            events.forEach(event -> sequencers.add(event.formatSequencer()));
          }
          return CompletableFuture.completedFuture(null);
        };

    putObject("key");
    for (int count = 0; count < 2; count++) {
      await(failOver(false));
      putObject("key");
      cluster.timeline.runFor(Duration.ofSeconds(2));
    }
    cutOffRegions.clear();
    cluster.timeline.runFor(Duration.ofSeconds(5));

    assertThat(sequencers).hasSize(3).isSorted();
  }

  @Test
  void eventThatKafkaRefusesInAFormerHomeDelaysNoLaterOne() {
    List<String> sequencers =
        subscribeKafka(
            event ->
                event.homeRegion().equals("sin")
                    ? Optional.of(DeliveryException.Kind.REFUSED)
                    : Optional.empty());
    putObject("refused");
    await(failOver(false));

    putObject("key");
    cluster.timeline.runFor(Duration.ofSeconds(5));

    assertThat(sequencers).hasSize(1);
  }

  @Test
  void kafkaKeepsTheOrderOfRulesThatAreRemovedAndAddedAgain() {
    Set<String> cutOffRegions = new HashSet<>(Set.of("sin"));
    List<String> sequencers =
        subscribeKafka(
            event ->
                cutOffRegions.contains(event.homeRegion())
                    ? Optional.of(DeliveryException.Kind.UNKNOWN)
                    : Optional.empty());
    putObject("key");
    List<NotificationRule> rules = operator.getPrimary().getSettings().getNotificationRulesList();
    changeSettings(BucketSettings.Builder::clearNotificationRules);
    await(failOver(false));
    changeSettings(settings -> settings.addAllNotificationRules(rules));
    changeSettings(BucketSettings.Builder::clearNotificationRules);
    changeSettings(settings -> settings.addAllNotificationRules(rules));

    putObject("key");
    cluster.timeline.runFor(Duration.ofSeconds(2));
    cutOffRegions.clear();
    cluster.timeline.runFor(Duration.ofSeconds(10));

    assertThat(sequencers).hasSize(2).isSorted();
  }

  private void changeSettings(Consumer<BucketSettings.Builder> change) {
    await(operator.getProcess("sin").buckets().changeSettings(TestMaps.BUCKET_NAME, change));
  }

  /** Returns the sequencers that the Kafka target accepts from now on. */
  private List<String> subscribeKafka(
      Function<Event, Optional<DeliveryException.Kind>> findFailure) {
    await(new EventWorkload(cluster).subscribe());
    var kafka = NotificationTarget.newBuilder().setName(SimulatedTargets.FLAKY_NAME);
    kafka.getKafkaBuilder();
    await(operator.getProcess("sin").targets().addTarget(kafka.build(), /* mayReplace= */ true));
    cluster.timeline.runFor(Duration.ofSeconds(1));
    List<String> sequencers = new ArrayList<>();
    cluster.eventPublisher =
        (target, events) -> {
          if (target.getName().equals(kafka.getName())) {
            Optional<DeliveryException.Kind> failure = findFailure.apply(events.getFirst());
            if (failure.isPresent()) {
              return CompletableFuture.failedFuture(new DeliveryException(failure.get(), "failed"));
            }
            events.forEach(event -> sequencers.add(event.formatSequencer()));
          }
          return CompletableFuture.completedFuture(null);
        };
    return sequencers;
  }

  private CompletableFuture<Duration> startRandomRequest() {
    long startNanos = cluster.timeline.getNanoTime();
    var client =
        new CheckedClient(cluster, cluster.choose(cluster.listProcesses()), operator.getPrimary());
    String key = "key" + cluster.random.nextInt(5);
    CompletableFuture<?> answer =
        switch (cluster.random.nextInt(5)) {
          case 0 -> client.readObject(key, new ByteSelection.All());
          case 1 -> client.listObjects();
          case 2 -> client.getStore().deleteObject(client.createAccess(), "absent", NO_CONDITION);
          default ->
              client.putObject(key, cluster.random.nextInt(20_000), NO_CONDITION, Duration.ZERO);
        };
    return answer.thenApply(_ -> Duration.ofNanos(cluster.timeline.getNanoTime() - startNanos));
  }

  private CompletableFuture<Bucket> failOver(boolean isMove) {
    return cluster
        .listProcesses()
        .getFirst()
        .failover()
        .failOver(TestMaps.BUCKET_NAME, getStandbyId(), isMove);
  }

  private long getStandbyId() {
    return operator.getPrimary().getSettings().getStandby().getId();
  }

  private List<ListedObject> listVersions() {
    CheckedClient client = connect();
    return await(
            client
                .getStore()
                .listVersions(
                    client.createAccess(),
                    ListQuery.newBuilder().setMaxEntryCount(100).build(),
                    ""))
        .getObjectsList();
  }

  private void putObject(String key) {
    await(connect().putObject(key, 5000, NO_CONDITION, Duration.ZERO));
  }

  private CheckedClient connect() {
    return new CheckedClient(cluster, cluster.listProcesses().getFirst(), operator.getPrimary());
  }

  private <T> T await(CompletableFuture<T> future) {
    return cluster.await(future);
  }
}
