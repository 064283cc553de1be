package io.homeward.storage.read;

import static io.homeward.storage.Placements.REPLICATED;
import static io.homeward.storage.SimulatedStorageCluster.HOME_CLIENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.storage.ExtentStream;
import io.homeward.storage.SimulatedStorageCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CutOffReadTest {
  private final SimulatedStorageCluster cluster = new SimulatedStorageCluster(1);

  @Test
  void failsAfterFourSecondsWhenTheIndexIsCutOffToo() {
    var extent = cluster.writeExtent(REPLICATED, cluster.createBytes(1000));
    cluster.partitionRegions();

    try (ExtentStream stream =
        cluster
            .getReader(HOME_CLIENT)
            .openStream(
                List.of(SimulatedStorageCluster.createFragment(extent, 0, 1000)),
                List.of(extent),
                _ -> new CompletableFuture<>())) {
      var read = stream.readNext();
      cluster.scheduler.runFor(Duration.ofMillis(4001));

      assertThat(read).isCompletedExceptionally();
    }
  }
}
