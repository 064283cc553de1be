package io.homeward.integration.relocation;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static io.homeward.integration.relocation.ClusterProbes.FAST_LINK;
import static io.homeward.integration.relocation.ClusterProbes.LARGE_SIZE;
import static io.homeward.integration.relocation.ClusterProbes.SLOW_LINK;
import static io.homeward.integration.relocation.ClusterProbes.TAIL_LENGTH;
import static io.homeward.integration.relocation.ClusterProbes.readTarget;
import static io.homeward.integration.relocation.ClusterProbes.startLoad;
import static io.homeward.integration.relocation.ClusterProbes.waitForCopyWorker;
import static io.homeward.integration.relocation.ClusterProbes.waitUntilSettled;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.integration.harness.TestCluster;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Nodes that fail around the copy home, under load. The home region codes extents as 3+2. A
 * destroyed node stays down until its test has passed, and returns with an empty disk for the next.
 */
class NodeLossIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--regions=sin,usw",
          "--home-nodes=7",
          "--set=" + ClusterProbes.LOG_COPIES,
          "--set=extents.repair_delay=3s");

  private final ObjectSet objects = new ObjectSet(CLUSTER);
  private CheckedWorkload load;

  @BeforeEach
  void uploadBehindSlowLink() {
    CLUSTER.waitForHealthyGroups();
    CLUSTER.waitForCleanFsck();
    CLUSTER.setBandwidth("usw", "sin", SLOW_LINK);
    load = startLoad(readTarget(CLUSTER));
    objects.put("usw", "video", LARGE_SIZE);
    objects.put("usw", "thumbnail", 20_000);
  }

  @AfterEach
  void stopLoad() {
    if (load != null) {
      load.close();
    }
    CLUSTER.setBandwidth("usw", "sin", FAST_LINK);
  }

  @Test
  void survivesTwoNearbyNodesDestroyedBeforeTheCopy() {
    List<String> destroyed = objects.listNodeNames("video").subList(0, 2);

    destroyed.forEach(CLUSTER::wipe);

    objects.assertTailsReadableFrom("sin", TAIL_LENGTH);
    waitUntil(
        "the repair in usw, ahead of the slow copy",
        () -> assertThat(objects.listNodeNames("video")).doesNotContainAnyElementsOf(destroyed));
    assertThat(objects.getState("video")).isEqualTo("PENDING");
    assertRecoveryWithout(destroyed);
  }

  @Test
  void survivesWorkerAndSourceDestroyedDuringTheCopy() {
    String worker = waitForCopyWorker(CLUSTER, objects.getLargestExtent("video"));
    List<String> destroyed = List.of(worker, objects.listNodeNames("video").getFirst());

    destroyed.forEach(CLUSTER::wipe);

    assertRecoveryWithout(destroyed);
  }

  @Test
  void survivesTwoHomeNodesDestroyedAfterTheCopy() {
    CLUSTER.setBandwidth("usw", "sin", FAST_LINK);
    waitUntilVideoIsHome();
    assertThat(objects.getLargestExtent("video").required("layout").asText()).isEqualTo("3+2");
    List<String> destroyed = objects.listNodeNames("video").subList(0, 2);

    destroyed.forEach(CLUSTER::wipe);

    objects.assertReadableFrom("usw");
    assertRecoveryWithout(destroyed);
  }

  @Test
  void workerThatWakesLateChangesNothing() {
    String worker = waitForCopyWorker(CLUSTER, objects.getLargestExtent("video"));
    CLUSTER.pause(worker);
    CLUSTER.setBandwidth("usw", "sin", FAST_LINK);
    waitUntilVideoIsHome();
    JsonNode expectedExtent = objects.getLargestExtent("video");

    CLUSTER.resume(worker);

    assertRecoveryWithout(List.of());
    assertThat(objects.getLargestExtent("video")).isEqualTo(expectedExtent);
  }

  private void waitUntilVideoIsHome() {
    waitUntil("the copy", () -> assertThat(objects.getState("video")).isEqualTo("HOME"));
  }

  private void assertRecoveryWithout(List<String> destroyed) {
    load.awaitAcknowledgedWrites(20);
    CLUSTER.setBandwidth("usw", "sin", FAST_LINK);
    BenchTarget survivors = readTarget(CLUSTER);
    for (String nodeName : destroyed) {
      survivors = survivors.withoutEndpoint(CLUSTER.getEndpoint(nodeName));
    }
    load.finish(survivors).assertConsistent();
    waitUntilSettled(CLUSTER);
    assertThat(objects.listNodeNames("video")).noneMatch(destroyed::contains);
    objects.assertReadableFrom(
        CLUSTER.listNodeNames("sin").stream()
            .filter(nodeName -> !destroyed.contains(nodeName))
            .findFirst()
            .orElseThrow());
  }
}
