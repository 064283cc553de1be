package io.homeward.integration.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.integration.harness.TestCluster;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Counts the bytes that cross the link when a region reads the same bytes repeatedly. */
class RegionalCacheIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--regions", "sin,usw");

  private static final int CLIP_SIZE = 16_000_000;

  private static byte[] createClip(long seed) {
    byte[] content = new byte[CLIP_SIZE];
    new Random(seed).nextBytes(content);
    return content;
  }

  @Test
  void popularClipCrossesLinkAboutOnce() {
    byte[] clip = createClip(1);
    CLUSTER.putObject("sin", "popular", clip);
    long startBytes = CLUSTER.getTransferredBytes("sin", "usw");

    for (int round = 0; round < 2; round++) {
      for (String nodeName : CLUSTER.listNodeNames("usw")) {
        assertThat(CLUSTER.getObject(nodeName, "popular")).isEqualTo(clip);
      }
    }

    // Ten reads without a cache would be ten times the size; a hedged read may repeat a part.
    assertThat(CLUSTER.getTransferredBytes("sin", "usw") - startBytes).isLessThan(3L * CLIP_SIZE);
    byte[] newClip = createClip(2);
    CLUSTER.putObject("sin", "popular", newClip);
    assertThat(CLUSTER.getObject("usw", "popular")).isEqualTo(newClip);
  }
}
