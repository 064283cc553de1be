package io.homeward.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.homeward.cluster.access.KeySecrets;
import io.homeward.cluster.access.MapTrust;
import io.homeward.cluster.testing.TestEnvironments;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.FeatureRequest;
import io.homeward.protocol.cluster.HeartbeatRequest;
import io.homeward.protocol.cluster.MapCopyRequest;
import io.homeward.protocol.cluster.MapReplacement;
import io.homeward.protocol.cluster.MapRequest;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.rpc.Refusal;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.PeerAuthorizer;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 5 are index nodes in sin. 6 to 10 are gateways and storage nodes in usw. */
class NodeAuthorizationTest {
  private static final int EDGE = 10;
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));
  private static final AccessKey ADMIN_TEMPLATE = AccessKey.newBuilder().setIsAdmin(true).build();
  private static final AccessKey FORGED_KEY =
      AccessKey.newBuilder().setId("FORGED").setSecret("known").setIsAdmin(true).build();

  private final SimulatedCluster cluster =
      new SimulatedCluster(TestMaps.createMap(5, 1, "sin", "usw"), 1);

  @Test
  void removedNodeLearnsItAndKeepsNoKey() {
    cluster.scheduler.await(cluster.getNode(1).getTopology().removeNode(EDGE));
    cluster.scheduler.await(cluster.getAccessKeys(1).createKey(ADMIN_TEMPLATE));

    cluster.waitUntil(() -> cluster.getSnapshot(EDGE).isRemoved(EDGE), 10);
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getSnapshot(EDGE).getMap().getAccessKeysList()).isEmpty();
  }

  @Test
  void removedVoterErasesTheKeysFromItsMapAndLog() {
    int voterNodeId = 5;

    cluster.scheduler.await(cluster.getNode(1).getTopology().removeNode(voterNodeId));
    cluster.scheduler.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getSnapshot(voterNodeId).getMap().getAccessKeysList()).isEmpty();
    assertThat(cluster.erasedLogNodeIds).containsExactly(voterNodeId);
    assertThat(cluster.deletedCopyGroupIdsByNodeId)
        .hasSize(1)
        .containsEntry(voterNodeId, ClusterSnapshot.MAP_GROUP_ID);
  }

  @Test
  void everyNodeRefusesARemovedNode() {
    RpcClient removed = cluster.takeOverNode(EDGE);
    cluster.scheduler.await(cluster.getNode(1).getTopology().removeNode(EDGE));
    cluster.scheduler.runFor(Duration.ofSeconds(5));

    for (int nodeId = 1; nodeId < EDGE; nodeId++) {
      assertThat(
              getRefusal(
                  removed,
                  nodeId,
                  ClusterMethods.GET_MAP_COPY,
                  MapCopyRequest.getDefaultInstance()))
          .isEqualTo(Refusal.REFUSAL_NODE_REMOVED);
      assertThat(
              getRefusal(
                  removed, nodeId, ClusterMethods.ACCESS_MAP, MapRequest.getDefaultInstance()))
          .isEqualTo(Refusal.REFUSAL_NODE_REMOVED);
    }
  }

  @Test
  void gatewayChangesBucketsButNothingElse() {
    RpcClient gateway = cluster.takeOverNode(EDGE);
    Node self = cluster.getSnapshot(1).getNode(EDGE);
    List<UnaryOperator<ClusterMap.Builder>> forbiddenChanges =
        List.of(
            map -> map.addAccessKeys(FORGED_KEY),
            map -> map.setNodes(EDGE - 1, self.toBuilder().addRoles(Role.ROLE_INDEX)),
            map ->
                map.setNodes(0, map.getNodes(0).toBuilder().setState(NodeState.NODE_STATE_REMOVED)),
            map -> map.setMapPlacement(map.getMapPlacement().toBuilder().addVoterNodeIds(EDGE)),
            map -> map.clearFeatureVersion(),
            map -> map.setVersion(Long.MAX_VALUE),
            map -> map.setRequiredVersion(Long.MAX_VALUE));

    for (UnaryOperator<ClusterMap.Builder> change : forbiddenChanges) {
      assertThat(tryChange(gateway, change, /* hasExpectedVersion= */ true)).isFalse();
      assertThat(tryChange(gateway, change, /* hasExpectedVersion= */ false)).isFalse();
    }
    assertThat(tryChange(gateway, NodeAuthorizationTest::addBucket, /* hasExpectedVersion= */ true))
        .isTrue();
  }

  @Test
  void storageNodeGetsNoSigningKeyAndChangesNothing() {
    Node storageNode =
        TestMaps.createNode(11, "usw", 6, false).toBuilder()
            .clearRoles()
            .addRoles(Role.ROLE_STORAGE)
            .build();
    cluster.scheduler.await(cluster.startNode(storageNode).join(List.of()));
    AccessKey created = cluster.scheduler.await(cluster.getAccessKeys(1).createKey(ADMIN_TEMPLATE));
    cluster.waitUntil(() -> cluster.getSnapshot(11).findAccessKey(created.getId()).isPresent(), 10);

    assertThat(cluster.getSnapshot(11).getMap().getAccessKeysList())
        .hasSize(2)
        .allSatisfy(
            key -> {
              assertThat(key.getSecret()).isEmpty();
              assertThat(key.getSignatureV4Key().concat(key.getSignatureV2Key())).isEmpty();
            });
    AccessKey stored = cluster.getSnapshot(11).findAccessKey(created.getId()).orElseThrow();
    assertThat(KeySecrets.isSecretOf(stored, created.getSecret())).isTrue();
    assertThat(KeySecrets.isSecretOf(stored, "")).isFalse();
    assertThat(
            tryChange(
                cluster.takeOverNode(11),
                NodeAuthorizationTest::addBucket,
                /* hasExpectedVersion= */ true))
        .isFalse();
  }

  @Test
  void noNodeHoldsTheSecretOfANewAdminKey() {
    AccessKey created = cluster.scheduler.await(cluster.getAccessKeys(1).createKey(ADMIN_TEMPLATE));
    cluster.scheduler.runFor(Duration.ofSeconds(5));

    for (int nodeId = 1; nodeId <= EDGE; nodeId++) {
      assertThat(cluster.getSnapshot(nodeId).getMap().toString())
          .contains(created.getId())
          .doesNotContain(created.getSecret());
    }
  }

  @Test
  void noNodeAdoptsAMapThatAGatewayHasForged() {
    cluster.scheduler.await(cluster.getAccessKeys(1).createKey(ADMIN_TEMPLATE));
    ClusterMap withLeaderSignature =
        cluster.getSnapshot(1).getMap().toBuilder()
            .setVersion(1000)
            .addAccessKeys(FORGED_KEY)
            .build();
    SimulatedNetwork.Endpoint gateway = cluster.takeOverNode(EDGE);
    var servedMap = new AtomicReference<ClusterMap>();
    gateway.register(
        ClusterMethods.GET_MAP_COPY,
        gateway.getScheduler(),
        (_, _) -> completedFuture(servedMap.get()));

    for (ClusterMap forged :
        List.of(
            withLeaderSignature,
            withLeaderSignature.toBuilder().clearSignature().build(),
            withLeaderSignature.toBuilder().clearSignature().clearFeatureVersion().build(),
            new MapTrust(TestEnvironments.createEnvironment(EDGE)).signMap(withLeaderSignature))) {
      servedMap.set(forged);
      advertiseVersion(gateway, forged.getVersion());
      cluster.scheduler.runFor(Duration.ofSeconds(5));

      for (int nodeId = 1; nodeId < EDGE; nodeId++) {
        assertThat(cluster.getSnapshot(nodeId).findAccessKey(FORGED_KEY.getId())).isEmpty();
      }
    }
  }

  @Test
  void gatewayCannotHideItsRemovalByStallingFetches() {
    SimulatedNetwork.Endpoint gateway = cluster.takeOverNode(EDGE);
    gateway.register(
        ClusterMethods.GET_MAP_COPY, gateway.getScheduler(), (_, _) -> new CompletableFuture<>());
    gateway
        .getScheduler()
        .scheduleRepeatedly(Duration.ofMillis(1), () -> advertiseVersion(gateway, 1000));

    cluster.scheduler.await(cluster.getNode(1).getTopology().removeNode(EDGE));
    cluster.scheduler.runFor(Duration.ofSeconds(6));

    assertThat(IntStream.range(1, EDGE)).allMatch(id -> cluster.getSnapshot(id).isRemoved(EDGE));
  }

  @Test
  void signedMapReachesANodeThatOnlyAGatewayReaches() {
    for (int indexNodeId = 1; indexNodeId <= 5; indexNodeId++) {
      cluster.network.block(EDGE, indexNodeId);
    }

    AccessKey created = cluster.scheduler.await(cluster.getAccessKeys(1).createKey(ADMIN_TEMPLATE));
    cluster.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getSnapshot(EDGE).findAccessKey(created.getId())).isPresent();
  }

  @Test
  void nodeAnnouncesOnlyItselfAndOnlyItsOwnCertificate() {
    RpcClient gateway = cluster.takeOverNode(EDGE);
    Node self = cluster.getSnapshot(1).getNode(EDGE);

    for (Node node :
        List.of(
            cluster.getSnapshot(1).getNode(1).toBuilder().setHost("10.0.0.1").build(),
            self.toBuilder().setCertificateIssuedSeconds(Long.MAX_VALUE).build())) {
      assertThat(getRefusal(gateway, 1, ClusterMethods.ANNOUNCE_NODE, node))
          .isEqualTo(Refusal.REFUSAL_NOT_PERMITTED);
    }
    assertThat(
            getRefusal(
                gateway,
                1,
                ClusterMethods.PREPARE_FEATURE_VERSION,
                FeatureRequest.getDefaultInstance()))
        .isEqualTo(Refusal.REFUSAL_NOT_PERMITTED);
    Node promoted = self.toBuilder().addRoles(Role.ROLE_INDEX).build();
    cluster.scheduler.await(gateway.call(1, ClusterMethods.ANNOUNCE_NODE, promoted, OPTIONS));
    assertThat(cluster.getSnapshot(1).getNode(EDGE)).isEqualTo(self);
  }

  @Test
  void newNodeJoinsOnlyWithTheRolesOfItsCertificate() {
    var identity = new PeerIdentity(11, 0, Set.of(Role.ROLE_GATEWAY, Role.ROLE_STORAGE));
    SimulatedNetwork.Endpoint newNode = cluster.network.addNode(11, cluster.scheduler);
    newNode.setAuthorization(identity, PeerAuthorizer.CERTIFICATE_ONLY);

    assertThat(
            getRefusal(
                newNode, 1, ClusterMethods.ANNOUNCE_NODE, TestMaps.createNode(11, "usw", 6, true)))
        .isEqualTo(Refusal.REFUSAL_NOT_PERMITTED);
    assertThat(
            getRefusal(
                newNode, 1, ClusterMethods.ANNOUNCE_NODE, TestMaps.createNode(11, "usw", 6, false)))
        .isEqualTo(Refusal.REFUSAL_NONE);
    assertThat(cluster.getSnapshot(1).hasRole(11, Role.ROLE_GATEWAY)).isTrue();
  }

  @Test
  void newerCertificateReplacesTheOlderOne() {
    cluster.certificateIssuedSeconds.put(EDGE, 200L);
    cluster.restartNode(EDGE);
    cluster.scheduler.runFor(Duration.ofSeconds(6));
    assertThat(cluster.fatalErrors).isEmpty();

    cluster.certificateIssuedSeconds.put(EDGE, 100L);
    cluster.restartNode(EDGE);
    cluster.scheduler.runFor(Duration.ofSeconds(6));

    assertThat(
            getRefusal(
                cluster.getEndpoint(EDGE),
                1,
                ClusterMethods.GET_MAP_COPY,
                MapCopyRequest.getDefaultInstance()))
        .isEqualTo(Refusal.REFUSAL_CERTIFICATE_REPLACED);
    assertThat(cluster.fatalErrors.get(EDGE)).hasMessageContaining("has been replaced");
  }

  private static ClusterMap.Builder addBucket(ClusterMap.Builder map) {
    return map.addBuckets(Bucket.newBuilder().setId(2).setName("new").setHomeRegion("sin"));
  }

  private static void advertiseVersion(RpcClient client, long version) {
    var request = HeartbeatRequest.newBuilder().setMapVersion(version).build();
    for (int nodeId = 1; nodeId < EDGE; nodeId++) {
      client.call(nodeId, ClusterMethods.HEARTBEAT, request, OPTIONS);
    }
  }

  /** Returns whether the map's leader has made the change. */
  private boolean tryChange(
      RpcClient client, UnaryOperator<ClusterMap.Builder> change, boolean hasExpectedVersion) {
    ClusterMap base = cluster.scheduler.await(cluster.getNode(1).getView().refresh()).getMap();
    var replacement =
        MapReplacement.newBuilder()
            .setMap(change.apply(base.toBuilder().setVersion(base.getVersion() + 1)));
    if (hasExpectedVersion) {
      replacement.setExpectedVersion(base.getVersion());
    }
    var request = MapRequest.newBuilder().setReplacement(replacement).build();
    getRefusal(client, cluster.consensus.getLeaderNodeId(0), ClusterMethods.ACCESS_MAP, request);
    return !cluster.scheduler.await(cluster.getNode(1).getView().refresh()).getMap().equals(base);
  }

  private <Q extends MessageLite> Refusal getRefusal(
      RpcClient client, int nodeId, RpcMethod<Q, ?> method, Q request) {
    return cluster.scheduler.await(
        client
            .call(nodeId, method, request, OPTIONS)
            .handle(
                (_, failure) ->
                    failure == null
                        ? Refusal.REFUSAL_NONE
                        : ((RpcException) Futures.unwrap(failure)).getRefusal()));
  }
}
