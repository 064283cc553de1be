package io.homeward.integration.relocation;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static io.homeward.integration.relocation.ClusterProbes.FAST_LINK;
import static io.homeward.integration.relocation.ClusterProbes.LARGE_SIZE;
import static io.homeward.integration.relocation.ClusterProbes.SLOW_LINK;
import static io.homeward.integration.relocation.ClusterProbes.TAIL_LENGTH;
import static io.homeward.integration.relocation.ClusterProbes.readTarget;
import static io.homeward.integration.relocation.ClusterProbes.startLoad;
import static io.homeward.integration.relocation.ClusterProbes.waitForCopyWorker;
import static io.homeward.integration.relocation.ClusterProbes.waitUntilSettled;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.integration.harness.TestCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Writes, partitions and the loss of a region while bytes are on their way home. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CopyHomeIT {
  private static final List<String> REGIONS = List.of("sin", "usw", "fra");

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--set", ClusterProbes.LOG_COPIES, "--set", "extents.grace_period=5s");

  private final ObjectSet objects = new ObjectSet(CLUSTER);

  @BeforeEach
  void restoreLink() {
    CLUSTER.setBandwidth("usw", "sin", FAST_LINK);
  }

  @Test
  void lateCopyResurrectsNeitherOverwrittenNorDeletedObject() {
    CLUSTER.setBandwidth("usw", "sin", SLOW_LINK);
    try (CheckedWorkload load = startLoad(readTarget(CLUSTER))) {
      // Back to back, they share an extent, which the third keeps alive and on the link.
      objects.put("usw", "overwritten", 8_000_000);
      objects.put("usw", "deleted", 8_000_000);
      objects.put("usw", "kept", LARGE_SIZE);
      REGIONS.forEach(region -> objects.assertTailsReadableFrom(region, TAIL_LENGTH));
      waitForCopyWorker(CLUSTER, objects.getLargestExtent("overwritten"));

      objects.put("fra", "overwritten", 30_000);
      objects.delete("sin", "deleted");

      REGIONS.forEach(region -> objects.assertTailsReadableFrom(region, TAIL_LENGTH));
      assertThat(objects.getState("kept")).isEqualTo("PENDING");
      CLUSTER.setBandwidth("usw", "sin", FAST_LINK);
      waitUntil("the copy", () -> assertThat(objects.getState("kept")).isEqualTo("HOME"));
      load.finish().assertConsistent();
    }
    waitUntilSettled(CLUSTER);
    REGIONS.forEach(objects::assertReadableFrom);
  }

  @Test
  void readsFailWhileTheOnlyCopiesAreCutOffAndTheBacklogDrainsPastAStalledSource() {
    putOldVersionAtHomeAndNewVersionInUsw();
    waitForCopyWorker(CLUSTER, objects.getLargestExtent("clip"));
    String stalledSource = objects.listNodeNames("clip").getLast();
    var target = readTarget(CLUSTER).withoutEndpoint(CLUSTER.getEndpoint(stalledSource));
    try (CheckedWorkload load = startLoad(target)) {
      CLUSTER.partition("usw", "sin");
      CLUSTER.partition("usw", "fra");

      List.of("sin", "fra").parallelStream().forEach(this::assertReadFails);
      load.awaitAcknowledgedWrites(10);

      CLUSTER.pause(stalledSource);
      CLUSTER.setBandwidth("usw", "sin", FAST_LINK);
      CLUSTER.heal();
      waitUntil("the copy", () -> assertThat(objects.getState("clip")).isEqualTo("HOME"));
      CLUSTER.resume(stalledSource);
      load.finish().assertConsistent();
    }
    waitUntilSettled(CLUSTER);
    objects.assertReadableFrom("fra");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void keysOfLostRegionAreListedAndNeverFallBackEvenIfItReturns() {
    var safeObjects = new ObjectSet(CLUSTER);
    safeObjects.put("usw", "home", 200_000);
    putOldVersionAtHomeAndNewVersionInUsw();
    try (CheckedWorkload load = startLoad(readTarget(CLUSTER).withoutRegion("usw"))) {
      CLUSTER.partition("usw", "sin");
      CLUSTER.partition("usw", "fra");

      // The command refuses a region that still answers.
      waitUntil(
          "the region to be fenced",
          () -> CLUSTER.run("region", "remove-lost", "usw", "--accept-data-loss").assertSuccess());

      assertLostKeys(objects.getKey("clip"));
      assertReadFails("fra");
      CLUSTER.setBandwidth("usw", "sin", FAST_LINK);
      CLUSTER.heal();
      load.awaitAcknowledgedWrites(20);
      assertLostKeys(objects.getKey("clip"));
      objects.put("fra", "clip", 30_000);
      load.finish().assertConsistent();
    }
    objects.assertReadableFrom("sin");
    safeObjects.assertReadableFrom("fra");
    assertLostKeys();
    CLUSTER.waitForDrain();
    CLUSTER.waitForCleanFsck();
  }

  private void putOldVersionAtHomeAndNewVersionInUsw() {
    objects.put("usw", "clip", 30_000);
    CLUSTER.waitForDrain();
    CLUSTER.setBandwidth("usw", "sin", SLOW_LINK);
    // A hedged chunk lies in a small extent of its own, which would be home at once.
    waitUntil(
        "a clip in one extent",
        () -> {
          objects.put("usw", "clip", LARGE_SIZE);
          assertThat(objects.getLargestExtent("clip").required("bytes").asInt())
              .isEqualTo(LARGE_SIZE);
        });
  }

  private void assertReadFails(String region) {
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(
            () -> objects.readTail(CLUSTER.getClientWithoutRetries(region), "clip", TAIL_LENGTH))
        .satisfies(error -> assertThat(error.statusCode()).isEqualTo(503));
  }

  private static void assertLostKeys(String... expectedKeys) {
    assertThat(CLUSTER.run("lost-keys").assertSuccess().output().lines())
        .zipSatisfy(List.of(expectedKeys), (line, key) -> assertThat(line).contains(key));
  }
}
