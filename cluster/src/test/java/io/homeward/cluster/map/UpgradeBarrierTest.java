package io.homeward.cluster.map;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.access.MapAuthorizer;
import io.homeward.cluster.testing.InMemoryMapStore;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.FeatureState;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 to 5 are the map's voters, and 6 to 10 are in another region. */
class UpgradeBarrierTest {
  private static final ClusterMap OLD_MAP = createMap(FeatureVersion.V2);
  private static final Duration LONG_WAIT = UpgradeBarrier.SILENCE_TIMEOUT.multipliedBy(4);

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, new Random(1));
  private final Map<Integer, Integer> formatVersions = new TreeMap<>();
  private final Map<Integer, MapCopy> copies = new TreeMap<>();
  private final Map<Integer, CompletableFuture<Void>> results = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2, FeatureVersion.V3})
  void risesOnceEveryNodeRunsThisRelease(int featureVersion) {
    IntStream.rangeClosed(1, 9).forEach(nodeId -> startNode(nodeId, createMap(featureVersion)));
    scheduler.runFor(Duration.ofSeconds(10));
    assertAllWait();

    startNode(10, createMap(featureVersion));
    scheduler.runFor(Duration.ofSeconds(5));

    assertAllPassedAt(FeatureVersion.LATEST);
  }

  @Test
  void risesWithoutSilentNodesOnlyWithAMajorityOfTheVoters() {
    List.of(1, 2, 6, 7, 8, 9).forEach(nodeId -> startNode(nodeId, OLD_MAP));
    scheduler.runFor(LONG_WAIT);
    assertAllWait();

    startNode(3, OLD_MAP);
    scheduler.runFor(Duration.ofSeconds(10));

    assertAllPassedAt(FeatureVersion.LATEST);
  }

  @Test
  void refusesTheCallsOfEveryEarlierReleaseBeforeTheMapHasRisen() {
    IntStream.rangeClosed(1, 9).forEach(nodeId -> startNode(nodeId, OLD_MAP));
    var caller = new PeerIdentity(10, 0);
    // This refusal would end a node of 0.2.0, so it must not precede the rise.
    assertThat(createAuthorizer(1).admitCaller(caller, FeatureVersion.V2).roles()).isNotEmpty();

    scheduler.runFor(LONG_WAIT);

    assertThatThrownBy(() -> createAuthorizer(1).admitCaller(caller, FeatureVersion.V4))
        .hasMessageContaining("supports only 4; upgrade it");
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2, FeatureVersion.V3})
  void refusesToStartBesideAnEarlierReleaseBelowTheMinimum(int featureVersion) {
    startEarlierRelease(10, createMap(featureVersion));
    IntStream.rangeClosed(1, 9).forEach(nodeId -> startNode(nodeId, createMap(featureVersion)));

    scheduler.runFor(LONG_WAIT);

    for (CompletableFuture<Void> result : results.values()) {
      assertThat(result.exceptionNow())
          .hasMessageContaining(
              "nodes=[usw-5] run an earlier release at feature version %d", featureVersion)
          .hasMessageContaining("Stop every node");
    }
    assertThat(formatVersions).as("a rollback stays possible").isEmpty();
  }

  @Test
  void waitsBesideAnEarlierReleaseThatHasNoMap() {
    startEarlierRelease(10, OLD_MAP.toBuilder().setVersion(1).clearHistoryId().build());
    IntStream.rangeClosed(1, 9).forEach(nodeId -> startNode(nodeId, OLD_MAP));

    scheduler.runFor(LONG_WAIT);

    assertAllWait();
  }

  @Test
  void refusesToStartBesideThePreviousReleaseInAnUnfinishedUpgrade() {
    startPreviousRelease(10, createMap(FeatureVersion.V3));
    IntStream.rangeClosed(1, 9).forEach(nodeId -> startNode(nodeId, createMap(FeatureVersion.V3)));

    scheduler.runFor(LONG_WAIT);

    assertThat(results.get(1).exceptionNow())
        .hasMessageContaining("nodes=[usw-5] run an earlier release at feature version 3");
    assertThat(formatVersions).as("a rollback stays possible").isEmpty();
  }

  /** As does a wiped node of a cluster whose initial map is from 0.2.0, in a rolling upgrade. */
  @Test
  void adoptsVersion4FromThePreviousRelease() {
    startPreviousRelease(2, OLD_MAP);
    startPreviousRelease(3, createMap(FeatureVersion.V4));
    startNode(1, OLD_MAP);

    scheduler.runFor(Duration.ofSeconds(5));

    assertAllPassedAt(FeatureVersion.V4);
  }

  @Test
  void adoptsTheVersionOfANodeWithANewerMap() {
    startNode(2, createMap(FeatureVersion.V4));
    startNode(1, OLD_MAP);

    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(results.get(1)).isCompleted();
    assertThat(formatVersions).containsEntry(1, FeatureVersion.V4);
  }

  @Test
  void keepsItsDecisionAfterARestartButNotAnUnfinishedOneOfThePreviousRelease() {
    formatVersions.put(1, FeatureVersion.V4);
    startNode(1, OLD_MAP);
    scheduler.runFor(LONG_WAIT);
    assertThat(results.get(1)).isNotDone();

    formatVersions.put(2, FeatureVersion.V5);
    startNode(2, OLD_MAP);
    scheduler.runFor(Duration.ofSeconds(5));

    assertAllPassedAt(FeatureVersion.V5);
  }

  @Test
  void refusesToStartANodeThatTheClusterHasRemoved() {
    ClusterMap.Builder map = createMap(FeatureVersion.V4).toBuilder();
    map.getNodesBuilder(9).setState(NodeState.NODE_STATE_REMOVED);
    startNode(1, map.build());
    startNode(10, OLD_MAP);

    scheduler.runFor(Duration.ofSeconds(5));

    assertThat(results.get(10).exceptionNow()).hasMessageContaining("nodeId=10 has been removed");
  }

  private void startNode(int nodeId, ClusterMap map) {
    SimulatedNetwork.Endpoint endpoint = network.addNode(nodeId, scheduler);
    copies.put(nodeId, new MapCopy(new InMemoryMapStore(), map));
    endpoint.setAuthorization(new PeerIdentity(nodeId, 0), createAuthorizer(nodeId));
    var barrier =
        new UpgradeBarrier(
            nodeId,
            copies.get(nodeId),
            endpoint,
            endpoint,
            version -> formatVersions.merge(nodeId, version, Math::max),
            new Random(nodeId));
    results.put(
        nodeId, barrier.pass(formatVersions.getOrDefault(nodeId, FeatureVersion.V1), List.of()));
  }

  private void startEarlierRelease(int nodeId, ClusterMap map) {
    network
        .addNode(nodeId, scheduler)
        .register(ClusterMethods.GET_MAP_COPY, scheduler, (_, _) -> completedFuture(map));
  }

  private void startPreviousRelease(int nodeId, ClusterMap map) {
    SimulatedNetwork.Endpoint endpoint = network.addNode(nodeId, scheduler);
    var state = FeatureState.newBuilder().setVersion(map.getFeatureVersion()).build();
    endpoint.register(
        ClusterMethods.GET_FEATURE_VERSION, scheduler, (_, _) -> completedFuture(state));
    endpoint.register(ClusterMethods.GET_MAP_COPY, scheduler, (_, _) -> completedFuture(map));
  }

  private MapAuthorizer createAuthorizer(int nodeId) {
    MapCopy copy = copies.get(nodeId);
    return new MapAuthorizer(nodeId, copy::getSnapshot, copy::getFeatureVersion);
  }

  private void assertAllWait() {
    assertThat(results.values()).noneMatch(CompletableFuture::isDone);
    assertThat(formatVersions).as("a rollback stays possible").isEmpty();
  }

  private void assertAllPassedAt(int featureVersion) {
    assertThat(results.values()).allSatisfy(result -> assertThat(result).isCompleted());
    assertThat(copies.values()).map(MapCopy::getFeatureVersion).containsOnly(featureVersion);
    assertThat(formatVersions.values())
        .hasSameSizeAs(results.values())
        .containsOnly(featureVersion);
  }

  private static ClusterMap createMap(int featureVersion) {
    return FeatureVersion.setVersion(
            TestMaps.createMap(5, 1, "sin", "usw").toBuilder(), featureVersion)
        .build();
  }
}
