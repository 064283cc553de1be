package io.homeward.integration.s3;

import static io.homeward.integration.s3.VersionedBucket.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static software.amazon.awssdk.services.s3.model.BucketVersioningStatus.ENABLED;

import io.homeward.integration.harness.TestCluster;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.Tag;

/** Tags and the public access block, through the AWS SDK. */
class BucketRulesIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--regions", "sin,usw");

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
    assertFails("NoSuchKey", () -> setTags(bucket, "k", null, KEEP));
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
