package io.homeward.s3.wire;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;

/** Parses the JSON of bucket policies and form policies. */
public final class JsonDocuments {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private JsonDocuments() {}

  /** Returns the object that {@code document} holds, or fails with {@code error}. */
  public static JsonNode parseObject(String document, S3Error error) {
    JsonNode root;
    try {
      root = MAPPER.readTree(document);
    } catch (JacksonException e) {
      throw error.createException("The policy is not valid JSON: %s", e.getOriginalMessage());
    }
    if (!root.isObject()) {
      throw error.createException("The policy must be a JSON object");
    }
    return root;
  }
}
