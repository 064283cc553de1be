package io.homeward.integration.format;

import static io.homeward.integration.format.FixtureObjects.createContent;
import static io.homeward.integration.harness.TestCluster.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cli.ClusterFile;
import io.homeward.cluster.FeatureVersion;
import io.homeward.integration.harness.Shell;
import io.homeward.integration.harness.TestCluster;
import io.homeward.integration.harness.TestFiles;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.PemCredentials;
import io.homeward.server.config.CertificateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/**
 * Writes the fixture of a new format version. A released format's fixture is never replaced.
 *
 * <pre>bin/test FixtureCreationIT -Dfixture.create=true</pre>
 */
@EnabledIfSystemProperty(named = "fixture.create", matches = "true")
class FixtureCreationIT {
  /** Frequent snapshots put both a snapshot and a log suffix into each replica. */
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          Stream.concat(
                  Stream.of(FixtureObjects.DEV_OPTIONS),
                  Stream.of(
                      "--set=consensus.snapshot_interval_bytes=1KiB",
                      "--set=storage.capacity_bytes=512MiB"))
              .toArray(String[]::new));

  @Test
  void archivesACrashedCluster() throws Exception {
    Path archive =
        TestFiles.PROJECT_DIRECTORY.resolve(FixtureObjects.getArchivePath(FeatureVersion.LATEST));
    assertThat(archive).doesNotExist();
    foundAgainWithOldCertificates();
    FixtureObjects.HOME_SIZES.keySet().forEach(key -> CLUSTER.putObject("usw", key, new byte[99]));
    FixtureObjects.HOME_SIZES.forEach(FixtureCreationIT::putObject);
    putObject(FixtureObjects.DELETED_KEY, 5000);
    putInParts(CLUSTER.getClient("usw"), FixtureObjects.MULTIPART_KEY);
    CLUSTER.getClient("sin").deleteObject(r -> r.bucket(BUCKET).key(FixtureObjects.DELETED_KEY));
    CLUSTER.waitForDrain();
    Path snapshots = CLUSTER.getDataDirectory("sin-1").resolve("consensus/group-1/snapshots");
    TestCluster.waitUntil("a snapshot", () -> assertThat(snapshots).isNotEmptyDirectory());
    CLUSTER.setBandwidth("usw", "sin", "1Mbps");
    FixtureObjects.PENDING_SIZES.forEach(FixtureCreationIT::putObject);
    assertThat(CLUSTER.locate("pending/video").get("state").asText()).isEqualTo("PENDING");

    CLUSTER.killAll();

    Files.createDirectories(archive.getParent());
    Shell.run(
            CLUSTER.getDirectory(),
            "tar -cz --owner=0 --group=0 --exclude=LOG initial-map.pb node-ids.json data > \"$CHECKOUT\"/"
                + FixtureObjects.getArchivePath(FeatureVersion.LATEST))
        .assertSuccess();
  }

  /**
   * The map records when the certificates were issued, and refuses older ones. The fixture must
   * also accept new certificates on a machine whose clock is behind this one's.
   */
  private static void foundAgainWithOldCertificates() throws IOException {
    Path directory = CLUSTER.getDirectory();
    CLUSTER.killAll();
    TestFiles.deleteTree(directory.resolve("data"));
    Files.delete(directory.resolve("founded"));
    var authority =
        new CertificateAuthority(
            new CertificateFiles(directory.resolve("ca.crt"), directory.resolve("ca.key")).read());
    Instant issueTime = Instant.now().minus(Duration.ofDays(3000));
    for (ClusterFile.Node node : CLUSTER.readClusterFile().nodes()) {
      PemCredentials credentials = authority.issueNodeCertificate(node.id(), List.of(), issueTime);
      Path bundle = directory.resolve("nodes").resolve(node.name());
      Files.writeString(bundle.resolve("node.crt"), credentials.certificate());
      Files.writeString(bundle.resolve("node.key"), credentials.privateKey());
    }
    CLUSTER.startAll();
  }

  private static void putObject(String key, int size) {
    CLUSTER
        .getClient("usw")
        .putObject(
            request ->
                request
                    .bucket(BUCKET)
                    .key(key)
                    .contentType(FixtureObjects.CONTENT_TYPE)
                    .metadata(FixtureObjects.METADATA),
            RequestBody.fromBytes(createContent(key, size)));
  }

  private static void putInParts(S3Client client, String key) {
    byte[] content = createContent(key, FixtureObjects.MULTIPART_SIZE);
    String uploadId =
        client
            .createMultipartUpload(
                request ->
                    request
                        .bucket(BUCKET)
                        .key(key)
                        .contentType(FixtureObjects.CONTENT_TYPE)
                        .metadata(FixtureObjects.METADATA))
            .uploadId();
    List<CompletedPart> parts = new ArrayList<>();
    for (int offset = 0; offset < content.length; offset += FixtureObjects.FIRST_PART_SIZE) {
      int number = parts.size() + 1;
      int end = Math.min(content.length, offset + FixtureObjects.FIRST_PART_SIZE);
      String etag =
          client
              .uploadPart(
                  request -> request.bucket(BUCKET).key(key).uploadId(uploadId).partNumber(number),
                  RequestBody.fromBytes(Arrays.copyOfRange(content, offset, end)))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(number).eTag(etag).build());
    }
    client.completeMultipartUpload(
        request ->
            request
                .bucket(BUCKET)
                .key(key)
                .uploadId(uploadId)
                .multipartUpload(u -> u.parts(parts)));
  }
}
