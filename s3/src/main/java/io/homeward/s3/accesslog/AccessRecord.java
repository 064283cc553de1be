package io.homeward.s3.accesslog;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the access log says about one request, as of its response's headers. It holds no header or
 * parameter with a signature, token or encryption key. Empty fields are not written.
 *
 * @param accessKeyId the key whose signature was verified, or the parent of the session
 * @param sessionName null unless the request used temporary credentials
 */
public record AccessRecord(
    long startMillis,
    String requestId,
    String accessKeyId,
    @Nullable String sessionName,
    @Nullable SocketAddress clientAddress,
    String operation,
    Target target,
    int status,
    String errorCode,
    long receivedBytes) {
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  /** The heap that a record or a key takes besides the text that the client chose. */
  private static final int RECORD_OVERHEAD_BYTES = 500;

  private static final int KEY_OVERHEAD_BYTES = 200;

  /** What the request addresses, and the text of its X-Forwarded-For. */
  public record Target(
      String bucketName,
      String key,
      String versionName,
      String prefix,
      String copySource,
      String forwardedFor,
      List<BatchKey> batchKeys) {
    public static final Target NONE = new Target("", "", "", "", "", "", List.of());
  }

  /** One key of a DeleteObjects. */
  public record BatchKey(String key, String versionName, String errorCode) {}

  long estimateHeapBytes() {
    long byteCount =
        RECORD_OVERHEAD_BYTES
            + target.bucketName().length()
            + 2L * target.key().length()
            + 2L * target.versionName().length()
            + 2L * target.prefix().length()
            + target.copySource().length()
            + target.forwardedFor().length();
    for (BatchKey batchKey : target.batchKeys()) {
      byteCount +=
          KEY_OVERHEAD_BYTES + 2L * (batchKey.key().length() + batchKey.versionName().length());
    }
    return byteCount;
  }

  void writeLine(JsonGenerator json, long sentBytes, long durationNanos) throws IOException {
    json.writeStartObject();
    json.writeStringField("time", TIME_FORMAT.format(Instant.ofEpochMilli(startMillis)));
    json.writeStringField("request_id", requestId);
    writeText(json, "access_key", accessKeyId);
    if (sessionName != null) {
      json.writeStringField("session", sessionName);
    }
    if (clientAddress instanceof InetSocketAddress address) {
      json.writeStringField("address", NetUtil.toAddressString(address.getAddress()));
    }
    writeText(json, "forwarded_for", target.forwardedFor());
    json.writeStringField("operation", operation);
    writeText(json, "bucket", target.bucketName());
    writeText(json, "key", target.key());
    writeText(json, "version", target.versionName());
    writeText(json, "prefix", target.prefix());
    writeText(json, "copy_source", target.copySource());
    writeBatchKeys(json);
    json.writeNumberField("status", status);
    writeText(json, "error", errorCode);
    json.writeNumberField("received_bytes", receivedBytes);
    json.writeNumberField("sent_bytes", sentBytes);
    json.writeNumberField("duration_us", durationNanos / 1000);
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private void writeBatchKeys(JsonGenerator json) throws IOException {
    if (target.batchKeys().isEmpty()) {
      return;
    }
    json.writeArrayFieldStart("keys");
    for (BatchKey batchKey : target.batchKeys()) {
      json.writeStartObject();
      json.writeStringField("key", batchKey.key());
      writeText(json, "version", batchKey.versionName());
      writeText(json, "error", batchKey.errorCode());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeText(JsonGenerator json, String name, String value) throws IOException {
    if (!value.isEmpty()) {
      json.writeStringField(name, value);
    }
  }
}
