package io.homeward.cluster.topology;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Role;
import org.junit.jupiter.api.Test;

class LastGatewayTest {
  @Test
  void refusesToDecommissionTheLastGatewayOfARegionWithAStandby() {
    ClusterMap.Builder map = TestMaps.createMapOfHomes(5, 1, "sin", "fra").toBuilder();
    map.getNodesBuilderList().stream()
        .filter(node -> node.getRegion().equals("fra"))
        .forEach(node -> node.clearRoles().addRoles(Role.ROLE_STORAGE).addRoles(Role.ROLE_INDEX));
    map.addNodes(
        TestMaps.createNode(11, "fra", 6, false).toBuilder()
            .clearRoles()
            .addRoles(Role.ROLE_GATEWAY));
    NodeChanges.startDecommission(map.build().toBuilder(), 11);

    map.getBucketsBuilder(0).getSettingsBuilder().getStandbyBuilder().setId(2).setHomeRegion("fra");

    assertThatThrownBy(() -> NodeChanges.startDecommission(map, 11))
        .hasMessageContaining("ROLE_GATEWAY");
  }
}
