package io.homeward.s3.wire;

import io.netty.handler.codec.DateFormatter;
import java.util.Date;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Formats and parses the dates of HTTP headers, which count whole seconds. */
public final class HttpDates {
  private HttpDates() {}

  @SuppressWarnings("JavaUtilDate") // Netty's formatter takes no Instant.
  public static String format(long epochMillis) {
    return DateFormatter.format(new Date(epochMillis));
  }

  /** Returns the seconds since the epoch, or empty for a missing or malformed date. */
  public static OptionalLong parseSeconds(@Nullable String header) {
    Date date = header == null ? null : DateFormatter.parseHttpDate(header);
    return date == null ? OptionalLong.empty() : OptionalLong.of(date.toInstant().getEpochSecond());
  }
}
