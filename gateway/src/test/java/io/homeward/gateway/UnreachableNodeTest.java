package io.homeward.gateway;

import static io.homeward.gateway.GatewayFixture.GATEWAY_NODE_ID;
import static io.homeward.gateway.GatewayFixture.LAST_NODE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.gateway.common.GatewaySettings;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The gateway's region has three live nodes, of which one does not answer the gateway. */
class UnreachableNodeTest {
  private static final int PEER_NODE_ID = GATEWAY_NODE_ID + 2;

  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);
  private final byte[] content = fixture.createContent(20_000);

  @BeforeEach
  void leaveThreeLiveNodes() {
    for (int nodeId = PEER_NODE_ID + 1; nodeId <= LAST_NODE_ID; nodeId++) {
      fixture.health.setHealth(
          nodeId, new NodeHealth(Liveness.DOWN, 1, Duration.ZERO, DiskUsage.NONE));
    }
    fixture.scheduler.runFor(Duration.ofSeconds(2));
  }

  @Test
  void writesToTheNextRegionWhilePacketsAreDropped() {
    fixture.network.block(GATEWAY_NODE_ID, PEER_NODE_ID);

    assertUploadsGoToTheNextRegion();

    fixture.network.heal();
    fixture.scheduler.runFor(Duration.ofSeconds(5));
    fixture.putObject("healed", content);
    assertThat(fixture.locateFirstExtent("healed").getRegion()).isEqualTo("usw");
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void writesToTheNextRegionWhileConnectionsAreRefused() {
    fixture.network.removeNode(PEER_NODE_ID);

    assertUploadsGoToTheNextRegion();
  }

  @Test
  void keepsUploadsInTheRegionIfOnlyAppendsAreSlow() {
    fixture.network.setExtraDelay(
        message ->
            message.targetNodeId() == PEER_NODE_ID
                    && !message.methodName().equals(ClusterMethods.HEARTBEAT.name())
                ? Duration.ofSeconds(10)
                : Duration.ZERO);

    fixture.putObject("key", content);

    assertThat(fixture.locateFirstExtent("key").getRegion()).isEqualTo("usw");
  }

  private void assertUploadsGoToTheNextRegion() {
    assertThat(fixture.putObject("first", content)).isLessThan(Duration.ofSeconds(6));
    assertThat(fixture.locateFirstExtent("first").getRegion()).isEqualTo("sin");
    fixture.scheduler.runFor(Duration.ofMinutes(1));
    assertThat(fixture.putObject("later", content)).isLessThan(Duration.ofSeconds(1));
    assertThat(fixture.locateFirstExtent("later").getRegion()).isEqualTo("sin");
  }
}
