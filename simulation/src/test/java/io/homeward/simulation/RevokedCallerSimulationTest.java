package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.objectapi.BucketChangeCaller;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.protocol.cluster.AccessKey;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RevokedCallerSimulationTest {
  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);

  @Test
  void gatewayRefusesABucketChangeWhoseKeyIsRevokedAfterItsAuthorization() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    SimulatedNode.NodeProcess process = operator.getProcess("usw");
    AccessKey key = cluster.timeline.await(process.accessKeys().createKey(TestMaps.ADMIN_KEY));
    var caller = new BucketChangeCaller(key.getId(), new RequestDeadline(process.scheduler()));
    cluster.timeline.await(process.accessKeys().revokeKey(key.getId()));

    var change = process.gateway().setBucketPolicy(operator.getPrimary(), "public", caller);

    assertThatThrownBy(() -> cluster.timeline.await(change))
        .matches(
            failure -> CheckedClient.hasReason(failure, ObjectStoreException.Reason.ACCESS_DENIED));
    assertThat(operator.getPrimary().getPolicyJson()).isEmpty();
  }
}
