package io.homeward.operations.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminJson;
import io.homeward.operations.api.AdminMessages.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The answer to a request on the admin port. */
public record HttpReply(int statusCode, String contentType, byte[] body) {
  public static final int OK = 200;

  private static final String JSON_TYPE = "application/json";

  public static HttpReply createText(int statusCode, String text) {
    return new HttpReply(statusCode, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  public HttpReply withStatusCode(int newStatusCode) {
    return new HttpReply(newStatusCode, contentType, body);
  }

  /** Returns a {@link Failure} as text for a browser to show, and any other reply unchanged. */
  HttpReply convertFailureToText() {
    if (statusCode == OK || !contentType.equals(JSON_TYPE)) {
      return this;
    }
    try {
      String error = AdminJson.MAPPER.readValue(body, Failure.class).error();
      return createText(
          statusCode,
          statusCode == AdminException.UNAUTHORIZED
              ? error + ".\nReload this page to sign in again.\n"
              : error + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static HttpReply createJson(int statusCode, Object value) {
    try {
      return new HttpReply(statusCode, JSON_TYPE, AdminJson.MAPPER.writeValueAsBytes(value));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
