package io.homeward.integration.s3;

import static io.homeward.integration.s3.VersionedBucket.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static software.amazon.awssdk.services.s3.model.BucketVersioningStatus.ENABLED;

import io.homeward.bench.BenchTarget;
import io.homeward.bench.history.HistoryChecker;
import io.homeward.bench.history.Operation;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.integration.harness.TestCluster;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.Tag;

/** Tags, lifecycle rules and the public access block, through the AWS SDK. */
class BucketRulesIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--regions", "sin,usw", "--set", "simulation.lifecycle_day=1s");

  private static final Tag KEEP = Tag.builder().key("keep").value("").build();
  private static final Tag RAW = Tag.builder().key("kind").value("raw").build();

  private final S3Client client = CLUSTER.getClient("sin");

  @Test
  void tagsEachVersionByItself() {
    VersionedBucket bucket = createBucket("tags");
    bucket.setStatus(ENABLED);
    String first = putTagged(bucket, "k", "kind=raw");
    String second = bucket.putText("k", "second");
    assertThat(getTags(bucket, "k", null)).isEmpty();
    assertThat(getTags(bucket, "k", first)).containsExactly(RAW);

    assertThat(setTags(bucket, "k", first, RAW, KEEP)).isEqualTo(first);
    assertThat(setTags(bucket, "k", null, KEEP)).isEqualTo(second);
    assertThat(getTags(bucket, "k", first)).containsExactly(KEEP, RAW);
    assertThat(getTags(bucket, "k", null)).containsExactly(KEEP);
    assertThat(bucket.listVersionIds("")).containsExactly(second, first);
    assertThat(bucket.getText("k", null)).isEqualTo("second");

    String marker = bucket.deleteVersion("k", null);
    assertFails("MethodNotAllowed", () -> setTags(bucket, "k", null, KEEP));
    assertFails("MethodNotAllowed", () -> getTags(bucket, "k", null));
    assertFails("NoSuchKey", () -> getTags(bucket, "absent", null));
    assertFails("MethodNotAllowed", () -> setTags(bucket, "k", marker, KEEP));
    client.deleteObjectTagging(request -> request.bucket("tags").key("k").versionId(second));
    assertThat(getTags(bucket, "k", second)).isEmpty();
    bucket.deleteVersion("k", second);
    assertFails("NoSuchVersion", () -> setTags(bucket, "k", second, KEEP));
    bucket.deleteVersion("k", marker);
    assertThat(getTags(bucket, "k", null)).containsExactly(KEEP, RAW);
  }

  @Test
  void givesAMultipartObjectTheTagsOfItsUpload() {
    VersionedBucket bucket = createBucket("parts");
    completeTaggedUpload(bucket, "k", "kind=raw");
    assertThat(getTags(bucket, "k", null)).containsExactly(RAW);

    setTags(bucket, "k", null, KEEP);
    assertThat(getTags(bucket, "k", null)).containsExactly(KEEP);
    assertThat(bucket.getText("k", null)).isEqualTo("part");
  }

  @Test
  void endsPublicReadsInEveryRegionBeforeTheBlockIsAcknowledged() throws Exception {
    createBucket("public").putText("k", "text");
    String policy =
        """
        {"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
          "Resource": "arn:aws:s3:::public/*"}]}""";
    client.putBucketPolicy(request -> request.bucket("public").policy(policy));
    TestCluster.waitUntil(
        "the object is public", () -> assertThat(readPublicly("/public/k")).isEqualTo(200));

    client.putPublicAccessBlock(
        request ->
            request
                .bucket("public")
                .publicAccessBlockConfiguration(
                    block -> block.blockPublicPolicy(true).restrictPublicBuckets(true)));
    assertThat(readPublicly("/public/k")).isEqualTo(403);
    assertFails(
        "AccessDenied",
        () -> client.putBucketPolicy(request -> request.bucket("public").policy(policy)));

    client.deletePublicAccessBlock(request -> request.bucket("public"));
    assertFails(
        "NoSuchPublicAccessBlockConfiguration",
        () -> CLUSTER.getClient("usw").getPublicAccessBlock(request -> request.bucket("public")));
    assertThat(readPublicly("/public/k")).isEqualTo(200);
  }

  @Test
  void announcesAndAppliesLifecycleRules() {
    VersionedBucket bucket = createBucket("rules");
    bucket.setStatus(ENABLED);
    setRules(
        "rules",
        createRule("raw clips")
            .filter(filter -> filter.tag(RAW))
            .expiration(action -> action.days(2)),
        createRule("old")
            .noncurrentVersionExpiration(action -> action.noncurrentDays(1))
            .expiration(action -> action.expiredObjectDeleteMarker(true)),
        createRule("uploads")
            .filter(filter -> filter.prefix("abandoned"))
            .abortIncompleteMultipartUpload(action -> action.daysAfterInitiation(1)),
        createRule("later")
            .filter(filter -> filter.prefix("later"))
            .expiration(action -> action.date(Instant.parse("2100-01-01T00:00:00Z"))));
    String keptId = putTagged(bucket, "later", "kind=final");
    bucket.putText("overwritten", "first");
    String currentId = bucket.putText("overwritten", "second");

    assertThat(completeTaggedUpload(bucket, "parts", "kind=raw").expiration())
        .endsWith("rule-id=\"raw%20clips\"");
    assertThat(
            client
                .createMultipartUpload(request -> request.bucket("rules").key("abandoned"))
                .abortRuleId())
        .isEqualTo("uploads");
    assertThat(client.headObject(request -> request.bucket("rules").key("later")).expiration())
        .isEqualTo("expiry-date=\"Fri, 01 Jan 2100 00:00:00 GMT\", rule-id=\"later\"");
    assertThat(
            client.headObject(request -> request.bucket("rules").key("overwritten")).expiration())
        .isNull();
    TestCluster.waitUntil(
        "the rules are applied",
        () -> {
          assertThat(bucket.listVersionIds("")).containsExactly(keptId, currentId);
          assertThat(client.listObjectVersions(request -> request.bucket("rules")).deleteMarkers())
              .isEmpty();
          assertThat(client.listMultipartUploads(request -> request.bucket("rules")).uploads())
              .isEmpty();
        });
  }

  @Test
  void expiresNoNewerWriteWhileIndexNodesFail() {
    setRules(
        TestCluster.BUCKET,
        createRule("tagged")
            .filter(filter -> filter.tag(tag -> tag.key("expires").value("true")))
            .expiration(action -> action.date(Instant.EPOCH)));
    var target = BenchTarget.readClusterFile(CLUSTER.getDirectory().resolve("cluster.json"));
    try (var workload =
        CheckedWorkload.start(
            target, WorkloadOptions.DEFAULTS.withRate(60).withSizes(20_000, 0).withExpiry(true))) {
      workload.awaitAcknowledgedWrites(150);
      CLUSTER.kill("sin-1", "sin-2");
      workload.awaitAcknowledgedWrites(150);
      CLUSTER.start("sin-1", "sin-2");
      workload.awaitAcknowledgedWrites(150);
      assertThat(workload.finish().violations()).isEmpty();

      // Without the permission to expire, the same history must be wrong, or nothing has expired.
      assertThat(
              HistoryChecker.findViolations(
                  workload.getHistory().stream().map(BucketRulesIT::forbidExpiry).toList()))
          .isNotEmpty();
    }
    CLUSTER.waitForHealthyGroups();
  }

  private static Operation forbidExpiry(Operation each) {
    return new Operation(
        each.type(),
        each.key(),
        each.region(),
        each.endpoint(),
        each.startNanos(),
        each.endNanos(),
        each.outcome(),
        each.etag(),
        each.contentId(),
        each.condition(),
        each.entries(),
        each.detail(),
        each.versionId());
  }

  private static LifecycleRule.Builder createRule(String id) {
    return LifecycleRule.builder()
        .id(id)
        .status(ExpirationStatus.ENABLED)
        .filter(filter -> filter.prefix(""));
  }

  private void setRules(String bucketName, LifecycleRule.Builder... rules) {
    client.putBucketLifecycleConfiguration(
        request ->
            request
                .bucket(bucketName)
                .lifecycleConfiguration(
                    configuration ->
                        configuration.rules(
                            Stream.of(rules).map(LifecycleRule.Builder::build).toList())));
  }

  private VersionedBucket createBucket(String name) {
    return VersionedBucket.createBucket(CLUSTER, name).withClient(client);
  }

  private String putTagged(VersionedBucket bucket, String key, String tagging) {
    return client
        .putObject(
            request -> request.bucket(bucket.name()).key(key).tagging(tagging),
            RequestBody.fromString("tagged"))
        .versionId();
  }

  private CompleteMultipartUploadResponse completeTaggedUpload(
      VersionedBucket bucket, String key, String tagging) {
    String name = bucket.name();
    String uploadId =
        client
            .createMultipartUpload(request -> request.bucket(name).key(key).tagging(tagging))
            .uploadId();
    String etag =
        client
            .uploadPart(
                request -> request.bucket(name).key(key).uploadId(uploadId).partNumber(1),
                RequestBody.fromString("part"))
            .eTag();
    CompletedPart part = CompletedPart.builder().partNumber(1).eTag(etag).build();
    return client.completeMultipartUpload(
        request ->
            request
                .bucket(name)
                .key(key)
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(part)));
  }

  private String setTags(VersionedBucket bucket, String key, String versionId, Tag... tags) {
    return client
        .putObjectTagging(
            request ->
                request
                    .bucket(bucket.name())
                    .key(key)
                    .versionId(versionId)
                    .tagging(tagging -> tagging.tagSet(tags)))
        .versionId();
  }

  private List<Tag> getTags(VersionedBucket bucket, String key, String versionId) {
    return client
        .getObjectTagging(request -> request.bucket(bucket.name()).key(key).versionId(versionId))
        .tagSet();
  }

  private static int readPublicly(String path) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(CLUSTER.getEndpoint("usw").resolve(path)).build();
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
