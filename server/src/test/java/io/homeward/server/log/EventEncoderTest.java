package io.homeward.server.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.homeward.server.config.LogSettings.Format;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.slf4j.event.KeyValuePair;

class EventEncoderTest {
  private static final String HOSTILE_KEY = "a\"\\\r\n{\"level\":\"ERROR\"}\u001b[2J 🎬";

  @Test
  void keepsUserTextInsideItsJsonField() throws IOException {
    String line = encode(Format.JSON);

    JsonNode event = new ObjectMapper().readTree(line);
    assertThat(line).hasLineCount(1);
    assertThat(event.get("message").asText()).isEqualTo("Stored " + HOSTILE_KEY);
    assertThat(event.get("key").asText()).isEqualTo(HOSTILE_KEY);
    assertThat(event.get("level").asText()).isEqualTo("INFO");
    assertThat(event.get("node").asText()).isEqualTo("usw-1");
  }

  @Test
  void keepsUserTextOnOneLine() {
    assertThat(encode(Format.TEXT)).hasLineCount(1).doesNotContain("\u001b").contains("🎬");
  }

  private static String encode(Format format) {
    var event = new LoggingEvent();
    event.setLevel(Level.INFO);
    event.setLoggerName("io.homeward.Example");
    event.setMessage("Stored " + HOSTILE_KEY);
    event.setMDCPropertyMap(Map.of());
    event.addKeyValuePair(new KeyValuePair("key", HOSTILE_KEY));
    return new String(new EventEncoder(format, "usw-1").encode(event), UTF_8);
  }
}
