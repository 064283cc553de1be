package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.TestCluster;
import io.homeward.rpc.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Starts all home nodes without their volumes, while the other region holds the only copies. */
class BootstrapIT {
  private static final int OBJECT_COUNT = 4;

  /**
   * Two rounds of inventory, in which a storage node deletes the replicas that no index row has.
   */
  private static final Duration INVENTORY_DURATION = Duration.ofSeconds(30);

  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster("--regions", "sin,usw", "--shards", "1");

  @Test
  void keepsPendingObjectsThroughEmptyHomeNodesAndASecondInit() throws Exception {
    assertInitRefusal("has already been founded");
    CLUSTER.setBandwidth("sin", "usw", "1Mbps");
    for (int number = 0; number < OBJECT_COUNT; number++) {
      CLUSTER.putObject("usw", "pending-" + number, createContent(number));
    }
    assertThat(CLUSTER.locate("pending-0").required("state").asText()).isEqualTo("PENDING");
    CLUSTER.partition("sin", "usw");
    CLUSTER.kill("sin");
    Map<String, Path> volumes = new TreeMap<>();
    for (String name : CLUSTER.listNodeNames("sin")) {
      // Like an unmount, a move keeps the inodes. Copies would need consent when they return.
      Path directory = CLUSTER.getDataDirectory(name);
      volumes.put(name, Files.move(directory, directory.resolveSibling(name + "-unmounted")));
    }
    CLUSTER.start("sin");

    assertUnavailable(
        () ->
            CLUSTER
                .getClientWithoutRetries("sin")
                .getObject(request -> request.bucket(BUCKET).key("pending-0")));
    assertUnavailable(
        () ->
            CLUSTER
                .getClientWithoutRetries("sin")
                .putObject(request -> request.bucket(BUCKET).key("new"), RequestBody.empty()));
    assertThat(CLUSTER.run("status").errors()).contains("homeward init");
    assertInitRefusal("has already been founded");

    // The operator's directory is a backup from before the first init.
    Files.delete(CLUSTER.getDirectory().resolve("founded"));
    assertRefusalOfAnotherAuthority();
    assertThat(
            CLUSTER
                .run("init", "--admin-endpoint=" + CLUSTER.getNode("usw").adminEndpoint())
                .errors())
        .contains("is an index node");
    CLUSTER.run("init").assertSuccess();
    // The second history issues the ids of the first again, so it takes the replicas for retired.
    // Each start of a gateway registers extents. A resume needs consent, since usw cannot witness
    // it.
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      waitUntil("an upload", () -> CLUSTER.putObject("sin", "second", new byte[1000]));
      CLUSTER.kill("sin");
      CLUSTER.start("sin");
      waitUntil(
          "the second history to resume",
          () -> {
            CLUSTER.run("shard", "force-resume", "--accept-data-loss", "--timeout=20s");
            CLUSTER.putObject("sin", "resumed", new byte[1000]);
          });
    }
    CLUSTER.setBandwidth("sin", "usw", "1Gbps");
    CLUSTER.heal();
    Thread.sleep(INVENTORY_DURATION);
    assertUnavailable(
        () ->
            CLUSTER
                .getClientWithoutRetries("usw")
                .getObject(request -> request.bucket(BUCKET).key("pending-0")));

    for (Map.Entry<String, Path> volume : volumes.entrySet()) {
      CLUSTER.wipe(volume.getKey());
      Files.move(volume.getValue(), CLUSTER.getDataDirectory(volume.getKey()));
    }
    CLUSTER.start("sin");
    CLUSTER.waitUntilReady();
    for (int number = 0; number < OBJECT_COUNT; number++) {
      assertThat(CLUSTER.getObject("sin", "pending-" + number)).isEqualTo(createContent(number));
    }
    assertThat(CLUSTER.readLog("usw-1")).contains("founded twice");
  }

  private static void assertRefusalOfAnotherAuthority() throws IOException {
    Path keyFile = CLUSTER.getDirectory().resolve("ca.key");
    String key = Files.readString(keyFile);
    Files.writeString(keyFile, CertificateAuthority.create().getCredentials().privateKey());
    assertInitRefusal("not signed with the ca.key");
    Files.writeString(keyFile, key);
  }

  private static void assertInitRefusal(String expectedMessage) {
    CommandResult result = CLUSTER.run("init");
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errors()).contains(expectedMessage);
  }

  private static void assertUnavailable(ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(503));
  }

  private static byte[] createContent(int seed) {
    // Larger than what the link carries before the partition.
    byte[] content = new byte[4_000_000];
    new Random(seed).nextBytes(content);
    return content;
  }
}
