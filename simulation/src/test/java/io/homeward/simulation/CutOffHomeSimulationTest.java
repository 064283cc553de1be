package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.ClusterSettings;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.state.ShardQueries;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home that reaches no majority of the map's spread voters serves its own clients. */
class CutOffHomeSimulationTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          RemovedFence.NONE,
          /* hasMixedDeadlines= */ false,
          FeatureVersion.LATEST,
          SimulatedCluster.Layout.THREE_HOMES);

  @BeforeEach
  void awaitSpread() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    cluster.timeline.runFor(Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(strings = {"sin", "usw", "fra"})
  void servesEveryRequestThroughoutAPartition(String region) {
    cluster.dropRules.add(cluster.createIsolation(region));

    for (int round = 0; round < 30; round++) {
      assertEveryGatewayServes(region);
      cluster.timeline.runFor(Duration.ofSeconds(1));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sin", "usw", "fra"})
  void servesRequestsAfterAPowerCutIfItRequiresNoLease(String region) {
    ClusterSettings settings = cluster.clusterSettings;
    cluster.clusterSettings =
        new ClusterSettings(
            settings.voterReplacementDelay(), settings.homeLease(), /* requiresHomeLease= */ false);
    cluster.dropRules.add(cluster.createIsolation(region));

    cutPower(region);

    assertEveryGatewayServes(region);
  }

  /** No clock tells a restarted home for how long it has been cut off. */
  @ParameterizedTest
  @ValueSource(strings = {"sin", "usw", "fra"})
  void servesNoRequestAfterAPowerCutUntilItHasALease(String region) {
    cluster.dropRules.add(cluster.createIsolation(region));
    cutPower(region);
    assertEveryGatewayRefuses(region);

    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofSeconds(10));

    assertEveryGatewayServes(region);
  }

  @Test
  void firstHomeAwaitsTheMapsLeaderAfterAForcedResume() {
    cluster.dropRules.add(cluster.createIsolation("sin"));
    for (Shard shard : cluster.getNewestSnapshot().getShards("sin")) {
      cluster.consensus.resumeGroup(
          shard.getId(), cluster.consensus.getCommitCount(shard.getId()), true);
    }
    cluster.timeline.runFor(Duration.ofSeconds(20));

    assertThatThrownBy(() -> assertEveryGatewayServes("sin"))
        .hasCauseInstanceOf(ObjectStoreException.class);

    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofSeconds(20));
    assertEveryGatewayServes("sin");
  }

  /**
   * The partition begins at the moment when a shard of sin has logged a new minimum map version.
   */
  @Test
  void logsNoMinimumMapVersionThatItsRegionLacks() {
    int leaderId =
        cluster.getNewestSnapshot().getMap().getMapPlacement().getVoterNodeIdsList().stream()
            .filter(nodeId -> cluster.getRegion(nodeId).equals("usw"))
            .findFirst()
            .orElseThrow();
    cluster.consensus.electLeader(ClusterSnapshot.MAP_GROUP_ID, leaderId);
    cluster.timeline.runFor(Duration.ofSeconds(2));
    // The new map does not reach sin by Raft or gossip in time.
    cluster.dropRules.add(
        cluster
            .createIsolation("sin")
            .and(
                message ->
                    message.methodName().equals("consensus.raft")
                        || message.methodName().equals(ClusterMethods.GET_MAP_COPY.name())));
    SimulatedNode.NodeProcess leader = cluster.getNode(leaderId).findProcess();
    long formerMinimum = getMinimumMapVersion();

    leader.accessKeys().rotateKey(TestMaps.ADMIN_KEY.getId(), Duration.ofDays(1));
    cluster.timeline.runUntil(() -> getMinimumMapVersion() > formerMinimum, Duration.ofSeconds(10));
    cluster.dropRules.add(cluster.createIsolation("sin"));
    // Gossip within sin follows the timeouts of its fetches from the other regions.
    cluster.timeline.runFor(Duration.ofSeconds(6));

    assertEveryGatewayServes("sin");
  }

  private long getMinimumMapVersion() {
    return cluster.getNewestSnapshot().getShards("sin").stream()
        .mapToLong(
            shard ->
                ShardQueries.readHeader(cluster.consensus.getLatestState(shard.getId()))
                    .getMinimumMapVersion())
        .max()
        .orElseThrow();
  }

  private void cutPower(String region) {
    listNodes(region).forEach(SimulatedNode::crash);
    listNodes(region).forEach(node -> node.start(SimulatedNode.DiskState.CURRENT));
    cluster.timeline.runFor(Duration.ofSeconds(20));
  }

  private void assertEveryGatewayServes(String region) {
    String bucketName = cluster.getNewestSnapshot().listBucketNames(region).getFirst();
    for (SimulatedNode node : listNodes(region)) {
      CheckedClient client =
          cluster.timeline.await(CheckedClient.connect(cluster, node.findProcess(), bucketName));
      cluster.timeline.await(
          client.putObject("clip", 1000, WriteCondition.getDefaultInstance(), Duration.ZERO));
      cluster.timeline.await(client.readObject("clip", new ByteSelection.All()));
      cluster.timeline.await(client.listObjects());
    }
    cluster.violations.throwIfAny();
  }

  private void assertEveryGatewayRefuses(String region) {
    String bucketName = cluster.getNewestSnapshot().listBucketNames(region).getFirst();
    for (SimulatedNode node : listNodes(region)) {
      CheckedClient client =
          cluster.timeline.await(CheckedClient.connect(cluster, node.findProcess(), bucketName));
      assertUnavailable(
          client.putObject("clip", 1000, WriteCondition.getDefaultInstance(), Duration.ZERO));
      assertUnavailable(client.readObject("clip", new ByteSelection.All()));
      assertUnavailable(client.listObjects());
    }
    cluster.violations.throwIfAny();
  }

  private void assertUnavailable(CompletableFuture<?> request) {
    assertThatThrownBy(() -> cluster.timeline.await(request))
        .matches(failure -> CheckedClient.hasReason(failure, Reason.UNAVAILABLE));
  }

  private List<SimulatedNode> listNodes(String region) {
    return cluster.nodes.stream().filter(node -> node.self.getRegion().equals(region)).toList();
  }
}
