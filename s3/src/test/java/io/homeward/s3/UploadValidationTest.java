package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bad input gets its S3 error code and stores nothing. */
class UploadValidationTest {
  /** The input of the check values in the catalogue of CRC algorithms. */
  private static final String BODY = "123456789";

  @RegisterExtension final TestServer server = new TestServer();

  @ParameterizedTest
  @CsvSource({
    "content-md5, JfnnlDI7RTiF9RgfG2JNCw==",
    "x-amz-checksum-crc32, y/Q5Jg==",
    "x-amz-checksum-crc32c, 4waSgw==",
    "x-amz-checksum-crc64nvme, rosUhgp5mIg=",
    "x-amz-checksum-sha1, 98O8HYCOBHMq32eZZczDTKeuNEE=",
    "x-amz-checksum-sha256, FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU="
  })
  void verifiesDigestHeader(String name, String value) {
    startPut().setHeader(name, value).setBody("123456780").send().assertError(400, "BadDigest");
    assertThat(server.store.objects).isEmpty();

    startPut().setHeader(name, value).setBody(BODY).send().assertStatus(200);
  }

  @ParameterizedTest
  @CsvSource({
    "x-forwarded-proto, http, InvalidArgument",
    "x-amz-server-side-encryption, AES256, InvalidArgument",
    "x-amz-server-side-encryption-customer-algorithm, '', InvalidArgument",
    "x-amz-server-side-encryption-customer-algorithm, AES128, InvalidEncryptionAlgorithmError",
    "x-amz-server-side-encryption-customer-key, AAAA, InvalidArgument",
    "x-amz-server-side-encryption-customer-key, !, InvalidArgument",
    "x-amz-server-side-encryption-customer-key-md5, '', InvalidArgument",
    "x-amz-server-side-encryption-customer-key-md5, AAAAAAAAAAAAAAAAAAAAAA==, InvalidArgument"
  })
  void refusesCustomerKeyWithOneWrongHeader(String name, String value, String code) {
    var put = startPutWithCustomerKey();
    put.send().assertStatus(200);

    put.setHeader(name, value).send().assertError(400, code);
  }

  @Test
  void refusesCustomerKeyOnlyWhileTheCurrentMapBlocksIt() {
    setBlocksCustomerKeys(true);
    startPutWithCustomerKey().send().assertError(403, "AccessDenied");

    server.store.refreshMap = () -> setBlocksCustomerKeys(false);
    startPutWithCustomerKey().send().assertStatus(200);
  }

