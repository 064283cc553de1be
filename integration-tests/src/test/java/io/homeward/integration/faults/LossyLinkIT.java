package io.homeward.integration.faults;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.bench.workload.WorkloadResult;
import io.homeward.integration.harness.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Commits while the link loses packets, and while a firewall drops UDP. */
@EnabledOnOs(OS.LINUX)
class LossyLinkIT {
  /** Five nearby nodes times five index nodes. */
  private static final int PATH_COUNT = 25;

  private static final String WARNING = "Commits from usw to sin use TCP on 25 of 25 paths";

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--regions", "sin,usw");

  @Test
  void noRequestFailsWhenUdpIsLossyOrBlocked() {
    CLUSTER.setUdpBlocked("sin", "usw", false);
    waitForPaths(PATH_COUNT, 0);
    try (CheckedWorkload workload = startWorkload()) {
      CLUSTER.setPacketLoss("sin", "usw", "1%", Duration.ofMillis(20));
      workload.awaitAcknowledgedWrites(100);
      CLUSTER.setPacketLoss("sin", "usw", "0%", Duration.ZERO);

      CLUSTER.setUdpBlocked("sin", "usw", true);
      waitForPaths(0, PATH_COUNT);
      assertThat(CLUSTER.run("status").output()).contains(WARNING);
      workload.awaitAcknowledgedWrites(50);

      CLUSTER.setUdpBlocked("sin", "usw", false);
      waitForPaths(PATH_COUNT, 0);
      assertThat(CLUSTER.run("status").output()).doesNotContain("use TCP");
      workload.awaitAcknowledgedWrites(50);

      WorkloadResult result = workload.finish();
      result.assertConsistent();
      assertThat(result.getFailures()).isEmpty();
    }
  }

  @Test
  void indexNodesFailAndReturnWithAndWithoutUdp() {
    try (CheckedWorkload workload = startWorkload()) {
      CLUSTER.setPacketLoss("sin", "usw", "1%", Duration.ZERO);
      for (boolean isBlocked : new boolean[] {true, false}) {
        CLUSTER.setUdpBlocked("sin", "usw", isBlocked);
        CLUSTER.kill("sin-1");
        CLUSTER.pause("sin-2");
        workload.awaitAcknowledgedWrites(40);
        CLUSTER.start("sin-1");
        CLUSTER.resume("sin-2");
        CLUSTER.waitForHealthyGroups();
      }
      waitForPaths(PATH_COUNT, 0);
      CLUSTER.setPacketLoss("sin", "usw", "0%", Duration.ZERO);
      workload.stopLoad();
      CLUSTER.waitForDrain();

      workload.finish().assertConsistent();
    }
  }

  private static CheckedWorkload startWorkload() {
    var target = BenchTarget.readClusterFile(CLUSTER.getDirectory().resolve("cluster.json"));
    var workload = CheckedWorkload.start(target, WorkloadOptions.DEFAULTS.withRate(40));
    workload.awaitAcknowledgedWrites(10);
    return workload;
  }

  private static void waitForPaths(int quicCount, int tcpCount) {
    waitUntil(
        "%d paths over QUIC and %d over TCP".formatted(quicCount, tcpCount),
        () -> {
          JsonNode link =
              CLUSTER
                  .getStatus()
                  .required("links")
                  .valueStream()
                  .filter(each -> each.required("from").asText().equals("usw"))
                  .findFirst()
                  .orElseThrow();
          assertThat(link.required("quic_path_count").asInt()).isEqualTo(quicCount);
          assertThat(link.required("tcp_path_count").asInt()).isEqualTo(tcpCount);
        });
  }
}
