package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Role;
import io.homeward.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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

    removeHome("usw");
    removeHome("fra");

    assertThat(cluster.getSnapshot(1).getHomeRegionNames()).containsExactly("sin");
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
    ClusterMap.Builder map =
        FeatureVersion.setVersion(
            TestMaps.createMap(5, 1, "sin", "fra", "usw").toBuilder(), featureVersion);
    for (String home : otherHomes) {
      listNodeIds(home).forEach(id -> map.getNodesBuilder(id - 1).addRoles(Role.ROLE_INDEX));
      InitialMap.addShards(map, home, 1, InitialMap.getIndexNodes(map, home));
    }
    return new SimulatedCluster(map.build(), 1, isStarted);
  }
}
