package io.homeward.cluster;

import static io.homeward.cluster.view.ClusterSnapshot.MAP_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.access.MapTrust;
import io.homeward.cluster.testing.TestEnvironments;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FailureDomains;
import io.homeward.cluster.view.MapSpread;
import io.homeward.consensus.WitnessReport;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Grant;
import io.homeward.protocol.cluster.MapRequest;
import io.homeward.protocol.cluster.MapResponse;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Role;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.PeerIdentity;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 1 to 5 are the first home, sin. Nodes 6 to 10 are in usw, and 11 to 15 in fra. */
class MapSpreadTest {
  private static final ClusterMap THREE_HOMES =
      TestMaps.createMapOfHomes(5, 1, "sin", "usw", "fra");
  private static final AccessKey ADMIN_TEMPLATE = AccessKey.newBuilder().setIsAdmin(true).build();

  private SimulatedCluster cluster;

  /** The node whose map the assertions read. */
  private int observerId = 15;

  @Test
  void spreadsVotersWithoutAnElection() {
    start(THREE_HOMES, _ -> true);
    int leaderId = cluster.consensus.getLeaderNodeId(MAP_GROUP_ID);

    waitForSpread();

    assertThat(countVoters()).containsEntry("sin", 2);
    assertThat(countVoters().values()).containsExactlyInAnyOrder(2, 2, 1);
    assertThat(cluster.consensus.getLeaderNodeId(MAP_GROUP_ID)).isEqualTo(leaderId);
  }

  @Test
  void keepsVotersInTheFirstHomeWithTwoHomes() {
    observerId = 1;
    start(TestMaps.createMapOfHomes(5, 1, "sin", "usw"), _ -> true);

    cluster.killNode(5);
    runFor(90);

    assertThat(countVoters()).containsExactly(entry("sin", 5));
  }

  @Test
  void beginsNoSpreadWhileTheThirdRegionIsDown() {
    observerId = 1;
    start(THREE_HOMES, node -> !node.getRegion().equals("fra"));

    runFor(60);

    assertThat(countVoters()).containsExactly(entry("sin", 5));
  }

  @ParameterizedTest
  @CsvSource({"sin, 10, usw", "usw, 15, sin", "fra, 5, sin"})
  void survivesAndRemovesAnyRegion(String region, int survivorId, String expectedDefaultHome) {
    startAndSpread();
    observerId = survivorId;
    destroyRegion(region);
    runFor(10);

    AccessKeys keys = cluster.getAccessKeys(survivorId);
    AccessKey key = cluster.scheduler.await(keys.createKey(ADMIN_TEMPLATE));
    cluster.scheduler.await(
        cluster
            .getNode(survivorId)
            .getTopology()
            .setRegionState(region, RegionState.REGION_STATE_LOST));
    cluster.scheduler.await(keys.revokeKey(key.getId()));
    Bucket bucket = cluster.scheduler.await(cluster.getBuckets(survivorId).createBucket("new", ""));

    assertThat(bucket.getHomeRegion()).isEqualTo(expectedDefaultHome);
    cluster.waitUntil(() -> !countVoters().containsKey(region), 30);
    assertThat(countVoters().values()).containsExactlyInAnyOrder(3, 2);
  }

  @Test
  void revokesAKeyWithoutAnAbsentHomeOnlyIfItHasNoGrantThere() {
    startAndSpread();
    AccessKeys keys = cluster.getAccessKeys(observerId);
    destroyRegion("sin");
    runFor(10);

    assertThat(cluster.awaitFailure(keys.revokeKey(createKey("clips-usw")))).isNull();

    assertThat(cluster.shards.minimumVersions.get(2))
        .isEqualTo(getSnapshot().getMap().getRequiredVersion());
    for (String bucket : List.of("clips", "*")) {
      String keyId = createKey(bucket);
      assertThat(cluster.awaitFailure(keys.revokeKey(keyId))).isEqualTo(Reason.UNAVAILABLE);
      assertThat(getSnapshot().findAccessKey(keyId)).isEmpty();
    }
  }

