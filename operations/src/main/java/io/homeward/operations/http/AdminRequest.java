package io.homeward.operations.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;

/** A complete request on the admin port. */
public record AdminRequest(HttpMethod method, String uri, HttpHeaders headers, byte[] body) {
  @Override
  public String toString() {
    return method + " " + uri;
  }
}
