package io.homeward.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.operations.api.NotificationMethods.Destination;
import io.homeward.protocol.cluster.WebhookTarget;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NotificationAdminTest {
  @ParameterizedTest
  @ValueSource(strings = {"http://worker_1:8080", " HTTPS://[::1]/events?code=1 "})
  void acceptsWebhookWithTokenFromAFileWithALineEnd(String url) {
    WebhookTarget webhook =
        NotificationAdmin.parseTarget("name", createWebhook(url, "token\r\n")).getWebhook();

    assertThat(webhook)
        .isEqualTo(
            WebhookTarget.newBuilder()
                .setUrl(url.strip())
                .setToken("token")
                .setBatchSize(1)
                .build());
  }

  @ParameterizedTest
  @CsvSource({
    "a:b, http://host, '', name=a:b",
    "name, host:8080/events, '', must start with http://",
    "name, ftp://host, '', must start with http://",
    "name, http://host:99999, '', 99999",
    "name, http://user:password@host, '', use a token",
    "name, http://host, two words, no spaces"
  })
  void namesTheFaultOfAWebhook(String name, String url, String token, String expectedMessage) {
    assertThatThrownBy(() -> NotificationAdmin.parseTarget(name, createWebhook(url, token)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "host, clips, client.id, broker=host",
    "host:9092, '', client.id, topic=",
    "host:9092, clips, acks, property=acks",
    "host:9092, clips, compression.type, compression.type=0 must be one of",
    "host:9092, clips, ssl.engine.factory.class, property=ssl.engine"
  })
  void namesTheFaultOfAKafkaTarget(
      String broker, String topic, String property, String expectedMessage) {
    var destination =
        new Destination(null, null, null, null, List.of(broker), topic, Map.of(property, "0"));

    assertThatThrownBy(() -> NotificationAdmin.parseTarget("name", destination))
        .hasMessageContaining(expectedMessage);
  }

  private static Destination createWebhook(String url, String token) {
    return new Destination(url, token, null, null, null, null, null);
  }
}
