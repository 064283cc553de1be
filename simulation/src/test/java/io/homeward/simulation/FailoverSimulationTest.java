package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.objectapi.ByteSelection;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ListedObject;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.api.ExtentRows;
import io.homeward.storage.StorageMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A planned failover and a move, as clients see them. */
class FailoverSimulationTest {
  private static final WriteCondition NO_CONDITION = WriteCondition.getDefaultInstance();
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          RemovedFence.NONE,
          /* hasMixedDeadlines= */ false,
          FeatureVersion.LATEST,
          SimulatedCluster.Layout.THREE_HOMES);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);

  @BeforeEach
  void addStandby() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    cluster.invariants.keystreams.mayMoveUploads = true;
    await(operator.addStandby("fra"));
    awaitCatchUp();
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
    awaitCatchUp();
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
                client.createAccess().deadline()));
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

  private void awaitCatchUp() {
    for (int second = 0; !await(operator.hasCaughtUp()); second++) {
      assertThat(second).as("seconds in %s", await(operator.inspectStandby())).isLessThan(120);
      cluster.timeline.runFor(Duration.ofSeconds(1));
    }
  }

  private void putObject(String key) {
    await(connect().putObject(key, 5000, NO_CONDITION, Duration.ZERO));
  }

  private CheckedClient connect() {
    return new CheckedClient(cluster, cluster.listProcesses().getFirst(), operator.getPrimary());
  }

  private <T> T await(CompletableFuture<T> future) {
    cluster.timeline.runUntil(
        () -> cluster.violations.throwIfAny() || future.isDone(), Duration.ofMinutes(2));
    return future.join();
  }
}
