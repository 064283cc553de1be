package io.homeward.storage.read;

import static io.homeward.storage.Placements.REPLICATED;
import static io.homeward.storage.SimulatedStorageCluster.HOME_CLIENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Replica;
import io.homeward.storage.ExtentStream;
import io.homeward.storage.SimulatedStorageCluster;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RemoteReadFailureTest {
  private static final int READ_BYTES = 200_000;

  private final SimulatedStorageCluster cluster = new SimulatedStorageCluster(1);

  @Test
  void servesReadSoonAfterOverloadingClientsHaveClosed() {
    ExtentLocation extent = cluster.writeExtent(REPLICATED, cluster.createBytes(101 * READ_BYTES));
    cluster.setReadTransmissionTime(Duration.ofMillis(500));

    for (long i = 1; i <= 100; i++) {
      try (ExtentStream stream =
          cluster.openStream(HOME_CLIENT, extent, i * READ_BYTES, READ_BYTES)) {
        stream.readNext().thenAccept(ByteBuf::release);
        cluster.scheduler.runFor(Duration.ofMillis(200));
      }
    }

    assertReadCompletes(extent);
  }

  @Test
  void finishesStreamWhoseReadAheadTimesOutInTheLinkQueue() {
    byte[] content = cluster.createBytes(4 << 20);
    ExtentLocation extent = cluster.writeExtent(REPLICATED, content);
    int length = content.length - READ_BYTES;
    cluster.setReadTransmissionTime(Duration.ofSeconds(7));
    // A slow transfer closes the window of the segment's cache node, so later reads queue there.
    cluster.read(HOME_CLIENT, extent, length, READ_BYTES);

    try {
      assertThat(cluster.read(HOME_CLIENT, extent, 0, length))
          .isEqualTo(Arrays.copyOf(content, length));
    } finally {
      cluster.scheduler.runFor(Duration.ofMinutes(10));
    }
  }

  @Test
  void doesNotCarryLocalWindowOverToTheLink() {
    ExtentLocation local =
        SimulatedStorageCluster.withReplicas(
            cluster.createNearbyExtent(REPLICATED), cluster.createReplicas(REPLICATED, 1));
    cluster.append(local, 0, cluster.createBytes(1 << 20));
    ExtentLocation remote = cluster.writeExtent(REPLICATED, cluster.createBytes(16 << 20));
    List<Fragment> fragments =
        new ArrayList<>(
            Collections.nCopies(100, SimulatedStorageCluster.createFragment(local, 0, 1 << 20)));
    fragments.add(SimulatedStorageCluster.createFragment(remote, 0, 16 << 20));

    try (ExtentStream stream =
        cluster
            .getReader(HOME_CLIENT)
            .openStream(fragments, List.of(local, remote), _ -> new CompletableFuture<>())) {
      for (int byteCount = 0; byteCount <= 100 << 20; ) {
        ByteBuf chunk = cluster.scheduler.await(stream.readNext());
        byteCount += chunk.readableBytes();
        chunk.release();
      }

      assertThat(cluster.getCrossRegionBytes()).isBetween(1L, 9L << 20);
    } finally {
      cluster.scheduler.runFor(Duration.ofSeconds(10));
    }
  }

  @Test
  void bypassesCacheNodeThatCannotReachTheSourceRegion() {
    ExtentLocation extent = cluster.writeExtent(REPLICATED, cluster.createBytes(READ_BYTES));

    // All cache nodes lose the link, so the test does not depend on which one is selected.
    for (int cacheNodeId = 1; cacheNodeId <= 10; cacheNodeId++) {
      for (Replica replica : extent.getPlacement().getReplicasList()) {
        cluster.network.block(cacheNodeId, replica.getNodeId());
      }
    }

    assertReadCompletes(extent);

    long startNanos = cluster.scheduler.getNanoTime();
    cluster.read(HOME_CLIENT, extent, 0, READ_BYTES);
    assertThat(Duration.ofNanos(cluster.scheduler.getNanoTime() - startNanos))
        .as("a read after the loss of the route is known")
        .isLessThan(Duration.ofMillis(300));
  }

  private void assertReadCompletes(ExtentLocation extent) {
    try (ExtentStream stream = cluster.openStream(HOME_CLIENT, extent, 0, READ_BYTES)) {
      CompletableFuture<Void> read = stream.readNext().thenAccept(ByteBuf::release);
      cluster.scheduler.runFor(Duration.ofSeconds(10));
      assertThat(read).as("the read within 10 s").isCompleted();
    } finally {
      // Delivers the queued responses, which releases their buffers.
      cluster.scheduler.runFor(Duration.ofMinutes(5));
    }
  }
}