  @Test
  void replacesTheVotersOfAnUnreachableRegionUntilItReturns() {
    startAndSpread();
    cluster.isolateRegion("sin");
    runFor(20);
    assertThat(countVoters()).containsEntry("sin", 2);

    cluster.waitUntil(() -> !countVoters().containsKey("sin"), 30);
    // Without the replacements, these restarts would each end the majority.
    for (int nodeId : getSnapshot().getMap().getMapPlacement().getVoterNodeIdsList()) {
      cluster.restartNode(nodeId);
      runFor(3);
    }
    assertThat(cluster.awaitFailure(cluster.getNode(observerId).getView().refresh())).isNull();

    cluster.network.heal();
    waitForSpread();
  }

  @Test
  void replacesADeadVoterInItsOwnRegion() {
    startAndSpread();
    Map<String, Integer> expectedCounts = countVoters();
    int voterId = getVoterIn("usw");

    cluster.killNode(voterId);

    cluster.waitUntil(() -> !getSnapshot().getHostedGroupIds(voterId).contains(MAP_GROUP_ID), 60);
    assertThat(countVoters()).isEqualTo(expectedCounts);
  }

  @Test
  void refusesToRemoveAVoterThatTheRemainingMajorityNeeds() {
    ClusterMap.Builder map = THREE_HOMES.toBuilder();
    map.getShardsBuilderList().forEach(shard -> shard.getPlacementBuilder().setIsEstablished(true));
    start(map.build(), _ -> true);
    waitForSpread();
    destroyRegion("sin");
    runFor(10);

    assertThat(
            cluster.awaitFailure(
                cluster.getNode(observerId).getTopology().removeNode(getVoterIn("usw"))))
        .isEqualTo(Reason.INVALID_ARGUMENT);
  }

  @Test
  void movesVotersOutOfADrainingRegion() {
    observerId = 1;
    ClusterMap.Builder map = THREE_HOMES.toBuilder().removeShards(2).removeBuckets(2);
    start(map.build(), _ -> true);
    waitForSpread();

    cluster.scheduler.await(
        cluster.getNode(1).getTopology().setRegionState("fra", RegionState.REGION_STATE_DRAINING));

    cluster.waitUntil(() -> !countVoters().containsKey("fra"), 20);
  }

  @Test
  void reachesTheLeaderThroughAVoterInTheThirdRegion() {
    startAndSpread();
    cluster.consensus.electLeader(MAP_GROUP_ID, getVoterIn("usw"));
    for (int sinId = 1; sinId <= 5; sinId++) {
      for (int uswId = 6; uswId <= 10; uswId++) {
        cluster.network.block(sinId, uswId);
        cluster.network.block(uswId, sinId);
      }
    }
    runFor(10);

    assertThat(cluster.awaitFailure(cluster.getAccessKeys(5).createKey(ADMIN_TEMPLATE))).isNull();
    assertThat(cluster.consensus.getLeaderNodeId(MAP_GROUP_ID)).isEqualTo(getVoterIn("usw"));
  }

