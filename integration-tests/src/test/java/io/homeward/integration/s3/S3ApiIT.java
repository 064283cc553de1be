package io.homeward.integration.s3;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.homeward.integration.harness.TestCluster;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.ChecksumType;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectAttributesParts;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.ObjectAttributes;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.ObjectPart;
import software.amazon.awssdk.services.s3.model.Part;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** S3 semantics that depend on the gateway and the index. Writes go to usw, and reads to sin. */
class S3ApiIT {
  private static final int MIN_PART_SIZE = 5 << 20;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--regions", "sin,usw");

  private final S3Client writer = CLUSTER.getClient("usw");
  private final S3Client reader = CLUSTER.getClient("sin");

  @Test
  void readsRangesAndMetadataInBothRegions() {
    byte[] content = createBytes(3_000_001);
    String entityTag =
        writer
            .putObject(
                request -> request.bucket(BUCKET).key("ranges").metadata(Map.of("owner", "ana")),
                RequestBody.fromBytes(content))
            .eTag();

    for (S3Client client : List.of(writer, reader)) {
      assertThat(readRange(client, "ranges", "bytes=0-")).isEqualTo(content);
      assertThat(readRange(client, "ranges", "bytes=65535-2000000"))
          .isEqualTo(Arrays.copyOfRange(content, 65_535, 2_000_001));
      assertThat(readRange(client, "ranges", "bytes=-1")).containsExactly(content[3_000_000]);
      assertFails("InvalidRange", () -> readRange(client, "ranges", "bytes=3000001-"));
      var head =
          client.headObject(request -> request.bucket(BUCKET).key("ranges").ifMatch(entityTag));
      assertThat(head.contentLength()).isEqualTo(content.length);
      assertThat(head.metadata()).containsEntry("owner", "ana");
    }
  }

  @Test
  void storesEmptyObject() {
    CLUSTER.putObject("usw", "empty", new byte[0]);

    assertThat(CLUSTER.getObject("sin", "empty")).isEmpty();
    assertFails("InvalidRange", () -> readRange(reader, "empty", "bytes=0-"));
  }

  @Test
  void evaluatesWriteConditionsAtCommit() {
    assertFails("NoSuchKey", () -> putConditionally("first", "\"any\"", null));
    String firstTag = putConditionally("first", null, "*");
    assertFails("PreconditionFailed", () -> putConditionally("other", null, "*"));
    putConditionally("second", firstTag, null);
    assertFails("PreconditionFailed", () -> putConditionally("other", firstTag, null));
    assertFails(
        "PreconditionFailed",
        () ->
            writer.deleteObject(
                request -> request.bucket(BUCKET).key("conditional").ifMatch(firstTag)));
    Upload upload = Upload.create(writer, "conditional", ChecksumType.COMPOSITE);
    List<CompletedPart> parts = List.of(upload.putPart(1, new byte[1]));
    assertFails(
        "PreconditionFailed",
        () ->
            writer.completeMultipartUpload(
                request ->
                    request
                        .bucket(BUCKET)
                        .key("conditional")
                        .uploadId(upload.id())
                        .ifNoneMatch("*")
                        .multipartUpload(all -> all.parts(parts))));

    assertThat(CLUSTER.getObject("sin", "conditional")).asString().isEqualTo("second");
  }

  @Test
  void listsInUtf8OrderWithoutRepeatingCommonPrefixes() {
    List<String> keys =
        List.of(
            "l/a.b/1", "l/a/1", "l/a/2", "l/a/3", "l/b", "l/c--1", "l/c--2", "l/\uFF21", "l/😀");
    keys.parallelStream().forEach(key -> CLUSTER.putObject("usw", key, new byte[1]));

    assertThat(listEntries("l/", "", 4)).isEqualTo(keys);
    assertThat(listEntries("l/", "/", 1))
        .containsExactly("l/a.b/", "l/a/", "l/b", "l/c--1", "l/c--2", "l/\uFF21", "l/😀");
    assertThat(listEntries("l/c", "--", 1)).containsExactly("l/c--");
    var page =
        reader.listObjects(
            request ->
                request.bucket(BUCKET).prefix("l/").delimiter("/").marker("l/a.b/").maxKeys(1));
    assertThat(page.commonPrefixes()).extracting(CommonPrefix::prefix).containsExactly("l/a/");
    assertThat(page.nextMarker()).isEqualTo("l/a/");
  }

