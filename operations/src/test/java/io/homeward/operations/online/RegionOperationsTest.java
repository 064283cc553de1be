package io.homeward.operations.online;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.operations.api.AdminMessages.LostRemoval;
import io.homeward.operations.status.NodeReports;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.operations.NodeStateResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 3 are the homes sin, fra and syd, and node 4 is usw. The home fra is removed. */
class RegionOperationsTest {
  private static final NodeStateResponse STATE = NodeStateResponse.getDefaultInstance();
  private static final ClusterSnapshot SNAPSHOT =
      new ClusterSnapshot(
          TestMaps.createMap(1, 1, "sin", "fra", "syd", "usw").toBuilder()
              .addShards(Shard.newBuilder().setId(2).setHomeRegion("fra"))
              .addShards(Shard.newBuilder().setId(3).setHomeRegion("syd"))
              .build());

  @Test
  void refusesWhileAnotherRegionReachesTheHome() {
    NodeStateResponse connected = STATE.toBuilder().putRoundTripMicrosByRegion("fra", 1).build();

    assertThatThrownBy(() -> checkRemoval(Map.of(1, STATE, 3, STATE, 4, connected), true))
        .hasMessageContaining("has reached");
  }

  @Test
  void refusesWhileANearbyRegionDoesNotAnswer() {
    assertThatThrownBy(() -> checkRemoval(Map.of(1, STATE, 3, STATE), true))
        .hasMessageContaining("regions=[usw] do not answer");
  }

  @Test
  void asksForConsentWhileAnotherHomeDoesNotAnswer() {
    Map<Integer, NodeStateResponse> states = Map.of(1, STATE, 4, STATE);

    assertThatThrownBy(() -> checkRemoval(states, false))
        .hasMessageContainingAll("regions=[syd] do not answer", "--force");
    assertThatCode(() -> checkRemoval(states, true)).doesNotThrowAnyException();
  }

  private static void checkRemoval(Map<Integer, NodeStateResponse> states, boolean isForced) {
    RegionOperations.checkHomeRemoval(
        new NodeReports(SNAPSHOT, states),
        new LostRemoval("fra", true, isForced),
        /* otherRisks= */ "");
  }
}
