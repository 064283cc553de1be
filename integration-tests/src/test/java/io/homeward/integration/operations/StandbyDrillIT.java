package io.homeward.integration.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.integration.harness.Shell;
import io.homeward.integration.harness.TestCluster;
import io.homeward.integration.harness.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the code blocks of {@code docs/disaster-recovery.md}, with writes between them. */
class StandbyDrillIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--index-regions", "usw,fra", "--shards", "1", "--set", "membership.home_lease=40s");

  private final Operator operator = new Operator(CLUSTER);
  private final byte[] content = new byte[8 << 20];

  @Test
  void runsTheDrillAsPrinted() throws IOException {
    new Random(1).nextBytes(content);
    List<String> blocks =
        Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
            .matcher(
                Files.readString(TestFiles.PROJECT_DIRECTORY.resolve("docs/disaster-recovery.md")))
            .results()
            .map(block -> block.group(1))
            .toList();
    assertThat(blocks).hasSize(5);

    operator.runUnderLoad("usw", () -> runBlock(blocks.get(0)));

    writeUnderBacklog("first");
    CLUSTER.partition("sin", "usw");
    CLUSTER.partition("sin", "fra");
    CLUSTER.putObject("sin", "cut off", new byte[1000]);
    checkForcedFailover(runBlock(blocks.get(1)), "first");

    CLUSTER.heal();
    setBandwidths("1Gbps", "sin");
    assertThat(runBlock(blocks.get(2)).lines().filter(line -> line.startsWith("{")))
        .satisfiesExactly(
            line -> assertThat(line).contains("cut off", "RECOVERABLE"),
            line -> assertThat(line).contains("cut off", "RECOVERED"));
    assertThat(CLUSTER.getObject("usw", "cut off")).hasSize(1000);
    assertThat(CLUSTER.getObject("usw", "first only at home")).isEqualTo(content);

    CLUSTER.waitForHealthyGroups();
    writeUnderBacklog("second");
    checkForcedFailover(runBlock(blocks.get(3)), "second");

    runBlock(blocks.get(4));
    assertThat(operator.getStatus().standbys().getFirst().standby()).isEqualTo("usw");
    assertThat(CLUSTER.run("lost-keys").assertSuccess().output()).contains("second only at home");
    assertThat(CLUSTER.run("fsck").output()).contains("lost their bytes in a failover");
  }

  /** The standby gets the rows of these objects, but not their bytes. */
  private void writeUnderBacklog(String prefix) {
    setBandwidths("1Mbps", "sin");
    setBandwidths("1Mbps", "usw");
    CLUSTER.putObject("usw", prefix + " nearby", content);
    CLUSTER.putObject("sin", prefix + " only at home", content);
    Instant writeTime = Instant.now();
    TestCluster.waitUntil(
        "the rows",
        () ->
            assertThat(
                    Instant.parse(operator.getStatus().standbys().getFirst().rowsCompleteUntil()))
                .isAfter(writeTime.plusSeconds(1)));
  }

  private void checkForcedFailover(String output, String prefix) {
    assertThat(output)
        .contains("Region fra serves bucket clips. It has every write acknowledged before");
    setBandwidths("1Gbps", "usw");
    assertThat(output.lines().filter(line -> line.startsWith("{")))
        .singleElement()
        .asString()
        .contains(prefix + " only at home");
    TestCluster.waitUntil(
        "the nearby object",
        () -> assertThat(CLUSTER.getObject("usw", prefix + " nearby")).isEqualTo(content));
    CLUSTER.putObject("usw", "after the loss", content);
  }

  /** Sets the links of sin, or the one between the other two regions. */
  private static void setBandwidths(String rate, String region) {
    CLUSTER.setBandwidth(region, "fra", rate);
    if (region.equals("sin")) {
      CLUSTER.setBandwidth(region, "usw", rate);
    }
  }

  private static String runBlock(String block) {
    String function = "homeward() { \"$CHECKOUT/bin/homeward\" \"$@\" --dir .; }\n";
    try {
      String output = Shell.run(CLUSTER.getDirectory(), function + block).assertSuccess().output();
      System.out.println(block + output);
      return output;
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
