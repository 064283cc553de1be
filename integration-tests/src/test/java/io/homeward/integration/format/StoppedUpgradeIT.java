package io.homeward.integration.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cli.ClusterFile;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.integration.harness.TestCluster;
import io.homeward.integration.harness.TestFiles;
import io.homeward.integration.upgrade.Release;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Upgrades a cluster that runs the previous release at feature version 3, because one node is down.
 */
class StoppedUpgradeIT {
  private static final String ARCHIVE_PATH =
      FixtureObjects.getReleaseArchivePath(FeatureVersion.V3);
  private static final String ABSENT_NODE = "usw-5";

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(FixtureObjects.DEV_OPTIONS) {
        @Override
        protected void prepareDirectory(Path directory) throws IOException, InterruptedException {
          StorageFormatIT.unpackFixture(ARCHIVE_PATH, directory);
        }
      };

  @Test
  void refusesARollingUpgradeAndRisesAfterAStop() throws Exception {
    Release oldRelease = Release.buildPrevious();
    Path directory = cluster.getDirectory();
    String[] nodeNames =
        cluster.readClusterFile().nodes().stream()
            .map(ClusterFile.Node::name)
            .filter(name -> !name.equals(ABSENT_NODE))
            .toArray(String[]::new);
    // The first start has written the configurations, but also raised the version.
    cluster.killAll();
    TestFiles.deleteTree(directory.resolve("data"));
    StorageFormatIT.extractArchive(ARCHIVE_PATH, directory);
    oldRelease.runCommand(directory, createStartArguments(nodeNames)).assertSuccess();
    cluster.waitUntilReady();

    assertThat(cluster.run("dev", "restart", "sin-1").errors())
        .contains("run an earlier release at feature version 3");
    oldRelease.runCommand(directory, createStartArguments("sin-1")).assertSuccess();
    cluster.waitUntilReady();
    assertFeatureVersion(FeatureVersion.V3);

    cluster.killAll();
    cluster.start(nodeNames);
    cluster.waitUntilReady();
    assertFeatureVersion(FeatureVersion.LATEST);
    TestCluster.waitUntil(
        "the adoption of the interim replicas",
        () -> FixtureObjects.PENDING_SIZES.keySet().forEach(key -> cluster.getObject("usw", key)));
    StorageFormatIT.assertAllObjects(cluster.getClient("usw"), FixtureObjects.getSizesByKey());

    cluster.start(ABSENT_NODE);
    cluster.waitUntilReady();
    StorageFormatIT.assertAllObjects(
        cluster.getClient(ABSENT_NODE), FixtureObjects.getSizesByKey());
  }

  private void assertFeatureVersion(int expectedVersion) {
    assertThat(cluster.getStatus().required("feature_version").asInt()).isEqualTo(expectedVersion);
  }

  private static String[] createStartArguments(String... nodeNames) {
    return Stream.concat(Stream.of("dev", "start"), Stream.of(nodeNames)).toArray(String[]::new);
  }
}
