package io.homeward.storage.copy;

import static io.homeward.protocol.storage.WritePurpose.WRITE_PURPOSE_RELOCATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Placement;
import io.homeward.storage.CopySource;
import io.homeward.storage.Placements;
import io.homeward.storage.SimulatedStorageCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A copy home across a link that takes over a minute for one stripe. */
class SlowLinkCopyTest {
  private static final int LENGTH = 12 << 20;

  private final SimulatedStorageCluster cluster = new SimulatedStorageCluster(1);

  @Test
  void keepsItsTargetsOpenBetweenStripes() {
    byte[] data = cluster.createBytes(LENGTH);
    ExtentLocation source = cluster.writeExtent(Placements.REPLICATED, data);
    cluster.setReadTransmissionTime(Duration.ofSeconds(12));
    Layout layout = Placements.createRelocatedLayout(6, 2, LENGTH);

    CompletableFuture<Placement> copy =
        cluster
            .getNode(1)
            .getCopier()
            .copyExtent(
                new CopySource(source),
                List.of(Placements.createRange(0, LENGTH)),
                layout,
                cluster.createReplicas(layout, 1),
                WRITE_PURPOSE_RELOCATION);
    cluster.scheduler.runUntil(copy::isDone, Duration.ofMinutes(30));

    assertThat(copy).isCompleted();
    ExtentLocation home = source.toBuilder().setRegion("home").setPlacement(copy.join()).build();
    assertThat(cluster.read(SimulatedStorageCluster.HOME_CLIENT, home, 0, LENGTH)).isEqualTo(data);
  }
}
