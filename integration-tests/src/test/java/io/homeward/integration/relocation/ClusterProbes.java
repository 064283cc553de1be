package io.homeward.integration.relocation;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.integration.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;

/** Observes the movement of extents between usw and the home region sin. */
final class ClusterProbes {
  /** The setting that {@link #waitForCopyWorker} needs. */
  static final String LOG_COPIES = "log.debug_loggers=io.homeward.relocation.worker";

  /** At this rate, {@link #LARGE_SIZE} bytes outlast every timeout of a test. */
  static final String SLOW_LINK = "4Mbps";

  static final String FAST_LINK = "1Gbps";
  static final int LARGE_SIZE = 100_000_000;
  static final int TAIL_LENGTH = 20_000;

  /** Small objects, so that the load does not fill a slow link by itself. */
  private static final WorkloadOptions LIGHT_LOAD =
      WorkloadOptions.DEFAULTS.withRate(15).withSizes(20_000, 0);

  private ClusterProbes() {}

  static BenchTarget readTarget(TestCluster cluster) {
    return BenchTarget.readClusterFile(cluster.getDirectory().resolve("cluster.json"));
  }

  static CheckedWorkload startLoad(BenchTarget target) {
    CheckedWorkload load = CheckedWorkload.start(target, LIGHT_LOAD);
    load.awaitAcknowledgedWrites(10);
    return load;
  }

  /** Returns the extent bytes on the running nodes of {@code region}. */
  static long getStoredBytes(TestCluster cluster, String region) {
    long total = 0;
    for (JsonNode node : cluster.getStatus().required("nodes")) {
      String name = node.required("name").asText();
      if (cluster.getNode(name).region().equals(region) && cluster.getNode(name).pid() != null) {
        assertThat(node.required("stored_bytes").isNumber()).as("%s has reported", name).isTrue();
        total += node.required("stored_bytes").asLong();
      }
    }
    return total;
  }

  /** Returns the home node that has started to copy {@code extent}, an entry of locate. */
  static String waitForCopyWorker(TestCluster cluster, JsonNode extent) {
    String message = "Copying extentId=" + extent.required("id").asText();
    List<String> workerNames = new ArrayList<>();
    waitUntil(
        message,
        () -> {
          for (String nodeName : cluster.listNodeNames("sin")) {
            if (cluster.readLog(nodeName).contains(message)) {
              workerNames.add(nodeName);
            }
          }
          assertThat(workerNames).isNotEmpty();
        });
    return workerNames.getFirst();
  }

  /** Waits until everything is home and redundant, usw stores nothing, and fsck is clean. */
  static void waitUntilSettled(TestCluster cluster) {
    cluster.waitForDrain();
    cluster.waitForFullRedundancy();
    waitUntil(
        "the nearby replicas to be deleted",
        () -> assertThat(getStoredBytes(cluster, "usw")).isZero());
    cluster.waitForCleanFsck();
  }
}
