package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.cluster.map.MapVersionCollector;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.MapSpread;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.HomeLeaseState;
import io.homeward.protocol.cluster.MapCopyRequest;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Role;
import io.homeward.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 to 5 are the home sin, which has the map, 6 to 10 the home fra, and 11 to 15 are usw. */
class HomeLeaseTest {
  private static final Duration LEASE = ClusterSettings.DEFAULTS.homeLease();
  private static final Duration OUTAGE = LEASE.plusMinutes(1);

  private SimulatedCluster cluster = startCluster(FeatureVersion.LATEST, "fra");

  @Test
  void removesACutOffHomeOnlyAfterItHasStoppedServing() {
    cluster.isolateRegion("fra");
    cluster.scheduler.runFor(Duration.ofMinutes(8));
    assertThat(listServingNodeIds("fra")).hasSize(5);

    removeHome("fra");

    assertThat(listServingNodeIds("fra")).isEmpty();
    assertThat(listServingNodeIds("sin")).hasSize(5);
  }

  @Test
  void confirmsAnAdminKeyWithoutALeaseOnlyForARecovery() {
    MapVersionCollector survey = cluster.getNode(6).getVersionCollector();
    cluster.isolateRegion("fra");
    assertThat(cluster.awaitFailure(survey.confirmSnapshot())).isNull();

    removeHome("fra");

    assertThat(cluster.awaitFailure(survey.confirmSnapshot())).isEqualTo(Reason.UNAVAILABLE);
    assertThat(cluster.awaitFailure(survey.confirmSnapshotForRecovery())).isNull();
  }

  @Test
  void countsTheWaitFromTheLastGrant() {
    killRegion("fra");
    killNodes(11, 12);
    cluster.scheduler.runFor(LEASE);

    assertThat(removeHome("fra")).isLessThan(Duration.ofSeconds(30));
  }

  @Test
  void aNearbyRegionGrantsTheLeaseAfterTheLossOfTheMapAndAPowerCut() {
    killRegion("sin");
    IntStream.rangeClosed(6, 15).forEach(cluster::restartNode);

    cluster.scheduler.runFor(OUTAGE);

    assertThat(listServingNodeIds("fra")).hasSize(5);
  }

  @Test
  void aRestartedNodeGetsTheRestOfItsHomesLease() {
    cluster.isolateRegion("fra");
    cluster.scheduler.runFor(Duration.ofMinutes(1));
    cluster.restartNode(6);
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(listServingNodeIds("fra")).hasSize(5);

    cluster.scheduler.runFor(LEASE.minusMinutes(1));
    assertThat(listServingNodeIds("fra")).isEmpty();

    cluster.network.heal();
    cluster.waitUntil(() -> listServingNodeIds("fra").size() == 5, 10);
  }

  @Test
  void aHomeThatCannotBeRemovedNeedsNoLease() {
    cluster.isolateRegion("sin");

    cluster.scheduler.runFor(OUTAGE);

    assertThat(listServingNodeIds("sin")).hasSize(5);
  }

  @Test
  void aHomeNeedsNoLeaseBelowFeatureVersion5() {
    cluster = startCluster(FeatureVersion.V4, node -> node.getRegion().equals("fra"), "fra");

    cluster.scheduler.runFor(OUTAGE);

    assertThat(listServingNodeIds("fra")).hasSize(5);
  }

  /** Only usw has granted the lease for a while, and then forgets that or is removed. */
  @ParameterizedTest(name = "isRemoved={0}")
  @ValueSource(booleans = {true, false})
  void waitsForAGrantThatNoNodeRemembers(boolean isRemoved) {
    blockLinks("sin", "fra");
    cluster.scheduler.runFor(OUTAGE);
    cluster.isolateRegion("fra");
    if (isRemoved) {
      killRegion("usw");
      removeRegion("usw");
    } else {
      IntStream.rangeClosed(11, 15).forEach(cluster::restartNode);
    }

    removeHome("fra");

    assertThat(listServingNodeIds("fra")).isEmpty();
  }

  @Test
  void waitsForARegionThatMayStillGrantTheLease() {
    cluster.isolateRegion("sin");
    cluster.scheduler.runFor(OUTAGE);

    assertThat(advanceRemoval("fra")).get().asString().contains("regions=[usw]");
  }

