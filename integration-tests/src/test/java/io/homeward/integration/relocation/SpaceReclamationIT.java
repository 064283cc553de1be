package io.homeward.integration.relocation;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static io.homeward.integration.relocation.ClusterProbes.getStoredBytes;
import static io.homeward.integration.relocation.ClusterProbes.waitUntilSettled;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.homeward.integration.harness.DiskSearch;
import io.homeward.integration.harness.TestCluster;
import io.homeward.integration.operations.PeerClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Released bytes and secrets leave the disks. Each region's fifth gateway stores plaintext. */
class SpaceReclamationIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--regions=sin,usw",
          "--set=usw-5:encryption.by_default=false",
          "--set=sin-5:encryption.by_default=false",
          "--set=extents.grace_period=2s",
          "--set=extents.erase_deadline=10s",
          "--set=storage.cache_retention=5s");

  private final ObjectSet objects = new ObjectSet(CLUSTER);

  @ParameterizedTest
  @CsvSource({"usw-1, sin-1", "usw-5, sin-5"})
  void reclaimsOverwrittenDeletedAbortedAndUncommittedBytes(
      String nearbyGateway, String homeGateway) {
    waitUntilSettled(CLUSTER);
    long initialBytes = getStoredBytes(CLUSTER, "sin");
    for (String gateway : List.of(nearbyGateway, homeGateway)) {
      objects.put(gateway, gateway + "-overwritten", 3_000_000);
      objects.put(gateway, gateway + "-deleted", 3_000_000);
      objects.put(gateway, gateway + "-kept", 500_000);
      abortMultipartUpload(CLUSTER.getClient(gateway));
      putWithFailingCondition(CLUSTER.getClient(gateway), objects.getKey(gateway + "-kept"));
    }
    CLUSTER.waitForDrain();

    for (String gateway : List.of(nearbyGateway, homeGateway)) {
      objects.put(gateway, gateway + "-overwritten", 1000);
      objects.delete(gateway, gateway + "-deleted");
    }
    CLUSTER.kill(nearbyGateway);

    // Five home nodes keep three copies.
    long expectedBytes = initialBytes + 3 * 2 * (500_000 + 1000);
    waitUntil(
        "compaction",
        () ->
            assertThat(getStoredBytes(CLUSTER, "sin"))
                .isBetween(expectedBytes, expectedBytes + 100_000));
    waitUntilSettled(CLUSTER);
    objects.assertReadableFrom("usw-2");
  }

  @Test
  void erasesOneDeletedThumbnailFromEveryFile() throws IOException {
    for (int i = 0; i < 20; i++) {
      objects.put("usw-5", "thumbnail-" + i, 20_000);
    }
    String sample = new String(objects.getExpectedContent("thumbnail-7"), 0, 32, ISO_8859_1);
    objects.assertReadableFrom("sin");
    CLUSTER.waitForDrain();
    objects.assertReadableFrom("usw");
    assertThat(listFilesContaining(sample)).isNotEmpty();

    objects.delete("usw", "thumbnail-7");

    waitUntil("the erasure", () -> assertThat(listFilesContaining(sample)).isEmpty());
    objects.assertReadableFrom("usw");
    CLUSTER.waitForCleanFsck();
  }

  @Test
  void erasesTheSecretOfOneDeletedThumbnailFromEveryFile() throws IOException {
    String key = objects.getKey("encrypted");
    CLUSTER
        .getClient("usw")
        .putObject(each -> each.bucket(BUCKET).key(key), RequestBody.fromBytes(new byte[20_000]));
    byte[] secret;
    try (var peer = new PeerClient(CLUSTER, "sin-2")) {
      secret = peer.lookUpSecrets(BUCKET, key).getFirst();
    }
    assertThat(DiskSearch.listFilesContaining(CLUSTER.getDirectory(), secret)).isNotEmpty();

    CLUSTER.getClient("usw").deleteObject(each -> each.bucket(BUCKET).key(key));

    waitUntil(
        "the erasure",
        () -> assertThat(DiskSearch.listFilesContaining(CLUSTER.getDirectory(), secret)).isEmpty());
  }

  private void abortMultipartUpload(S3Client client) {
    String key = objects.getKey("aborted");
    String uploadId = client.createMultipartUpload(each -> each.bucket(BUCKET).key(key)).uploadId();
    client.uploadPart(
        each -> each.bucket(BUCKET).key(key).uploadId(uploadId).partNumber(1),
        RequestBody.fromBytes(new byte[2_000_000]));
    client.abortMultipartUpload(each -> each.bucket(BUCKET).key(key).uploadId(uploadId));
  }

  private static void putWithFailingCondition(S3Client client, String existingKey) {
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(
            () ->
                client.putObject(
                    each -> each.bucket(BUCKET).key(existingKey).ifNoneMatch("*"),
                    RequestBody.fromBytes(new byte[1_000_000])))
        .satisfies(error -> assertThat(error.statusCode()).isEqualTo(412));
  }

  private static List<Path> listFilesContaining(String sample) throws IOException {
    List<Path> found = new ArrayList<>();
    for (var node : CLUSTER.readClusterFile().nodes()) {
      try (Stream<Path> files = Files.list(Path.of(node.dataDirectory(), "extents"))) {
        for (Path file : files.toList()) {
          if (containsText(file, sample)) {
            found.add(file);
          }
        }
      }
    }
    return found;
  }

  private static boolean containsText(Path file, String text) throws IOException {
    try {
      return Files.readString(file, ISO_8859_1).contains(text);
    } catch (NoSuchFileException e) {
      return false;
    }
  }
}
