package io.homeward.integration.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.homeward.integration.harness.TestCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A bucket of a test, whose objects are short texts. */
record VersionedBucket(TestCluster cluster, S3Client client, String name) {
  static final int MIN_PART_SIZE = 5 << 20;

  /** Creates the bucket, which is not versioned yet. Requests go to usw. */
  static VersionedBucket createBucket(TestCluster cluster, String name) {
    cluster.getClient("usw").createBucket(request -> request.bucket(name));
    return new VersionedBucket(cluster, cluster.getClient("usw"), name);
  }

  VersionedBucket withClient(S3Client newClient) {
    return new VersionedBucket(cluster, newClient, name);
  }

  void setStatus(BucketVersioningStatus status) {
    client.putBucketVersioning(
        request ->
            request
                .bucket(name)
                .versioningConfiguration(configuration -> configuration.status(status)));
  }

  /** Returns the id of the new version. */
  String putText(String key, String text) {
    return client
        .putObject(
            request -> request.bucket(name).key(key).metadata(Map.of("text", text)),
            RequestBody.fromString(text))
        .versionId();
  }

  /**
   * Uploads a full part of zeros, then {@code text}, then an empty part. Returns the version id.
   */
  String putParts(String key, String text) {
    String uploadId =
        client
            .createMultipartUpload(
                request ->
                    request
                        .bucket(name)
                        .key(key)
                        .contentType("video/mp4")
                        .contentDisposition("attachment; filename=\u00e9.mp4")
                        .metadata(Map.of("text", text))
                        .checksumAlgorithm(ChecksumAlgorithm.CRC32))
            .uploadId();
    List<CompletedPart> parts = new ArrayList<>();
    for (byte[] bytes :
        List.of(
            new byte[MIN_PART_SIZE + 1],
            Arrays.copyOf(text.getBytes(UTF_8), MIN_PART_SIZE),
            new byte[0])) {
      int number = parts.size() + 1;
      String etag =
          client
              .uploadPart(
                  request -> request.bucket(name).key(key).uploadId(uploadId).partNumber(number),
                  RequestBody.fromBytes(bytes))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(number).eTag(etag).build());
    }
    return client
        .completeMultipartUpload(
            request ->
                request
                    .bucket(name)
                    .key(key)
                    .uploadId(uploadId)
                    .multipartUpload(upload -> upload.parts(parts)))
        .versionId();
  }

  /** A null {@code versionId} selects the current version. */
  String getText(String key, String versionId) {
    return client
        .getObjectAsBytes(request -> request.bucket(name).key(key).versionId(versionId))
        .asUtf8String();
  }

  /** Without {@code versionId}, returns the id of the new delete marker. */
  String deleteVersion(String key, String versionId) {
    return client
        .deleteObject(request -> request.bucket(name).key(key).versionId(versionId))
        .versionId();
  }

  /** Returns the ids of the objects, without delete markers. */
  List<String> listVersionIds(String prefix) {
    return client
        .listObjectVersions(request -> request.bucket(name).prefix(prefix))
        .versions()
        .stream()
        .map(ObjectVersion::versionId)
        .toList();
  }

  static S3Exception assertFails(String expectedCode, ThrowingCallable request) {
    S3Exception failure = catchThrowableOfType(S3Exception.class, request);
    assertThat(failure).as("a failure with code " + expectedCode).isNotNull();
    assertThat(failure.awsErrorDetails().errorCode()).isEqualTo(expectedCode);
    return failure;
  }
}
