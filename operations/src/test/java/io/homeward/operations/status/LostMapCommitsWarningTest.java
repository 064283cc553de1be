package io.homeward.operations.status;

import static io.homeward.cluster.view.ClusterSnapshot.MAP_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.operations.NodeStateResponse;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LostMapCommitsWarningTest {
  @Test
  void namesTheMapAndTheCommandThatEndsTheWarning() {
    var state = NodeStateResponse.newBuilder().addLostCommitShardIds(MAP_GROUP_ID).build();
    var reports =
        new NodeReports(new ClusterSnapshot(TestMaps.createMap(5, 1, "sin")), Map.of(1, state));

    List<String> warnings =
        Warnings.listWarnings(
            reports,
            Map.of(),
            List.of(),
            reports.describeGroups(),
            List.of(),
            Optional.empty(),
            true);

    assertThat(warnings)
        .filteredOn(warning -> warning.contains("has lost acknowledged writes"))
        .singleElement()
        .asString()
        .contains("the cluster map", "force-resume 0 --accept-data-loss");
  }
}
