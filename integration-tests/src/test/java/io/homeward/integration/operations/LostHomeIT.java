package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cli.dev.NodeProbe;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster with two home regions loses one. */
class LostHomeIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--regions", "sin,fra", "--index-regions", "fra", "--shards", "1");

  @Test
  void staysReadyForTheBucketsOfTheOtherHome() {
    CLUSTER
        .getClient("sin")
        .createBucket(
            request ->
                request
                    .bucket(BUCKET + "-fra")
                    .createBucketConfiguration(options -> options.locationConstraint("fra")));
    waitUntil("readiness for both homes", () -> assertReadiness("?home=fra", 200));

    CLUSTER.kill("fra");

    waitUntil("the loss to be noticed", () -> assertReadiness("?home=fra", 503));
    waitUntil(
        "readiness for the other home",
        () -> {
          assertReadiness("", 200);
          assertReadiness("?home=sin", 200);
          assertReadiness("?home=*", 503);
        });
    CLUSTER.putObject("sin", "clip", new byte[] {1});
    assertThat(CLUSTER.getObject("sin", "clip")).containsExactly(1);
  }

  private static void assertReadiness(String query, int expectedStatusCode) throws IOException {
    for (String nodeName : CLUSTER.listNodeNames("sin")) {
      for (String path : List.of("/ready/uploads", "/ready/reads")) {
        assertThat(
                NodeProbe.fetchStatusCode(
                    CLUSTER.getDirectory(), CLUSTER.getNode(nodeName), path + query))
            .as("%s%s on %s", path, query, nodeName)
            .isEqualTo(expectedStatusCode);
      }
    }
  }
}
