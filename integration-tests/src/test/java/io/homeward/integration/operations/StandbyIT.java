package io.homeward.integration.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.TestCluster;
import java.time.Instant;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;

/** A bucket's standby is seeded, follows through an outage of its region, and takes over. */
class StandbyIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--regions", "sin,fra", "--index-regions", "fra", "--shards", "2");

  @Test
  void followsItsPrimaryAndTakesOver() {
    byte[] content = new byte[3 << 20];
    new Random(1).nextBytes(content);
    CLUSTER.putObject("sin", "seeded", content);
    assertThat(runStandby("add", "--region", "sin").errors())
        .contains("the other regions with an index are [fra]");
    assertThat(runStandby("status").errors()).contains("has no standby");

    runStandby("add", "--region", "fra").assertSuccess();
    CLUSTER
        .getClient("sin")
        .putBucketVersioning(
            request ->
                request
                    .bucket(TestCluster.BUCKET)
                    .versioningConfiguration(versioning -> versioning.status("Enabled")));
    String versionId =
        CLUSTER
            .getClient("fra")
            .putObject(
                request -> request.bucket(TestCluster.BUCKET).key("seeded"),
                RequestBody.fromString("second"))
            .versionId();
    waitForStandby();

    CLUSTER.partition("sin", "fra");
    CLUSTER.putObject("sin", "during the outage", new byte[1000]);
    CLUSTER
        .getClient("sin")
        .deleteObject(request -> request.bucket(TestCluster.BUCKET).key("seeded"));
    JsonNode status = CLUSTER.getStatus();
    assertThat(status.at("/standbys/0/state").asText()).isEqualTo("UNREACHABLE");
    assertThat(status.at("/standbys/0/awaited_bytes").isNull()).isTrue();
    assertThat(status.required("warnings").toString())
        .contains("The standby of bucket clips in fra does not answer");
    CLUSTER.heal();

    waitForStandby();
    CLUSTER.waitForCleanFsck();
    CLUSTER.waitForDrain();
    assertThat(getStoredBytes("fra")).isGreaterThan(3 * (3 << 20));

    assertThat(CLUSTER.run("bucket", "failover", TestCluster.BUCKET).assertSuccess().output())
        .contains("Region fra serves bucket clips, and sin is its standby");
    assertThat(
            CLUSTER
                .getClient("sin")
                .getObjectAsBytes(
                    request ->
                        request.bucket(TestCluster.BUCKET).key("seeded").versionId(versionId))
                .asUtf8String())
        .isEqualTo("second");
    CLUSTER.putObject("sin", "after the failover", content);
    waitForStandby();
    runStandby("remove").assertSuccess();
    assertThat(CLUSTER.getStatus().required("standbys")).isEmpty();
    assertThat(CLUSTER.getObject("fra", "during the outage")).hasSize(1000);

    CLUSTER.run("bucket", "move", TestCluster.BUCKET, "--region", "sin").assertSuccess();
    TestCluster.waitUntil(
        "the removal of the former home",
        () -> assertThat(CLUSTER.getStatus().required("standbys")).isEmpty());
    assertThat(CLUSTER.getObject("fra", "after the failover")).isEqualTo(content);
    CLUSTER.waitForCleanFsck();
  }

  private static void waitForStandby() {
    Instant start = Instant.now();
    TestCluster.waitUntil(
        "the standby to catch up",
        () -> {
          JsonNode status = runStandby("status", "--json").assertSuccess().parseJson();
          assertThat(status.required("state").asText()).isEqualTo("FOLLOWING");
          assertThat(status.required("awaited_bytes").toString()).isEqualTo("0");
          assertThat(status.required("primary_awaited_bytes").toString()).isEqualTo("0");
          assertThat(status.required("row_lag_s").asDouble()).isZero();
          assertThat(Instant.parse(status.required("rows_complete_until").asText())).isAfter(start);
        });
  }

  private static long getStoredBytes(String region) {
    return CLUSTER.getStatus().at("/regions/" + region + "/stored_bytes").asLong();
  }

  private static CommandResult runStandby(String subcommand, String... options) {
    return CLUSTER.run(
        Stream.concat(
                Stream.of("bucket", "standby", subcommand, TestCluster.BUCKET), Stream.of(options))
            .toArray(String[]::new));
  }
}
