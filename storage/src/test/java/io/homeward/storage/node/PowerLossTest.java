package io.homeward.storage.node;

import static io.homeward.storage.SimulatedStorageCluster.NEARBY_CLIENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.storage.AppendStatus;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.storage.Placements;
import io.homeward.storage.SimulatedStorageCluster;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.testing.InMemoryDisk;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Cuts one node's power at random points of pipelined appends, with torn writes. */
class PowerLossTest {
  private static final int NODE = 11;
  private static final StorageSettings DIRECT_SETTINGS =
      StorageSettings.DEFAULTS.withJournalBytesPerSecond(0);

  private static final class WrittenExtent {
    final ExtentLocation location;
    final ByteArrayOutputStream sentBytes = new ByteArrayOutputStream();
    int acknowledgedLength;

    WrittenExtent(ExtentLocation location) {
      this.location = location;
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 60);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsEveryAcknowledgedByte(long seed) {
    verifyPowerLosses(seed, StorageSettings.DEFAULTS, _ -> {});
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsEveryAcknowledgedByteWithoutTheJournal(long seed) {
    verifyPowerLosses(seed, DIRECT_SETTINGS, cluster -> cluster.startDirectWrites(NODE));
  }

  /** The node stops using its journal in the middle of the appends. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsEveryAcknowledgedByteWhileTheDiskProvesFast(long seed) {
    verifyPowerLosses(
        seed,
        StorageSettings.DEFAULTS.withJournalBytesPerSecond(2 << 20),
        cluster -> cluster.getDisk(NODE).setLatency(InMemoryDisk.FAST_LATENCY));
  }

  /** Appends queue for the journal, and the longer runs leave it for their replicas' files. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsEveryAcknowledgedByteWhileAFastDiskIsBusy(long seed) {
    verifyPowerLosses(
        seed,
        StorageSettings.DEFAULTS,
        cluster -> {
          cluster.startDirectWrites(NODE);
          cluster.getDisk(NODE).setLatency(Duration.ofMillis(15));
        });
  }

  private static void verifyPowerLosses(
      long seed, StorageSettings settings, Consumer<SimulatedStorageCluster> prepareRound) {
    // A small capacity means small journal segments, which are then reused often.
    var cluster = new SimulatedStorageCluster(seed, settings.withCapacityBytes(48 << 20));
    List<WrittenExtent> extents = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      prepareRound.accept(cluster);
      extents.addAll(appendRandomly(cluster));
      cluster.restartAfterPowerLoss(NODE);
      if (cluster.random.nextBoolean()) {
        // The second loss interrupts the journal's replay.
        cluster.scheduler.runFor(Duration.ofNanos(cluster.random.nextInt(4_000_000)));
        cluster.restartAfterPowerLoss(NODE);
      }
      for (WrittenExtent extent : extents) {
        int length = extent.acknowledgedLength;
        assertThat(cluster.read(NEARBY_CLIENT, extent.location, 0, length))
            .isEqualTo(Arrays.copyOf(extent.sentBytes.toByteArray(), length));
      }
    }
    cluster.scheduler.runFor(Duration.ofMinutes(1));
    var inventory = cluster.client.listReplicas(NODE, ListReplicasRequest.getDefaultInstance());
    assertThat(cluster.scheduler.await(inventory).getReplicasList())
        .noneMatch(ReplicaInfo::getCorrupt)
        .noneMatch(ReplicaInfo::getOpen);
    assertThat(cluster.getDisk(NODE).getFileNames()).noneMatch(name -> name.startsWith("journal"));
  }

  private static ExtentLocation createExtent(SimulatedStorageCluster cluster) {
    return SimulatedStorageCluster.withReplicas(
        cluster.createNearbyExtent(Placements.REPLICATED), List.of(cluster.createReplica(NODE, 0)));
  }

  private static void poolDeletedFile(SimulatedStorageCluster cluster) {
    ExtentLocation extent = createExtent(cluster);
    cluster.append(extent, 0, new byte[3 << 20]);
    cluster.client.seal(extent);
    cluster.scheduler.runFor(Duration.ofMillis(20));
    long replicaId = extent.getPlacement().getReplicas(0).getReplicaId();
    cluster.client.deleteReplicas(
        NODE, List.of(Placements.createKey(extent.getExtentId(), replicaId)));
  }

  private static List<WrittenExtent> appendRandomly(SimulatedStorageCluster cluster) {
    poolDeletedFile(cluster);
    List<WrittenExtent> extents = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      extents.add(new WrittenExtent(createExtent(cluster)));
    }
    for (int remaining = cluster.random.nextInt(120); remaining >= 0; remaining--) {
      WrittenExtent extent = extents.get(cluster.random.nextInt(extents.size()));
      int maxSize = new int[] {100, 5_000, 60_000, 60_000, 400_000}[cluster.random.nextInt(5)];
      byte[] data = cluster.createBytes(1 + cluster.random.nextInt(maxSize));
      int endOffset = extent.sentBytes.size() + data.length;
      cluster
          .startAppend(extent.location, extent.sentBytes.size(), data)
          .thenAccept(
              statuses -> {
                if (statuses.getFirst() == AppendStatus.APPEND_STATUS_OK) {
                  extent.acknowledgedLength = Math.max(extent.acknowledgedLength, endOffset);
                }
              });
      extent.sentBytes.writeBytes(data);
      switch (cluster.random.nextInt(100)) {
        case 0 -> cluster.client.seal(extent.location);
        case 1 -> cluster.getDisk(NODE).setFailingWrites(true);
        case 2 -> cluster.scheduler.runFor(Duration.ofSeconds(11));
        default -> cluster.getDisk(NODE).setFailingWrites(false);
      }
      cluster.scheduler.runFor(Duration.ofNanos(cluster.random.nextInt(2_000_000)));
    }
    return extents;
  }
}
