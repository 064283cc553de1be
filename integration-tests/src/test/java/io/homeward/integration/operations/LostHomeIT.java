package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.cli.dev.NodeProbe;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** A cluster with two home regions loses one. */
class LostHomeIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--regions",
          "sin,fra",
          "--index-regions",
          "fra",
          "--shards",
          "1",
          "--set",
          "membership.home_lease=30s");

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
    String nodeWithoutIndex = CLUSTER.addNodes("fra", 1).getFirst();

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

    assertRemovalOfTheLostHome();
    // Only the lost shards knew whether their home has stored plaintext.
    JsonNode receipt = CLUSTER.run("erase", "--wait", "--json").parseJson();
    assertThat(receipt.required("unreached").findValuesAsText("name"))
        .hasSize(6)
        .contains(nodeWithoutIndex);
  }

  private static void assertRemovalOfTheLostHome() {
    String bucket = BUCKET + "-fra";
    var operator = new Operator(CLUSTER);
    waitUntil(
        "the request for consent",
        () ->
            assertThat(CLUSTER.run("region", "remove-lost", "fra", "--accept-data-loss").errors())
                .contains(bucket, "--force"));

    assertThat(
            operator.runOperation("region", "remove-lost", "fra", "--accept-data-loss", "--force"))
        .contains(bucket);

    CLUSTER.waitForCleanFsck();
    operator.runOperation("rebalance");
    assertThat(CLUSTER.run("lost-keys").assertSuccess().errors()).contains(bucket);
    assertThat(operator.getStatus().warnings()).anyMatch(warning -> warning.contains(bucket));
    S3Client client = CLUSTER.getClientWithoutRetries("sin");
    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            () -> client.getObjectAsBytes(request -> request.bucket(bucket).key("clip")),
            () ->
                client.putObject(
                    request -> request.bucket(bucket).key("clip"), RequestBody.empty()),
            () -> client.deleteObject(request -> request.bucket(bucket).key("clip")),
            () -> client.listObjectsV2(request -> request.bucket(bucket)))) {
      assertThatThrownBy(call).hasMessageContainingAll("removed as lost", "503");
    }
    CLUSTER.getClient("sin").deleteBucket(request -> request.bucket(bucket));
    CLUSTER.getClient("sin").createBucket(request -> request.bucket(bucket));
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
