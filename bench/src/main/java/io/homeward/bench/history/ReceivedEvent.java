package io.homeward.bench.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLDecoder;

/** One record of an S3 event notification. Absent fields are empty. */
public record ReceivedEvent(
    String name, String key, String etag, String versionId, String sequencer) {
  public static ReceivedEvent parseRecord(JsonNode record) {
    JsonNode object = record.path("s3").path("object");
    return new ReceivedEvent(
        record.path("eventName").asText(),
        URLDecoder.decode(object.path("key").asText(), UTF_8),
        object.path("eTag").asText(),
        object.path("versionId").asText(),
        object.path("sequencer").asText());
  }

  boolean isCreation() {
    return name.startsWith("ObjectCreated:");
  }
}