  @Test
  void givesAForwardedOrClaimedOriginNoMoreRights() {
    startAndSpread();
    Node storageNode =
        TestMaps.createNode(16, "fra", 6, false).toBuilder()
            .clearRoles()
            .addRoles(Role.ROLE_STORAGE)
            .build();
    cluster.scheduler.await(cluster.startNode(storageNode).join(List.of()));
    runFor(5);
    var endpoint = cluster.takeOverNode(16);
    var request = MapRequest.newBuilder().addUnreachableRegions("sin").setOriginNodeId(1).build();
    var options = new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));

    for (int nodeId : List.of(getVoterIn("fra"), cluster.consensus.getLeaderNodeId(MAP_GROUP_ID))) {
      MapResponse response =
          cluster.scheduler.await(
              endpoint.call(nodeId, ClusterMethods.ACCESS_MAP, request, options));

      assertThat(response.getMap().getAccessKeysList())
          .extracting(AccessKey::getSecret)
          .containsExactly("");
    }
  }

  @Test
  void witnessesRequireALogWithTheLastMoveBetweenRegions() {
    startAndSpread();
    cluster.scheduler.await(cluster.getAccessKeys(1).createKey(ADMIN_TEMPLATE));
    int commitCount = cluster.consensus.getCommitCount(MAP_GROUP_ID);
    cluster.restartNodeWithMap(1, THREE_HOMES);
    // Only the map's other voters answer, so that node 1 has no newer map than its restored one.
    IntStream.rangeClosed(2, 5).forEach(cluster::killNode);
    runFor(1);

    WitnessReport report = cluster.scheduler.await(cluster.witnessCollectorsByNodeId.get(1).get());

    // The three moves precede that entry, and the key follows it.
    assertThat(report.lastCommit().getIndex()).isBetween(4L, commitCount - 1L);
  }

  @Test
  void admitsANewNodeAfterTheLossOfAllInitialIndexNodes() {
    start(TestMaps.createMap(5, 1, "sin"), _ -> true);
    for (Node node : THREE_HOMES.getNodesList().subList(5, 15)) {
      cluster.certifiedRoles.put(node.getId(), Set.copyOf(node.getRolesList()));
      cluster.scheduler.await(cluster.startNode(node).join(List.of()));
    }
    waitForSpread();
    destroyRegion("sin");
    runFor(10);

    var joined = cluster.startNode(TestMaps.createNode(16, "fra", 6, false)).join(List.of(11));

    cluster.waitUntil(joined::isDone, 60);
    assertThat(cluster.getSnapshot(16).getMap().getAccessKeysList())
        .containsExactly(TestMaps.ADMIN_KEY);
  }

  @Test
  void acceptsASenderProofOnlyFromItsIndexNode() {
    var own = new ClusterSnapshot(TestMaps.createMap(5, 1, "sin"));
    var trust = new MapTrust(TestEnvironments.createEnvironment(20));

    assertThat(trust.isAuthentic(own, createProvenMap(6, Role.ROLE_INDEX), 6)).isTrue();
    assertThat(trust.isAuthentic(own, createProvenMap(6, Role.ROLE_INDEX), 7)).isFalse();
    assertThat(trust.isAuthentic(own, createProvenMap(6, Role.ROLE_STORAGE), 6)).isFalse();
  }

  @Test
  void countsEqualDomainNamesOfDifferentRegionsSeparately() {
    ClusterMap.Builder map = THREE_HOMES.toBuilder();
    map.getNodesBuilderList()
        .forEach(node -> node.setFailureDomain("zone-" + (node.getId() - 1) % 5));
    map.getMapPlacementBuilder().clearVoterNodeIds().addAllVoterNodeIds(List.of(1, 2, 6, 7, 11));

    assertThat(FailureDomains.listConcentratedGroupIds(new ClusterSnapshot(map.build()))).isEmpty();
  }

  private static ClusterSnapshot createProvenMap(int senderId, Role certifiedRole) {
    var signer =
        TestEnvironments.createSigner(new PeerIdentity(senderId, 0, Set.of(certifiedRole)));
    var trust = new MapTrust(new NodeEnvironment(signer, Set.of(), _ -> {}, _ -> {}));
    return new ClusterSnapshot(trust.addSenderProof(THREE_HOMES));
  }

  private void start(ClusterMap map, Predicate<Node> isStarted) {
    cluster = new SimulatedCluster(map, 1, isStarted, /* needsMajority= */ true);
  }

  private void startAndSpread() {
    start(THREE_HOMES, _ -> true);
    waitForSpread();
  }

  private void waitForSpread() {
    cluster.waitUntil(
        () ->
            countVoters().values().stream().allMatch(count -> count <= 2)
                && getSnapshot().getMap().getMapPlacement().getLeavingNodeIdsCount() == 0,
        60);
    runFor(3);
  }

  private void destroyRegion(String region) {
    getSnapshot().getNodes(region).forEach(node -> cluster.killNode(node.getId()));
    getSnapshot()
        .getShards(region)
        .forEach(shard -> cluster.shards.unreachableShardIds.add(shard.getId()));
  }

  private String createKey(String bucket) {
    var template = AccessKey.newBuilder().addGrants(Grant.newBuilder().setBucket(bucket)).build();
    return cluster.scheduler.await(cluster.getAccessKeys(observerId).createKey(template)).getId();
  }

  /** Includes the leaving nodes. */
  private Map<String, Integer> countVoters() {
    return MapSpread.countByRegion(
        getSnapshot(), ClusterSnapshot.getHostNodeIds(getSnapshot().getMap().getMapPlacement()));
  }

  private int getVoterIn(String region) {
    return getSnapshot().getMap().getMapPlacement().getVoterNodeIdsList().stream()
        .filter(nodeId -> getSnapshot().getNode(nodeId).getRegion().equals(region))
        .findFirst()
        .orElseThrow();
  }

  private ClusterSnapshot getSnapshot() {
    return cluster.getSnapshot(observerId);
  }

  private void runFor(int seconds) {
    cluster.scheduler.runFor(Duration.ofSeconds(seconds));
  }
}