  @ParameterizedTest
  @CsvSource({
    "content-md5, AAAA, 400, InvalidDigest",
    "x-amz-checksum-crc32, !, 400, InvalidRequest",
    "x-amz-checksum-sha512, AAAA, 501, NotImplemented",
    "x-amz-checksum-xxhash3, AAAA, 501, NotImplemented",
    "x-amz-content-sha256, e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855, 400, XAmzContentSHA256Mismatch",
    "x-amz-content-sha256, other, 400, InvalidArgument",
    "x-amz-meta-snowball-auto-extract, true, 501, NotImplemented",
    "x-amz-content-sha256, STREAMING-UNSIGNED-PAYLOAD-TRAILER, 411, MissingContentLength",
    "x-amz-trailer, x-amz-checksum-crc32, 400, MalformedTrailerError",
    "x-amz-acl, public-read, 501, NotImplemented",
    "x-amz-server-side-encryption, aws:kms, 501, NotImplemented",
    "x-amz-server-side-encryption, AES128, 400, InvalidArgument",
    "x-amz-server-side-encryption-aws-kms-key-id, alias, 400, InvalidArgument",
    "x-amz-server-side-encryption-context, e30=, 501, NotImplemented",
    "x-amz-storage-class, GLACIER, 501, NotImplemented",
    "x-amz-write-offset-bytes, 5, 501, NotImplemented",
    "if-none-match, abc, 501, NotImplemented",
    "x-amz-copy-source, clips, 400, InvalidArgument",
    "x-amz-copy-source, clips/k, 400, InvalidRequest",
    "x-amz-copy-source, clips/missing, 404, NoSuchKey",
    "content-length, 5368709121, 400, EntityTooLarge"
  })
  void refusesHeader(String name, String value, int status, String code) {
    startPut().setBody(BODY).setHeader(name, value).send().assertError(status, code);

    assertThat(server.store.objects).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, /clips/k?legal-hold, 501, NotImplemented",
    "PUT, /clips/k?future, 501, NotImplemented",
    "PUT, /clips/k?partNumber=1, 501, NotImplemented",
    "PUT, /clips/k?partNumber=10001&uploadId=u, 400, InvalidArgument",
    "PUT, /clips/k?partNumber=1&uploadId=, 404, NoSuchUpload",
    "PUT, /fresh?replication, 501, NotImplemented",
    "PUT, /fresh?lifecycle, 404, NoSuchBucket",
    "PUT, /Not_A_Bucket, 400, InvalidBucketName",
    "PUT, /missing/k, 404, NoSuchBucket",
    "PUT, /clips/%FF, 400, InvalidURI",
    "PUT, /clips/%4, 400, InvalidURI",
    "GET, /clips?website, 501, NotImplemented",
    "GET, /clips?future, 501, NotImplemented",
    "GET, /clips/k?torrent, 501, NotImplemented",
    "GET, /clips/k?versionId=3, 400, InvalidArgument",
    "GET, /clips?max-keys=-1, 400, InvalidArgument",
    "GET, /clips?continuation-token=%21&list-type=2, 400, InvalidArgument",
    "GET, /clips?object-lock, 404, ObjectLockConfigurationNotFoundError",
    "POST, /clips?delete, 400, MalformedXML",
    "POST, /clips/k?restore, 501, NotImplemented",
    "PATCH, /clips/k, 405, MethodNotAllowed"
  })
  void refusesTarget(String method, String target, int status, String code) {
    server.createRequest(method, target).setBody(BODY).send().assertError(status, code);

    assertThat(server.store.objects).isEmpty();
    assertThat(server.store.buckets).containsOnlyKeys("clips");
  }

  @Test
  void enforcesKeyAndMetadataLimits() {
    String longestKey = "%C3%A9".repeat(512);
    server.createRequest("PUT", "/clips/" + longestKey).setBody("").send().assertStatus(200);
    server
        .createRequest("PUT", "/clips/a" + longestKey)
        .setBody("")
        .send()
        .assertError(400, "KeyTooLongError");
    startPut().setHeader("x-amz-meta-a", "v".repeat(2047)).setBody("").send().assertStatus(200);
    startPut()
        .setHeader("x-amz-meta-a", "v".repeat(2048))
        .setBody("")
        .send()
        .assertError(400, "MetadataTooLarge");
    startPut()
        .setHeader("other", "v".repeat(17_000))
        .send()
        .assertError(400, "RequestHeaderSectionTooLarge");
    startPut().send().assertError(411, "MissingContentLength");
  }

  @Test
  void refusesHostileXml() {
    String entity =
        "<!DOCTYPE a [<!ENTITY b 'c'>]><Delete><Object><Key>&b;</Key></Object></Delete>";
    String deep = "<Delete>" + "<a>".repeat(100_000);
    String tooMany = "<Delete>" + "<Object><Key>k</Key></Object>".repeat(1001) + "</Delete>";
    for (String document : new String[] {entity, deep, tooMany}) {
      server
          .createRequest("POST", "/clips?delete")
          .setBody(document)
          .send()
          .assertError(400, "MalformedXML");
    }
    server
        .createRequest("POST", "/clips?delete")
        .setHeader("content-length", 5 << 20)
        .send()
        .assertError(400, "MaxMessageLengthExceeded");
  }

  @Test
  void acceptsCompletionOfTenThousandPartsWithByteOrderMark() {
    String uploadId =
        server.createRequest("POST", "/clips/k?uploads").send().getElementText("UploadId");
    var document = new StringBuilder("\uFEFF<CompleteMultipartUpload>\r\n");
    for (int number = 1; number <= 10_000; number++) {
      document.append(
          "<Part><PartNumber>%d</PartNumber><ETag>&quot;%032x&quot;</ETag></Part>"
              .formatted(number, number));
    }

    server
        .createRequest("POST", "/clips/k?uploadId=" + uploadId)
        .setBody(document + "</CompleteMultipartUpload>")
        .send()
        .assertStatus(200);

    assertThat(server.store.lastCompletion.getPartsCount()).isEqualTo(10_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "gzip,br,aws-chunked|gzip,br",
        "gzip, br,aws-chunked|gzip, br",
        "aws-chunked, gzip,br|gzip,br",
        "gzip , aws-chunked ,br|gzip ,br",
        "x-aws-chunked,br|x-aws-chunked,br",
        "aws-chunked|''"
      })
  void removesOnlyAwsChunkedFromContentEncoding(String header, String expected) {
    startUnsignedChunks(9, "y/Q5Jg==")
        .setHeader("content-encoding", header)
        .send()
        .assertStatus(200);

    assertThat(server.store.objects.get("k").info().getMetadata().getContentEncoding())
        .isEqualTo(expected);
  }

  @Test
  void decodesUnsignedChunksInsideHttpChunks() {
    sendUnsignedChunks(9, "y/Q5Jw==").assertError(400, "BadDigest");
    sendUnsignedChunks(8, "y/Q5Jg==").assertError(400, "IncompleteBody");
    sendUnsignedChunks(10, "y/Q5Jg==").assertError(400, "IncompleteBody");
    assertThat(server.store.objects).isEmpty();

    sendUnsignedChunks(9, "y/Q5Jg==")
        .assertStatus(200)
        .assertHeader("x-amz-checksum-crc32", "y/Q5Jg==");

    server.createRequest("HEAD", "/clips/k").send().assertHeader("content-encoding", "gzip");
    assertThat(server.store.objects.get("k").bytes().toStringUtf8()).isEqualTo(BODY);
  }

  @ParameterizedTest
  @CsvSource({"CRC64NVME, COMPOSITE", "SHA256, FULL_OBJECT"})
  void refusesImpossibleChecksumType(String algorithm, String type) {
    startUpload(algorithm)
        .setHeader("x-amz-checksum-type", type)
        .send()
        .assertError(400, "InvalidRequest");
  }

  @ParameterizedTest
  @CsvSource({"CRC64NVME, FULL_OBJECT", "CRC32, COMPOSITE", "CRC32C, COMPOSITE", "SHA1, COMPOSITE"})
  void selectsDefaultChecksumType(String algorithm, String expectedType) {
    startUpload(algorithm).send().assertHeader("x-amz-checksum-type", expectedType);
  }

  private RawRequest startUpload(String algorithm) {
    return server
        .createRequest("POST", "/clips/k?uploads")
        .setHeader("x-amz-checksum-algorithm", algorithm);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7, 8})
  void refusesChunkOfWrongSize(int declaredChunkSize) {
    startPut()
        .setHeader("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
        .setHeader("x-amz-decoded-content-length", 9)
        .setBody(declaredChunkSize + "\r\nwxyz\r\n5\r\nvwxyz\r\n0\r\n\r\n")
        .send()
        .assertError(400, "IncompleteBody");
  }

  private RawResponse sendUnsignedChunks(int declaredSize, String checksum) {
    return startUnsignedChunks(declaredSize, checksum).send();
  }

  private RawRequest startUnsignedChunks(int declaredSize, String checksum) {
    String chunks = "4\r\n1234\r\n5\r\n56789\r\n0\r\nx-amz-checksum-crc32:" + checksum + "\r\n\r\n";
    return startPut()
        .setHeader("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
        .setHeader("x-amz-decoded-content-length", declaredSize)
        .setHeader("x-amz-trailer", "x-amz-checksum-crc32")
        .setHeader("content-encoding", "gzip,aws-chunked")
        .setChunkedBody(chunks);
  }

  /** The key is 32 zero bytes, and {@code X-Forwarded-Proto} stands for a proxy that ends TLS. */
  private RawRequest startPutWithCustomerKey() {
    return startPut()
        .setBody(BODY)
        .setHeader("x-forwarded-proto", "https")
        .setHeader("x-amz-server-side-encryption-customer-algorithm", "AES256")
        .setHeader("x-amz-server-side-encryption-customer-key", "A".repeat(43) + "=")
        .setHeader("x-amz-server-side-encryption-customer-key-md5", "cLyPS3KoaSFGi/joRB3OUQ==");
  }

  private void setBlocksCustomerKeys(boolean isBlocked) {
    server.store.buckets.replaceAll(
        (_, bucket) -> {
          var changed = bucket.toBuilder();
          changed.getSettingsBuilder().getEncryptionBuilder().setBlocksCustomerKeys(isBlocked);
          return changed.build();
        });
  }

  private RawRequest startPut() {
    return server.createRequest("PUT", "/clips/k?x-id=PutObject");
  }
}
