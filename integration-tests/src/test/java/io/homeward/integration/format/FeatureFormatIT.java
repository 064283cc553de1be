package io.homeward.integration.format;

import static io.homeward.integration.format.FeatureObjects.FROZEN_BUCKET;
import static io.homeward.integration.format.FeatureObjects.SMALL_SIZE;
import static io.homeward.integration.format.FeatureObjects.UNFINISHED_KEY;
import static io.homeward.integration.format.FeatureObjects.VERSIONED_KEY;
import static io.homeward.integration.format.FixtureObjects.createContent;
import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.integration.events.EventReceiver;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ObjectOwnership;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.OwnershipControlsRule;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;
import software.amazon.awssdk.services.s3.model.Tagging;

/**
 * Restores the data directories that a crash left of a cluster with every feature of feature
 * version 4. Every release must pass.
 */
class FeatureFormatIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          FeatureObjects.createDevOptions("--set=" + FeatureObjects.MASTER_KEY_SETTING)) {
        @Override
        protected void prepareDirectory(Path directory) throws IOException, InterruptedException {
          StorageFormatIT.unpackFixture(FeatureObjects.ARCHIVE_PATH, directory);
          FeatureObjects.writeMasterKey(directory);
        }

        // From format 4 on, a node detects every file copy, so the start needs consent.
        @Override
        public void startAll() {
          CompletableFuture<Void> start = CompletableFuture.runAsync(super::startAll);
          waitUntil(
              "every group to await consent",
              () ->
                  assertThat(getStatus().required("groups"))
                      .map(group -> group.required("state").asText())
                      .containsOnly("AWAITING_CONSENT"));
          run("shard", "force-resume", "--accept-data-loss").assertSuccess();
          start.join();
        }
      };

  private final S3Client client = CLUSTER.getClient("usw");
  @AutoClose private final EventReceiver receiver;

  FeatureFormatIT() throws IOException {
    receiver = new EventReceiver();
  }

  @Test
  void readsEveryVersionInBothHomesAndResumesAllBacklogs() throws IOException {
    List<String> expectedVersions =
        Files.readAllLines(CLUSTER.getDirectory().resolve(FeatureObjects.VERSIONS_FILE_NAME));
    waitUntil("the lease", () -> client.listObjectsV2(r -> r.bucket(BUCKET)));
    assertBucket(expectedVersions);
    assertQueuedEvents();
    String versionId = completeUpload();
    client.deleteObject(r -> r.bucket(BUCKET).key(UNFINISHED_KEY).versionId(versionId));
    CLUSTER.waitForDrain();

    CLUSTER.run("bucket", "move", BUCKET, "--region", "fra").assertSuccess();
    waitUntil(
        "the removal of the former home's copy",
        () ->
            assertThat(CLUSTER.getStatus().required("standbys").findValuesAsText("bucket"))
                .containsExactly(FROZEN_BUCKET));
    assertBucket(expectedVersions);
    assertNewExpiry();
    recoverLostWrite();
    CLUSTER.waitForCleanFsck();
  }

  private void assertBucket(List<String> expectedVersions) {
    assertThat(FeatureObjects.describeVersions(client, BUCKET)).isEqualTo(expectedVersions);
    List<ObjectVersion> versions = client.listObjectVersions(r -> r.bucket(BUCKET)).versions();
    versions.forEach(this::assertContent);
    ObjectVersion tagged =
        versions.stream().filter(version -> version.size() == SMALL_SIZE + 1).findAny().get();
    assertTag(VERSIONED_KEY, tagged.versionId());
    assertTag("multipart", null);
    JsonNode usage = CLUSTER.run("bucket", "usage", BUCKET, "--json").parseJson();
    assertThat(usage.required("version_count").asInt()).isEqualTo(versions.size());
    assertThat(usage.required("delete_marker_count").asInt()).isEqualTo(2);
    assertThat(usage.required("bytes").asLong())
        .isEqualTo(versions.stream().mapToLong(ObjectVersion::size).sum());
    assertSettings();
  }

  private void assertContent(ObjectVersion version) {
    String key = version.key();
    var request = GetObjectRequest.builder().bucket(BUCKET).key(key).versionId(version.versionId());
    if (key.equals("customer key")) {
      request
          .sseCustomerAlgorithm("AES256")
          .sseCustomerKey(FeatureObjects.CUSTOMER_KEY)
          .sseCustomerKeyMD5(FeatureObjects.CUSTOMER_KEY_MD5);
    }
    var object = client.getObjectAsBytes(request.build());
    assertThat(object.asByteArray())
        .as("key=%s versionId=%s", key, version.versionId())
        .isEqualTo(
            createContent(key.equals("copy") ? "plaintext" : key, version.size().intValue()));
    if (!key.equals("customer key") && !key.equals("plaintext")) {
      assertThat(object.response().serverSideEncryption()).isEqualTo(ServerSideEncryption.AES256);
    }
  }

  private void assertTag(String key, String versionId) {
    assertThat(
            client.getObjectTagging(r -> r.bucket(BUCKET).key(key).versionId(versionId)).tagSet())
        .containsExactly(FeatureObjects.TAG);
  }

  private void assertSettings() {
    assertThat(client.getBucketVersioning(r -> r.bucket(BUCKET)).status())
        .isEqualTo(BucketVersioningStatus.ENABLED);
    assertThat(client.getBucketTagging(r -> r.bucket(BUCKET)).tagSet())
        .containsExactly(FeatureObjects.TAG);
    assertThat(client.getPublicAccessBlock(r -> r.bucket(BUCKET)).publicAccessBlockConfiguration())
        .isEqualTo(FeatureObjects.PUBLIC_ACCESS_BLOCK);
    assertThat(client.getBucketOwnershipControls(r -> r.bucket(BUCKET)).ownershipControls().rules())
        .extracting(OwnershipControlsRule::objectOwnership)
        .containsExactly(ObjectOwnership.OBJECT_WRITER);
    assertThat(client.getBucketLifecycleConfiguration(r -> r.bucket(BUCKET)).rules())
        .isEqualTo(FeatureObjects.LIFECYCLE_RULES);
    assertThat(
            client.getBucketNotificationConfiguration(r -> r.bucket(BUCKET)).queueConfigurations())
        .singleElement()
        .satisfies(rule -> assertThat(rule.events()).isEqualTo(FeatureObjects.EVENTS));
  }

  private void assertQueuedEvents() {
    receiver.addTarget(CLUSTER, FeatureObjects.TARGET_NAME, "--replace");
    waitUntil(
        "the queued events",
        () ->
            assertThat(receiver.describeEvents())
                .containsExactlyInAnyOrder(
                    "ObjectCreated:Put secret+only",
                    "ObjectCreated:Put master+key",
                    "ObjectCreated:Put customer+key",
                    "ObjectCreated:Copy copy",
                    "ObjectCreated:CompleteMultipartUpload multipart",
                    "ObjectCreated:Put versioned+%F0%9F%8E%AC",
                    "ObjectTagging:Put versioned+%F0%9F%8E%AC",
                    "ObjectRemoved:DeleteMarkerCreated versioned+%F0%9F%8E%AC",
                    "ObjectCreated:Put destroyed",
                    "ObjectRemoved:Delete destroyed",
                    "ObjectCreated:Put expired",
                    "LifecycleExpiration:DeleteMarkerCreated expired",
                    "ObjectCreated:Put written+at+the+standby",
                    "ObjectCreated:Put pending",
                    "ObjectCreated:Put unreplicated",
                    // Only the backfill has these.
                    "ObjectCreated:Put plaintext",
                    "ObjectCreated:Put copy"));
  }

  /** Returns the version id. */
  private String completeUpload() {
    String uploadId =
        client.listMultipartUploads(r -> r.bucket(BUCKET)).uploads().getFirst().uploadId();
    var part =
        client
            .listParts(r -> r.bucket(BUCKET).key(UNFINISHED_KEY).uploadId(uploadId))
            .parts()
            .getFirst();
    var completedPart = CompletedPart.builder().partNumber(3).eTag(part.eTag()).build();
    String versionId =
        client
            .completeMultipartUpload(
                r ->
                    r.bucket(BUCKET)
                        .key(UNFINISHED_KEY)
                        .uploadId(uploadId)
                        .multipartUpload(upload -> upload.parts(completedPart)))
            .versionId();
    assertThat(CLUSTER.getObject("sin", UNFINISHED_KEY))
        .isEqualTo(createContent(UNFINISHED_KEY, SMALL_SIZE));
    assertTag(UNFINISHED_KEY, versionId);
    return versionId;
  }

  private void assertNewExpiry() {
    Tagging tagging = Tagging.builder().tagSet(FeatureObjects.EXPIRY_TAG).build();
    client.putObject(r -> r.bucket(BUCKET).key("new").tagging(tagging), RequestBody.empty());
    waitUntil(
        "the expiry",
        () ->
            assertThat(
                    client.listObjectVersions(r -> r.bucket(BUCKET).prefix("new")).deleteMarkers())
                .hasSize(1));
  }

  private void recoverLostWrite() {
    assertThat(client.listObjectsV2(r -> r.bucket(FROZEN_BUCKET)).contents()).isEmpty();
    CLUSTER.run("bucket", "standby", "recover", FROZEN_BUCKET).assertSuccess();
    assertThat(
            client
                .getObjectAsBytes(r -> r.bucket(FROZEN_BUCKET).key(FeatureObjects.LOST_KEY))
                .asByteArray())
        .isEqualTo(createContent(FeatureObjects.LOST_KEY, SMALL_SIZE));
    waitUntil(
        "the resync",
        () ->
            CLUSTER
                .run("bucket", "standby", "resync", FROZEN_BUCKET, "--accept-data-loss")
                .assertSuccess());
  }
}
