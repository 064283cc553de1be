package io.homeward.storage.read;

import static io.homeward.storage.Placements.REPLICATED;
import static io.homeward.storage.SimulatedStorageCluster.HOME_CLIENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.storage.SimulatedStorageCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two extents with one id, as two histories of a shard could issue them. */
class ExtentNonceTest {
  private static final int LENGTH = 10_000;

  private final SimulatedStorageCluster cluster = new SimulatedStorageCluster(1);
  private final byte[] firstData = cluster.createBytes(LENGTH);
  private final byte[] secondData = cluster.createBytes(LENGTH);
  private final ExtentLocation first =
      cluster.writeExtent(REPLICATED, firstData).toBuilder().setNonce(1).build();
  private final ExtentLocation second =
      SimulatedStorageCluster.withReplicas(
              first, cluster.createNearbyExtent(REPLICATED).getPlacement().getReplicasList())
          .toBuilder()
          .setNonce(2)
          .build();

  @BeforeEach
  void writeSecondExtent() {
    cluster.append(second, 0, secondData);
  }

  @Test
  void fragmentNeverReadsTheOtherExtent() {
    assertThatThrownBy(() -> readFragment(first, second)).hasMessageContaining("nonce");
  }

  @Test
  void regionalCacheKeepsTheExtentsApart() {
    assertThat(readFragment(first, first)).isEqualTo(firstData);
    assertThat(readFragment(second, second)).isEqualTo(secondData);
  }

  private byte[] readFragment(ExtentLocation written, ExtentLocation located) {
    Fragment fragment =
        SimulatedStorageCluster.createFragment(written, 0, LENGTH).toBuilder()
            .setExtentNonce(written.getNonce())
            .build();
    return cluster.readToEnd(
        cluster
            .getReader(HOME_CLIENT)
            .openStream(
                List.of(fragment), List.of(), _ -> CompletableFuture.completedFuture(located)));
  }
}
