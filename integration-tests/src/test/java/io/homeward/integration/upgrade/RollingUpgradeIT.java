package io.homeward.integration.upgrade;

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
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.TestCluster;
import io.homeward.integration.harness.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Upgrades a cluster of the real previous release to this build, as docs/upgrades.md describes. */
class RollingUpgradeIT {
  private static final Path NEW_EXECUTABLE = TestFiles.PROJECT_DIRECTORY.resolve("bin/homeward");
  private static final String LAST_NODE = "usw-5";
  private static final int WRITES_PER_PHASE = 30;

  /** It has no standby, because a failover ends multipart uploads. */
  private static final String PLAIN_BUCKET = "plain";

  private static final String MULTIPART_KEY = "multipart";
  private static final byte[] MULTIPART_CONTENT = MULTIPART_KEY.repeat(50_000).getBytes(UTF_8);

  private Release oldRelease;
  @AutoClose private FeatureBuckets features;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(listDevOptions()) {
        @Override
        protected void prepareDirectory(Path directory) throws IOException, InterruptedException {
          oldRelease = Release.buildPrevious();
          Files.writeString(directory.resolve("master.key"), "0123456789abcdef".repeat(4));
        }

        // The old release creates and starts the cluster.
        @Override
        public CommandResult run(String... arguments) {
          return List.of(arguments).contains("--detach")
              ? oldRelease.runCommand(getDirectory(), arguments)
              : super.run(arguments);
        }
      };

  private final Map<String, byte[]> expectedObjects = new TreeMap<>();

  boolean hasTwoHomes() {
    return true;
  }

  private String[] listDevOptions() {
    return Stream.concat(
            Stream.of(
                "--regions=sin,usw",
                "--home-nodes=5",
                "--nodes-per-region=5",
                "--set=encryption.master_key_file=../../master.key",
                "--set=extents.grace_period=5s",
                "--set=consensus.snapshot_interval_bytes=64KiB"),
            hasTwoHomes() ? Stream.of("--index-regions=usw") : Stream.empty())
        .toArray(String[]::new);
  }

  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void upgradesUnderLoadAndThenRefusesTheOldRelease() throws IOException {
    features = new FeatureBuckets(cluster, hasTwoHomes());
    features.configureBuckets();
    cluster.getClient("sin").createBucket(r -> r.bucket(PLAIN_BUCKET));
    writeAndReadAtEveryGateway("old");
    Runnable completeUpload = startMultipartUpload();
    BenchTarget target =
        BenchTarget.readClusterFile(cluster.getDirectory().resolve(ClusterFile.NAME));
    WorkloadOptions options = WorkloadOptions.DEFAULTS.withRate(15);
    try (var load = CheckedWorkload.start(target.withBucket(PLAIN_BUCKET), options);
        var versionLoad =
            CheckedWorkload.start(
                target.withBucket(FeatureBuckets.VERSIONED_BUCKET),
                options.withSizes(200_000, /* newMultipartFraction= */ 0).withVersions(true))) {
      load.awaitAcknowledgedWrites(WRITES_PER_PHASE);

      // Each home runs one release, so all calls between the homes cross releases.
      upgradeNodesBefore("usw-1");
      assertUpgradeWaitsFor(cluster.listNodeNames("usw").toArray(String[]::new));
      features.acceptEvents();
      features.failOverBuckets();
      writeAndReadAtEveryGateway("split");
      features.waitForPutEvents(expectedObjects.keySet());
      changeKeysAt(LAST_NODE);

      upgradeNodesBefore(LAST_NODE);
      assertUpgradeWaitsFor(LAST_NODE);
      features.refuseEvents();
      writeAndReadAtEveryGateway("mixed");
      changeKeysAt(LAST_NODE);

      // Until the version rises, a node can return to the old release. It rebuilds from new ones.
      cluster.wipe("sin-2");
      runOldRelease("dev", "start", "sin-2").assertSuccess();
      runOldRelease("dev", "restart", "usw-1").assertSuccess();
      runRollingRestart("").assertSuccess();
      assertUpgradeWaitsFor("sin-2", "usw-1");
      writeAndReadAtEveryGateway("rolled-back");
      load.awaitAcknowledgedWrites(WRITES_PER_PHASE);

      cluster.restart("usw-1");
      cluster.restart("sin-2");
      waitUntil(
          "the latest feature version",
          () -> assertThat(getFeatureVersion()).isEqualTo(FeatureVersion.LATEST));
      changeKeysAt(LAST_NODE);
      features.acceptEvents();
      features.failOverBuckets();
      load.awaitAcknowledgedWrites(WRITES_PER_PHASE);

      for (CheckedWorkload workload : List.of(load, versionLoad)) {
        WorkloadResult result = workload.finish();
        System.out.println("Outcomes: " + result.countOutcomes());
        result.assertConsistent();
      }
    }
    features.waitForPutEvents(expectedObjects.keySet());
    completeUpload.run();
    writeAndReadAtEveryGateway("new");
    assertThat(cluster.getStatus().required("warnings").toString().contains("key rotate"))
        .as("the warning of admin secrets that every node stores")
        .isFalse();
    cluster.waitForDrain();

    assertOldReleaseIsRefused();

    cluster.waitForHealthyGroups();
    features.waitForStandbys();
    cluster.waitForCleanFsck();
    writeAndReadAtEveryGateway("final");
    assertMultipartObject(cluster.getClient("sin"));
  }

