package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.object.ChecksumType;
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
