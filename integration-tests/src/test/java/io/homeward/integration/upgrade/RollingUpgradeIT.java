package io.homeward.integration.upgrade;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.bench.workload.WorkloadResult;
import io.homeward.cli.ClusterFile;
import io.homeward.cluster.map.FileMapStore;
import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.Shell;
import io.homeward.integration.harness.TestCluster;
import io.homeward.integration.harness.TestFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Upgrades a cluster of the real release 0.1.0 to this build, as docs/deployment.md describes. */
class RollingUpgradeIT {
  private static final Path NEW_EXECUTABLE = TestFiles.PROJECT_DIRECTORY.resolve("bin/homeward");
  private static final String LAST_NODE = "usw-5";
  private static final int WRITES_PER_PHASE = 30;

  private static Path oldExecutable;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--regions=sin,usw",
          "--home-nodes=5",
          "--nodes-per-region=5",
          "--set=extents.grace_period=5s",
          "--set=consensus.snapshot_interval_bytes=64KiB") {
        @Override
        protected void prepareDirectory(Path directory) throws IOException, InterruptedException {
          oldExecutable = FirstRelease.buildExecutable();
        }

        // The old release creates and starts the cluster.
        @Override
        public CommandResult run(String... arguments) {
          return List.of(arguments).contains("--detach")
              ? runOldRelease(getDirectory(), arguments)
              : super.run(arguments);
        }
      };

  private final Map<String, byte[]> expectedObjects = new TreeMap<>();

  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void upgradesUnderLoadAndThenRefusesTheOldRelease() {
    writeAndReadAtEveryGateway("old");
    Runnable completeUpload = startMultipartUpload("multipart");
    BenchTarget target =
        BenchTarget.readClusterFile(CLUSTER.getDirectory().resolve(ClusterFile.NAME));
    try (var load = CheckedWorkload.start(target, WorkloadOptions.DEFAULTS.withRate(15))) {
      load.awaitAcknowledgedWrites(WRITES_PER_PHASE);

      String failingOnLastNode = "[ \"$HOMEWARD_NODE\" != " + LAST_NODE + " ] && ";
      assertThat(runRollingRestart(failingOnLastNode).errors())
          .contains("--command failed for node=" + LAST_NODE);
      assertUpgradeWaitsFor(LAST_NODE);
      writeAndReadAtEveryGateway("mixed");
      changeKeysAt(LAST_NODE);

      // Until the version rises, a node can return to the old release. It rebuilds from new ones.
      CLUSTER.wipe("sin-2");
      runOldRelease(CLUSTER.getDirectory(), "dev", "start", "sin-2").assertSuccess();
      runOldRelease(CLUSTER.getDirectory(), "dev", "restart", "usw-1").assertSuccess();
      runRollingRestart("").assertSuccess();
      assertUpgradeWaitsFor("sin-2", "usw-1");
      writeAndReadAtEveryGateway("rolled-back");
      load.awaitAcknowledgedWrites(WRITES_PER_PHASE);

      CLUSTER.restart("usw-1");
      CLUSTER.restart("sin-2");
      waitUntil("feature version 2", () -> assertThat(getFeatureVersion()).isEqualTo(2));
      changeKeysAt(LAST_NODE);
      load.awaitAcknowledgedWrites(WRITES_PER_PHASE);

      WorkloadResult result = load.finish();
      System.out.println("Outcomes: " + result.countOutcomes());
      result.assertConsistent();
    }
    completeUpload.run();
    writeAndReadAtEveryGateway("new");
    assertThat(CLUSTER.getStatus().required("warnings").toString()).contains("key rotate");
    CLUSTER.waitForDrain();

    assertOldReleaseIsRefused();

    CLUSTER.waitForHealthyGroups();
    CLUSTER.waitForCleanFsck();
    writeAndReadAtEveryGateway("final");
  }

  private static void assertOldReleaseIsRefused() {
    CommandResult withData = runOldRelease(CLUSTER.getDirectory(), "dev", "restart", LAST_NODE);
    assertThat(withData.errors()).contains("has format_version=2");

    CLUSTER.wipe(LAST_NODE);
    runOldRelease(CLUSTER.getDirectory(), "dev", "start", LAST_NODE).assertSuccess();
    assertThat(CLUSTER.getDataDirectory(LAST_NODE).resolve(FileMapStore.FILE_NAME)).doesNotExist();
    assertThat(CLUSTER.getStatus().required("nodes"))
        .filteredOn(node -> node.required("health").asText().equals("ALIVE"))
        .map(node -> node.required("name").asText())
        .hasSize(9)
        .doesNotContain(LAST_NODE);

    CLUSTER.restart(LAST_NODE);
    CLUSTER.waitUntilReady();
  }

  private static CommandResult runRollingRestart(String commandPrefix) {
    String command =
        "%sHOMEWARD_SKIP_BUILD=1 '%s' dev restart \"$HOMEWARD_NODE\" --dir '%s'"
            .formatted(commandPrefix, NEW_EXECUTABLE, CLUSTER.getDirectory());
    return CLUSTER.run(
        "rolling-restart", "--drain-time=0", "--timeout=10min", "--command", command);
  }

  private static void assertUpgradeWaitsFor(String... oldNodeNames) {
    waitUntil(
        "every node to report its version",
        () -> {
          JsonNode status = CLUSTER.getStatus();
          assertThat(status.required("nodes"))
              .hasSize(10)
              .allSatisfy(
                  node -> {
                    boolean isOld = List.of(oldNodeNames).contains(node.required("name").asText());
                    assertThat(node.required("supported_feature_version").asInt())
                        .isEqualTo(isOld ? 1 : 2);
                    assertThat(node.required("version").asText())
                        .matches(isOld ? "0\\.1\\.0" : "\\d+\\.\\d+\\.\\d+.*");
                  });
          assertThat(status.required("warnings").toString())
              .contains("removed: " + String.join(", ", oldNodeNames) + ".");
        });
    assertThat(getFeatureVersion()).isEqualTo(1);
    assertThat(CLUSTER.run("status").output()).contains("VERSION", "0.1.0", "Feature version: 1");
  }

  private static int getFeatureVersion() {
    return CLUSTER.getStatus().required("feature_version").asInt();
  }

  private static void changeKeysAt(String nodeName) {
    String endpoint = "--admin-endpoint=" + CLUSTER.getNode(nodeName).adminEndpoint();
    JsonNode key = CLUSTER.run("key", "create", "--admin", "--json", endpoint).parseJson();
    CLUSTER.run("key", "revoke", key.required("access_key").asText(), endpoint).assertSuccess();
  }

  /** Writes one object at each gateway, and reads all objects so far at the next one. */
  private void writeAndReadAtEveryGateway(String phase) {
    List<String> names =
        CLUSTER.readClusterFile().nodes().stream().map(ClusterFile.Node::name).toList();
    for (String name : names) {
      String key = phase + "/" + name;
      expectedObjects.put(key, key.repeat(5000).getBytes(UTF_8));
      CLUSTER.putObject(name, key, expectedObjects.get(key));
    }
    int index = 0;
    for (var object : expectedObjects.entrySet()) {
      String name = names.get((index++ + expectedObjects.size() / names.size()) % names.size());
      assertThat(CLUSTER.getObject(name, object.getKey()))
          .as("key=%s at node=%s", object.getKey(), name)
          .isEqualTo(object.getValue());
    }
  }

  /** Uploads a part, and returns the step that completes the upload. */
  private Runnable startMultipartUpload(String key) {
    S3Client client = CLUSTER.getClient("usw");
    byte[] content = key.repeat(50_000).getBytes(UTF_8);
    String uploadId = client.createMultipartUpload(r -> r.bucket(BUCKET).key(key)).uploadId();
    String etag =
        client
            .uploadPart(
                r -> r.bucket(BUCKET).key(key).uploadId(uploadId).partNumber(1),
                RequestBody.fromBytes(content))
            .eTag();
    CompletedPart part = CompletedPart.builder().partNumber(1).eTag(etag).build();
    return () -> {
      client.completeMultipartUpload(
          r -> r.bucket(BUCKET).key(key).uploadId(uploadId).multipartUpload(u -> u.parts(part)));
      expectedObjects.put(key, content);
    };
  }

  private static CommandResult runOldRelease(Path directory, String... arguments) {
    List<String> words = new ArrayList<>(List.of(oldExecutable.toString()));
    words.addAll(List.of(arguments));
    words.addAll(List.of("--dir", directory.toString()));
    try {
      return Shell.run(directory, "'" + String.join("' '", words) + "'");
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
