package io.homeward.s3.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/**
 * Makes a decoder refuse a message with more than {@code maxHeaderCount} headers. Netty limits only
 * their bytes, and a short header takes 40 times its length on the heap.
 */
public record BoundedHeadersFactory(int maxHeaderCount) implements HttpHeadersFactory {
  private static final DefaultHttpHeadersFactory NETTY_FACTORY =
      DefaultHttpHeadersFactory.headersFactory();

  @Override
  public HttpHeaders newHeaders() {
    return new DefaultHttpHeaders(
        NETTY_FACTORY.getNameValidator(), BoundedHeadersFactory::validateValue) {
      @Override
      public HttpHeaders add(CharSequence name, Object value) {
        if (size() >= maxHeaderCount) {
          throw new TooLongHttpHeaderException(
              "The headers exceed maxHeaderCount=" + maxHeaderCount);
        }
        return super.add(name, value);
      }
    };
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }

  /** Netty's validator makes an interface call per character, which is 5% of a refusal's cost. */
  private static void validateValue(CharSequence value) {
    if (!(value instanceof String text && isPrintable(text))) {
      NETTY_FACTORY.getValueValidator().validate(value);
    }
  }

  /** It scans a copy, because {@code charAt} is beyond the compiler's inlining depth here. */
  private static boolean isPrintable(String text) {
    for (byte character : text.getBytes(ISO_8859_1)) {
      if (character < ' ' || character > '~') {
        return false;
      }
    }
    return !text.startsWith(" ");
  }
}
