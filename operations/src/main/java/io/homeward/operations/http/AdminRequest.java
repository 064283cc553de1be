package io.homeward.operations.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;

/**
 * A complete request on the admin port. {@code lacksTls} if the port has TLS but the client did not
 * use it.
 */
public record AdminRequest(
    HttpMethod method, String uri, HttpHeaders headers, byte[] body, boolean lacksTls) {
  /** Returns the path as sent, without decoding it. */
  String getRawPath() {
    return new QueryStringDecoder(uri).rawPath();
  }

  @Override
  public String toString() {
    return method + " " + uri;
  }
}
