package io.homeward.integration.upload;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static io.homeward.integration.upload.Contents.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.integration.harness.TestCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A large upload is coded 4+2 in a nearby region with eight nodes. */
class NearbyCodingIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--regions", "sin,usw", "--nodes-per-region", "8", "--home-nodes", "5");

  @Test
  void codedUploadSurvivesTwoLossesBeforeItGetsHome() {
    CLUSTER.setBandwidth("usw", "sin", "1Mbps");
    byte[] content = createContent("video", 20_000_000);
    List<String> codedNodeNames = new ArrayList<>();
    // On a slow machine, hedging may store a whole upload as copies.
    waitUntil(
        "a coded upload",
        () -> {
          CLUSTER.putObject("usw-1", "video", content);
          CLUSTER.locate("video").findValues("nodes").stream()
              .filter(nodes -> nodes.size() == 6)
              .limit(1)
              .flatMap(JsonNode::valueStream)
              .forEach(node -> codedNodeNames.add(node.asText()));
          assertThat(codedNodeNames).isNotEmpty();
        });
    codedNodeNames.remove("usw-1");

    CLUSTER.destroyNodes(codedNodeNames.get(0), codedNodeNames.get(1));

    assertThat(Arrays.equals(CLUSTER.getObject("usw-1", "video"), content)).isTrue();
    CLUSTER.setBandwidth("usw", "sin", "1Gbps");
    waitUntil(
        "the bytes to get home",
        () -> assertThat(CLUSTER.locate("video").required("state").asText()).isEqualTo("HOME"));
    assertThat(Arrays.equals(CLUSTER.getObject("sin", "video"), content)).isTrue();
  }
}