  @Test
  void removesTwoDestroyedHomes() {
    cluster =
        startCluster(FeatureVersion.LATEST, node -> node.getRegion().equals("sin"), "fra", "usw");
    assertThat(advanceRemoval("fra")).get().asString().contains("regions=[usw]");

    removeHomes("usw", "fra");

    assertThat(cluster.getSnapshot(1).getHomeRegionNames()).containsExactly("sin");
  }

  @Test
  void waitsForAHomeWhoseRemovalWasInterrupted() {
    startTwoCutOffHomes();
    assertThat(advanceRemoval("usw")).isPresent();
    assertThat(advanceRemoval("fra")).isPresent();
    cluster.scheduler.runFor(OUTAGE);
    assertThat(listServingNodeIds("fra")).hasSize(5);

    assertThat(advanceRemoval("fra")).get().asString().contains("regions=[usw]");
    assertThat(cluster.getSnapshot(1).getHomeRegionNames()).hasSize(3);
  }

  /** The mark of usw is cleared between the inspection and the change that depends on it. */
  @Test
  void finishesNoRemovalIfAnotherHasBeenCancelledMeanwhile() {
    startTwoCutOffHomes();
    advanceRemoval("usw");
    advanceRemoval("fra");
    cluster.scheduler.runFor(OUTAGE);
    advanceRemoval("usw");
    cluster.network.setExtraDelay(
        message -> Duration.ofSeconds(message.body() instanceof HomeLeaseState ? 1 : 0));

    var removal = cluster.getServices(1).homeRemoval().advanceRemoval("fra");
    cluster.scheduler.runFor(Duration.ofMillis(500));
    cluster.scheduler.await(cluster.getNode(1).getTopology().cancelRemoval("usw"));
    cluster.awaitFailure(removal);

    assertThat(cluster.getSnapshot(1).getHomeRegionNames()).hasSize(3);
  }

  /** While its mark was cleared, usw may have given fra's nodes a new lease, and the reverse. */
  @Test
  void inspectsEveryHomeAgainAfterARemovalHasBeenCancelled() {
    startTwoCutOffHomes();
    advanceRemoval("usw");
    advanceRemoval("fra");
    cluster.scheduler.runFor(OUTAGE);
    advanceRemoval("fra");
    cluster.scheduler.await(cluster.getNode(1).getTopology().cancelRemoval("usw"));
    advanceRemoval("usw");
    cluster.scheduler.runFor(OUTAGE);

    assertThat(advanceRemoval("usw")).get().asString().contains("regions=[fra]");
  }

  @Test
  void aNodeWithAMapFromBeforeLeasesGivesItsRemovedHomeNoLease() {
    cluster = startCluster(FeatureVersion.V4, node -> node.getId() != 15, "fra");
    ClusterMap oldMap = cluster.getSnapshot(6).getMap();
    cluster.startNode(cluster.getSnapshot(1).getNode(15));
    cluster.waitUntil(() -> cluster.getSnapshot(6).featureVersion() >= FeatureVersion.V5, 30);
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    cluster.isolateRegion("fra");
    removeHome("fra");

    cluster.restartNodeWithMap(6, oldMap);
    cluster.waitUntil(() -> cluster.getSnapshot(6).featureVersion() >= FeatureVersion.V5, 30);

    for (int step = 0; step < 100; step++) {
      assertThat(listServingNodeIds("fra")).isEmpty();
      cluster.scheduler.runFor(Duration.ofMillis(100));
    }
  }

  @Test
  void stopsARemovedHomeThatWasCutOffDuringTheRise() {
    cluster = startCluster(FeatureVersion.V4, node -> node.getId() != 15, "fra");
    cluster.startNode(cluster.getSnapshot(1).getNode(15));
    for (int step = 0;
        step < 300_000
            && IntStream.rangeClosed(1, 5)
                .allMatch(id -> cluster.getSnapshot(id).featureVersion() < FeatureVersion.V5);
        step++) {
      cluster.scheduler.runFor(Duration.ofNanos(100_000));
    }
    cluster.isolateRegion("fra");

    removeHome("fra");

    assertThat(cluster.getSnapshot(1).featureVersion()).isEqualTo(FeatureVersion.V5);
    assertThat(listServingNodeIds("fra")).as("nodes that serve a removed home").isEmpty();
  }

