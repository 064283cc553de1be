package io.homeward.integration.format;

import static io.homeward.integration.format.FixtureObjects.createContent;
import static io.homeward.integration.harness.TestCluster.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.integration.harness.TestCluster;
import java.nio.file.Path;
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
 * <pre>bin/test FixtureCreationIT -Dfixture.create=true [-Dfixture.checkout=BUILT_CHECKOUT]</pre>
 */
@EnabledIfSystemProperty(named = "fixture.create", matches = "true")
class FixtureCreationIT {
  /** Frequent snapshots put both a snapshot and a log suffix into each replica. */
  @RegisterExtension
  static final TestCluster CLUSTER =
      FixtureWriter.createCluster(
          Stream.concat(
                  Stream.of(FixtureObjects.DEV_OPTIONS),
                  Stream.of(
                      "--set=consensus.snapshot_interval_bytes=1KiB",
                      "--set=storage.capacity_bytes=512MiB"))
              .toArray(String[]::new));

  @Test
  void archivesACrashedCluster() throws Exception {
    var writer = new FixtureWriter(CLUSTER);
    writer.foundAgainWithOldCertificates();
    FixtureObjects.HOME_SIZES.keySet().forEach(key -> CLUSTER.putObject("usw", key, new byte[99]));
    FixtureObjects.HOME_SIZES.forEach(writer::putObject);
    writer.putObject(FixtureObjects.DELETED_KEY, 5000);
    putInParts(CLUSTER.getClient("usw"), FixtureObjects.MULTIPART_KEY);
    CLUSTER.getClient("sin").deleteObject(r -> r.bucket(BUCKET).key(FixtureObjects.DELETED_KEY));
    var state = new FixtureState(CLUSTER);
    state.writeHomeState();
    CLUSTER.waitForDrain();
    Path snapshots = CLUSTER.getDataDirectory("sin-1").resolve("consensus/group-1/snapshots");
    TestCluster.waitUntil("a snapshot", () -> assertThat(snapshots).isNotEmptyDirectory());
    recordResumeAndRevocation();
    CLUSTER.setBandwidth("usw", "sin", "1Mbps");
    FixtureObjects.PENDING_SIZES.forEach(writer::putObject);
    assertThat(CLUSTER.locate("pending/video").get("state").asText()).isEqualTo("PENDING");
    state.writePendingState();
    keepOnlyInterimReplicas("pending/video");

    writer.archiveCluster(FixtureObjects.getReleaseArchivePath(FeatureVersion.LATEST));
  }

  private static void recordResumeAndRevocation() {
    CLUSTER.killAll();
    CLUSTER.startAll();
    JsonNode key = CLUSTER.run("key", "create", "--admin", "--json").parseJson();
    CLUSTER.run("key", "revoke", key.required("access_key").asText()).assertSuccess();
  }

  /** Wipes the three nodes of the extent of {@code key}, after its repair in a partition. */
  private static void keepOnlyInterimReplicas(String key) {
    JsonNode extent = CLUSTER.locate(key).requiredAt("/extents/0");
    List<String> holderNames =
        extent.required("nodes").valueStream().map(JsonNode::asText).toList();
    String namePattern =
        "regex:.*/replica-%x-7[0-9a-f]{15}-.*"
            .formatted(Long.parseLong(extent.required("id").asText(), 16));
    CLUSTER.partition("sin", "usw");
    holderNames.subList(0, 2).forEach(CLUSTER::wipe);
    for (String name : CLUSTER.listNodeNames("usw")) {
      if (!holderNames.contains(name)) {
        Path directory = CLUSTER.getDataDirectory(name).resolve("extents");
        TestCluster.waitUntil(
            "an interim replica on " + name,
            () -> assertThat(directory).isDirectoryContaining(namePattern));
      }
    }
    CLUSTER.wipe(holderNames.getLast());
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
