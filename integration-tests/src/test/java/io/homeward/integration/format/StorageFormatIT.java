package io.homeward.integration.format;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.homeward.integration.harness.Shell;
import io.homeward.integration.harness.TestCluster;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.relocation.interim.PendingPlacements;
import io.homeward.relocation.placement.FilePlacementStore;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.PemCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Opens the data directories that each format version left after a crash. Every release must pass.
 */
class StorageFormatIT {
  @Nested
  class Format1 extends FormatTest {
    Format1() {
      super(1);
    }
  }

  @Nested
  class Format2 extends FormatTest {
    Format2() {
      super(2);
    }
  }

  @Nested
  class StreamedFormat2 extends StreamedFormatTest {
    StreamedFormat2() {
      super(2);
    }
  }

  @Nested
  class Format3 extends InterimFormatTest {
    Format3() {
      super(FixtureObjects.getArchivePath(3));
    }
  }

  /** Written by release 0.3.0 itself, as is the next one. */
  @Nested
  class ReleasedFormat3 extends InterimFormatTest {
    ReleasedFormat3() {
      super(FixtureObjects.getReleaseArchivePath(3));
    }

    @Override
    void checkFurtherState() throws IOException {
      new FixtureState(cluster).assertStateAndCompleteUpload();
    }
  }

  @Nested
  class StreamedFormat3 extends StreamedFormatTest {
    StreamedFormat3() {
      super(3);
    }
  }

  abstract static class StreamedFormatTest extends FormatTest {
    StreamedFormatTest(int formatVersion) {
      super(
          FixtureObjects.getStreamedArchivePath(formatVersion),
          FixtureObjects.STREAMED_DEV_OPTIONS,
          Maps.toMap(FixtureObjects.STREAMED_KEYS, _ -> FixtureObjects.STREAMED_SIZE));
    }
  }

  /** The only replicas of pending/video are interim ones, which its shard has yet to adopt. */
  abstract static class InterimFormatTest extends FormatTest {
    InterimFormatTest(String archivePath) {
      super(archivePath, FixtureObjects.DEV_OPTIONS, FixtureObjects.getSizesByKey());
    }

    @Override
    void checkUnpackedFiles(Path directory) throws IOException {
      assertPlacementRecords(directory, FilePlacementStore.DIRECTORY_NAME);
      assertPlacementRecords(directory, PendingPlacements.DIRECTORY_NAME);
    }

    @Override
    void waitForRecovery() {
      TestCluster.waitUntil(
          "the adoption",
          () ->
              FixtureObjects.PENDING_SIZES.keySet().forEach(key -> cluster.getObject("usw", key)));
    }
  }

  abstract static class FormatTest {
    @RegisterExtension final TestCluster cluster;
    private final Map<String, Integer> sizes;

    FormatTest(int formatVersion) {
      this(
          FixtureObjects.getArchivePath(formatVersion),
          FixtureObjects.DEV_OPTIONS,
          FixtureObjects.getSizesByKey());
    }

    FormatTest(String archivePath, String[] devOptions, Map<String, Integer> sizes) {
      this.sizes = sizes;
      cluster =
          new TestCluster(devOptions) {
            @Override
            protected void prepareDirectory(Path directory)
                throws IOException, InterruptedException {
              unpackFixture(archivePath, directory);
              checkUnpackedFiles(directory);
            }
          };
    }

    /** Runs before the nodes start. */
    void checkUnpackedFiles(Path directory) throws IOException {}

    /** Runs before the first read. */
    void waitForRecovery() {}

    /** Runs after the drain. */
    void checkFurtherState() throws IOException {}

    @Test
    void readsEveryObjectAndResumesTheBacklog() throws IOException {
      waitForRecovery();
      assertAllObjects(cluster.getClient("usw"), sizes);

      cluster.waitForDrain();

      assertAllObjects(cluster.getClient("sin"), sizes);
      TestCluster.waitUntil("the count of the existing objects", this::assertUsage);
      checkFurtherState();
    }

    private void assertUsage() {
      JsonNode usage = cluster.run("bucket", "usage", BUCKET, "--json").parseJson();
      assertThat(usage.required("object_count").asInt()).isEqualTo(sizes.size());
      assertThat(usage.required("bytes").asLong())
          .isEqualTo(sizes.values().stream().mapToLong(Integer::longValue).sum());
    }
  }

  /** A fixture has no certificates, which would expire. */
  static void unpackFixture(String archivePath, Path directory)
      throws IOException, InterruptedException {
    extractArchive(archivePath, directory);
    relocateStorageDirectories(directory);
    PemCredentials authority = CertificateAuthority.create().getCredentials();
    Files.writeString(directory.resolve("ca.crt"), authority.certificate());
    Files.writeString(directory.resolve("ca.key"), authority.privateKey());
  }

  /**
   * A fixture stands for the original disks. With its archived mtimes, it would count as a copy.
   */
  static void extractArchive(String archivePath, Path directory)
      throws IOException, InterruptedException {
    Shell.run(directory, "tar -xzmf \"$CHECKOUT\"/" + archivePath).assertSuccess();
  }

  /** A node records its storage directories by their absolute paths. */
  private static void relocateStorageDirectories(Path directory) throws IOException {
    try (Stream<Path> files =
        Files.find(directory, 3, (file, _) -> file.endsWith("storage-directories.yaml"))) {
      for (Path file : files.toList()) {
        Files.writeString(
            file,
            Files.readString(file)
                .replaceAll("/.*/nodes/", Matcher.quoteReplacement(directory + "/nodes/")));
      }
    }
  }

  /** A node ignores a record that it cannot read, so no request shows an incompatible one. */
  private static void assertPlacementRecords(Path directory, String directoryName)
      throws IOException {
    int recordCount = 0;
    try (Stream<Path> paths = Files.find(directory, 3, (path, _) -> path.endsWith(directoryName))) {
      for (Path path : paths.toList()) {
        var store = new FilePlacementStore(() -> path, List.of());
        for (ReplicaKey key : store.listNextKeys(Integer.MAX_VALUE).join()) {
          ExtentLocation location = store.findRecord(key).join().orElseThrow().getLocation();
          assertThat(location.getExtentId()).isEqualTo(key.getExtentId());
          assertThat(location.getPlacement().getReplicasCount()).isGreaterThanOrEqualTo(3);
          recordCount++;
        }
      }
    }
    assertThat(recordCount).as("records in %s", directoryName).isPositive();
  }

  static void assertAllObjects(S3Client client, Map<String, Integer> sizes) {
    assertThat(client.listObjectsV2(request -> request.bucket(BUCKET)).contents())
        .extracting(S3Object::key)
        .containsExactlyInAnyOrderElementsOf(sizes.keySet());
    sizes.forEach(
        (key, size) -> {
          var object = client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key));
          assertThat(object.asByteArray())
              .as(key)
              .isEqualTo(FixtureObjects.createContent(key, size));
          assertThat(object.response().contentType()).isEqualTo(FixtureObjects.CONTENT_TYPE);
          assertThat(object.response().metadata()).isEqualTo(FixtureObjects.METADATA);
        });
  }
}