  @Test
  void aHomeServesThroughoutTheRiseToFeatureVersion5() {
    cluster = startCluster(FeatureVersion.V4, node -> node.getId() != 15, "fra");
    cluster.startNode(cluster.getSnapshot(1).getNode(15));

    for (int step = 0; step < 3000; step++) {
      assertThat(listServingNodeIds("fra")).hasSize(5);
      cluster.scheduler.runFor(Duration.ofMillis(10));
    }

    assertThat(cluster.getSnapshot(6).featureVersion()).isEqualTo(FeatureVersion.LATEST);
  }

  /** The voters return to sin during the partition, but fra's still count themselves as voters. */
  @Test
  void stopsAHomeThatHadMostVotersBeforeAForcedResumeElsewhere() {
    startMapWithMostVotersInSin();
    cluster.isolateRegion("sin");

    cluster.scheduler.runFor(LEASE);

    assertThat(MapSpread.hasQuorumWithout(cluster.getSnapshot(1), "sin")).isFalse();
    assertThat(listServingNodeIds("sin")).isEmpty();
  }

  @Test
  void aHomeWithMostVotersOutlastsTheOnlyOtherRegion() {
    startMapWithMostVotersInSin();
    removeRegion("usw");
    killRegion("fra");

    cluster.scheduler.runFor(OUTAGE);

    assertThat(listServingNodeIds("sin")).hasSize(5);
  }

  /** Node 1 gets the same messages as above, where its standby's outage must not stop it. */
  @Test
  @KnownBug(failureMessage = "nodes that a forced resume can remove")
  void stopsAHomeWithMostVotersThatTheOnlyOtherRegionCanRemove() {
    startMapWithMostVotersInSin();
    removeRegion("usw");
    cluster.isolateRegion("sin");

    cluster.scheduler.runFor(OUTAGE);

    assertThat(listServingNodeIds("sin")).as("nodes that a forced resume can remove").isEmpty();
  }

  /** Its old disk may lack the deletion of a bucket, which the granting region has. */
  @Test
  void aRestoredHomeGetsNoLeaseBeforeItHasTheGrantorsMap() {
    ClusterMap oldMap = cluster.getSnapshot(6).getMap();
    cluster.scheduler.await(cluster.getBuckets(1).deleteBucket(TestMaps.BUCKET_NAME));
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    killRegion("sin");
    killRegion("fra");
    cluster.network.setExtraDelay(
        message -> Duration.ofMillis(message.body() instanceof MapCopyRequest ? 1500 : 0));
    listNodeIds("fra").forEach(id -> cluster.restartNodeWithMap(id, oldMap));

    cluster.waitUntil(() -> !listServingNodeIds("fra").isEmpty(), 30);

    assertThat(listServingNodeIds("fra"))
        .allMatch(id -> cluster.getSnapshot(id).findBucket(TestMaps.BUCKET_NAME).isEmpty());
  }

  @Test
  void aHomeThatReturnsDuringTheWaitKeepsServing() {
    cluster.isolateRegion("fra");
    cluster.scheduler.runFor(Duration.ofMinutes(1));
    assertThat(advanceRemoval("fra")).isPresent();

    cluster.network.heal();
    cluster.scheduler.runFor(OUTAGE);

    assertThat(listServingNodeIds("fra")).hasSize(5);
  }

  /** Both regions get the same messages as after the destruction of sin, which fra must survive. */
  @Test
  @KnownBug(failureMessage = "nodes that serve a removed home")
  void stopsARemovedHomeThatStillReachesAnotherRemovedRegion() {
    cluster.isolateRegion("sin");
    removeRegion("usw");

    removeHome("fra");

    assertThat(listServingNodeIds("fra")).as("nodes that serve a removed home").isEmpty();
  }

  /** The map stays in sin, because a spread needs all three regions. */
  private void startTwoCutOffHomes() {
    cluster =
        startCluster(FeatureVersion.LATEST, node -> node.getRegion().equals("sin"), "fra", "usw");
    cluster.getSnapshot(1).getNodes().stream()
        .filter(node -> node.getRegion().equals("fra"))
        .forEach(cluster::startNode);
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    cluster.getSnapshot(1).getNodes("usw").forEach(cluster::startNode);
    blockLinks("sin", "fra");
    blockLinks("sin", "usw");
    cluster.scheduler.runFor(Duration.ofMinutes(1));
  }

