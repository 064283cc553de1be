package io.homeward.integration.format;

import static io.homeward.integration.format.FixtureObjects.createContent;
import static io.homeward.integration.harness.TestCluster.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.Bucket;
import software.amazon.awssdk.services.s3.model.CORSRule;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Writes and checks what a fixture holds besides {@link FixtureObjects}, from release 0.3.0 on:
 * access keys, a configured and a deleted bucket, a copy, a checksum and an unfinished upload.
 */
record FixtureState(TestCluster cluster) {
  private static final String SECOND_BUCKET = "posters";
  private static final String DELETED_BUCKET = "drafts";
  private static final String SCOPED_KEY_FILE_NAME = "scoped.access-key.json";
  private static final String REVOKED_KEY_FILE_NAME = "revoked.access-key.json";
  private static final String COPY_KEY = "public/copy";
  private static final String COPY_SOURCE_KEY = "coded";
  private static final String CHECKSUM_KEY = "checksum";
  private static final int CHECKSUM_SIZE = 30_000;
  private static final String UNFINISHED_KEY = "unfinished";
  private static final int UNFINISHED_SIZE = FixtureObjects.FIRST_PART_SIZE + 300_000;
  private static final String POLICY =
      """
      {"Statement":[{"Effect":"Allow","Principal":"*","Action":"s3:GetObject",\
      "Resource":"arn:aws:s3:::posters/public/*"}]}\
      """;
  private static final CORSRule CORS_RULE =
      CORSRule.builder().allowedOrigins("https://example.com").allowedMethods("GET").build();

  /** Runs before the drain, so the first part of the unfinished upload reaches home. */
  void writeHomeState() throws IOException {
    S3Client client = cluster.getClient("usw");
    client.createBucket(r -> r.bucket(DELETED_BUCKET));
    client.deleteBucket(r -> r.bucket(DELETED_BUCKET));
    client.createBucket(r -> r.bucket(SECOND_BUCKET));
    client.putBucketPolicy(r -> r.bucket(SECOND_BUCKET).policy(POLICY));
    client.putBucketCors(
        r -> r.bucket(SECOND_BUCKET).corsConfiguration(cors -> cors.corsRules(CORS_RULE)));
    client.copyObject(
        r ->
            r.sourceBucket(BUCKET)
                .sourceKey(COPY_SOURCE_KEY)
                .destinationBucket(SECOND_BUCKET)
                .destinationKey(COPY_KEY));
    client.createMultipartUpload(
        r -> r.bucket(SECOND_BUCKET).key(UNFINISHED_KEY).metadata(FixtureObjects.METADATA));
    uploadPart(1, 0, FixtureObjects.FIRST_PART_SIZE);
    createKey(SCOPED_KEY_FILE_NAME);
    cluster.run("key", "revoke", createKey(REVOKED_KEY_FILE_NAME)).assertSuccess();
  }

  /** Runs while the link is slow. */
  void writePendingState() {
    uploadPart(2, FixtureObjects.FIRST_PART_SIZE, UNFINISHED_SIZE);
    cluster
        .getClient("usw")
        .putObject(
            r ->
                r.bucket(SECOND_BUCKET)
                    .key(CHECKSUM_KEY)
                    .checksumAlgorithm(ChecksumAlgorithm.SHA256),
            RequestBody.fromBytes(createContent(CHECKSUM_KEY, CHECKSUM_SIZE)));
  }

  void assertStateAndCompleteUpload() throws IOException {
    S3Client client = cluster.getClient("sin");
    assertThat(client.listBuckets().buckets())
        .extracting(Bucket::name)
        .containsExactlyInAnyOrder(BUCKET, SECOND_BUCKET);
    assertThat(client.getBucketPolicy(r -> r.bucket(SECOND_BUCKET)).policy()).isEqualTo(POLICY);
    assertThat(client.getBucketCors(r -> r.bucket(SECOND_BUCKET)).corsRules())
        .containsExactly(CORS_RULE);
    assertThat(client.listObjectsV2(r -> r.bucket(SECOND_BUCKET)).contents())
        .extracting(S3Object::key)
        .containsExactly(CHECKSUM_KEY, COPY_KEY);
    // The SDK verifies the checksum that it receives.
    var object =
        client.getObjectAsBytes(
            r -> r.bucket(SECOND_BUCKET).key(CHECKSUM_KEY).checksumMode(ChecksumMode.ENABLED));
    assertThat(object.response().checksumSHA256()).isNotEmpty();
    assertThat(object.asByteArray()).isEqualTo(createContent(CHECKSUM_KEY, CHECKSUM_SIZE));
    assertAccessKeys();
    completeUpload(client);
  }