  private void assertOldReleaseIsRefused() {
    CommandResult withData = runOldRelease("dev", "restart", LAST_NODE);
    assertThat(withData.errors()).contains("has format_version=" + FeatureVersion.LATEST);

    cluster.wipe(LAST_NODE);
    runOldRelease("dev", "start", LAST_NODE);
    waitUntil(
        "the old release to refuse the map",
        () ->
            assertThat(cluster.readLog(LAST_NODE))
                .contains("featureVersion=" + FeatureVersion.LATEST));
    assertThat(cluster.getDataDirectory(LAST_NODE).resolve(FileMapStore.FILE_NAME)).doesNotExist();
    assertThat(cluster.getStatus().required("nodes"))
        .filteredOn(node -> node.required("health").asText().equals("ALIVE"))
        .map(node -> node.required("name").asText())
        .hasSize(9)
        .doesNotContain(LAST_NODE);

    cluster.restart(LAST_NODE);
    cluster.waitUntilReady();
  }

  private void upgradeNodesBefore(String nodeName) {
    assertThat(runRollingRestart("[ \"$HOMEWARD_NODE\" != " + nodeName + " ] && ").errors())
        .contains("--command failed for node=" + nodeName);
  }

  private CommandResult runRollingRestart(String commandPrefix) {
    String command =
        "%sHOMEWARD_SKIP_BUILD=1 '%s' dev restart \"$HOMEWARD_NODE\" --dir '%s'"
            .formatted(commandPrefix, NEW_EXECUTABLE, cluster.getDirectory());
    return cluster.run(
        "rolling-restart", "--drain-time=0", "--timeout=10min", "--command", command);
  }

  private void assertUpgradeWaitsFor(String... oldNodeNames) {
    waitUntil(
        "every node to report its version",
        () -> {
          JsonNode status = cluster.getStatus();
          assertThat(status.required("nodes"))
              .hasSize(10)
              .allSatisfy(
                  node -> {
                    boolean isOld = List.of(oldNodeNames).contains(node.required("name").asText());
                    assertThat(node.required("supported_feature_version").asInt())
                        .isEqualTo(isOld ? FeatureVersion.V4 : FeatureVersion.LATEST);
                    assertThat(node.required("version").asText())
                        .matches(
                            isOld
                                ? Pattern.quote(Release.PREVIOUS_VERSION)
                                : "\\d+\\.\\d+\\.\\d+.*");
                  });
          assertThat(status.required("warnings").toString())
              .contains("removed: " + String.join(", ", oldNodeNames) + ".");
        });
    assertThat(getFeatureVersion()).isEqualTo(FeatureVersion.V4);
    assertThat(cluster.run("status").output())
        .contains("VERSION", Release.PREVIOUS_VERSION, "Feature version: " + FeatureVersion.V4);
  }

  private int getFeatureVersion() {
    return cluster.getStatus().required("feature_version").asInt();
  }

  private void changeKeysAt(String nodeName) {
    String endpoint = "--admin-endpoint=" + cluster.getNode(nodeName).adminEndpoint();
    JsonNode key = cluster.run("key", "create", "--admin", "--json", endpoint).parseJson();
    cluster.run("key", "revoke", key.required("access_key").asText(), endpoint).assertSuccess();
  }

  /** Writes one object at each gateway, and reads all objects so far at the next one. */
  private void writeAndReadAtEveryGateway(String phase) {
    List<String> names =
        cluster.readClusterFile().nodes().stream().map(ClusterFile.Node::name).toList();
    for (String name : names) {
      String key = phase + "/" + name;
      expectedObjects.put(key, key.repeat(5000).getBytes(UTF_8));
      cluster.putObject(name, key, expectedObjects.get(key));
    }
    int index = 0;
    for (var object : expectedObjects.entrySet()) {
      String name = names.get((index++ + expectedObjects.size() / names.size()) % names.size());
      assertThat(cluster.getObject(name, object.getKey()))
          .as("key=%s at node=%s", object.getKey(), name)
          .isEqualTo(object.getValue());
    }
  }

  /** Uploads a part, and returns the step that completes the upload. */
  private Runnable startMultipartUpload() {
    S3Client client = cluster.getClient("usw");
    String bucket = PLAIN_BUCKET;
    String key = MULTIPART_KEY;
    String uploadId = client.createMultipartUpload(r -> r.bucket(bucket).key(key)).uploadId();
    String etag =
        client
            .uploadPart(
                r -> r.bucket(bucket).key(key).uploadId(uploadId).partNumber(1),
                RequestBody.fromBytes(MULTIPART_CONTENT))
            .eTag();
    CompletedPart part = CompletedPart.builder().partNumber(1).eTag(etag).build();
    return () -> {
      client.completeMultipartUpload(
          r -> r.bucket(bucket).key(key).uploadId(uploadId).multipartUpload(u -> u.parts(part)));
      assertMultipartObject(client);
    };
  }

  private static void assertMultipartObject(S3Client client) {
    assertThat(
            client.getObjectAsBytes(r -> r.bucket(PLAIN_BUCKET).key(MULTIPART_KEY)).asByteArray())
        .isEqualTo(MULTIPART_CONTENT);
  }

  private CommandResult runOldRelease(String... arguments) {
    return oldRelease.runCommand(cluster.getDirectory(), arguments);
  }
}