  /** Destroys one of three homes, whose voters then move. Leaves three voters in sin. */
  private void startMapWithMostVotersInSin() {
    cluster =
        new SimulatedCluster(
            createMap(FeatureVersion.LATEST, "fra", "usw"),
            1,
            _ -> true,
            /* needsMajority= */ true);
    cluster.scheduler.runFor(Duration.ofMinutes(1));
    killRegion("usw");
    cluster.scheduler.runFor(Duration.ofMinutes(2));
    ClusterSnapshot snapshot = cluster.getSnapshot(1);
    assertThat(
            MapSpread.countByRegion(
                snapshot, ClusterSnapshot.getHostNodeIds(snapshot.getMap().getMapPlacement())))
        .isEqualTo(Map.of("sin", 3, "fra", 2));
  }

  private void removeHomes(String... homes) {
    for (int second = 0; second < OUTAGE.toSeconds(); second += 5) {
      if (Stream.of(homes).map(this::advanceRemoval).toList().stream()
          .allMatch(Optional::isEmpty)) {
        return;
      }
      cluster.scheduler.runFor(Duration.ofSeconds(5));
    }
  }

  /** Returns how long it took. */
  private Duration removeHome(String home) {
    long startNanos = cluster.scheduler.getNanoTime();
    Duration elapsed = Duration.ZERO;
    while (advanceRemoval(home).isPresent()) {
      cluster.scheduler.runFor(Duration.ofSeconds(5));
      elapsed = Duration.ofNanos(cluster.scheduler.getNanoTime() - startNanos);
      assertThat(elapsed).isLessThan(OUTAGE);
    }
    assertThat(cluster.getSnapshot(1).isRegionLost(home)).isTrue();
    return elapsed;
  }

  private Optional<String> advanceRemoval(String home) {
    return cluster.scheduler.await(cluster.getServices(1).homeRemoval().advanceRemoval(home));
  }

  private void removeRegion(String region) {
    cluster.scheduler.await(
        cluster.getNode(1).getTopology().setRegionState(region, RegionState.REGION_STATE_LOST));
  }

  private void killRegion(String region) {
    listNodeIds(region).forEach(cluster::killNode);
  }

  private void killNodes(int... nodeIds) {
    IntStream.of(nodeIds).forEach(cluster::killNode);
  }

  private void blockLinks(String firstRegion, String secondRegion) {
    for (int first : listNodeIds(firstRegion)) {
      for (int second : listNodeIds(secondRegion)) {
        cluster.network.block(first, second);
        cluster.network.block(second, first);
      }
    }
  }

  private List<Integer> listServingNodeIds(String region) {
    return listNodeIds(region).stream()
        .filter(id -> cluster.getNode(id).getView().mayServeHome())
        .toList();
  }

  private static List<Integer> listNodeIds(String region) {
    int firstId = 1 + 5 * List.of("sin", "fra", "usw").indexOf(region);
    return IntStream.range(firstId, firstId + 5).boxed().toList();
  }

  private static SimulatedCluster startCluster(int featureVersion, String... otherHomes) {
    return startCluster(featureVersion, _ -> true, otherHomes);
  }

  private static SimulatedCluster startCluster(
      int featureVersion, Predicate<Node> isStarted, String... otherHomes) {
    return new SimulatedCluster(createMap(featureVersion, otherHomes), 1, isStarted);
  }

  private static ClusterMap createMap(int featureVersion, String... otherHomes) {
    ClusterMap.Builder map =
        FeatureVersion.setVersion(
            TestMaps.createMap(5, 1, "sin", "fra", "usw").toBuilder(), featureVersion);
    for (String home : otherHomes) {
      listNodeIds(home).forEach(id -> map.getNodesBuilder(id - 1).addRoles(Role.ROLE_INDEX));
      InitialMap.addShards(map, home, 1, InitialMap.getIndexNodes(map, home));
    }
    return map.build();
  }
}