  @Test
  void deletesThousandKeysInOneBatch() {
    List<ObjectIdentifier> identifiers =
        IntStream.range(0, 1000)
            .mapToObj(index -> ObjectIdentifier.builder().key("batch/" + index).build())
            .toList();
    identifiers.subList(0, 8).parallelStream()
        .forEach(object -> CLUSTER.putObject("usw", object.key(), new byte[1]));

    var result =
        writer.deleteObjects(
            request -> request.bucket(BUCKET).delete(delete -> delete.objects(identifiers)));

    assertThat(result.errors()).isEmpty();
    assertThat(result.deleted()).hasSize(1000);
    assertThat(listEntries("batch/", "", 1000)).isEmpty();
  }

  @Test
  void completesPartsFromTwoRegionsRepeatably() throws NoSuchAlgorithmException {
    byte[] first = createBytes(MIN_PART_SIZE);
    byte[] second = createBytes(1000);
    Upload upload = Upload.create(writer, "multipart", ChecksumType.COMPOSITE);
    upload.putPart(1, new byte[7]);
    List<CompletedPart> parts =
        List.of(
            upload.putPart(1, first),
            new Upload(reader, "multipart", upload.id()).putPart(5, second));
    assertThat(
            reader
                .listPartsPaginator(
                    request ->
                        request.bucket(BUCKET).key("multipart").uploadId(upload.id()).maxParts(1))
                .parts())
        .extracting(Part::partNumber)
        .containsExactly(1, 5);

    CompleteMultipartUploadResponse completed = upload.complete(parts);

    MessageDigest md5 = MessageDigest.getInstance("MD5");
    byte[] partDigests = Bytes.concat(md5.digest(first), md5.digest(second));
    assertThat(completed.eTag())
        .isEqualTo('"' + HexFormat.of().formatHex(md5.digest(partDigests)) + "-2\"");
    assertThat(completed.checksumCRC32())
        .isEqualTo(encode(computeCrc(Bytes.concat(computeCrc(first), computeCrc(second)))) + "-2");
    assertThat(CLUSTER.getObject("sin", "multipart")).isEqualTo(Bytes.concat(first, second));
    var lastPart =
        reader.getObjectAsBytes(request -> request.bucket(BUCKET).key("multipart").partNumber(2));
    assertThat(lastPart.asByteArray()).isEqualTo(second);
    assertThat(lastPart.response().partsCount()).isEqualTo(2);
    assertThat(
            reader
                .headObject(request -> request.bucket(BUCKET).key("multipart").partNumber(2))
                .contentLength())
        .isEqualTo(1000);

    CLUSTER.putObject("usw", "multipart", new byte[] {1});
    assertThat(upload.complete(parts).eTag()).isEqualTo(completed.eTag());
    assertThat(CLUSTER.getObject("sin", "multipart")).containsExactly(1);
  }

  @Test
  void describesEachPartWithChecksumThatItComputed() {
    byte[] first = createBytes(MIN_PART_SIZE);
    byte[] second = createBytes(1000);
    try (S3Client plain =
        CLUSTER
            .createClientBuilder("usw-1")
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .build()) {
      Upload upload = Upload.create(plain, "described", ChecksumType.FULL_OBJECT);
      var completed = upload.complete(List.of(upload.putPart(1, first), upload.putPart(2, second)));

      assertThat(upload.id()).endsWith("-crc32");
      assertThat(completed.checksumCRC32())
          .isEqualTo(encode(computeCrc(Bytes.concat(first, second))));
    }

    GetObjectAttributesParts firstPage = getPartPage("described", 0);
    GetObjectAttributesParts lastPage = getPartPage("described", firstPage.nextPartNumberMarker());
    assertThat(List.of(firstPage, lastPage))
        .extracting(GetObjectAttributesParts::isTruncated)
        .containsExactly(true, false);
    assertThat(List.of(firstPage, lastPage))
        .flatExtracting(GetObjectAttributesParts::parts)
        .extracting(ObjectPart::partNumber, ObjectPart::size, ObjectPart::checksumCRC32)
        .containsExactly(
            tuple(1, (long) first.length, encode(computeCrc(first))),
            tuple(2, (long) second.length, encode(computeCrc(second))));
    var head =
        writer.headObject(
            request ->
                request
                    .bucket(BUCKET)
                    .key("described")
                    .partNumber(1)
                    .checksumMode(ChecksumMode.ENABLED));
    assertThat(head.checksumCRC32()).isEqualTo(encode(computeCrc(first)));
    var part =
        writer.getObjectAsBytes(
            request ->
                request
                    .bucket(BUCKET)
                    .key("described")
                    .partNumber(2)
                    .checksumMode(ChecksumMode.ENABLED));
    assertThat(part.response().checksumCRC32()).isEqualTo(encode(computeCrc(second)));
  }

