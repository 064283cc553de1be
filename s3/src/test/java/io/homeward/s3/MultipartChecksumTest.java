package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.objectapi.Digests;
import io.homeward.protocol.object.ChecksumType;
import java.util.Arrays;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every part of an upload that declares a checksum algorithm has a checksum of that algorithm. */
class MultipartChecksumTest {
  private static final String BODY = "123456789";
  private static final String CRC32 = "y/Q5Jg==";
  private static final String CRC32C = "4waSgw==";

  @RegisterExtension final TestServer server = new TestServer();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void computesDeclaredChecksumAndRefusesAnother(boolean appendsUploadIdSuffix) {
    server.store.appendsUploadIdSuffix = appendsUploadIdSuffix;
    String uploadId = createUpload("CRC32C");

    startPart(uploadId)
        .setHeader("x-amz-checksum-crc32", CRC32)
        .send()
        .assertError(400, "InvalidRequest");
    startPart(uploadId).send().assertHeader("x-amz-checksum-crc32c", CRC32C);
    // The JavaScript SDK presigns this header, with a value that does not count.
    startPart(uploadId)
        .setHeader("x-amz-sdk-checksum-algorithm", "CRC32")
        .send()
        .assertHeader("x-amz-checksum-crc32c", CRC32C);
    startPart(uploadId).setHeader("x-amz-checksum-crc32c", CRC32C).send().assertStatus(200);
    startPart(uploadId)
        .setHeader("x-amz-checksum-crc32c", CRC32)
        .send()
        .assertError(400, "BadDigest");
  }

  @Test
  void revealsChecksumsUnderACustomerKeyOnlyToItsHolder() {
    String uploadId =
        addCustomerKey(server.createRequest("POST", "/clips/k?uploads"), 'a')
            .setHeader("x-amz-checksum-algorithm", "CRC32C")
            .send()
            .assertStatus(200)
            .getElementText("UploadId");
    String entityTag =
        addCustomerKey(startPart(uploadId), 'a').send().assertStatus(200).headers().get("etag");
    String target = "/clips/k?uploadId=" + uploadId;

    assertThat(addCustomerKey(server.createRequest("GET", target), 'a').send().getText())
        .contains(CRC32C);
    addCustomerKey(server.createRequest("GET", target), 'b')
        .send()
        .assertError(400, "InvalidRequest");
    assertThat(server.createRequest("GET", target).send().assertStatus(200).getText())
        .contains("<Part>")
        .doesNotContain(CRC32C);
    RawResponse completion =
        server
            .createRequest("POST", target)
            .setBody(
                "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>"
                    .formatted(entityTag))
            .send();
    assertThat(completion.assertStatus(200).getText()).doesNotContain("Checksum");
  }

  private static RawRequest addCustomerKey(RawRequest request, char filler) {
    byte[] key = new byte[32];
    Arrays.fill(key, (byte) filler);
    String prefix = "x-amz-server-side-encryption-customer-";
    return request
        .setUnsignedHeader("x-forwarded-proto", "https")
        .setHeader(prefix + "algorithm", "AES256")
        .setHeader(prefix + "key", Base64.getEncoder().encodeToString(key))
        .setHeader(
            prefix + "key-md5",
            Base64.getEncoder().encodeToString(Digests.MD5.create().digest(key)));
  }

  @Test
  void issuesDistinctIdsWhenTheIndexRepeatsAnUploadNumber() {
    String firstId = createUpload("CRC32");
    server.createRequest("DELETE", "/clips/k?uploadId=" + firstId).send().assertStatus(204);

    assertThat(createUpload("CRC32")).startsWith("upload-0-").isNotEqualTo(firstId);
  }

  @Test
  void readsAlgorithmFromUploadIdWithoutIndexRead() {
    startPart(createUpload("SHA256")).send().assertStatus(200);

    assertThat(server.store.listPartsCallCount).hasValue(0);
  }

  @ParameterizedTest
  @CsvSource({
    "<ChecksumSHA512>AAAA</ChecksumSHA512>, 501",
    "<ChecksumCRC32>y/Q5Jg==</ChecksumCRC32><ChecksumCRC32C>4waSgw==</ChecksumCRC32C>, 400",
    "<ChecksumCRC32>y/Q5Jg==</ChecksumCRC32><ChecksumSHA512/>, 200"
  })
  void refusesPartChecksumThatItWouldNotCompare(String elements, int status) {
    startCompletion(elements).send().assertStatus(status);
  }

  @Test
  void comparesPartCountAndTypeOfExpectedChecksum() {
    startCompletion("")
        .setHeader("x-amz-checksum-crc32", CRC32 + "-2")
        .send()
        .assertError(400, "BadDigest");
    startCompletion("").setHeader("x-amz-checksum-type", "OTHER").send().assertStatus(400);

    startCompletion("").setHeader("x-amz-checksum-crc32", CRC32 + "-1").send().assertStatus(200);

    assertThat(server.store.lastCompletion.getExpectedChecksum().getType())
        .isEqualTo(ChecksumType.CHECKSUM_TYPE_COMPOSITE);
  }

  private String createUpload(String algorithm) {
    return server
        .createRequest("POST", "/clips/k?uploads")
        .setHeader("x-amz-checksum-algorithm", algorithm)
        .send()
        .getElementText("UploadId");
  }

  private RawRequest startPart(String uploadId) {
    return server.createRequest("PUT", "/clips/k?partNumber=1&uploadId=" + uploadId).setBody(BODY);
  }

  private RawRequest startCompletion(String partElements) {
    return server
        .createRequest("POST", "/clips/k?uploadId=" + createUpload("CRC32"))
        .setBody(
            """
            <CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%032x</ETag>%s</Part>
            </CompleteMultipartUpload>
            """
                .formatted(1, partElements));
  }
}
