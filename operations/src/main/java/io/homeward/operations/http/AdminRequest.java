package io.homeward.operations.http;

import io.homeward.operations.api.AdminMethod;
import io.netty.handler.codec.http.HttpHeaderNames;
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

  /** Returns whether the script of a page, such as the console's, has sent this request. */
  boolean isFromScript() {
    return headers.contains(AdminMethod.CLIENT_HEADER, "XMLHttpRequest", /* ignoreCase= */ true);
  }

  /** Returns whether a browser will show the reply as a page. */
  boolean isNavigation() {
    return headers.get(HttpHeaderNames.ACCEPT, "").startsWith("text/html,application/xhtml+xml");
  }

  @Override
  public String toString() {
    return method + " " + uri;
  }
}
