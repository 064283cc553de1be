package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.DiskSearch;
import io.homeward.integration.harness.Shell;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** {@code homeward erase}, under the default deadline of seven days. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EraseIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--regions=sin,usw", "--index-regions=usw", "--shards=2");

  private final S3Client client = CLUSTER.getClient("usw-1");

  /** The names, metadata, tags and secrets that must leave every file. */
  private final List<byte[]> samples = new ArrayList<>();

  @Test
  void leavesNoSecretNameOrMetadataInAnyFileAndRewritesNoExtent() throws IOException {
    byte[] kept = new byte[500_000];
    CLUSTER.putObject("usw-1", "kept", kept);
    String early = putObject(BUCKET, createSample());
    // This erasure moves the row into the tables and a snapshot.
    CLUSTER.run("erase", "--wait").assertSuccess();
    String late = putObject(BUCKET, createSample());
    String parts = createSample();
    completeUpload(parts, startUpload(BUCKET, parts));
    String aborted = createSample();
    String abortedId = startUpload(BUCKET, aborted);
    putObject(BUCKET, "overwritten");
    for (byte[] sample : samples) {
      assertThat(DiskSearch.listFilesContaining(CLUSTER.getDirectory(), sample)).isNotEmpty();
    }
    List.of(early, late, parts)
        .forEach(key -> client.deleteObject(each -> each.bucket(BUCKET).key(key)));
    client.abortMultipartUpload(each -> each.bucket(BUCKET).key(aborted).uploadId(abortedId));
    CLUSTER.putObject("usw-1", "overwritten", new byte[1]);

    JsonNode receipt = CLUSTER.run("erase", "--wait", "--json").assertSuccess().parseJson();

    assertThat(listFilesWithSamples()).isEmpty();
    assertThat(receipt.required("is_complete").asBoolean()).isTrue();
    assertThat(receipt.required("index_replica_count").asInt())
        .isEqualTo(5 * receipt.required("shard_count").asInt());
    assertThat(receipt.required("reached_nodes")).hasSize(10);
    assertThat(receipt.required("rewritten_extent_count").asInt()).isZero();
    assertThat(CLUSTER.getObject("usw-2", "kept")).isEqualTo(kept);
  }

  @Test
  void destroysEveryVersionAndUploadOfAPrefixAfterAConfirmation() throws Exception {
    String bucket = "versioned";
    client.createBucket(each -> each.bucket(bucket));
    String key = putObject(bucket, "user 1/+&<ü>/" + createSample());
    client.putBucketVersioning(
        each -> each.bucket(bucket).versioningConfiguration(state -> state.status("Enabled")));
    putObject(bucket, key);
    client.deleteObject(each -> each.bucket(bucket).key(key));
    startUpload(bucket, "user 1/" + createSample());
    client.putObject(each -> each.bucket(bucket).key("user 10/kept"), RequestBody.empty());
    String command =
        "$CHECKOUT/bin/homeward erase --wait --json --dir . --bucket versioned --prefix 'user 1/'";

    assertThat(Shell.run(CLUSTER.getDirectory(), command).errors())
        .contains("3 versions and 1 unfinished uploads", "Nothing was deleted");
    assertThat(CLUSTER.run("erase", "--bucket", bucket, "--prefix", "", "--yes").errors())
        .contains("--prefix is empty");
    JsonNode receipt =
        Shell.run(CLUSTER.getDirectory(), "echo versioned | " + command)
            .assertSuccess()
            .parseJson();

    assertThat(listFilesWithSamples()).isEmpty();
    assertThat(receipt.at("/deleted/version_count").asInt()).isEqualTo(3);
    var versions = client.listObjectVersions(each -> each.bucket(bucket));
    assertThat(versions.versions()).extracting(ObjectVersion::key).containsExactly("user 10/kept");
    assertThat(versions.deleteMarkers()).isEmpty();
    assertThat(client.listMultipartUploads(each -> each.bucket(bucket)).uploads()).isEmpty();
  }

  @Test
  void reachesAStandbyAndOneThatWasJustRemoved() throws IOException {
    String bucket = "followed";
    client.createBucket(each -> each.bucket(bucket));
    CLUSTER.run("bucket", "standby", "add", bucket, "--region", "usw").assertSuccess();
    for (boolean isRemoved : List.of(false, true)) {
      String key = putObject(bucket, createSample());
      waitUntil(
          "the standby's row",
          () ->
              assertThat(listFilesWithSamples())
                  .anyMatch(file -> file.startsWith(CLUSTER.getDataDirectory("usw-3"))));
      if (isRemoved) {
        CLUSTER.run("bucket", "standby", "remove", bucket).assertSuccess();
      }
      client.deleteObject(each -> each.bucket(bucket).key(key));

      CLUSTER.run("erase", "--wait").assertSuccess();

      assertThat(listFilesWithSamples()).isEmpty();
    }
  }

  @Test
  void namesTheNodesAndCopiesThatItCannotReachAndErasesTheRest() throws IOException {
    String key = putObject(BUCKET, createSample());
    waitUntil(
        "the follower's entry",
        () ->
            assertThat(listFilesWithSamples())
                .anyMatch(file -> file.startsWith(CLUSTER.getDataDirectory("sin-5"))));
    CLUSTER.kill("sin-5", "usw-5");
    Path copy =
        Files.createDirectories(
            CLUSTER.getDataDirectory("sin-3").resolve("consensus/diverged/group-1-example"));
    client.deleteObject(each -> each.bucket(BUCKET).key(key));

    CommandResult result = CLUSTER.run("erase", "--wait", "--json");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.parseJson().required("unreached").findValuesAsText("name"))
        .containsExactlyInAnyOrder("sin-5", "usw-5", "sin-3:" + copy);
    assertThat(listFilesWithSamples())
        .isNotEmpty()
        .allMatch(file -> file.startsWith(CLUSTER.getDataDirectory("sin-5")));

    Files.delete(copy);
    CLUSTER.start("sin-5", "usw-5");
    CLUSTER.run("erase", "--wait").assertSuccess();

    assertThat(listFilesWithSamples()).isEmpty();
  }

  /** It comes last, since the others expect a cluster that has never had plaintext. */
  @Test
  @Order(Integer.MAX_VALUE)
  void rewritesTheExtentOfDeletedPlaintext() throws IOException {
    CLUSTER.restart("usw-2", "--set", "usw-2:encryption.by_default=false");
    byte[] kept = new byte[500_000];
    CLUSTER.putObject("usw-2", "plaintext", createSample().getBytes(UTF_8));
    CLUSTER.putObject("usw-2", "kept", kept);
    CLUSTER.waitForDrain();
    assertThat(listFilesWithSamples()).isNotEmpty();
    client.deleteObject(each -> each.bucket(BUCKET).key("plaintext"));

    CLUSTER.run("erase", "--wait").assertSuccess();

    assertThat(listFilesWithSamples()).isEmpty();
    assertThat(CLUSTER.getObject("usw-1", "kept")).isEqualTo(kept);

    CLUSTER.putObject("usw-2", "plaintext", createSample().getBytes(UTF_8));
    client.deleteObject(each -> each.bucket(BUCKET).key("plaintext"));
    CLUSTER.run("erase").assertSuccess();
    waitUntil("the erasure", () -> assertThat(listFilesWithSamples()).isEmpty());
  }

  private String putObject(String bucket, String key) throws IOException {
    client.putObject(
        each ->
            each.bucket(bucket)
                .key(key)
                .metadata(Map.of("owner", createSample()))
                .tagging("owner=" + createSample()),
        RequestBody.fromBytes(new byte[1000]));
    addSecrets(bucket, key);
    return key;
  }

  private String startUpload(String bucket, String key) {
    String uploadId =
        client
            .createMultipartUpload(
                each -> each.bucket(bucket).key(key).metadata(Map.of("owner", createSample())))
            .uploadId();
    client.uploadPart(
        each -> each.bucket(bucket).key(key).uploadId(uploadId).partNumber(1),
        RequestBody.fromBytes(new byte[1000]));
    return uploadId;
  }

  private void completeUpload(String key, String uploadId) throws IOException {
    String etag =
        client
            .listParts(each -> each.bucket(BUCKET).key(key).uploadId(uploadId))
            .parts()
            .getFirst()
            .eTag();
    var part = CompletedPart.builder().partNumber(1).eTag(etag).build();
    client.completeMultipartUpload(
        each ->
            each.bucket(BUCKET)
                .key(key)
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(part)));
    addSecrets(BUCKET, key);
  }

  private void addSecrets(String bucket, String key) throws IOException {
    try (var peer = new PeerClient(CLUSTER, "sin-2")) {
      waitUntil(
          "the secret", () -> assertThat(samples.addAll(peer.lookUpSecrets(bucket, key))).isTrue());
    }
  }

  private String createSample() {
    byte[] bytes = new byte[18];
    ThreadLocalRandom.current().nextBytes(bytes);
    String text = Base64.getUrlEncoder().encodeToString(bytes);
    samples.add(text.getBytes(UTF_8));
    return text;
  }

  private List<Path> listFilesWithSamples() throws IOException {
    return DiskSearch.listFilesContaining(CLUSTER.getDirectory(), samples.toArray(byte[][]::new));
  }
}
