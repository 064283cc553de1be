package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.cli.ClusterFile;
import io.homeward.integration.harness.TestCluster;
import io.homeward.operations.api.AdminJson;
import io.homeward.operations.api.ClusterStatus;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import java.util.stream.Stream;

/** Runs online operations on a test cluster, and the load beside them. */
record Operator(TestCluster cluster) {
  private static final int WRITES_PER_PHASE = 30;

  /** Returns the output of an operation that must finish. */
  String runOperation(String... arguments) {
    return cluster
        .run(
            Stream.concat(Stream.of(arguments), Stream.of("--timeout", "5min"))
                .toArray(String[]::new))
        .assertSuccess()
        .output();
  }

  /** Runs {@code operation} amid load on the gateways of {@code region}, and checks the history. */
  void runUnderLoad(String region, Runnable operation) {
    BenchTarget target =
        BenchTarget.readClusterFile(cluster.getDirectory().resolve(ClusterFile.NAME));
    for (String other : cluster.readClusterFile().regions().keySet()) {
      target = other.equals(region) ? target : target.withoutRegion(other);
    }
    try (var load =
        CheckedWorkload.start(
            target, WorkloadOptions.DEFAULTS.withRate(15).withSizes(200_000, 0))) {
      load.awaitAcknowledgedWrites(WRITES_PER_PHASE);
      operation.run();
      load.awaitAcknowledgedWrites(WRITES_PER_PHASE);
      var result = load.finish();
      System.out.println("Outcomes: " + result.countOutcomes());
      result.assertConsistent();
    }
  }

  ClusterStatus getStatus() {
    try {
      return AdminJson.MAPPER.treeToValue(cluster.getStatus(), ClusterStatus.class);
    } catch (JsonProcessingException e) {
      throw new AssertionError(e);
    }
  }

  /** Waits until every group has five working voters, none of them on {@code nodeName}. */
  void waitForHealthyGroupsWithout(String nodeName) {
    waitUntil(
        "healthy groups without " + nodeName,
        () ->
            assertThat(getStatus().groups())
                .allSatisfy(
                    group -> {
                      assertThat(group.state()).isEqualTo(GroupStatus.HEALTHY);
                      assertThat(group.voters()).hasSize(5).doesNotContain(nodeName);
                    }));
  }
}
