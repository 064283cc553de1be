package io.homeward.integration.index;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Flipped bits in the table files of an index replica. */
class IndexCorruptionIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--regions",
          "sin",
          "--shards",
          "1",
          "--set",
          "consensus.snapshot_interval_bytes=8KiB",
          "--set",
          "consensus.block_cache_bytes=1KiB");

  private static final List<String> KEYS = new ArrayList<>();

  @Test
  void clientsDoNotNoticeDamageOnTheLeader() throws IOException {
    putNewKeys();
    String leader = findLeader();
    long startCount = countStarts(leader);
    writeUntilSnapshotSharesTables(leader);

    damageTables(leader);

    assertKeysAreIntact();
    KEYS.parallelStream().forEach(IndexCorruptionIT::putKey);
    waitUntil("the replica to be rebuilt", () -> CLUSTER.run("fsck", "--verify").assertSuccess());
    CLUSTER.waitForHealthyGroups();
    assertKeysAreIntact();
    assertThat(CLUSTER.readLog(leader)).contains("checksum mismatch");
    assertThat(countStarts(leader)).isEqualTo(startCount);
  }

  @Test
  void fsckAndStatusReportDamageThatWaitsForALeader() throws IOException {
    putNewKeys();
    damageTables("sin-1");
    CLUSTER.pause("sin-3", "sin-4", "sin-5");

    waitUntil(
        "status to name the damage",
        () -> {
          // Without writes, only verification reads the damaged blocks.
          assertThat(CLUSTER.run("status").output())
              .contains("group 1 on sin-1 has a disk fault", "checksum mismatch");
        });
    CLUSTER.resume("sin-3", "sin-4", "sin-5");
    waitUntil("the replica to be rebuilt", () -> CLUSTER.run("fsck", "--verify").assertSuccess());
    CLUSTER.waitForHealthyGroups();

    String follower = findLeader().equals("sin-2") ? "sin-3" : "sin-2";
    damageTables(follower);
    CommandResult result = CLUSTER.run("fsck", "--verify");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("group 1 on " + follower, "checksum mismatch");
    waitUntil("the replica to be rebuilt", () -> CLUSTER.run("fsck", "--verify").assertSuccess());
    assertKeysAreIntact();
  }

  private static void putNewKeys() {
    CLUSTER.waitForHealthyGroups();
    List<String> keys = IntStream.range(0, 150).mapToObj(i -> "key-" + (KEYS.size() + i)).toList();
    keys.parallelStream().forEach(IndexCorruptionIT::putKey);
    KEYS.addAll(keys);
    CLUSTER.waitForDrain();
  }

  /**
   * RocksDB rewrites a store's oldest table at any time. The snapshot then has the only link to the
   * original, which no request reads and the next snapshot deletes. A second table stays in use.
   */
  private static void writeUntilSnapshotSharesTables(String nodeName) {
    waitUntil(
        "the snapshot on " + nodeName + " to share two tables with its rows",
        () -> {
          KEYS.parallelStream().forEach(IndexCorruptionIT::putKey);
          Set<Path> sharedNames = new HashSet<>();
          for (Path table : listSnapshotTables(nodeName)) {
            if ((int) Files.getAttribute(table, "unix:nlink") > 1) {
              sharedNames.add(table.getFileName());
            }
          }
          // Eight tables start a compaction of all of them.
          assertThat(sharedNames).hasSizeBetween(2, 5);
        });
  }

  private static void putKey(String key) {
    CLUSTER.putObject("sin", key, key.getBytes(UTF_8));
  }

  private static void assertKeysAreIntact() {
    var client = CLUSTER.getClientWithoutRetries("sin");
    assertThat(client.listObjectsV2(request -> request.bucket(TestCluster.BUCKET)).contents())
        .map(S3Object::key)
        .containsExactlyInAnyOrderElementsOf(KEYS);
    for (String key : KEYS) {
      assertThat(
              client
                  .getObjectAsBytes(request -> request.bucket(TestCluster.BUCKET).key(key))
                  .asUtf8String())
          .isEqualTo(key);
    }
  }

  private static String findLeader() {
    return CLUSTER.getStatus().required("groups").required(1).required("leader").asText();
  }

  private static long countStarts(String nodeName) throws IOException {
    return CLUSTER.readLog(nodeName).lines().filter(line -> line.contains("Started node")).count();
  }

  /** Flips one bit in the first block of each table of the shard's latest snapshot. */
  private static void damageTables(String nodeName) {
    // Snapshots share tables through hard links, and an attempt fails if its snapshot is replaced.
    // A second flip would restore the table.
    Set<Path> damagedNames = new HashSet<>();
    waitUntil(
        "a snapshot on " + nodeName,
        () -> {
          List<Path> tables = listSnapshotTables(nodeName);
          assertThat(tables).isNotEmpty();
          for (Path table : tables) {
            if (!damagedNames.contains(table.getFileName())) {
              flipBit(table);
              damagedNames.add(table.getFileName());
            }
          }
        });
  }

  private static List<Path> listSnapshotTables(String nodeName) throws IOException {
    Path snapshots = CLUSTER.getDataDirectory(nodeName).resolve("consensus/group-1/snapshots");
    try (Stream<Path> files = Files.walk(snapshots)) {
      return files.filter(file -> file.toString().matches(".*/snapshot_.*sst")).toList();
    }
  }

  private static void flipBit(Path file) throws IOException {
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer firstByte = ByteBuffer.allocate(1);
      channel.read(firstByte, 0);
      channel.write(ByteBuffer.wrap(new byte[] {(byte) (firstByte.get(0) ^ 1)}), 0);
    }
  }
}
