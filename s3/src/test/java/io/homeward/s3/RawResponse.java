package io.homeward.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A response as received. Header names are in lower case. */
record RawResponse(int status, Map<String, String> headers, byte[] body) {
  String getText() {
    return new String(body, UTF_8);
  }

  /** Returns the text of the body's first XML element with this name. */
  String getElementText(String name) {
    Matcher matcher = Pattern.compile("<" + name + ">([^<]*)").matcher(getText());
    assertThat(matcher.find()).as("%s in %s", name, getText()).isTrue();
    return matcher.group(1);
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
