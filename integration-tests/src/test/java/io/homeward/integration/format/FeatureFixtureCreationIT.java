package io.homeward.integration.format;

import static io.homeward.integration.format.FeatureObjects.FROZEN_BUCKET;
import static io.homeward.integration.format.FeatureObjects.SMALL_SIZE;
import static io.homeward.integration.format.FeatureObjects.VERSIONED_KEY;
import static io.homeward.integration.format.FixtureObjects.createContent;
import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ObjectOwnership;
import software.amazon.awssdk.services.s3.model.OwnershipControlsRule;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.QueueConfiguration;
import software.amazon.awssdk.services.s3.model.Tagging;

/**
 * Writes the fixture that {@link FeatureFormatIT} opens.
 *
 * <pre>bin/test FeatureFixtureCreationIT -Dfixture.create=true</pre>
 */
@EnabledIfSystemProperty(named = "fixture.create", matches = "true")
class FeatureFixtureCreationIT {
  private static final String GATEWAY_WITHOUT_MASTER_KEY = "usw-4";
  private static final String PLAINTEXT_GATEWAY = "usw-5";

  /** No socket can listen on port 0, so all events stay in the change log. */
  private static final String UNREACHABLE_WEBHOOK = "http://127.0.0.1:0/events";

  /** Frequent snapshots put both a snapshot and a log suffix into each replica. */
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          FeatureObjects.createDevOptions(
              "--set=consensus.snapshot_interval_bytes=4KiB",
              "--set=storage.capacity_bytes=512MiB",
              "--set=sin:" + FeatureObjects.MASTER_KEY_SETTING,
              "--set=fra:" + FeatureObjects.MASTER_KEY_SETTING,
              "--set=usw-1:" + FeatureObjects.MASTER_KEY_SETTING,
              "--set=" + PLAINTEXT_GATEWAY + ":encryption.by_default=false")) {
        @Override
        protected void prepareDirectory(Path directory) throws IOException {
          FeatureObjects.writeMasterKey(directory);
        }
      };

  private final S3Client client = CLUSTER.getClient("sin");

  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void archivesACrashedCluster() throws Exception {
    var writer = new FixtureWriter(CLUSTER);
    writer.foundAgainWithOldCertificates();
    freezeFormerPrimary();
    putObject(PLAINTEXT_GATEWAY, "plaintext", SMALL_SIZE, _ -> {});
    putObject("sin", VERSIONED_KEY, SMALL_SIZE, _ -> {});
    configureBucket();
    writeEncryptedObjects();
    writeVersions();
    CLUSTER.waitForDrain();
    failOverAndBack();
    CLUSTER
        .run(
            "notification-target",
            "reattach",
            FeatureObjects.TARGET_NAME,
            "--bucket",
            BUCKET,
            "--backfill")
        .assertSuccess();
    createUpload(FeatureObjects.UNFINISHED_KEY, "sin");
    writePendingState();
    Files.write(
        CLUSTER.getDirectory().resolve(FeatureObjects.VERSIONS_FILE_NAME),
        FeatureObjects.describeVersions(client, BUCKET));

    writer.archiveCluster(FeatureObjects.ARCHIVE_PATH);
  }

  private void freezeFormerPrimary() {
    waitUntil("a spread map", () -> assertThat(listMapVoters()).contains("sin", "usw", "fra"));
    client.createBucket(r -> r.bucket(FROZEN_BUCKET));
    runBucketCommand("standby", "add", FROZEN_BUCKET, "--region", "fra");
    waitForStandby(FROZEN_BUCKET, "FOLLOWING");
    CLUSTER.partition("sin", "usw");
    CLUSTER.partition("sin", "fra");
    putObject("sin", FeatureObjects.LOST_KEY, SMALL_SIZE, r -> r.bucket(FROZEN_BUCKET));
    waitUntil(
        "the forced failover",
        () -> runBucketCommand("failover", FROZEN_BUCKET, "--region=fra", "--accept-data-loss"));
    CLUSTER.heal();
    waitForStandby(FROZEN_BUCKET, "FROZEN");
    CLUSTER.waitUntilReady();
  }

  private void configureBucket() {
    client.putBucketVersioning(
        r ->
            r.bucket(BUCKET)
                .versioningConfiguration(c -> c.status(BucketVersioningStatus.ENABLED)));
    client.putBucketTagging(r -> r.bucket(BUCKET).tagging(t -> t.tagSet(FeatureObjects.TAG)));
    client.putPublicAccessBlock(
        r -> r.bucket(BUCKET).publicAccessBlockConfiguration(FeatureObjects.PUBLIC_ACCESS_BLOCK));
    var ownership =
        OwnershipControlsRule.builder().objectOwnership(ObjectOwnership.OBJECT_WRITER).build();
    client.putBucketOwnershipControls(
        r -> r.bucket(BUCKET).ownershipControls(controls -> controls.rules(ownership)));
    client.putBucketLifecycleConfiguration(
        r -> r.bucket(BUCKET).lifecycleConfiguration(c -> c.rules(FeatureObjects.LIFECYCLE_RULES)));
    String arn =
        CLUSTER
            .run(
                "notification-target",
                "add",
                FeatureObjects.TARGET_NAME,
                "--json",
                "--webhook=" + UNREACHABLE_WEBHOOK)
            .assertSuccess()
            .parseJson()
            .required("arn")
            .asText();
    var rule = QueueConfiguration.builder().queueArn(arn).events(FeatureObjects.EVENTS).build();
    client.putBucketNotificationConfiguration(
        r -> r.bucket(BUCKET).notificationConfiguration(c -> c.queueConfigurations(rule)));
  }

  private void writeEncryptedObjects() {
    putObject(GATEWAY_WITHOUT_MASTER_KEY, "secret only", SMALL_SIZE, _ -> {});
    putObject("usw", "master key", FeatureObjects.CODED_SIZE, _ -> {});
    putObject(
        "usw",
        "customer key",
        SMALL_SIZE,
        r ->
            r.sseCustomerAlgorithm("AES256")
                .sseCustomerKey(FeatureObjects.CUSTOMER_KEY)
                .sseCustomerKeyMD5(FeatureObjects.CUSTOMER_KEY_MD5));
    client.copyObject(
        r ->
            r.sourceBucket(BUCKET)
                .sourceKey("plaintext")
                .destinationBucket(BUCKET)
                .destinationKey("copy"));
    createUpload("multipart", "usw").run();
  }

  /** Leaves a noncurrent null version, markers, tags, an expiry and a destroyed version. */
  private void writeVersions() {
    putObject("sin", VERSIONED_KEY, SMALL_SIZE + 1, _ -> {});
    client.putObjectTagging(
        r -> r.bucket(BUCKET).key(VERSIONED_KEY).tagging(t -> t.tagSet(FeatureObjects.TAG)));
    client.deleteObject(r -> r.bucket(BUCKET).key(VERSIONED_KEY));
    putObject("sin", VERSIONED_KEY, SMALL_SIZE + 2, _ -> {});
    String versionId = putObject("sin", "destroyed", SMALL_SIZE, _ -> {});
    client.deleteObject(r -> r.bucket(BUCKET).key("destroyed").versionId(versionId));
    Tagging tagging = Tagging.builder().tagSet(FeatureObjects.EXPIRY_TAG).build();
    putObject("sin", "expired", SMALL_SIZE, r -> r.tagging(tagging));
    waitUntil(
        "the expiry",
        () ->
            assertThat(client.listObjectsV2(r -> r.bucket(BUCKET).prefix("expired")).contents())
                .isEmpty());
  }

  private static void failOverAndBack() {
    runBucketCommand("standby", "add", BUCKET, "--region", "fra");
    waitForStandby(BUCKET, "FOLLOWING");
    runBucketCommand("failover", BUCKET, "--region", "fra");
    putObject("fra", "written at the standby", SMALL_SIZE, _ -> {});
    runBucketCommand("failover", BUCKET, "--region", "sin");
    waitForStandby(BUCKET, "FOLLOWING");
  }

  /** The standby has the row of one object without its bytes, and lacks the row of another. */
  private static void writePendingState() {
    CLUSTER.setBandwidth("usw", "sin", "500Kbps");
    CLUSTER.setBandwidth("usw", "fra", "500Kbps");
    putObject("usw", "pending", FeatureObjects.PENDING_SIZE, _ -> {});
    CLUSTER.partition("usw", "sin");
    CLUSTER.partition("usw", "fra");
    waitUntil(
        "the standby to await bytes",
        () -> assertThat(getStandbyStatus(BUCKET).required("awaited_bytes").asLong()).isPositive());
    assertThat(CLUSTER.locate("pending").required("state").asText()).isEqualTo("PENDING");
    CLUSTER.kill("fra");
    putObject("sin", "unreplicated", SMALL_SIZE, _ -> {});
  }

  /** Uploads the only part, whose number is 3, and returns the step that completes the upload. */
  private static Runnable createUpload(String key, String location) {
    S3Client uploader = CLUSTER.getClient(location);
    String uploadId =
        uploader
            .createMultipartUpload(
                r ->
                    r.bucket(BUCKET)
                        .key(key)
                        .tagging(Tagging.builder().tagSet(FeatureObjects.TAG).build()))
            .uploadId();
    String etag =
        uploader
            .uploadPart(
                r -> r.bucket(BUCKET).key(key).uploadId(uploadId).partNumber(3),
                RequestBody.fromBytes(createContent(key, SMALL_SIZE)))
            .eTag();
    CompletedPart part = CompletedPart.builder().partNumber(3).eTag(etag).build();
    return () ->
        uploader.completeMultipartUpload(
            r -> r.bucket(BUCKET).key(key).uploadId(uploadId).multipartUpload(u -> u.parts(part)));
  }

  /** Returns the version id. */
  private static String putObject(
      String location, String key, int size, Consumer<PutObjectRequest.Builder> setOptions) {
    return CLUSTER
        .getClient(location)
        .putObject(
            r -> setOptions.accept(r.bucket(BUCKET).key(key)),
            RequestBody.fromBytes(createContent(key, size)))
        .versionId();
  }

  private static String listMapVoters() {
    return CLUSTER.getStatus().requiredAt("/groups/0/voters").toString();
  }

  private static void waitForStandby(String bucket, String expectedState) {
    waitUntil(
        "the standby of bucket=%s to be %s".formatted(bucket, expectedState),
        () -> {
          JsonNode status = getStandbyStatus(bucket);
          assertThat(status.required("state").asText()).isEqualTo(expectedState);
          assertThat(status.path("awaited_bytes").asLong()).isZero();
          assertThat(status.path("primary_awaited_bytes").asLong()).isZero();
        });
  }

  private static JsonNode getStandbyStatus(String bucket) {
    return CLUSTER.run("bucket", "standby", "status", bucket, "--json").parseJson();
  }

  private static void runBucketCommand(String... arguments) {
    CLUSTER.run(ObjectArrays.concat("bucket", arguments)).assertSuccess();
  }
}
