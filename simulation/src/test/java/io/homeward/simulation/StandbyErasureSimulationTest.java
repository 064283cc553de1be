package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.operations.erase.ErasureRun;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.storage.ReadResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code homeward erase} while a standby still copies the bytes of a deleted object. */
class StandbyErasureSimulationTest {
  private static final String KEY = "erased-object";
  private static final Duration READ_DELAY = Duration.ofSeconds(15);

  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);

  @Test
  void logsNoErasedKeyAfterACompleteErasure() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    cluster.await(operator.addStandby("fra"));
    operator.waitForCatchUp();
    cluster.delayRules.add(
        message -> message.body() instanceof ReadResponse ? READ_DELAY : Duration.ZERO);
    cluster.await(operator.putObject("sin", KEY));
    cluster.timeline.runFor(Duration.ofSeconds(2));
    assertThat(cluster.await(operator.inspectStandby()).findAwaitedByteCount().orElseThrow())
        .isPositive();

    CheckedClient client = operator.connect("sin");
    cluster.await(client.deleteObject(KEY));
    var erasure = new ErasureRun(client.process().rpc(), client.process().router(), "erasure");
    assertThat(cluster.await(erasure.eraseAll()).isComplete()).isTrue();

    List<Command> commands = new ArrayList<>();
    cluster.invariants.setCommandListener(commands::add);
    cluster.await(Futures.sleep(cluster.timeline, READ_DELAY.multipliedBy(2)));
    assertThat(commands)
        .filteredOn(command -> command.toString().contains(KEY))
        .as("later log entries with the erased key")
        .isEmpty();
  }

  /**
   * The primary's erasure cannot reach bytes that are on their way, so they must land as
   * ciphertext.
   */
  @Test
  void copiesNoPlaintextAlthoughEncryptionIsOffByDefault() {
    var plaintextCluster =
        new SimulatedCluster(
            1,
            RemovedFence.NONE,
            /* hasMixedDeadlines= */ true,
            FeatureVersion.LATEST,
            SimulatedCluster.Layout.THREE_HOMES);
    var plaintextOperator = new StandbyOperator(plaintextCluster, TestMaps.BUCKET_NAME);
    plaintextCluster.timeline.runUntil(plaintextCluster::isMapSpread, Duration.ofMinutes(1));
    List<Command> commands = new ArrayList<>();
    plaintextCluster.invariants.setCommandListener(commands::add);

    plaintextCluster.await(plaintextOperator.putObject("sin", KEY));
    plaintextCluster.await(plaintextOperator.addStandby("fra"));
    plaintextOperator.waitForCatchUp();

    assertThat(commands)
        .map(command -> command.getWrite().getPutObject())
        .filteredOn(put -> put.getKey().equals(KEY))
        .anyMatch(put -> put.getAwaitedNumber() != 0)
        .allMatch(put -> put.hasSecret() == (put.getAwaitedNumber() != 0));
  }
}
