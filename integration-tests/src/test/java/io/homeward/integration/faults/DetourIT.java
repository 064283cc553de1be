package io.homeward.integration.faults;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.bench.workload.WorkloadResult;
import io.homeward.integration.harness.TestCluster;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Cuts the direct link between sin and usw under load, and checks the recorded history. {@code
 * -Dfaults.count=50 -Dfaults.seed=$RANDOM} makes a longer run.
 */
class DetourIT {
  private static final long SEED = Long.getLong("faults.seed", 1);
  private static final int FAULT_COUNT = Integer.getInteger("faults.count", 4);
  private static final int STEPS_PER_SECOND = Integer.getInteger("faults.rate", 20);

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private final Random random = new Random(SEED);

  @Test
  void keepsEveryPromiseWhileTheDirectLinkFails() throws InterruptedException {
    var target = BenchTarget.readClusterFile(CLUSTER.getDirectory().resolve("cluster.json"));
    WorkloadOptions options = WorkloadOptions.DEFAULTS.withRate(STEPS_PER_SECOND);
    try (var workload = CheckedWorkload.start(target, options.withWriteRegions("usw"))) {
      workload.awaitAcknowledgedWrites(10);
      changeLink("usw", "sin", "--down");
      waitForPath("DETOUR");
      assertThat(CLUSTER.run("status").output()).contains("DETOUR via fra", "detour through fra");
      for (int index = 0; index < FAULT_COUNT; index++) {
        injectFault(index, workload);
      }

      changeLink("usw", "sin", "--down");
      workload.stopLoad();
      CLUSTER.waitForDrain();
      changeLink("usw", "sin", "--up");
      WorkloadResult result = workload.finish();
      System.out.println(result.countOutcomes());
      result.assertConsistent();
      waitForPath("DIRECT");
    }
  }

  /** Each kind of fault ends only after writes in usw have succeeded in spite of it. */
  private void injectFault(int index, CheckedWorkload workload) throws InterruptedException {
    List<String> ends = random.nextBoolean() ? List.of("usw", "sin") : List.of("sin", "usw");
    String forwarder = "fra-" + random.nextInt(1, 6);
    switch (index % 4) {
      case 0 -> {
        CLUSTER.kill(forwarder);
        workload.awaitAcknowledgedWrites(20);
        CLUSTER.start(forwarder);
      }
      case 1 -> {
        CLUSTER.pause(forwarder);
        workload.awaitAcknowledgedWrites(20);
        CLUSTER.resume(forwarder);
      }
      case 2 -> {
        for (int flapIndex = 0; flapIndex < 3; flapIndex++) {
          changeLink("usw", "sin", "--up");
          // In a long run, some of these times let the nodes return to the direct link.
          Thread.sleep(random.nextInt(index < 4 ? 1000 : 15_000));
          changeLink("usw", "sin", "--down");
        }
        workload.awaitAcknowledgedWrites(20);
      }
      default -> {
        changeLink(ends.getFirst(), ends.getLast(), "--up", "--one-way");
        workload.awaitAcknowledgedWrites(20);
      }
    }
  }

  private static void changeLink(String... arguments) {
    CLUSTER.runDevCommand("link", arguments);
  }

  private static void waitForPath(String expectedPath) {
    waitUntil(
        "path=" + expectedPath,
        () -> {
          JsonNode link =
              CLUSTER
                  .getStatus()
                  .required("links")
                  .valueStream()
                  .filter(each -> each.required("from").asText().equals("usw"))
                  .filter(each -> each.required("to").asText().equals("sin"))
                  .findFirst()
                  .orElseThrow();
          assertThat(link.required("path").asText()).isEqualTo(expectedPath);
        });
  }
}
