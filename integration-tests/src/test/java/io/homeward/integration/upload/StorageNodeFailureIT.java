package io.homeward.integration.upload;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static io.homeward.integration.upload.Contents.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.bench.BenchTarget;
import io.homeward.bench.history.Operation;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.bench.workload.WorkloadResult;
import io.homeward.integration.harness.TestCluster;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nearby storage nodes fail under load, and the other gateways keep accepting uploads. */
class StorageNodeFailureIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--regions", "sin,usw");

  private static final String NODE = "usw-5";

  @Test
  void killedNodeFailsNoUploadOnOtherGateways() {
    assertNoUploadFails(CLUSTER::kill, CLUSTER::start);
  }

  @Test
  void pausedNodeFailsNoUploadOnOtherGateways() {
    assertNoUploadFails(CLUSTER::pause, CLUSTER::resume);
  }

  @Test
  void regionWithTwoLiveNodesWritesToNextRegion() {
    byte[] content = createContent("fallback", 3_000_000);
    CLUSTER.kill("usw-3", "usw-4", "usw-5");

    CLUSTER.putObject("usw-1", "fallback", content);

    assertThat(CLUSTER.locate("fallback").findValuesAsText("region")).containsOnly("sin");
    assertThat(CLUSTER.getObject("usw-2", "fallback")).isEqualTo(content);
    CLUSTER.start("usw-3", "usw-4", "usw-5");
    waitUntil(
        "uploads to be stored nearby again",
        () -> {
          CLUSTER.putObject("usw-1", "fallback", content);
          assertThat(CLUSTER.locate("fallback").findValuesAsText("region")).contains("usw");
        });
  }

  private static void assertNoUploadFails(Consumer<String> failNode, Consumer<String> restoreNode) {
    var target =
        BenchTarget.readClusterFile(CLUSTER.getDirectory().resolve("cluster.json"))
            .withoutEndpoint(CLUSTER.getEndpoint(NODE));
    try (var load =
        CheckedWorkload.start(target, WorkloadOptions.DEFAULTS.withWriteRegions("usw"))) {
      load.awaitAcknowledgedWrites(50);
      long faultNanos = load.getNanoTime();
      failNode.accept(NODE);
      load.awaitAcknowledgedWrites(150);
      restoreNode.accept(NODE);
      load.awaitAcknowledgedWrites(50);

      WorkloadResult result = load.finish();

      result.assertConsistent();
      assertThat(result.getFailures())
          .filteredOn(operation -> operation.isWrite() && operation.endNanos() >= faultNanos)
          .extracting(Operation::describe)
          .isEmpty();
    }
  }
}
