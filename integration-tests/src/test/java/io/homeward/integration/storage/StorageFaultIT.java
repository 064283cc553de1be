package io.homeward.integration.storage;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static io.homeward.integration.storage.ReplicaFiles.getNodeNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.exception.SdkException;

/** Disk faults on a cluster whose ten home nodes store erasure-coded extents. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StorageFaultIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--regions",
          "sin,usw",
          "--home-nodes",
          "10",
          "--index-nodes",
          "5",
          "--set",
          "storage.scrub_pause=3s",
          "--set",
          "log.debug_loggers=io.homeward.relocation.worker");

  private static final int CLIP_SIZE = 4_000_000;

  private final ReplicaFiles replicaFiles = new ReplicaFiles(CLUSTER);
  private final Random random = new Random(1);
  private final Map<String, byte[]> expectedObjects = new LinkedHashMap<>();

  private void putObject(String key, int size) {
    byte[] content = new byte[size];
    random.nextBytes(content);
    CLUSTER.putObject("usw", key, content);
    expectedObjects.put(key, content);
  }

  private void assertObjectsReadable(String location) {
    expectedObjects.forEach(
        (key, content) -> assertThat(CLUSTER.getObject(location, key)).as(key).isEqualTo(content));
  }

  private static JsonNode locateFirstExtent(String key) {
    return CLUSTER.locate(key).required("extents").required(0);
  }

  private static JsonNode waitUntilHome(String key) {
    waitUntil(
        key + " to be home",
        () -> assertThat(CLUSTER.locate(key).required("state").asText()).isEqualTo("HOME"));
    return locateFirstExtent(key);
  }

  private static CheckedWorkload startWorkload() throws IOException {
    return CheckedWorkload.start(
        BenchTarget.readClusterFile(CLUSTER.getDirectory().resolve("cluster.json")),
        WorkloadOptions.DEFAULTS.withRate(15).withSizes(300_000, 0));
  }

  private static void waitForRepair() {
    CLUSTER.waitForDrain();
    CLUSTER.waitForFullRedundancy();
    waitUntil("every block to verify", () -> CLUSTER.run("fsck", "--verify").assertSuccess());
  }

  /** Runs first, so that the disks hold nothing else. */
  @Test
  @Order(1)
  void storesAtMostOnePointFourBytesPerByteAtHome() throws IOException {
    IntStream.range(0, 25).forEach(i -> putObject("overhead/thumbnail-" + i, 20_000));
    IntStream.range(0, 5).forEach(i -> putObject("overhead/clip-" + i, CLIP_SIZE + i));
    assertHomeOverhead();

    // Uploads without a pause keep an extent open, so that it travels home while it grows.
    for (int count = 0; count < 30 || !hasStreamedExtent(); count++) {
      assertThat(count).as("uploads without a streamed extent").isLessThan(300);
      putObject("overhead/streamed-" + count, 300_000 + count);
    }
    assertHomeOverhead();
  }

  private static boolean hasStreamedExtent() throws IOException {
    for (String nodeName : CLUSTER.listNodeNames("sin")) {
      if (CLUSTER.readLog(nodeName).contains("TASK_KIND_STREAM")) {
        return true;
      }
    }
    return false;
  }

  private void assertHomeOverhead() throws IOException {
    long objectBytes = expectedObjects.values().stream().mapToLong(bytes -> bytes.length).sum();

    waitForRepair();

    assertThat((double) sumHomeFileBytes("replica-*") / objectBytes).isLessThanOrEqualTo(1.4);
    // A replica in a reused file keeps the surplus, and its open name, for up to 30 s.
    await()
        .atMost(Duration.ofSeconds(45))
        .ignoreException(NoSuchFileException.class)
        .untilAsserted(
            () -> {
              double ratio = (double) sumHomeFileBytes("{replica,open}-*") / objectBytes;
              assertThat(ratio).isBetween(8.0 / 6, 1.4);
              System.out.println("Home bytes per object byte: " + ratio);
            });
    assertObjectsReadable("sin");
  }

  private long sumHomeFileBytes(String glob) throws IOException {
    long fileBytes = 0;
    for (String nodeName : CLUSTER.listNodeNames("sin")) {
      for (Path file : replicaFiles.listFiles(nodeName, glob)) {
        fileBytes += Files.size(file);
      }
    }
    return fileBytes;
  }

  @Test
  @Order(2)
  void readsAndRepairsCodedExtentAfterTwoLosses() throws IOException {
    putObject("coded/clip", CLIP_SIZE);
    JsonNode extent = waitUntilHome("coded/clip");
    assertThat(extent.required("layout").asText()).isEqualTo("6+2");
    List<String> lostNodes = getNodeNames(extent).subList(0, 2);
    List<String> survivors = getNodeNames(extent).subList(2, 8);

    try (CheckedWorkload load = startWorkload()) {
      load.awaitAcknowledgedWrites(20);
      lostNodes.forEach(CLUSTER::wipe);
      waitUntil("a degraded read", () -> assertObjectsReadable(survivors.getLast()));
      load.awaitAcknowledgedWrites(20);
      CLUSTER.start(lostNodes.toArray(String[]::new));
      CLUSTER.waitUntilReady();
      load.awaitAcknowledgedWrites(20);
      load.finish().assertConsistent();
    }
    waitForRepair();

    // Only the rebuilt replicas make up for these.
    for (String nodeName : survivors.subList(0, 2)) {
      for (Path file : replicaFiles.listFiles(nodeName, extent)) {
        ReplicaFiles.flipBits(file, 1);
      }
    }
    assertObjectsReadable("sin");
    waitForRepair();
  }

  @Test
  @Order(3)
  void repairsNodesThatReturnWithOldAndEmptyDisks() throws IOException {
    Path oldHomeDisk = CLUSTER.copyDataDirectory("sin-9");

    try (CheckedWorkload load = startWorkload()) {
      putObject("returning/home-clip", CLIP_SIZE);
      waitUntilHome("returning/home-clip");
      CLUSTER.restoreDataDirectory("sin-9", oldHomeDisk);
      CLUSTER.start("sin-9");
      waitUntil("the home node's repair", () -> assertReplicaFilesExist("returning/home-clip"));

      // This copy holds open replicas, which return shorter than the index knows them.
      Path oldNearbyDisk = CLUSTER.copyDataDirectory("usw-2");
      load.awaitAcknowledgedWrites(20);
      IntStream.range(0, 5).forEach(i -> putObject("returning/pending-" + i, 500_000));
      CLUSTER.restoreDataDirectory("usw-2", oldNearbyDisk);
      CLUSTER.wipe("usw-3");
      CLUSTER.start("usw-2", "usw-3");
      CLUSTER.waitUntilReady();
      assertObjectsReadable("usw-2");
      load.awaitAcknowledgedWrites(20);
      load.finish().assertConsistent();
    }
    waitForRepair();
    assertObjectsReadable("usw-3");
  }

  private void assertReplicaFilesExist(String key) throws IOException {
    JsonNode extent = locateFirstExtent(key);
    for (String nodeName : getNodeNames(extent)) {
      assertThat(replicaFiles.listFiles(nodeName, extent)).as(nodeName).isNotEmpty();
    }
  }

  @Test
  @Order(4)
  void scrubberRepairsFlippedBitsThatNobodyReads() throws IOException {
    putObject("scrubbed/clip", CLIP_SIZE);
    JsonNode extent = waitUntilHome("scrubbed/clip");
    waitUntil("the replicas to be sealed", () -> assertReplicaFilesExist("scrubbed/clip"));
    List<Path> damagedFiles = new ArrayList<>();

    try (CheckedWorkload load = startWorkload()) {
      for (String nodeName :
          List.of(getNodeNames(extent).getFirst(), getNodeNames(extent).getLast())) {
        damagedFiles.addAll(replicaFiles.listFiles(nodeName, extent));
      }
      for (Path file : damagedFiles) {
        ReplicaFiles.flipBits(file, 1000);
      }
      waitUntil(
          "the damaged files to be replaced",
          () -> assertThat(damagedFiles).noneMatch(Files::exists));
      load.awaitAcknowledgedWrites(5);
      load.finish().assertConsistent();
    }
    waitForRepair();
    assertObjectsReadable("usw");
  }

  /** Runs last, since the extent stays unrepairable. */
  @Test
  @Order(5)
  void returnsErrorWhenEveryCopyIsCorrupt() throws IOException {
    putObject("destroyed/clip", CLIP_SIZE);
    JsonNode extent = waitUntilHome("destroyed/clip");
    waitUntil("the replicas to be sealed", () -> assertReplicaFilesExist("destroyed/clip"));
    String[] nodeNames = getNodeNames(extent).toArray(String[]::new);
    CLUSTER.pause(nodeNames);
    for (String nodeName : nodeNames) {
      for (Path file : replicaFiles.listFiles(nodeName, extent)) {
        ReplicaFiles.flipBits(file, 1);
      }
    }
    CLUSTER.resume(nodeNames);
    waitUntil("the index to answer", () -> CLUSTER.locate("destroyed/clip"));

    assertThatThrownBy(() -> CLUSTER.getObject("sin", "destroyed/clip"))
        .isInstanceOf(SdkException.class)
        .hasMessageContaining("Status Code: 503");
  }
}
