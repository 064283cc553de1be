package io.homeward.integration.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.integration.harness.TestCluster;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The drill of docs/standby.md: a planned failover under load, and one after the primary's loss.
 */
class StandbyDrillIT {
  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster("--index-regions", "usw,fra", "--shards", "1");

  private final Operator operator = new Operator(CLUSTER);

  @Test
  void failsOverWithAndWithoutThePrimary() {
    byte[] content = new byte[8 << 20];
    new Random(1).nextBytes(content);
    CLUSTER.run("bucket", "standby", "add", "clips", "--region", "fra").assertSuccess();
    operator.runUnderLoad("usw", () -> operator.runOperation("bucket", "failover", "clips"));
    operator.runOperation("bucket", "failover", "clips");

    // The standby gets the rows of these objects, but not their bytes.
    CLUSTER.setBandwidth("sin", "fra", "1Mbps");
    CLUSTER.setBandwidth("usw", "fra", "1Mbps");
    CLUSTER.setBandwidth("usw", "sin", "1Mbps");
    CLUSTER.putObject("usw", "nearby", content);
    CLUSTER.putObject("sin", "only at home", content);
    Instant writeTime = Instant.now();
    TestCluster.waitUntil(
        "the rows",
        () ->
            assertThat(
                    Instant.parse(operator.getStatus().standbys().getFirst().rowsCompleteUntil()))
                .isAfter(writeTime.plusSeconds(1)));
    CLUSTER.kill("sin");
    CLUSTER.setBandwidth("usw", "fra", "1Gbps");

    assertThat(operator.runOperation("bucket", "failover", "clips", "--accept-data-loss"))
        .contains("Region fra serves bucket clips. It has every write acknowledged before");
    TestCluster.waitUntil(
        "the nearby object",
        () -> assertThat(CLUSTER.getObject("usw", "nearby")).isEqualTo(content));
    CLUSTER.putObject("usw", "after the loss", content);
    operator.runOperation("region", "remove-lost", "sin", "--accept-data-loss", "--force");
    TestCluster.waitUntil(
        "the list of lost objects",
        () ->
            assertThat(CLUSTER.run("lost-keys").output())
                .contains("only at home")
                .doesNotContain("nearby"));
  }
}
