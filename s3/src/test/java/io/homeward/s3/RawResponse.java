package io.homeward.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Map;

/** A response as received. Header names are in lower case. */
record RawResponse(int status, Map<String, String> headers, byte[] body) {
  String getText() {
    return new String(body, UTF_8);
  }

  @CanIgnoreReturnValue
  RawResponse assertStatus(int expectedStatus) {
    assertThat(status).as("status of %s", getText()).isEqualTo(expectedStatus);
    return this;
  }

  @CanIgnoreReturnValue
  RawResponse assertError(int expectedStatus, String expectedCode) {
    assertThat(getText()).contains("<Code>" + expectedCode + "</Code>");
    return assertStatus(expectedStatus);
  }

  @CanIgnoreReturnValue
  RawResponse assertHeader(String name, String expectedValue) {
    assertThat(headers).containsEntry(name, expectedValue);
    return this;
  }
}
