package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cli.ClusterFile;
import io.homeward.integration.harness.TestCluster;
import io.homeward.integration.harness.TestFiles;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.RestartStep;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import io.homeward.operations.api.ClusterStatus.NodeStatus;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Changes to the home region's nodes under load. Each test leaves five healthy index nodes. */
@TestMethodOrder(OrderAnnotation.class)
class NodeOperationsIT {
  /** The shards exceed the cache and the snapshot interval, as those of a large index do. */
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--regions",
          "sin,usw",
          "--set",
          "membership.voter_replacement_delay=5s",
          "--set",
          "consensus.block_cache_bytes=1KiB",
          "--set",
          "consensus.snapshot_interval_bytes=16KiB");

  private final Operator operator = new Operator(CLUSTER);

  /** Rolling restarts go first, because they wait for nodes that other tests stop. */
  @Test
  @Order(1)
  void unreadyGatewayServesUntilTheDrainEnds() {
    waitUntil(
        "the drain to begin",
        () ->
            assertThat(
                    CLUSTER
                        .run(
                            "rolling-restart",
                            "--region=usw",
                            "--drain-time=1h",
                            "--command=false",
                            "--timeout=5s")
                        .errors())
                .contains("usw-1: Serving until clients have moved"));

    assertThat(operator.getStatus().nodes())
        .filteredOn(node -> node.name().equals("usw-1"))
        .singleElement()
        .matches(node -> !node.isReadyForUploads() && !node.isReadyForReads());
    CLUSTER.putObject("usw-1", "draining", new byte[1000]);
    assertThat(CLUSTER.getObject("usw-1", "draining")).hasSize(1000);
    operator.runOperation("rolling-restart", "--cancel");
  }

  @Test
  @Order(2)
  void anUnfinishedRestartOfOneRegionDoesNotStandInForAnother() {
    assertThat(runFailingRestart("usw")).contains("--command failed for node=usw-1");

    assertThat(runFailingRestart("sin")).contains("An unfinished rolling restart awaits");
    int nodeCount = operator.getStatus().nodes().size();
    assertThat(runFailingRestart("")).contains("usw-1 (%d left)".formatted(nodeCount));
    operator.runOperation("rolling-restart", "--cancel");
  }

  @Test
  @Order(2)
  void aRunThatIsCancelledDoesNotReportSuccess() {
    assertThat(runRestart("usw", formatCommand("rolling-restart --cancel")))
        .contains("No rolling restart is in progress", "it may have been cancelled")
        .doesNotContain("is complete");
  }

  @Test
  @Order(2)
  void runsTheCommandOnANodeThatRebootsInItsTurnOrWasRestartedForAnotherScope() {
    assertThat(runFailingRestart("usw")).contains("--command failed for node=usw-1");
    CLUSTER.run("dev", "restart", "usw-1").assertSuccess();

    assertThat(runFailingRestart("usw")).contains("--command failed for node=usw-1");

    String restartingFirstNode = "[ \"$HOMEWARD_NODE\" = usw-1 ] && " + formatRestartCommand();
    assertThat(runRestart("usw", restartingFirstNode)).contains("--command failed for node=usw-2");
    int nodeCount = operator.getStatus().nodes().size();
    assertThat(runFailingRestart("")).contains("(%d left)".formatted(nodeCount));
    operator.runOperation("rolling-restart", "--cancel");
  }

  @Test
  @Order(2)
  void resumesTheFinalHealthWaitWithoutRestartingANode() {
    ClusterFile file = CLUSTER.readClusterFile();
    var client =
        new AdminClient(
            file.listAdminEndpoints(),
            file.accessKey(),
            file.secretKey(),
            Optional.of(CLUSTER.getDirectory().resolve(ClusterFile.CA_CERTIFICATE_NAME)));
    String lastName = CLUSTER.listNodeNames("usw").getLast();
    String failingAfterLastNode =
        "%s && [ \"$HOMEWARD_NODE\" != %s ]".formatted(formatRestartCommand(), lastName);
    assertThat(runRestart("usw", failingAfterLastNode))
        .contains("--command failed for node=" + lastName);
    // The last step that a run takes if its timeout expires in the final health wait.
    var step = new RestartStep("usw", 0, false, 0);
    waitUntil(
        "the last restart to be recorded",
        () ->
            assertThat(client.call(AdminMethods.ROLLING_RESTART, step).message())
                .endsWith("(1 left): Restarted."));

    assertThat(runFailingRestart("usw")).contains("The unfinished rolling restart is complete");

    assertThat(runFailingRestart("usw")).contains("--command failed for node=usw-1");
    operator.runOperation("rolling-restart", "--cancel");
  }

  private static String formatRestartCommand() {
    return formatCommand("dev restart \"$HOMEWARD_NODE\"");
  }

  private static String formatCommand(String arguments) {
    return "HOMEWARD_SKIP_BUILD=1 '%s' %s --dir '%s'"
        .formatted(
            TestFiles.PROJECT_DIRECTORY.resolve("bin/homeward"), arguments, CLUSTER.getDirectory());
  }

  private static String runFailingRestart(String region) {
    return runRestart(region, "false");
  }

  private static String runRestart(String region, String command) {
    var result =
        CLUSTER.run(
            "rolling-restart",
            "--region=" + region,
            "--drain-time=0",
            "--command=" + command,
            "--timeout=3min");
    return result.output() + result.errors();
  }

  @Test
  @Order(2)
  void resumesARollingRestart() {
    List<String> names = CLUSTER.listNodeNames("sin");
    List<Long> oldPids = names.stream().map(name -> CLUSTER.getNode(name).pid()).toList();
    String restart = formatRestartCommand();

    operator.runUnderLoad(
        "usw",
        () -> {
          String failingOnThirdNode = "[ \"$HOMEWARD_NODE\" != sin-3 ] && " + restart;
          assertThat(
                  CLUSTER
                      .run(
                          "rolling-restart",
                          "--drain-time=0",
                          "--region",
                          "sin",
                          "--command",
                          failingOnThirdNode,
                          "--timeout",
                          "8min")
                      .errors())
              .contains("--command failed for node=sin-3");
          Long firstNodePid = CLUSTER.getNode("sin-1").pid();

          operator.runOperation(
              "rolling-restart", "--drain-time=0", "--region", "sin", "--command", restart);

          assertThat(CLUSTER.getNode("sin-1").pid()).isEqualTo(firstNodePid);
        });

    assertThat(names).map(name -> CLUSTER.getNode(name).pid()).doesNotContainAnyElementsOf(oldPids);
  }

  @Test
  void addsANodeMovesAVoterAndDecommissionsAnotherNode() {
    operator.runUnderLoad(
        "usw",
        () -> {
          String newName = CLUSTER.addNodes("sin", 1).getFirst();
          operator.runOperation("node", "add", newName);
          assertThat(operator.getStatus().groups())
              .anyMatch(group -> group.voters().contains(newName));
          moveAVoterInTwoRuns();

          operator.runOperation("node", "decommission", "sin-1");
          CLUSTER.destroyNodes("sin-1");
        });

    assertThat(operator.getStatus().nodes()).map(NodeStatus::name).doesNotContain("sin-1");
    operator.waitForHealthyGroupsWithout("sin-1");
    CLUSTER.waitForCleanFsck();
    // The decommission has verified that the node deleted its rows.
    CLUSTER.run("erase", "--wait").assertSuccess();
  }

  private void moveAVoterInTwoRuns() {
    GroupStatus shard = operator.getStatus().groups().getLast();
    String shardId = String.valueOf(shard.id());
    String source = shard.voters().getFirst();
    String target =
        CLUSTER.listNodeNames("sin").stream()
            .filter(name -> CLUSTER.getNode(name).pid() != null && !shard.voters().contains(name))
            .findFirst()
            .orElseThrow();

    assertThat(CLUSTER.run("shard", "move", shardId, source, target, "--timeout=0s").errors())
        .contains("run the command again to resume", "Copying shard " + shardId);
    operator.runOperation("shard", "move", shardId, source, target);

    assertThat(operator.getStatus().groups().getLast().voters())
        .contains(target)
        .doesNotContain(source);

    assertThat(operator.runOperation("shard", "move", shardId, target, source))
        .contains("Shard %s is on %s instead of %s.".formatted(shardId, source, target));
    operator.runOperation("shard", "move", shardId, source, target);
  }

  @Test
  void replacesALostVoterByASpare() {
    CLUSTER.addNodes("sin", 1);

    operator.runUnderLoad(
        "usw",
        () -> {
          CLUSTER.destroyNodes("sin-2");
          operator.waitForHealthyGroupsWithout("sin-2");
          assertThat(operator.runOperation("node", "remove-lost", "sin-2"))
              .contains("0 extents are lost");
        });

    CLUSTER.waitForCleanFsck();
    assertErasureNeedsWipedDisksOf("sin-2");
  }

  private static void assertErasureNeedsWipedDisksOf(String nodeName) {
    var result = CLUSTER.run("erase", "--wait", "--json");
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.parseJson().required("unreached").findValuesAsText("name"))
        .containsExactly(nodeName);
    assertThat(CLUSTER.run("node", "confirm-wiped", "sin-3").errors()).contains("is not removed");

    CLUSTER.run("node", "confirm-wiped", nodeName).assertSuccess();

    CLUSTER.run("erase", "--wait").assertSuccess();
  }
}
