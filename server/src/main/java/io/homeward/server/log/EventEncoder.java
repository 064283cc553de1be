package io.homeward.server.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.encoder.EncoderBase;
import ch.qos.logback.core.encoder.JsonEscapeUtil;
import io.homeward.server.config.LogSettings.Format;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;

/** Formats log events. Control characters are escaped, so an object key cannot forge an event. */
final class EventEncoder extends EncoderBase<ILoggingEvent> {
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  private final Format format;
  private final String nodeName;

  EventEncoder(Format format, String nodeName) {
    this.format = format;
    this.nodeName = nodeName;
  }

  @Override
  public byte[] headerBytes() {
    return new byte[0];
  }

  @Override
  public byte[] footerBytes() {
    return new byte[0];
  }

  @Override
  public byte[] encode(ILoggingEvent event) {
    return (format == Format.JSON ? formatJson(event) : formatText(event)).getBytes(UTF_8);
  }

  private String formatJson(ILoggingEvent event) {
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put("time", formatTime(event));
    fields.put("level", event.getLevel().toString());
    fields.put("node", nodeName);
    fields.put("logger", event.getLoggerName());
    fields.put("message", event.getFormattedMessage());
    collectContext(event).forEach(fields::putIfAbsent);
    if (event.getThrowableProxy() != null) {
      fields.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
    var json = new StringJoiner(",", "{", "}\n");
    fields.forEach((name, value) -> json.add(quote(name) + ":" + quote(value)));
    return json.toString();
  }

  private static String formatText(ILoggingEvent event) {
    String logger = event.getLoggerName();
    var text = new StringJoiner(" ", "", "\n");
    text.add(formatTime(event)).add(event.getLevel().toString());
    text.add(logger.substring(logger.lastIndexOf('.') + 1));
    text.add(escape(event.getFormattedMessage()));
    collectContext(event).forEach((name, value) -> text.add(name + "=" + quote(value)));
    if (event.getThrowableProxy() == null) {
      return text.toString();
    }
    return text + ThrowableProxyUtil.asString(event.getThrowableProxy()).indent(4);
  }

  private static Map<String, String> collectContext(ILoggingEvent event) {
    Map<String, String> context = new LinkedHashMap<>(event.getMDCPropertyMap());
    if (event.getKeyValuePairs() != null) {
      event.getKeyValuePairs().forEach(pair -> context.put(pair.key, String.valueOf(pair.value)));
    }
    return context;
  }

  private static String formatTime(ILoggingEvent event) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(event.getTimeStamp()));
  }

  private static String quote(String text) {
    return '"' + escape(text) + '"';
  }

  private static String escape(String text) {
    return JsonEscapeUtil.jsonEscapeString(String.valueOf(text));
  }
}
