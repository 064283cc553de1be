package io.homeward.integration.consensus;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.history.Operation;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.integration.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails the index's voters under load, and checks the recorded history. */
@TestMethodOrder(OrderAnnotation.class)
class VoterFaultsIT {
  private static final int STEPS_PER_SECOND = 30;

  /** Many election timeouts. */
  private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(4);

  /** More entries per shard than a leader sends to a paused follower's socket. */
  private static final int LAG_WRITE_COUNT = 100;

  /** The short snapshot interval makes returning voters copy snapshots. */
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--regions", "sin,usw",
          "--shards", "2",
          "--set", "consensus.snapshot_interval_bytes=16KiB",
          "--set", "membership.voter_replacement_delay=5s",
          "--set", "extents.repair_delay=5s");

  private BenchTarget target;
  private CheckedWorkload load;

  @BeforeEach
  void startLoad() {
    waitForHealthyGroups();
    target = BenchTarget.readClusterFile(CLUSTER.getDirectory().resolve("cluster.json"));
    load = CheckedWorkload.start(target, WorkloadOptions.DEFAULTS.withRate(STEPS_PER_SECOND));
    load.awaitAcknowledgedWrites(20);
  }

  @AfterEach
  void stopLoad() {
    load.close();
  }

  @Test
  void killedOrPausedLeaderGivesNoStaleReadAndAppliesNothingTwice() {
    String killed = findShardLeader();
    CLUSTER.kill(killed);
    load.awaitAcknowledgedWrites(40);
    CLUSTER.start(killed);
    waitForHealthyGroups();

    // Reads and commits wait in the paused leader's sockets, and reach it before any new term does.
    String paused = findShardLeader();
    CLUSTER.pause(paused);
    load.awaitAcknowledgedWrites(80);
    CLUSTER.resume(paused);
    load.awaitAcknowledgedWrites(40);

    load.finish().assertConsistent();
  }

  @ParameterizedTest(name = "isDiskEmpty={0}")
  @ValueSource(booleans = {true, false})
  void voterReturnsWhileTwoOthersLag(boolean isDiskEmpty) throws InterruptedException {
    Path oldDisk = CLUSTER.copyDataDirectory("sin-3");
    CLUSTER.pause("sin-4", "sin-5");
    load.awaitAcknowledgedWrites(LAG_WRITE_COUNT);

    // Now only the paused sin-1 and sin-2 hold the latest commits.
    CLUSTER.pause("sin-1", "sin-2");
    if (isDiskEmpty) {
      CLUSTER.wipe("sin-3");
    } else {
      CLUSTER.restoreDataDirectory("sin-3", oldDisk);
    }
    long outageStartNanos = load.getNanoTime();
    CLUSTER.resume("sin-4", "sin-5");
    CLUSTER.start("sin-3");
    Thread.sleep(OBSERVATION_DURATION);
    // These requests began while all three nodes ran, and have waited for their answer.
    long restartNanos = load.getNanoTime();
    waitUntil(
        "a read and a write to end during the outage",
        () ->
            assertThat(load.getHistory())
                .filteredOn(operation -> operation.startNanos() > restartNanos)
                .map(Operation::isWrite)
                .contains(true, false));

    assertThat(load.getHistory())
        .filteredOn(operation -> operation.startNanos() > outageStartNanos)
        .as("answers without a quorum of current voters")
        .isNotEmpty()
        .allMatch(Operation::hasFailed);

    CLUSTER.resume("sin-1", "sin-2");
    waitForHealthyGroups();
    load.awaitAcknowledgedWrites(40);
    load.finish().assertConsistent();
  }

  @Test
  void keepsEveryObjectAfterEveryProcessIsKilled() {
    CLUSTER.kill("sin", "usw");
    CLUSTER.start("sin", "usw");
    waitForHealthyGroups();
    load.awaitAcknowledgedWrites(40);

    load.finish().assertConsistent();
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void spareNodesReplaceTwoDestroyedVoters() {
    // Other tests erase sin-3, so this is never the third loss of an extent's fragment.
    CLUSTER.destroyNodes("sin-1", "sin-3");
    load.awaitAcknowledgedWrites(40);

    CLUSTER.run("dev", "add", "sin", "--count", "2", "--roles", "index,storage").assertSuccess();
    waitForHealthyGroups();
    // The original voters that remain cannot commit without the new ones.
    CLUSTER.pause("sin-2");
    load.awaitAcknowledgedWrites(40);
    CLUSTER.resume("sin-2");

    load.finish(
            target
                .withoutEndpoint(CLUSTER.getEndpoint("sin-1"))
                .withoutEndpoint(CLUSTER.getEndpoint("sin-3")))
        .assertConsistent();
  }

  private static List<JsonNode> listGroups() {
    return CLUSTER.getStatus().required("groups").valueStream().toList();
  }

  private static String findShardLeader() {
    return waitForHealthyGroups().getLast().required("leader").asText();
  }

  /** Waits until the map and every shard have a leader and five live voters. */
  private static List<JsonNode> waitForHealthyGroups() {
    var groups = new AtomicReference<List<JsonNode>>();
    waitUntil(
        "every group to have five voters",
        () -> {
          groups.set(listGroups());
          assertThat(groups.get())
              .hasSize(3)
              .allSatisfy(
                  group -> assertThat(group.required("state").asText()).isEqualTo("HEALTHY"));
        });
    return groups.get();
  }
}