  private void assertAccessKeys() throws IOException {
    try (S3Client scoped = createClient(SCOPED_KEY_FILE_NAME);
        S3Client revoked = createClient(REVOKED_KEY_FILE_NAME)) {
      assertThat(scoped.getObjectAsBytes(r -> r.bucket(SECOND_BUCKET).key(COPY_KEY)).asByteArray())
          .isEqualTo(
              createContent(COPY_SOURCE_KEY, FixtureObjects.HOME_SIZES.get(COPY_SOURCE_KEY)));
      assertForbidden(scoped, CHECKSUM_KEY);
      assertForbidden(revoked, COPY_KEY);
    }
  }

  private static void assertForbidden(S3Client client, String key) {
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(() -> client.getObjectAsBytes(r -> r.bucket(SECOND_BUCKET).key(key)))
        .extracting(S3Exception::statusCode)
        .isEqualTo(403);
  }

  private void completeUpload(S3Client client) {
    String uploadId = getUploadId();
    List<CompletedPart> parts =
        client
            .listParts(r -> r.bucket(SECOND_BUCKET).key(UNFINISHED_KEY).uploadId(uploadId))
            .parts()
            .stream()
            .map(
                part ->
                    CompletedPart.builder().partNumber(part.partNumber()).eTag(part.eTag()).build())
            .toList();
    client.completeMultipartUpload(
        r ->
            r.bucket(SECOND_BUCKET)
                .key(UNFINISHED_KEY)
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(parts)));
    var object = client.getObjectAsBytes(r -> r.bucket(SECOND_BUCKET).key(UNFINISHED_KEY));
    assertThat(object.asByteArray()).isEqualTo(createContent(UNFINISHED_KEY, UNFINISHED_SIZE));
    assertThat(object.response().metadata()).isEqualTo(FixtureObjects.METADATA);
  }

  private void uploadPart(int partNumber, int startOffset, int endOffset) {
    byte[] content = createContent(UNFINISHED_KEY, UNFINISHED_SIZE);
    String uploadId = getUploadId();
    cluster
        .getClient("usw")
        .uploadPart(
            r ->
                r.bucket(SECOND_BUCKET)
                    .key(UNFINISHED_KEY)
                    .uploadId(uploadId)
                    .partNumber(partNumber),
            RequestBody.fromBytes(Arrays.copyOfRange(content, startOffset, endOffset)));
  }

  private String getUploadId() {
    List<MultipartUpload> uploads =
        cluster.getClient("usw").listMultipartUploads(r -> r.bucket(SECOND_BUCKET)).uploads();
    assertThat(uploads).extracting(MultipartUpload::key).containsExactly(UNFINISHED_KEY);
    return uploads.getFirst().uploadId();
  }

  /** Saves a new key in the cluster's directory, and returns its id. */
  private String createKey(String fileName) throws IOException {
    JsonNode key =
        cluster
            .run("key", "create", "--bucket", SECOND_BUCKET, "--prefix", "public/", "--json")
            .parseJson();
    Files.writeString(cluster.getDirectory().resolve(fileName), key.toString());
    return key.required("access_key").asText();
  }

  private S3Client createClient(String keyFileName) throws IOException {
    JsonNode key =
        new ObjectMapper().readTree(cluster.getDirectory().resolve(keyFileName).toFile());
    return cluster
        .createClientBuilder("usw")
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(
                    key.required("access_key").asText(), key.required("secret_key").asText())))
        .build();
  }
}
