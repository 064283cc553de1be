package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.operations.erase.ErasureRun;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.storage.AppendRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * {@code homeward erase} while an open extent has a second copy of a deleted object's plaintext.
 */
class OpenExtentErasureSimulationTest {
  private static final String KEY = "hedged";

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          RemovedFence.NONE,
          /* hasMixedDeadlines= */ true,
          FeatureVersion.LATEST,
          SimulatedCluster.Layout.THREE_HOMES);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);

  @Test
  void erasesTheLosingAppendOfAHedgedUpload() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    cluster.await(operator.putObject("usw", "first"));
    cluster.timeline.runFor(Duration.ofSeconds(5));
    // The first append reaches one of its nodes late.
    List<Long> extentIds = new ArrayList<>();
    cluster.delayRules.add(
        message -> {
          if (message.body() instanceof AppendRequest append && extentIds.isEmpty()) {
            extentIds.add(append.getExtentId());
            return Duration.ofMillis(100);
          }
          return Duration.ZERO;
        });
    cluster.await(operator.putObject("usw", KEY));
    LookupResult object = lookUp(KEY);
    assertThat(extentIds).doesNotContain(object.getFragments(0).getExtentId());
    cluster.timeline.runFor(Duration.ofMillis(200));
    // Later uploads return to the losing extent, and keep it open.
    cluster.dropRules.add(
        message ->
            message.body() instanceof AppendRequest append
                && !extentIds.contains(append.getExtentId()));
    cluster.await(operator.putObject("usw", "second"));
    cluster.dropRules.clear();
    assertThat(extentIds).contains(lookUp("second").getFragments(0).getExtentId());
    cluster.timeline.scheduleRepeatedly(
        Duration.ofMillis(500),
        () -> operator.putObject("usw", "other/" + cluster.timeline.getNanoTime()));
    byte[] sample =
        Arrays.copyOf(
            cluster
                .histories
                .getWrite(object.getInfo().getMetadata().getContentType())
                .createContent(),
            24);

    CheckedClient client = operator.connect("sin");
    cluster.await(client.deleteObject(KEY));
    var erasure = new ErasureRun(client.process().rpc(), client.process().router(), "erasure");

    assertThat(cluster.await(erasure.eraseAll()).unreached()).isEmpty();
    assertThat(cluster.nodes).flatMap(node -> node.getDisk().listFilesContaining(sample)).isEmpty();
  }

  private LookupResult lookUp(String key) {
    return cluster.lookUp(new KeyHistories.ObjectKey(TestMaps.BUCKET_ID, key));
  }
}
