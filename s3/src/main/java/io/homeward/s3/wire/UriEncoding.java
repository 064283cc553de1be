package io.homeward.s3.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import java.util.HexFormat;

/** Percent-encoding as S3 applies it, in paths, queries, signatures and listings. */
public final class UriEncoding {
  private static final Escaper COMPONENT_ESCAPER = new PercentEscaper("-_.~", false);
  private static final Escaper PATH_ESCAPER = new PercentEscaper("-_.~/", false);

  private UriEncoding() {}

  public static String encodeComponent(String text) {
    return COMPONENT_ESCAPER.escape(text);
  }

  /** Like {@link #encodeComponent}, but keeps slashes. */
  public static String encodePath(String text) {
    return PATH_ESCAPER.escape(text);
  }

  /**
   * Decodes {@code raw}, which holds one character per received byte. A plus is a space. Unlike
   * library decoders it refuses invalid UTF-8, whose replacement would merge distinct keys.
   */
  public static String decode(String raw) {
    if (isPlain(raw)) {
      return raw;
    }
    var bytes = new byte[raw.length()];
    int length = 0;
    int index = 0;
    while (index < raw.length()) {
      char character = raw.charAt(index++);
      if (character != '%') {
        bytes[length++] = (byte) (character == '+' ? ' ' : character);
      } else if (index + 1 < raw.length()
          && HexFormat.isHexDigit(raw.charAt(index))
          && HexFormat.isHexDigit(raw.charAt(index + 1))) {
        bytes[length++] = (byte) HexFormat.fromHexDigits(raw, index, index + 2);
        index += 2;
      } else {
        throw S3Error.INVALID_URI.createException("The URI has an incomplete percent-encoding");
      }
    }
    if (!Utf8.isWellFormed(bytes, 0, length)) {
      throw S3Error.INVALID_URI.createException("The URI does not encode valid UTF-8");
    }
    return new String(bytes, 0, length, UTF_8);
  }

  private static boolean isPlain(String raw) {
    for (int index = 0; index < raw.length(); index++) {
      char character = raw.charAt(index);
      if (character == '%' || character == '+' || character > 0x7f) {
        return false;
      }
    }
    return true;
  }
}
