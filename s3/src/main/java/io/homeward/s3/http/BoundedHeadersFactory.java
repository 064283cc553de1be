package io.homeward.s3.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/**
 * Makes a decoder refuse a message with more than {@code maxHeaderCount} headers. Netty limits only
 * their bytes, and a short header takes 40 times its length on the heap.
 */
public record BoundedHeadersFactory(int maxHeaderCount) implements HttpHeadersFactory {
  @Override
  public HttpHeaders newHeaders() {
    return new DefaultHttpHeaders() {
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
}
