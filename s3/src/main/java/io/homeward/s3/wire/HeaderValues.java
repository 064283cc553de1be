package io.homeward.s3.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Header values, which hold one character per byte, as Netty decodes and encodes them. */
public final class HeaderValues {
  private static final Splitter LIST_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();
  private static final CharMatcher BLANK = CharMatcher.anyOf(" \t");

  private HeaderValues() {}

  /** Converts text from a query or a form to a header value. Control characters are refused. */
  public static String fromText(String name, String text) {
    String value = new String(BLANK.trimFrom(text).getBytes(UTF_8), ISO_8859_1);
    if (name.isEmpty()
        || HttpHeaderValidationUtil.validateToken(name) >= 0
        || HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "The name or value of %s has a character that an HTTP header cannot hold", name);
    }
    return value;
  }

  public static List<String> splitList(String value) {
    return LIST_SPLITTER.splitToList(value);
  }

  /** Like {@link #getJoined}, but returns null for an absent header. */
  public static @Nullable String findJoined(HttpHeaders headers, CharSequence name) {
    return headers.contains(name) ? getJoined(headers, name) : null;
  }

  /** Returns all values of a header, joined by commas. */
  public static String getJoined(HttpHeaders headers, CharSequence name) {
    List<String> values = headers.getAll(name);
    return values.size() == 1 ? values.getFirst() : String.join(",", values);
  }
}
