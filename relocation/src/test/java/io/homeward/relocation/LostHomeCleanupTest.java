package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.HOME;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.RegionState;
import io.homeward.shard.api.ExtentIds;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostHomeCleanupTest {
  private final SimulatedCluster cluster = new SimulatedCluster();

  /** The two writers use different shards, of which one is assigned to a lost home. */
  @ParameterizedTest
  @CsvSource({"19, 20", "20, 19"})
  void deletesOnlyTheReplicasOfALostHomeWithoutBuckets(
      int lostWriterNodeId, int otherWriterNodeId) {
    long lostExtentId = new SimulatedWriter(cluster, lostWriterNodeId).writeExtent(10_000, 1, 2, 3);
    var otherWriter = new SimulatedWriter(cluster, otherWriterNodeId);
    otherWriter.writeExtent(20_000, 1, 2, 3);
    cluster.view.update(
        map -> {
          map.addRegionsBuilder().setName("fra").setState(RegionState.REGION_STATE_LOST);
          map.getShardsBuilder(ExtentIds.getShardId(lostExtentId) - 1).setHomeRegion("fra");
          map.addBucketsBuilder().setId(2).setName("lost").setHomeRegion("fra");
        });
    cluster.runForSeconds(10);
    assertThat(cluster.getStoredBytes(HOME)).as("while the bucket exists").isEqualTo(90_000);

    cluster.view.setMapAvailable(false);
    cluster.view.update(map -> map.removeBuckets(1));
    cluster.runForSeconds(10);
    assertThat(cluster.getStoredBytes(HOME)).as("without the map's leader").isEqualTo(90_000);

    cluster.view.setMapAvailable(true);
    cluster.runForSeconds(10);
    assertThat(cluster.getStoredBytes(HOME)).isEqualTo(60_000);
    otherWriter.assertAllReadable();
  }
}
