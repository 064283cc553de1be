package io.homeward.s3;

import static io.homeward.s3.TestServer.BUCKET;
import static io.homeward.s3.TestServer.createBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.protocol.console.UploadActivity;
import io.homeward.protocol.console.UploadRate;
import io.homeward.s3.activity.UploadActivities;
import io.homeward.s3.wire.XmlElement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.Bucket;
import software.amazon.awssdk.services.s3.model.BucketAlreadyOwnedByYouException;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.ChecksumType;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.MetadataDirective;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectAttributes;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.Part;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The AWS SDK for Java, whose HTTP uploads use signed chunks, against the protocol layer. */
class SdkTest {
  private static final List<String> AWKWARD_KEYS =
      List.of("100%25", "a b+c", "a&<>\"'", "a//../b", "a?b#c=d;e", "line\r\nbreak", "é/😀");

  @RegisterExtension final TestServer server = new TestServer();
  private final S3Client client = server.createClientBuilder().build();

  @AfterEach
  void closeClient() {
    client.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"CRC32", "CRC32C", "SHA1", "SHA256"})
  void verifiesSignedTrailerAndReturnsChecksum(String algorithm) {
    for (int size : new int[] {0, 1, 700_001}) {
      byte[] content = createBytes(size);
      client.putObject(
          request -> request.bucket(BUCKET).key("k").checksumAlgorithm(algorithm),
          RequestBody.fromBytes(content));

      var object =
          client.getObjectAsBytes(
              request -> request.bucket(BUCKET).key("k").checksumMode(ChecksumMode.ENABLED));

      assertThat(object.asByteArray()).isEqualTo(content);
      assertThat(object.response().contentEncoding()).isNull();
      assertThat(object.response().getValueForField("Checksum" + algorithm, String.class))
          .isPresent();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acceptsSignedBodyWithoutChecksum(boolean isChunked) {
    byte[] content = createBytes(300_000);
    try (S3Client plainClient =
        server
            .createClientBuilder()
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .serviceConfiguration(options -> options.chunkedEncodingEnabled(isChunked))
            .build()) {
      plainClient.putObject(
          request -> request.bucket(BUCKET).key("k"), RequestBody.fromBytes(content));
    }

    assertThat(server.store.objects.get("k").bytes().toByteArray()).isEqualTo(content);
  }

  @Test
  void keepsAwkwardKeysInPathsListingsCopiesAndBatchDeletes() {
    for (String key : AWKWARD_KEYS) {
      putText("source/" + key, key);
      client.copyObject(
          request ->
              request
                  .sourceBucket(BUCKET)
                  .sourceKey("source/" + key)
                  .destinationBucket(BUCKET)
                  .destinationKey(key));
      client.deleteObject(request -> request.bucket(BUCKET).key("source/" + key));
    }

    assertThat(server.store.objects.keySet()).containsExactlyElementsOf(AWKWARD_KEYS);
    assertThat(
            client.listObjectsV2Paginator(request -> request.bucket(BUCKET).maxKeys(2)).contents())
        .extracting(S3Object::key)
        .containsExactlyElementsOf(AWKWARD_KEYS);
    assertThat(
            client
                .listObjects(request -> request.bucket(BUCKET).encodingType(EncodingType.URL))
                .contents())
        .extracting(S3Object::key)
        .containsExactlyElementsOf(AWKWARD_KEYS);
    assertThat(
            client
                .listObjectVersionsPaginator(request -> request.bucket(BUCKET).maxKeys(3))
                .versions())
        .extracting(ObjectVersion::key)
        .containsExactlyElementsOf(AWKWARD_KEYS);

    List<ObjectIdentifier> identifiers =
        AWKWARD_KEYS.stream().map(key -> ObjectIdentifier.builder().key(key).build()).toList();
    var result =
        client.deleteObjects(
            request -> request.bucket(BUCKET).delete(delete -> delete.objects(identifiers)));
    assertThat(result.deleted()).hasSameSizeAs(AWKWARD_KEYS);
    assertThat(server.store.objects).isEmpty();
  }

  @Test
  void storesMetadataAndOverridesResponseHeaders() {
    client.putObject(
        request ->
            request
                .bucket(BUCKET)
                .key("k")
                .contentType("video/mp4")
                .contentEncoding("gzip")
                .cacheControl("max-age=60")
                .metadata(Map.of("Title", "two  spaces")),
        RequestBody.fromString("x"));

    var head =
        client.headObject(
            request -> request.bucket(BUCKET).key("k").responseContentDisposition("attachment"));

    assertThat(head.contentType()).isEqualTo("video/mp4");
    assertThat(head.contentEncoding()).isEqualTo("gzip");
    assertThat(head.cacheControl()).isEqualTo("max-age=60");
    assertThat(head.contentDisposition()).isEqualTo("attachment");
    assertThat(head.metadata()).isEqualTo(Map.of("title", "two  spaces"));
    assertThat(head.eTag()).isEqualTo("\"9dd4e461268c8034f5c8564e155c67a6\"");
  }

  @Test
  void replacesMetadataInCopyToItself() {
    putText("k", "content");

    client.copyObject(
        request ->
            request
                .sourceBucket(BUCKET)
                .sourceKey("k")
                .destinationBucket(BUCKET)
                .destinationKey("k")
                .metadataDirective(MetadataDirective.REPLACE)
                .contentType("image/png"));

    assertThat(server.store.objects.get("k").info().getMetadata().getContentType())
        .isEqualTo("image/png");
  }

  @Test
  void uploadsCopiesListsAndCompletesParts() {
    putText("source", "0123456789");
    String uploadId =
        client
            .createMultipartUpload(
                request ->
                    request
                        .bucket(BUCKET)
                        .key("k")
                        .checksumAlgorithm(ChecksumAlgorithm.CRC32)
                        .checksumType(ChecksumType.FULL_OBJECT))
            .uploadId();
    client.uploadPart(
        request -> request.bucket(BUCKET).key("k").uploadId(uploadId).partNumber(1),
        RequestBody.fromString("abc"));
    client.uploadPartCopy(
        request ->
            request
                .sourceBucket(BUCKET)
                .sourceKey("source")
                .copySourceRange("bytes=2-4")
                .destinationBucket(BUCKET)
                .destinationKey("k")
                .uploadId(uploadId)
                .partNumber(2));
    assertThat(client.listMultipartUploads(request -> request.bucket(BUCKET)).uploads()).hasSize(1);
    List<Part> parts =
        client.listParts(request -> request.bucket(BUCKET).key("k").uploadId(uploadId)).parts();
    List<CompletedPart> completedParts =
        parts.stream()
            .map(
                part ->
                    CompletedPart.builder()
                        .partNumber(part.partNumber())
                        .eTag(part.eTag())
                        .checksumCRC32(part.checksumCRC32())
                        .build())
            .toList();

    var completed =
        client.completeMultipartUpload(
            request ->
                request
                    .bucket(BUCKET)
                    .key("k")
                    .uploadId(uploadId)
                    .checksumCRC32("AAAAAQ==")
                    .mpuObjectSize(6L)
                    .multipartUpload(upload -> upload.parts(completedParts)));

    assertThat(completed.eTag()).endsWith("-2\"");
    assertThat(server.store.objects.get("k").bytes().toStringUtf8()).isEqualTo("abc234");
    assertThat(server.store.lastCompletion.getExpectedSize()).isEqualTo(6);
    assertThat(server.store.lastCompletion.getExpectedChecksum().getValue().toByteArray())
        .containsExactly(0, 0, 0, 1);
    assertThat(server.store.lastCompletion.getPartsList()).allMatch(part -> part.hasChecksum());
    var attributes =
        client.getObjectAttributes(
            request ->
                request.bucket(BUCKET).key("k").objectAttributes(ObjectAttributes.knownValues()));
    assertThat(attributes.objectSize()).isEqualTo(6);
    assertThat(attributes.objectParts().totalPartsCount()).isEqualTo(2);
    assertThat(attributes.checksum().checksumCRC32()).isEqualTo(completed.checksumCRC32());
  }

  /** The multipart client writes each part to a file at the offset that these headers give. */
  @Test
  void reportsOffsetOfEmptyLastPart() {
    String uploadId =
        client.createMultipartUpload(request -> request.bucket(BUCKET).key("k")).uploadId();
    List<CompletedPart> parts =
        List.of(uploadPart(uploadId, 1, "abc"), uploadPart(uploadId, 2, ""));
    client.completeMultipartUpload(
        request ->
            request
                .bucket(BUCKET)
                .key("k")
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(parts)));

    RawResponse firstPart = server.createRequest("GET", "/clips/k?partNumber=1").send();
    RawResponse lastPart = server.createRequest("GET", "/clips/k?partNumber=2").send();

    firstPart.assertStatus(206).assertHeader("content-range", "bytes 0-2/3");
    assertThat(firstPart.headers()).doesNotContainKey("x-amz-content-range");
    lastPart
        .assertStatus(200)
        .assertHeader("content-length", "0")
        .assertHeader("x-amz-mp-parts-count", "2")
        .assertHeader("x-amz-content-range", "bytes 3-2/3");
    assertThat(lastPart.headers()).doesNotContainKey("content-range");
  }

  @Test
  void managesBuckets() {
    client.createBucket(
        request ->
            request
                .bucket("other")
                .acl("private")
                .createBucketConfiguration(options -> options.locationConstraint("fra")));

    assertThat(client.headBucket(request -> request.bucket("other")).bucketRegion())
        .isEqualTo("fra");
    assertThat(
            client
                .getBucketLocation(request -> request.bucket("other"))
                .locationConstraintAsString())
        .isEqualTo("fra");
    assertThat(client.listBucketsPaginator(request -> request.maxBuckets(1)).buckets())
        .extracting(Bucket::name)
        .containsExactly(BUCKET, "other");
    assertThatThrownBy(() -> client.createBucket(request -> request.bucket("other")))
        .isInstanceOf(BucketAlreadyOwnedByYouException.class);
    client.deleteBucket(request -> request.bucket("other"));
    assertThatThrownBy(() -> client.headBucket(request -> request.bucket("other")))
        .isInstanceOf(NoSuchBucketException.class);
    assertThatThrownBy(() -> client.headObject(request -> request.bucket(BUCKET).key("missing")))
        .isInstanceOf(NoSuchKeyException.class);
  }

  @Test
  void ranksDominantPrefixAmongManyOthers() {
    putText("hot/0", "x".repeat(1000));
    for (int index = 0; index < 600; index++) {
      server.createRequest("PUT", "/clips/" + index + "/k").setBody("x").send().assertStatus(200);
    }
    putText("hot/1", "x".repeat(1000));

    UploadActivity activity = server.server.getUploadActivity();

    assertThat(activity.getPrefixes(0).getName()).isEqualTo("clips/hot/");
    assertThat(activity.getAccessKeysList())
        .extracting(UploadRate::getName)
        .containsExactly("ROOT");
    assertThat(UploadActivities.findLatencyMillis(activity, 0.99)).isPresent();
  }

  private CompletedPart uploadPart(String uploadId, int partNumber, String text) {
    var response =
        client.uploadPart(
            request -> request.bucket(BUCKET).key("k").uploadId(uploadId).partNumber(partNumber),
            RequestBody.fromString(text));
    return CompletedPart.builder().partNumber(partNumber).eTag(response.eTag()).build();
  }

  private void putText(String key, String text) {
    client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromString(text));
  }

  @Test
  void errorThatNamesANoncharacterIsWellFormed() {
    RawResponse response = server.createRequest("GET", "/clips/a%EF%BF%BF").omitSignature().send();

    assertThat(XmlElement.parse(response.getText(), "Error").getChildText("Code"))
        .isEqualTo("AccessDenied");
  }

  @Test
  void uploadsPartsUnderAKeyThatXmlCannotHold() {
    String key = "a\u0001b";
    String uploadId = client.createMultipartUpload(each -> each.bucket(BUCKET).key(key)).uploadId();
    String entityTag =
        client
            .uploadPart(
                each -> each.bucket(BUCKET).key(key).uploadId(uploadId).partNumber(1),
                RequestBody.fromString("clip"))
            .eTag();

    assertThat(client.listParts(each -> each.bucket(BUCKET).key(key).uploadId(uploadId)).parts())
        .hasSize(1);
    client.completeMultipartUpload(
        each ->
            each.bucket(BUCKET)
                .key(key)
                .uploadId(uploadId)
                .multipartUpload(
                    upload -> upload.parts(part -> part.partNumber(1).eTag(entityTag))));

    assertThat(client.getObjectAsBytes(each -> each.bucket(BUCKET).key(key)).asUtf8String())
        .isEqualTo("clip");
  }
}