  @Test
  void refusesInvalidCompletionsAndAbortsUpload() {
    Upload upload = Upload.create(writer, "invalid/k", ChecksumType.COMPOSITE);
    Upload sibling = Upload.create(writer, "invalid/k", ChecksumType.COMPOSITE);
    CompletedPart first = upload.putPart(1, new byte[1]);
    CompletedPart second = upload.putPart(2, new byte[2]);

    assertFails("EntityTooSmall", () -> upload.complete(List.of(first, second)));
    assertFails("InvalidPartOrder", () -> upload.complete(List.of(second, first)));
    assertFails(
        "InvalidPart",
        () -> upload.complete(List.of(first.toBuilder().eTag(second.eTag()).build())));
    List<CompletedPart> malformed = List.of(first.toBuilder().eTag("malformed").build());
    assertFails("InvalidPart", () -> upload.complete(malformed));
    assertFails(
        "NoSuchUpload", () -> new Upload(writer, "invalid/k", "unknown").complete(malformed));
    assertThat(
            reader
                .listMultipartUploadsPaginator(
                    request -> request.bucket(BUCKET).prefix("invalid/").maxUploads(1))
                .uploads())
        .extracting(MultipartUpload::uploadId)
        .containsSubsequence(upload.id(), sibling.id());

    writer.abortMultipartUpload(
        request -> request.bucket(BUCKET).key("invalid/k").uploadId(upload.id()));

    assertFails("NoSuchUpload", () -> upload.putPart(3, new byte[1]));
    assertFails("NoSuchUpload", () -> upload.complete(List.of(first)));
    assertFails(
        "NoSuchUpload", () -> new Upload(writer, "invalid/k", "unknown").putPart(1, new byte[1]));
    assertFails("NoSuchKey", () -> CLUSTER.getObject("sin", "invalid/k"));
  }

  @Test
  void copiesObjectsAndRangesThatOutliveTheirSource() {
    byte[] content = createBytes(MIN_PART_SIZE + 100);
    CLUSTER.putObject("usw", "source", content);
    reader.copyObject(
        request ->
            request
                .sourceBucket(BUCKET)
                .sourceKey("source")
                .destinationBucket(BUCKET)
                .destinationKey("copy"));
    Upload upload = Upload.create(writer, "assembled", ChecksumType.FULL_OBJECT);
    List<CompletedPart> parts =
        List.of(
            upload.copyPart(1, "source", "bytes=100-" + (content.length - 1)),
            upload.copyPart(2, "source", "bytes=0-99"));
    upload.complete(parts);

    writer.deleteObject(request -> request.bucket(BUCKET).key("source"));

    assertThat(CLUSTER.getObject("usw", "copy")).isEqualTo(content);
    byte[] expected =
        Bytes.concat(Arrays.copyOfRange(content, 100, content.length), Arrays.copyOf(content, 100));
    var assembled =
        reader.getObjectAsBytes(
            request -> request.bucket(BUCKET).key("assembled").checksumMode(ChecksumMode.ENABLED));
    assertThat(assembled.asByteArray()).isEqualTo(expected);
    assertThat(assembled.response().checksumCRC32()).isEqualTo(encode(computeCrc(expected)));
  }

  @Test
  void deletesOnlyEmptyBucketAndForgetsItEverywhere() {
    assertFails(
        "InvalidLocationConstraint",
        () ->
            writer.createBucket(
                request ->
                    request
                        .bucket("temporary")
                        .createBucketConfiguration(
                            options -> options.locationConstraint("nowhere"))));
    writer.createBucket(request -> request.bucket("temporary"));
    reader.putObject(request -> request.bucket("temporary").key("k"), RequestBody.fromString("x"));
    assertThat(reader.headBucket(request -> request.bucket("temporary")).bucketRegion())
        .isEqualTo("sin");
    assertFails(
        "BucketAlreadyOwnedByYou",
        () -> reader.createBucket(request -> request.bucket("temporary")));
    assertFails(
        "BucketNotEmpty", () -> writer.deleteBucket(request -> request.bucket("temporary")));

    writer.deleteObject(request -> request.bucket("temporary").key("k"));
    reader.deleteBucket(request -> request.bucket("temporary"));

    assertFails(
        "NoSuchBucket",
        () ->
            writer.putObject(
                request -> request.bucket("temporary").key("k"), RequestBody.fromString("x")));
    assertFails("NoSuchBucket", () -> writer.listObjectsV2(request -> request.bucket("temporary")));
  }

