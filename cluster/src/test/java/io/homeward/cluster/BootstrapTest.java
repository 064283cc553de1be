package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.cluster.map.MapCopy;
import io.homeward.cluster.testing.InMemoryMapStore;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.ClusterMap;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BootstrapTest {
  private static final ClusterMap INITIAL_MAP =
      TestMaps.createMap(5, 2, "sin", "usw").toBuilder().clearHistoryId().build();
  private static final AccessKey FIRST_KEY = AccessKeys.generateKey(/* isAdmin= */ true).build();

  private final SimulatedCluster cluster = new SimulatedCluster(INITIAL_MAP, 1);

  @Test
  void offersNoKeyBucketOrNewGroupBeforeInit() {
    cluster.openShards(1);
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getSnapshot(1).getMap().getAccessKeysList()).isEmpty();
    assertThat(cluster.getSnapshot(1).getBuckets()).isEmpty();
    assertThat(cluster.awaitFailure(cluster.getNode(1).getView().refresh()))
        .isEqualTo(Reason.UNAVAILABLE);
    assertThat(cluster.creatableGroupIds).isEmpty();
  }

  @Test
  void foundsOnceAndSpreadsTheFirstKey() {
    cluster.openShards(1);
    assertThat(foundCluster(1)).isNull();

    cluster.waitUntil(
        () -> cluster.getSnapshot(10).findBucket(TestMaps.BUCKET_NAME).isPresent(), 5);
    assertThat(cluster.getSnapshot(10).getMap().getAccessKeysList()).containsExactly(FIRST_KEY);
    assertThat(cluster.creatableGroupIds).contains(0, 1, 2);
    assertThat(foundCluster(2)).isEqualTo(Reason.ALREADY_EXISTS);
  }

  @Test
  void refusesInitWhileAStorageDirectoryHoldsData() {
    cluster.getNode(10).getFounding().recordExistingData();

    assertThat(foundCluster(1)).isEqualTo(Reason.ALREADY_EXISTS);
    assertThat(cluster.creatableGroupIds).isEmpty();
  }

  @Test
  void waitsForEveryVoterOfTheMap() {
    cluster.killNode(4);
    assertThat(foundCluster(1)).isEqualTo(Reason.UNAVAILABLE);
    assertThat(cluster.creatableGroupIds).isEmpty();

    cluster.restartNode(4);
    assertThat(foundCluster(1)).isNull();
  }

  @Test
  void continuesAnInterruptedFoundingAtAnotherNode() {
    cluster.consensus.setAvailable(0, false);
    assertThat(foundCluster(1)).isEqualTo(Reason.UNAVAILABLE);
    IntStream.rangeClosed(1, 5).forEach(cluster::restartNode);
    cluster.consensus.setAvailable(0, true);

    assertThat(foundCluster(2)).isNull();
  }

  @Test
  void createsNoShardFromAnOldMap() {
    assertThat(foundCluster(1)).isNull();
    cluster.consensus.setAvailable(0, false);
    cluster.restartNode(1);
    cluster.creatableGroupIds.clear();

    cluster.openShards(1);
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getSnapshot(1).getShards())
        .noneMatch(shard -> shard.getPlacement().getIsEstablished());
    assertThat(cluster.creatableGroupIds).isEmpty();
  }

  @Test
  void keepsItsHistoryAfterLosingItsMap() {
    var store = new InMemoryMapStore();
    new MapCopy(store, INITIAL_MAP)
        .installMap(InitialMap.createBootstrapMap(INITIAL_MAP, 7, FIRST_KEY));
    store.saveMap(INITIAL_MAP);
    var copy = new MapCopy(store, INITIAL_MAP);

    copy.installMap(InitialMap.createBootstrapMap(INITIAL_MAP, 8, FIRST_KEY));

    assertThat(copy.isFounded()).isFalse();
    assertThat(copy.prepareBootstrap(8, FIRST_KEY)).isFalse();
    assertThat(copy.getHistoryId()).isEqualTo(7);
  }

  private Reason foundCluster(int nodeId) {
    return cluster.awaitFailure(cluster.getNode(nodeId).getFounding().foundCluster(FIRST_KEY));
  }
}
