package io.homeward.integration.storage;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.bench.BenchTarget;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every node has two data disks and a journal disk, some of which disappear under load. */
class DataDisksIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--regions",
          "sin,usw",
          "--home-nodes",
          "6",
          "--set",
          "storage.directories=disk-1,disk-2",
          "--set",
          "storage.journal_directory=journal",
          "--set",
          "storage.scrub_pause=1h");

  private final Random random = new Random(1);
  private final Map<String, byte[]> expectedObjects = new LinkedHashMap<>();

  private void putObjects(int count, int size) {
    for (int i = 0; i < count; i++) {
      byte[] content = new byte[size];
      random.nextBytes(content);
      String key = "disks/" + expectedObjects.size();
      CLUSTER.putObject("usw", key, content);
      expectedObjects.put(key, content);
    }
  }

  private static Path getDirectory(String nodeName, String name) {
    return CLUSTER.getDirectory().resolve("nodes").resolve(nodeName).resolve(name);
  }

  private static void unmountDisk(String nodeName, String name) throws IOException {
    Files.move(getDirectory(nodeName, name), getDirectory(nodeName, name + "-unmounted"));
  }

  private void assertObjectsReadable(String region) {
    expectedObjects.forEach(
        (key, content) -> assertThat(CLUSTER.getObject(region, key)).as(key).isEqualTo(content));
  }

  private static void waitForRepair() {
    CLUSTER.waitForDrain();
    CLUSTER.waitForFullRedundancy();
    CLUSTER.waitForCleanFsck();
  }

  @Test
  void repairsLostDisksAndReplaysTheJournalOfAnotherDisk() throws IOException {
    try (CheckedWorkload load =
        CheckedWorkload.start(
            BenchTarget.readClusterFile(CLUSTER.getDirectory().resolve("cluster.json")),
            WorkloadOptions.DEFAULTS.withRate(15).withSizes(300_000, 0))) {
      putObjects(5, 2_000_000);
      putObjects(10, 20_000);
      assertThat(getDirectory("usw-1", "journal").resolve("extents"))
          .isDirectoryContaining("glob:**/journal-*");

      // The last small objects are only in the journals, of which one remains.
      CLUSTER.kill("usw");
      unmountDisk("usw-1", "journal");
      unmountDisk("usw-2", "journal");
      unmountDisk("usw-2", "disk-1");
      CLUSTER.start("usw");
      CLUSTER.waitUntilReady();
      assertObjectsReadable("usw");
      load.awaitAcknowledgedWrites(20);
      load.finish().assertConsistent();
    }
    waitForRepair();

    // Nothing reads or scrubs these replicas, so only the probe of the disks can report them.
    for (String name : new String[] {"disk-1", "disk-2"}) {
      unmountDisk("sin-1", name);
    }
    waitUntil(
        "the loss to be noticed",
        () -> assertThat(CLUSTER.readLog("sin-1")).contains("Lost disk="));
    waitUntil(
        "every extent to leave the lost disks",
        () -> {
          for (String key : expectedObjects.keySet()) {
            CLUSTER
                .locate(key)
                .required("extents")
                .forEach(
                    extent ->
                        assertThat(ReplicaFiles.getNodeNames(extent)).doesNotContain("sin-1"));
          }
        });
    waitUntil("every block to verify", () -> CLUSTER.run("fsck", "--verify").assertSuccess());
    assertObjectsReadable("sin");
  }
}
