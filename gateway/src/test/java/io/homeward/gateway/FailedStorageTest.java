package io.homeward.gateway;

import static io.homeward.gateway.GatewayFixture.GATEWAY_NODE_ID;
import static io.homeward.gateway.GatewayFixture.LAST_NODE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.gateway.common.GatewaySettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailedStorageTest {
  @Test
  void writesToNextRegionWithFewerThanThreeNodesWithAWorkingDisk() {
    var fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);
    DiskUsage disk = new DiskUsage(1L << 30, 0, 0).withFaults(/* isFailed= */ true, List.of());
    for (int nodeId = GATEWAY_NODE_ID + 2; nodeId <= LAST_NODE_ID; nodeId++) {
      fixture.health.setHealth(nodeId, new NodeHealth(Liveness.ALIVE, 1, Duration.ZERO, disk));
    }
    fixture.scheduler.runFor(Duration.ofSeconds(2));

    fixture.putObject("key", fixture.createContent(20_000));

    assertThat(fixture.locateFirstExtent("key").getRegion()).isEqualTo("sin");
  }
}
