package io.homeward.notifications;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import io.homeward.objectapi.EventNames;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.ObjectEvent;
import io.homeward.protocol.index.Requester;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.s3.wire.Account;
import io.homeward.s3.wire.EntityTags;
import io.homeward.shard.api.EventPublisher.Event;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;

/** Writes events as the JSON of Amazon S3, with one more object named "homeward". */
final class EventDocuments {
  private static final JsonFactory JSON = new JsonFactory();
  private static final Escaper KEY_ESCAPER = new PercentEscaper("-_.*/", /* plusForSpace= */ true);
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();
  private static final int TYPICAL_RECORD_BYTES = 768;

  private EventDocuments() {}

  static byte[] formatRecords(List<Event> events) {
    var output = new ByteArrayOutputStream(TYPICAL_RECORD_BYTES * events.size());
    try (JsonGenerator json = JSON.createGenerator(output)) {
      json.writeStartObject();
      json.writeArrayFieldStart("Records");
      for (Event event : events) {
        writeRecord(json, event);
      }
      json.writeEndArray();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private static void writeRecord(JsonGenerator json, Event event) throws IOException {
    ObjectEvent change = event.row().getEvent();
    Requester requester = change.getRequester();
    String category = EventNames.getCategory(change.getType());
    boolean isCreation = category.equals("ObjectCreated");
    boolean isTagging = category.equals("ObjectTagging");
    boolean isExpiry = category.equals("LifecycleExpiration");
    json.writeStartObject();
    json.writeStringField("eventVersion", isTagging || isExpiry ? "2.3" : "2.1");
    json.writeStringField("eventSource", "aws:s3");
    json.writeStringField("awsRegion", event.homeRegion());
    json.writeStringField(
        "eventTime", TIME_FORMAT.format(Instant.ofEpochMilli(event.row().getTimeMillis())));
    json.writeStringField("eventName", EventNames.getName(change.getType()));
    writeObjectWithField(
        json,
        "userIdentity",
        "principalId",
        requester.getAccessKeyId().isEmpty() ? Account.ID : requester.getAccessKeyId());
    writeObjectWithField(
        json,
        "requestParameters",
        "sourceIPAddress",
        requester.getSourceAddress().isEmpty() ? "0.0.0.0" : requester.getSourceAddress());
    json.writeObjectFieldStart("responseElements");
    json.writeStringField("x-amz-request-id", requester.getRequestId());
    json.writeStringField("x-amz-id-2", "");
    json.writeEndObject();
    json.writeObjectFieldStart("s3");
    json.writeStringField("s3SchemaVersion", "1.0");
    json.writeStringField("configurationId", change.getRuleId());
    json.writeObjectFieldStart("bucket");
    json.writeStringField("name", event.bucketName());
    writeObjectWithField(json, "ownerIdentity", "principalId", Account.ID);
    json.writeStringField("arn", "arn:aws:s3:::" + event.bucketName());
    json.writeEndObject();
    writeS3Object(json, event, isCreation, isCreation || isTagging);
    json.writeEndObject();
    json.writeObjectFieldStart("homeward");
    if (isCreation) {
      json.writeStringField("dataRegion", event.dataRegion());
    }
    json.writeBooleanField(
        "isBackfill", event.row().getCause() == ChangeCause.CHANGE_CAUSE_BACKFILL);
    json.writeEndObject();
    json.writeEndObject();
  }

  private static void writeS3Object(
      JsonGenerator json, Event event, boolean hasSize, boolean hasEtag) throws IOException {
    ChangeRow row = event.row();
    ObjectEvent change = row.getEvent();
    json.writeObjectFieldStart("object");
    json.writeStringField("key", KEY_ESCAPER.escape(row.getKey()));
    if (hasSize) {
      json.writeNumberField("size", change.getSize());
    }
    if (hasEtag) {
      ObjectInfo info =
          ObjectInfo.newBuilder()
              .setMd5(change.getMd5())
              .setPartCount(change.getPartCount())
              .build();
      json.writeStringField("eTag", EntityTags.unquote(EntityTags.format(info)));
    }
    if (change.hasVersionId()) {
      json.writeStringField(
          "versionId",
          change.getVersionId() == 0
              ? VersionNames.NULL
              : VersionNames.formatNumber(event.bucketId(), row.getKey(), change.getVersionId()));
    }
    json.writeStringField("sequencer", event.formatSequencer());
    json.writeEndObject();
  }

  private static void writeObjectWithField(
      JsonGenerator json, String objectName, String fieldName, String value) throws IOException {
    json.writeObjectFieldStart(objectName);
    json.writeStringField(fieldName, value);
    json.writeEndObject();
  }
}