  @Test
  void endsPublicReadsEverywhereWhenPolicyIsDeleted() {
    CLUSTER.putObject("usw", "public/k", new byte[1]);
    String policy =
        """
        {"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
          "Resource": "arn:aws:s3:::clips/public/*"}}
        """;
    try (S3Client anonymous =
        CLUSTER
            .createClientBuilder("usw-2")
            .credentialsProvider(AnonymousCredentialsProvider.create())
            .build()) {
      reader.putBucketPolicy(request -> request.bucket(BUCKET).policy(policy));
      TestCluster.waitUntil(
          "the policy to arrive", () -> readRange(anonymous, "public/k", "bytes=0-"));

      reader.deleteBucketPolicy(request -> request.bucket(BUCKET));

      assertFails("AccessDenied", () -> readRange(anonymous, "public/k", "bytes=0-"));
    }
  }

  private GetObjectAttributesParts getPartPage(String key, int marker) {
    return writer
        .getObjectAttributes(
            request ->
                request
                    .bucket(BUCKET)
                    .key(key)
                    .objectAttributes(ObjectAttributes.OBJECT_PARTS)
                    .partNumberMarker(marker)
                    .maxParts(1))
        .objectParts();
  }

  private String putConditionally(String text, String ifMatch, String ifNoneMatch) {
    return writer
        .putObject(
            request ->
                request.bucket(BUCKET).key("conditional").ifMatch(ifMatch).ifNoneMatch(ifNoneMatch),
            RequestBody.fromString(text))
        .eTag();
  }

  private List<String> listEntries(String prefix, String delimiter, int pageSize) {
    List<String> entries = new ArrayList<>();
    for (var page :
        reader.listObjectsV2Paginator(
            request ->
                request.bucket(BUCKET).prefix(prefix).delimiter(delimiter).maxKeys(pageSize))) {
      assertThat(page.keyCount()).isLessThanOrEqualTo(pageSize);
      page.contents().stream().map(S3Object::key).forEach(entries::add);
      page.commonPrefixes().stream().map(CommonPrefix::prefix).forEach(entries::add);
    }
    return entries;
  }

  private static byte[] readRange(S3Client client, String key, String range) {
    return client
        .getObjectAsBytes(request -> request.bucket(BUCKET).key(key).range(range))
        .asByteArray();
  }

  private static void assertFails(String expectedCode, ThrowingCallable call) {
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(call)
        .satisfies(
            failure -> assertThat(failure.awsErrorDetails().errorCode()).isEqualTo(expectedCode));
  }

  private static byte[] createBytes(int size) {
    var bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }

  private static byte[] computeCrc(byte[] bytes) {
    var crc = new CRC32();
    crc.update(bytes);
    return Ints.toByteArray((int) crc.getValue());
  }

  private static String encode(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  /** A multipart upload with CRC32 checksums. */
  private record Upload(S3Client client, String key, String id) {
    static Upload create(S3Client client, String key, ChecksumType type) {
      var created =
          client.createMultipartUpload(
              request ->
                  request
                      .bucket(BUCKET)
                      .key(key)
                      .checksumAlgorithm(ChecksumAlgorithm.CRC32)
                      .checksumType(type));
      return new Upload(client, key, created.uploadId());
    }

    CompletedPart putPart(int number, byte[] content) {
      var part =
          client.uploadPart(
              request -> request.bucket(BUCKET).key(key).uploadId(id).partNumber(number),
              RequestBody.fromBytes(content));
      return CompletedPart.builder()
          .partNumber(number)
          .eTag(part.eTag())
          .checksumCRC32(part.checksumCRC32())
          .build();
    }

    CompletedPart copyPart(int number, String sourceKey, String range) {
      var part =
          client
              .uploadPartCopy(
                  request ->
                      request
                          .sourceBucket(BUCKET)
                          .sourceKey(sourceKey)
                          .copySourceRange(range)
                          .destinationBucket(BUCKET)
                          .destinationKey(key)
                          .uploadId(id)
                          .partNumber(number))
              .copyPartResult();
      return CompletedPart.builder()
          .partNumber(number)
          .eTag(part.eTag())
          .checksumCRC32(part.checksumCRC32())
          .build();
    }

    CompleteMultipartUploadResponse complete(List<CompletedPart> parts) {
      return client.completeMultipartUpload(
          request ->
              request
                  .bucket(BUCKET)
                  .key(key)
                  .uploadId(id)
                  .multipartUpload(upload -> upload.parts(parts)));
    }
  }
}
