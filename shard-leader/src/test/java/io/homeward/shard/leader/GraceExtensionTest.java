package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.leader.SimulatedIndex.Client;
import io.homeward.shard.state.catalog.CatalogReader;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GraceExtensionTest {
  private final SimulatedIndex cluster = new SimulatedIndex();

  @ParameterizedTest
  @CsvSource({"100, false, true", "99, false, false", "500, true, true"})
  void extendsTheGracePeriodUnlessAWorkingDiskIsNinetyPercentFull(
      long freeBytes, boolean isFailed, boolean expectsExtension) {
    var client = cluster.new Client(6);
    var replaced = client.createPut("key", "12345");
    cluster.scheduler.await(client.startPut(replaced).answer());
    client.put("key", "678");
    assertThat(client.awaitReleasedBytes()).isEqualTo(5);
    long dropAfterMillis = getDropAfterMillis(client.extentId);
    DiskUsage disk = new DiskUsage(1000, freeBytes, 0).withFaults(isFailed, List.of());
    cluster.health.setHealth(
        SimulatedIndex.STORAGE_NODE_IDS.getLast(),
        new NodeHealth(NodeHealth.Liveness.ALIVE, 1, Duration.ZERO, disk));

    cluster.scheduler.await(client.catalog.retainRanges(replaced.getFragmentsList()));

    assertThat(getDropAfterMillis(client.extentId) > dropAfterMillis).isEqualTo(expectsExtension);
  }

  @Test
  void doesNotExtendAnotherObjectBetweenTheFragmentsOfALiveOne() {
    var client = cluster.new Client(6);
    Fragment first = client.createPut("live", "123").getFragments(0);
    client.put("deleted", "12345");
    Fragment last = client.createPut("live", "456").getFragments(0);
    client.put("deleted", "678");
    assertThat(client.awaitReleasedBytes()).isEqualTo(5);
    long dropAfterMillis = getDropAfterMillis(client.extentId);

    long length = Placements.getFragmentEnd(last) - first.getOffset();
    cluster.scheduler.await(
        client.catalog.retainRanges(List.of(first.toBuilder().setLength(length).build())));

    assertThat(getDropAfterMillis(client.extentId)).isEqualTo(dropAfterMillis);
  }

  private long getDropAfterMillis(long extentId) {
    return new CatalogReader(cluster.consensus.getLatestState(ExtentIds.getShardId(extentId)))
        .findExtent(extentId)
        .orElseThrow()
        .getLastDropAfterMillis();
  }
}
