package io.homeward.storage.cache;

import static io.homeward.storage.Placements.REPLICATED;
import static io.homeward.storage.SimulatedStorageCluster.HOME_CLIENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.WritePurpose;
import io.homeward.storage.CopySource;
import io.homeward.storage.Placements;
import io.homeward.storage.SimulatedStorageCluster;
import io.homeward.storage.StorageSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegionalCacheTest {
  private final SimulatedStorageCluster cluster = new SimulatedStorageCluster(1);
  private final byte[] data = cluster.createBytes(6_000_000);
  private final ExtentLocation extent = cluster.writeExtent(REPLICATED, data);

  private void assertReadable(int offset, int length) {
    assertThat(cluster.read(HOME_CLIENT, extent, offset, length))
        .isEqualTo(Arrays.copyOfRange(data, offset, offset + length));
  }

  private List<String> listCacheFiles(int nodeId) {
    return cluster.getDisk(nodeId).getFileNames().stream()
        .filter(name -> name.startsWith(CacheFiles.NAME_PREFIX))
        .toList();
  }

  private void copyHome() {
    var copy =
        cluster
            .getNode(1)
            .getCopier()
            .copyExtent(
                new CopySource(extent),
                List.of(Placements.createRange(0, data.length)),
                REPLICATED,
                cluster.createReplicas(REPLICATED, 1),
                WritePurpose.WRITE_PURPOSE_RELOCATION);
    ExtentLocation home = extent.toBuilder().setPlacement(cluster.scheduler.await(copy)).build();
    assertThat(cluster.read(HOME_CLIENT, home, 0, data.length)).isEqualTo(data);
  }

  @Test
  void fetchesEachByteOnceForConcurrentAndOverlappingReads() {
    for (int i = 0; i < 5; i++) {
      cluster.openStream(HOME_CLIENT, extent, 1000, 2_000_000).readNext();
    }
    for (int i = 0; i < 30; i++) {
      int offset = cluster.random.nextInt(data.length - 300_000);
      assertReadable(offset, 1 + cluster.random.nextInt(300_000));
    }
    assertReadable(0, data.length);

    assertThat(cluster.getCrossRegionBytes()).isEqualTo(data.length);
  }

  @Test
  void readWithCurrentLocationSurvivesJoiningALoadFromRetiredReplicas() {
    ExtentLocation outdated =
        SimulatedStorageCluster.withReplicas(extent, cluster.createReplicas(REPLICATED, 14));
    // The load from the retired replicas fails too late for a retry of an unchanged placement.
    cluster.pauseNode(14, Duration.ofSeconds(4));
    cluster.openStream(HOME_CLIENT, outdated, 0, 1000).readNext();
    cluster.scheduler.runFor(Duration.ofMillis(10));

    assertReadable(0, 1000);
  }

  @Test
  void copyHomeUsesBytesThatHomeHasRead() {
    assertReadable(0, data.length);
    cluster.scheduler.runFor(Duration.ofMinutes(2));

    copyHome();

    assertThat(cluster.getCrossRegionBytes()).isEqualTo(data.length);
  }

  @Test
  void copyHomeBypassesCacheWhenNobodyReads() {
    copyHome();

    assertThat(cluster.getCrossRegionBytes()).isEqualTo(data.length);
    IntStream.rangeClosed(1, 10).forEach(nodeId -> assertThat(listCacheFiles(nodeId)).isEmpty());
  }

  @Test
  void survivesCorruptCacheFiles() {
    assertReadable(0, data.length);
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    for (int nodeId = 1; nodeId <= 10; nodeId++) {
      for (String name : listCacheFiles(nodeId)) {
        cluster.getDisk(nodeId).flipBit(name, 100);
      }
    }

    assertReadable(0, data.length);
  }

  @Test
  void readsTheReplicasWhileCacheDisksHang() {
    assertReadable(0, data.length);
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    IntStream.rangeClosed(1, 10).forEach(nodeId -> cluster.getDisk(nodeId).suspendOperations());
    long startNanos = cluster.scheduler.getNanoTime();

    assertReadable(0, data.length);

    assertThat(Duration.ofNanos(cluster.scheduler.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void waitsForAHungCacheDiskOnlyOnce() {
    Runnable readEntries =
        () -> IntStream.range(0, 5).forEach(index -> assertReadable(index * 500_000, 500_000));
    readEntries.run();
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    IntStream.rangeClosed(1, 10).forEach(nodeId -> cluster.getDisk(nodeId).suspendOperations());
    long startNanos = cluster.scheduler.getNanoTime();

    readEntries.run();

    assertThat(Duration.ofNanos(cluster.scheduler.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void survivesLossOfEveryCacheNode() {
    IntStream.rangeClosed(1, 10).forEach(cluster::stopNode);

    assertReadable(0, data.length);
  }

  @Test
  void deletesFilesAfterRetention() {
    assertReadable(0, data.length);

    cluster.scheduler.runFor(StorageSettings.DEFAULTS.cacheRetention().plusSeconds(5));

    IntStream.rangeClosed(1, 10).forEach(nodeId -> assertThat(listCacheFiles(nodeId)).isEmpty());
    assertReadable(0, data.length);
  }
}
