package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.access.MapTrust;
import io.homeward.cluster.testing.TestEnvironments;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Grant;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AccessKeysTest {
  private static final AccessKey TEMPLATE =
      AccessKey.newBuilder()
          .addGrants(Grant.newBuilder().setBucket("clips").addActions(Action.ACTION_READ))
          .build();

  private final SimulatedCluster cluster =
      new SimulatedCluster(TestMaps.createMap(5, 2, "sin", "usw"), 1);
  private final AccessKeys keys = cluster.getAccessKeys(5);
  private final AccessKey key = cluster.scheduler.await(keys.createKey(TEMPLATE));

  @Test
  void raisesEveryShardAboveTheLastMapWithARevokedKey() {
    long lastVersionWithKey = cluster.getSnapshot(5).getVersion();

    cluster.scheduler.await(keys.revokeKey(key.getId()));

    assertThat(cluster.shards.minimumVersions)
        .isEqualTo(Map.of(1, lastVersionWithKey + 1, 2, lastVersionWithKey + 1));
  }

  @Test
  void raisesAnUnreachableShardLater() {
    cluster.shards.unreachableShardIds.add(2);
    assertThat(cluster.awaitFailure(keys.revokeKey(key.getId()))).isEqualTo(Reason.UNAVAILABLE);
    cluster.killNode(5);
    cluster.killNode(cluster.consensus.getLeaderNodeId(0));

    cluster.shards.unreachableShardIds.clear();

    cluster.waitUntil(() -> cluster.shards.minimumVersions.containsKey(2), 5);
  }

  @Test
  void revokesARotatedKeyAfterItsGracePeriod() {
    AccessKey successor =
        cluster.scheduler.await(keys.rotateKey(key.getId(), Duration.ofMinutes(1))).newKey();

    assertThat(successor.getGrantsList()).isEqualTo(key.getGrantsList());
    assertThat(successor.getSecret()).isNotEqualTo(key.getSecret());
    cluster.scheduler.runFor(Duration.ofSeconds(55));
    assertThat(cluster.getSnapshot(10).findAccessKey(key.getId())).isPresent();
    cluster.waitUntil(() -> cluster.getSnapshot(10).findAccessKey(key.getId()).isEmpty(), 10);
    assertThat(cluster.getSnapshot(10).findAccessKey(successor.getId())).contains(successor);
  }

  @Test
  void restoresARevocationThatAForcedResumeLostButOneNodeSaw() {
    ClusterMap map = cluster.getSnapshot(5).getMap();
    long lostVersion = map.getVersion() + 3;
    cluster.restartNodeWithMap(
        10,
        new MapTrust(TestEnvironments.createEnvironment(1))
            .signMap(
                map.toBuilder()
                    .setVersion(lostVersion)
                    .setRequiredVersion(lostVersion)
                    .removeAccessKeys(map.getAccessKeysList().indexOf(key))
                    .build()));
    cluster.scheduler.runFor(Duration.ofSeconds(6));

    AccessKey laterKey = cluster.scheduler.await(cluster.getAccessKeys(2).createKey(TEMPLATE));

    assertThat(cluster.getSnapshot(2).getMap().getAccessKeysList())
        .containsExactly(TestMaps.ADMIN_KEY, laterKey);
    assertThat(cluster.shards.minimumVersions).containsEntry(1, lostVersion);
  }

  @Test
  void keepsTheLastAdminKey() {
    assertThat(cluster.awaitFailure(keys.revokeKey(TestMaps.ADMIN_KEY.getId())))
        .isEqualTo(Reason.INVALID_ARGUMENT);
  }
}
