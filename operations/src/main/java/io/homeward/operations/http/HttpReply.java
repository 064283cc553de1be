package io.homeward.operations.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.homeward.operations.api.AdminJson;
import java.io.UncheckedIOException;

/** The answer to a request on the admin port. */
public record HttpReply(int statusCode, String contentType, byte[] body) {
  public static final int OK = 200;

  public static HttpReply createText(int statusCode, String text) {
    return new HttpReply(statusCode, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  public HttpReply withStatusCode(int newStatusCode) {
    return new HttpReply(newStatusCode, contentType, body);
  }

  public static HttpReply createJson(int statusCode, Object value) {
    try {
      return new HttpReply(
          statusCode, "application/json", AdminJson.MAPPER.writeValueAsBytes(value));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
