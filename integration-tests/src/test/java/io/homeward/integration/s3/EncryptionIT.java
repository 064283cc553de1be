package io.homeward.integration.s3;

import static io.homeward.integration.harness.DiskSearch.listFilesContaining;
import static io.homeward.integration.harness.TestCluster.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static software.amazon.awssdk.services.s3.model.ServerSideEncryption.AES256;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.integration.harness.TestCluster;
import io.homeward.objectapi.Digests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ObjectAttributes;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.ServerSideEncryptionConfiguration;
import software.amazon.awssdk.services.s3.model.ServerSideEncryptionRule;

/** SSE-S3, SSE-C and master keys, through the AWS SDK and on the disks. */
class EncryptionIT {
  private static final String PLAINTEXT_GATEWAY = "usw-5";
  private static final int PART_BYTES = (5 << 20) + 3;
  private static final String CUSTOMER_PREFIX = "x-amz-server-side-encryption-customer-";
  private static final String SOURCE_PREFIX = "x-amz-copy-source-server-side-encryption-customer-";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--regions=sin,usw",
          "--https",
          "--set=" + PLAINTEXT_GATEWAY + ":encryption.by_default=false");

  private final S3Client nearby = CLUSTER.getClient("usw-1");
  private final S3Client home = CLUSTER.getClient("sin-1");

  @Test
  void noFileHoldsThePlaintextOfANewObjectOrItsCopy() throws IOException {
    byte[] small = createBytes(100_000);
    byte[] large = createBytes(PART_BYTES + 1000);
    byte[] control = createBytes(100_000);
    var put =
        nearby.putObject(
            each -> each.bucket(BUCKET).key("disk/small"), RequestBody.fromBytes(small));
    var completion = uploadInParts(home, "disk/large", large, _ -> {});
    var copy =
        nearby.copyObject(
            each ->
                each.sourceBucket(BUCKET)
                    .sourceKey("disk/large")
                    .destinationBucket(BUCKET)
                    .destinationKey("disk/copy"));
    CLUSTER.putObject(PLAINTEXT_GATEWAY, "control", control);
    CLUSTER.waitForDrain();

    // Repeated reads fill the region's cache.
    for (String location : List.of("usw-2", "usw-3", "usw-3", "sin-2")) {
      assertThat(CLUSTER.getObject(location, "disk/small")).isEqualTo(small);
      assertThat(CLUSTER.getObject(location, "disk/large")).isEqualTo(large);
      assertThat(CLUSTER.getObject(location, "disk/copy")).isEqualTo(large);
    }

    assertThat(listFilesContaining(getDataDirectories(), takeSample(control, 0))).isNotEmpty();
    assertThat(
            listFilesContaining(
                getDataDirectories(),
                takeSample(small, 0),
                takeSample(large, 0),
                takeSample(large, 3 << 20),
                takeSample(large, PART_BYTES)))
        .isEmpty();
    assertThat(
            List.of(
                put.serverSideEncryption(),
                completion.serverSideEncryption(),
                copy.serverSideEncryption(),
                headObject("disk/large").serverSideEncryption()))
        .containsOnly(AES256);
    assertThat(headObject("control").serverSideEncryption()).isNull();
    assertThat(put.eTag()).contains(HexFormat.of().formatHex(Digests.MD5.create().digest(small)));
    assertThat(copy.copyObjectResult().eTag())
        .contains(HexFormat.of().formatHex(Digests.MD5.create().digest(large)));
    assertThat(home.listObjectsV2(each -> each.bucket(BUCKET).prefix("disk/")).contents())
        .extracting(S3Object::size)
        .containsExactly((long) large.length, (long) large.length, (long) small.length);
  }

  @Test
  void headerEncryptsWhereThatIsNotTheDefault() {
    S3Client client = CLUSTER.getClient(PLAINTEXT_GATEWAY);
    byte[] content = createBytes(1000);
    CLUSTER.putObject(PLAINTEXT_GATEWAY, "requested", content);
    client.copyObject(
        each ->
            each.sourceBucket(BUCKET)
                .sourceKey("requested")
                .destinationBucket(BUCKET)
                .destinationKey("requested")
                .serverSideEncryption(AES256));
    String uploadId =
        client
            .createMultipartUpload(
                each -> each.bucket(BUCKET).key("parts").serverSideEncryption(AES256))
            .uploadId();

    var part =
        client.uploadPart(
            each -> each.bucket(BUCKET).key("parts").uploadId(uploadId).partNumber(1),
            RequestBody.fromBytes(content));

    assertThat(part.serverSideEncryption()).isEqualTo(AES256);
    assertThat(headObject("requested").serverSideEncryption()).isEqualTo(AES256);
    assertThat(CLUSTER.getObject("sin", "requested")).isEqualTo(content);
  }

  @Test
  void bucketConfigurationEncryptsOnEveryGatewayAndBlocksCustomerKeys() {
    S3Client client = CLUSTER.getClient(PLAINTEXT_GATEWAY);
    String bucket = "configured";
    client.createBucket(each -> each.bucket(bucket));
    var rule =
        ServerSideEncryptionRule.builder()
            .applyServerSideEncryptionByDefault(each -> each.sseAlgorithm(AES256))
            .bucketKeyEnabled(true)
            .blockedEncryptionTypes(each -> each.encryptionTypeWithStrings("SSE-C"))
            .build();
    var key = createKeyHeaders(CUSTOMER_PREFIX, createBytes(32));

    putRule(client, bucket, rule);

    assertThat(getRule(client, bucket)).isEqualTo(rule);
    assertThat(
            client
                .putObject(each -> each.bucket(bucket).key("a"), RequestBody.empty())
                .serverSideEncryption())
        .isEqualTo(AES256);
    assertFails(
        403,
        () ->
            client.putObject(
                each -> each.bucket(bucket).key("b").overrideConfiguration(key),
                RequestBody.empty()));
    assertFails(
        501,
        () ->
            putRule(
                client,
                bucket,
                rule.copy(
                    changed ->
                        changed.applyServerSideEncryptionByDefault(
                            each -> each.sseAlgorithm("aws:kms")))));

    client.deleteBucketEncryption(each -> each.bucket(bucket));

    assertFails(404, () -> getRule(client, bucket));
    assertThat(getRule(home, bucket).applyServerSideEncryptionByDefault().sseAlgorithm())
        .isEqualTo(AES256);
  }

  @Test
  void customerKeyIsVerifiedEvenWithoutBytes() {
    var key = createKeyHeaders(CUSTOMER_PREFIX, createBytes(32));
    var otherKey = createKeyHeaders(CUSTOMER_PREFIX, createBytes(32));
    nearby.putObject(
        each -> each.bucket(BUCKET).key("empty").overrideConfiguration(key), RequestBody.empty());
    CLUSTER.putObject("usw-1", "ordinary", new byte[1]);

    assertThat(getObject("empty", null, key)).isEmpty();
    assertFails(403, () -> getObject("empty", null, otherKey));
    assertFails(400, () -> getObject("empty", null, _ -> {}));
    assertFails(400, () -> headObject("empty"));
    assertFails(400, () -> getObject("ordinary", null, key));
    assertFails(400, () -> getSize("empty", _ -> {}));
    assertFails(403, () -> getSize("empty", otherKey));
    assertThat(getSize("empty", key)).isZero();
    assertThat(home.getObjectTagging(each -> each.bucket(BUCKET).key("empty")).tagSet()).isEmpty();
  }

  @Test
  void customerKeyCoversPartsAndCopiesAndReachesNoDisk() throws IOException {
    byte[] keyBytes = createBytes(32);
    var key = createKeyHeaders(CUSTOMER_PREFIX, keyBytes);
    byte[] otherKeyBytes = createBytes(32);
    var otherKey = createKeyHeaders(CUSTOMER_PREFIX, otherKeyBytes);
    byte[] content = createBytes(PART_BYTES + 1000);
    uploadInParts(home, "private", content, key);
    String uploadId =
        home.createMultipartUpload(
                each -> each.bucket(BUCKET).key("open").overrideConfiguration(key))
            .uploadId();

    copyObject("private", "rekeyed", createKeyHeaders(SOURCE_PREFIX, keyBytes).andThen(otherKey));

    assertThat(getObject("private", "bytes=-2000", key))
        .isEqualTo(Arrays.copyOfRange(content, content.length - 2000, content.length));
    assertThat(getObject("rekeyed", null, otherKey)).isEqualTo(content);
    assertThat(
            home.headObject(each -> each.bucket(BUCKET).key("private").overrideConfiguration(key))
                .sseCustomerKeyMD5())
        .isEqualTo(Base64.getEncoder().encodeToString(Digests.MD5.create().digest(keyBytes)));
    copyObject("rekeyed", "public", createKeyHeaders(SOURCE_PREFIX, otherKeyBytes));
    String md5 = HexFormat.of().formatHex(Digests.MD5.create().digest(content));
    assertThat(home.listObjectsV2(each -> each.bucket(BUCKET)).contents())
        .filteredOn(object -> object.eTag().contains(md5))
        .singleElement()
        .matches(object -> object.key().equals("public"));
    assertFails(403, () -> getObject("private", "bytes=-1", otherKey));
    assertFails(403, () -> getObject("rekeyed", null, key));
    assertFails(400, () -> copyObject("private", "exposed", _ -> {}));
    assertFails(400, () -> uploadPart(nearby, "open", uploadId, 1, new byte[1], otherKey));
    assertFails(400, () -> uploadPart(nearby, "open", uploadId, 1, new byte[1], _ -> {}));
    assertThat(
            listFilesContaining(
                CLUSTER.getDirectory(), keyBytes, Base64.getEncoder().encode(keyBytes)))
        .isEmpty();
  }

  @Test
  void rotatesTheMasterKey() throws IOException {
    String gateway = "usw-4";
    Path file = CLUSTER.getDirectory().resolve("master.keys");
    byte[] oldKey = createBytes(32);
    byte[] content = createBytes(50_000);
    Files.writeString(file, HexFormat.of().formatHex(oldKey));
    CLUSTER.restart(gateway, "--set", gateway + ":encryption.master_key_file=" + file);
    CLUSTER.putObject(gateway, "old", content);

    Files.writeString(
        file, HexFormat.of().formatHex(createBytes(32)) + "\n" + Files.readString(file));
    CLUSTER.restart(gateway);
    CLUSTER.putObject(gateway, "new", content);
    String uploadId =
        nearby.createMultipartUpload(each -> each.bucket(BUCKET).key("mixed")).uploadId();
    List<CompletedPart> parts =
        List.of(
            uploadPart(nearby, "mixed", uploadId, 1, new byte[PART_BYTES], _ -> {}),
            uploadPart(CLUSTER.getClient(gateway), "mixed", uploadId, 2, content, _ -> {}));
    CompleteMultipartUploadRequest completion =
        CompleteMultipartUploadRequest.builder()
            .bucket(BUCKET)
            .key("mixed")
            .uploadId(uploadId)
            .multipartUpload(upload -> upload.parts(parts))
            .build();
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(() -> nearby.completeMultipartUpload(completion))
        .withMessageContaining("Part 2 needs the master key")
        .satisfies(error -> assertThat(error.statusCode()).isEqualTo(503));
    CLUSTER.getClient(gateway).completeMultipartUpload(completion);

    assertThat(CLUSTER.getObject(gateway, "old")).isEqualTo(content);
    assertThat(CLUSTER.getObject(gateway, "new")).isEqualTo(content);
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(
            () ->
                CLUSTER
                    .getClientWithoutRetries("usw-1")
                    .getObjectAsBytes(each -> each.bucket(BUCKET).key("new")))
        .withMessageContaining("encryption.master_key_file lacks");
    // Only its second part needs the key, and the response must not start before that is known.
    assertFails(
        503,
        () ->
            CLUSTER
                .getClientWithoutRetries("usw-1")
                .getObjectAsBytes(each -> each.bucket(BUCKET).key("mixed")));
    // No erasure reaches a node's log, so the warning of a 503 must not name the object.
    TestCluster.waitUntil(
        "the warning",
        () -> assertThat(CLUSTER.readLog("usw-1")).contains("encryption.master_key_file lacks"));
    assertThat(CLUSTER.readLog("usw-1")).doesNotContainPattern(BUCKET + "\\W+new");
    assertThat(listFilesContaining(getDataDirectories(), oldKey)).isEmpty();

    waitForKeyWarning(".* is missing on .*usw-1.*");
    assertThat(listKeyWarnings()).noneMatch(warning -> warning.contains(gateway));
    String keys = Files.readString(file);
    Files.writeString(file, HexFormat.of().formatHex(oldKey));
    waitForKeyWarning(".*usw-4.* no longer has the keys .*");
    // Then no gateway has the new key, and only the failed read shows that it exists.
    CLUSTER.restart(gateway);
    waitForKeyWarning(".* is missing on .*usw-4.*");
    // The other gateways also lack the old key, whose object is not lost.
    assertThat(CLUSTER.run("fsck").output()).contains("3 versions or uploads of " + BUCKET);
    assertThat(CLUSTER.run("lost-keys").output().lines())
        .allMatch(line -> line.contains("may_recover"))
        .anyMatch(line -> line.contains("\"new\""))
        .anyMatch(line -> line.contains("\"mixed\""))
        .hasSize(2);
    Files.delete(file);
    waitForKeyWarning(".*usw-4.* cannot read .*master.keys.*");
    Files.writeString(file, keys);
  }

  private static void waitForKeyWarning(String pattern) {
    TestCluster.waitUntil(
        "a warning", () -> assertThat(listKeyWarnings()).anyMatch(each -> each.matches(pattern)));
  }

  private static List<String> listKeyWarnings() {
    return CLUSTER
        .getStatus()
        .required("warnings")
        .valueStream()
        .map(JsonNode::asText)
        .filter(warning -> warning.contains("master_key_file"))
        .toList();
  }

  private CompleteMultipartUploadResponse uploadInParts(
      S3Client client,
      String key,
      byte[] content,
      Consumer<AwsRequestOverrideConfiguration.Builder> headers) {
    String uploadId =
        client
            .createMultipartUpload(
                each -> each.bucket(BUCKET).key(key).overrideConfiguration(headers))
            .uploadId();
    List<CompletedPart> parts =
        List.of(
            uploadPart(client, key, uploadId, 1, Arrays.copyOf(content, PART_BYTES), headers),
            uploadPart(
                client,
                key,
                uploadId,
                2,
                Arrays.copyOfRange(content, PART_BYTES, content.length),
                headers));
    return client.completeMultipartUpload(
        each ->
            each.bucket(BUCKET)
                .key(key)
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(parts)));
  }

  private static CompletedPart uploadPart(
      S3Client client,
      String key,
      String uploadId,
      int partNumber,
      byte[] content,
      Consumer<AwsRequestOverrideConfiguration.Builder> headers) {
    var part =
        client.uploadPart(
            each ->
                each.bucket(BUCKET)
                    .key(key)
                    .uploadId(uploadId)
                    .partNumber(partNumber)
                    .overrideConfiguration(headers),
            RequestBody.fromBytes(content));
    return CompletedPart.builder().partNumber(partNumber).eTag(part.eTag()).build();
  }

  private void copyObject(
      String sourceKey, String key, Consumer<AwsRequestOverrideConfiguration.Builder> headers) {
    nearby.copyObject(
        each ->
            each.sourceBucket(BUCKET)
                .sourceKey(sourceKey)
                .destinationBucket(BUCKET)
                .destinationKey(key)
                .overrideConfiguration(headers));
  }

  private byte[] getObject(
      String key, String range, Consumer<AwsRequestOverrideConfiguration.Builder> headers) {
    return nearby
        .getObjectAsBytes(
            each -> each.bucket(BUCKET).key(key).range(range).overrideConfiguration(headers))
        .asByteArray();
  }

  private long getSize(String key, Consumer<AwsRequestOverrideConfiguration.Builder> headers) {
    return home.getObjectAttributes(
            each ->
                each.bucket(BUCKET)
                    .key(key)
                    .objectAttributes(ObjectAttributes.OBJECT_SIZE)
                    .overrideConfiguration(headers))
        .objectSize();
  }

  private static void putRule(S3Client client, String bucket, ServerSideEncryptionRule rule) {
    client.putBucketEncryption(
        each ->
            each.bucket(bucket)
                .serverSideEncryptionConfiguration(
                    ServerSideEncryptionConfiguration.builder().rules(rule).build()));
  }

  private static ServerSideEncryptionRule getRule(S3Client client, String bucket) {
    return client
        .getBucketEncryption(each -> each.bucket(bucket))
        .serverSideEncryptionConfiguration()
        .rules()
        .getFirst();
  }

  private HeadObjectResponse headObject(String key) {
    return home.headObject(each -> each.bucket(BUCKET).key(key));
  }

  private static Consumer<AwsRequestOverrideConfiguration.Builder> createKeyHeaders(
      String prefix, byte[] key) {
    return request ->
        request
            .putHeader(prefix + "algorithm", "AES256")
            .putHeader(prefix + "key", Base64.getEncoder().encodeToString(key))
            .putHeader(
                prefix + "key-MD5",
                Base64.getEncoder().encodeToString(Digests.MD5.create().digest(key)));
  }

  private static void assertFails(int expectedStatusCode, ThrowingCallable request) {
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(request)
        .satisfies(error -> assertThat(error.statusCode()).isEqualTo(expectedStatusCode));
  }

  private static Path getDataDirectories() {
    return CLUSTER.getDirectory().resolve("data");
  }

  private static byte[] takeSample(byte[] content, int offset) {
    return Arrays.copyOfRange(content, offset, offset + 32);
  }

  private static byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    ThreadLocalRandom.current().nextBytes(bytes);
    return bytes;
  }
}
