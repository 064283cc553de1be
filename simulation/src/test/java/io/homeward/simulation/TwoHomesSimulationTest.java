package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.MapSpread;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.RegionState;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** After the removal of one of three homes, one region has a majority of the map's voters. */
class TwoHomesSimulationTest {
  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);
  private String majorityRegion;
  private String minorityRegion;

  /** Of the bucket whose home is {@link #minorityRegion}. */
  private StandbyOperator operator;

  private void removeThirdHome() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    cluster.invariants.recordRegionLoss("fra");
    cluster.listNodes("fra").forEach(SimulatedNode::destroy);
    cluster.timeline.runFor(Duration.ofSeconds(12));
    cluster.await(
        cluster
            .listProcesses()
            .getFirst()
            .member()
            .getTopology()
            .setRegionState("fra", RegionState.REGION_STATE_LOST));
    cluster.timeline.runFor(Duration.ofSeconds(30));

    ClusterSnapshot snapshot = cluster.getNewestSnapshot();
    GroupPlacement placement = snapshot.getMap().getMapPlacement();
    Map<String, Integer> voterCounts =
        MapSpread.countByRegion(snapshot, placement.getVoterNodeIdsList());
    assertThat(voterCounts).containsOnlyKeys("sin", "usw");
    majorityRegion = Collections.max(voterCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
    minorityRegion = majorityRegion.equals("sin") ? "usw" : "sin";
    operator =
        new StandbyOperator(
            cluster,
            snapshot.getBuckets().stream()
                .filter(bucket -> bucket.getHomeRegion().equals(minorityRegion))
                .findAny()
                .orElseThrow()
                .getName());
    cluster.await(operator.putObject(minorityRegion, "key"));
  }

  @Test
  void servesABucketWithoutAStandbyDuringAnOutageOfTheOtherHome() {
    removeThirdHome();
    assertServedWithoutMajorityRegion();
  }

  @Test
  void servesThePrimaryDuringAnOutageOfItsStandby() {
    removeThirdHome();
    cluster.await(operator.addStandby(majorityRegion));
    operator.waitForCatchUp();

    assertServedWithoutMajorityRegion();
  }

  @Test
  void endsTheLeaseOfAnEarlierStandbyUnlessItsPrimaryWasRemoved() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    Map<String, StandbyOperator> operatorsByHome = new TreeMap<>();
    for (Bucket bucket : cluster.getNewestSnapshot().getBuckets()) {
      var bucketOperator = new StandbyOperator(cluster, bucket.getName());
      cluster.await(
          bucketOperator.addStandby(bucket.getHomeRegion().equals("sin") ? "usw" : "sin"));
      bucketOperator.waitForCatchUp();
      operatorsByHome.put(bucket.getHomeRegion(), bucketOperator);
    }

    removeThirdHome();

    assertThat(
            operatorsByHome.get("fra").getPrimary().getSettings().getStandby().getLeaseAttachment())
        .isPositive();
    assertServedWithoutMajorityRegion();
  }

  private void assertServedWithoutMajorityRegion() {
    cluster.listNodes(majorityRegion).forEach(SimulatedNode::crash);
    cluster.timeline.runFor(Duration.ofSeconds(40));

    CompletableFuture<Void> requests =
        operator
            .readObject(minorityRegion, "key")
            .thenCompose(_ -> operator.putObject(minorityRegion, "key"));
    Throwable requestFailure = cluster.await(requests.handle((_, failure) -> failure));
    assertThat(requestFailure).as("failure of a request to the primary").isNull();
  }
}
