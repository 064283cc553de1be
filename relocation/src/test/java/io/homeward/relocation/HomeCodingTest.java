package io.homeward.relocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.storage.Layout;
import io.homeward.storage.Placements;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Extents that their writer codes in the home region, whose ten nodes take a 6+2 code. */
class HomeCodingTest {
  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);

  @Test
  void widensANarrowerCode() {
    assertThat(storeExtent(Placements.createWriterLayout(4, 2)).getDataCount()).isEqualTo(6);
  }

  @Test
  void keepsACodeOfTheSameWidth() {
    Layout layout = Placements.createWriterLayout(6, 2);

    assertThat(storeExtent(layout)).isEqualTo(layout);
  }

  /** Returns the extent's layout after all background work. */
  private Layout storeExtent(Layout layout) {
    int length = 10 * Placements.getStripeSize(layout);
    Integer[] nodeIds =
        IntStream.rangeClosed(1, layout.getDataCount() + 2).boxed().toArray(Integer[]::new);
    long extentId = writer.writeOpenExtent(layout, length, nodeIds);
    writer.sealExtent(extentId, length);
    cluster.assertHealthyAfter(5);
    writer.assertAllReadable();
    return cluster.getRow(extentId).getLocation().getPlacement().getLayout();
  }
}
