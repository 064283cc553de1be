package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.object.WriteCondition;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConditionalMultipartTest {
  private static final String ETAG = "781e5e245d69b566979b86e28d23f2c7";

  @RegisterExtension final TestServer server = new TestServer();

  @ParameterizedTest
  @CsvSource({"if-none-match, *", "if-match, " + ETAG, "if-match, " + ETAG + "-12"})
  void appliesConditionOfCreationToCompletion(String name, String value) {
    String uploadId =
        server
            .createRequest("POST", "/clips/k?uploads")
            .setHeader(name, value)
            .send()
            .getElementText("UploadId");
    server
        .createRequest("PUT", "/clips/k?partNumber=1&uploadId=" + uploadId)
        .setHeader(name, value)
        .setBody("0123456789")
        .send()
        .assertStatus(200);
    RawRequest completion =
        server
            .createRequest("POST", "/clips/k?uploadId=" + uploadId)
            .setBody(
                "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"
                    + ETAG
                    + "</ETag></Part></CompleteMultipartUpload>");

    completion.send().assertStatus(200);

    WriteCondition.Builder expected =
        value.equals("*")
            ? WriteCondition.newBuilder().setIfAbsent(true)
            : WriteCondition.newBuilder().addIfMatchEtags(value);
    assertThat(server.store.lastCompletion.getCondition()).isEqualTo(expected.build());
    completion.setHeader("if-match", "other").send().assertError(501, "NotImplemented");
  }
}
