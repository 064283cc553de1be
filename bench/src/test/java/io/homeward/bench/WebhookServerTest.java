package io.homeward.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class WebhookServerTest {
  @Test
  void acknowledgesOnlyRequestsWhoseRecordsItHasPassedOn() throws Exception {
    List<String> names = new CopyOnWriteArrayList<>();
    try (var server = new WebhookServer(record -> names.add(record.path("name").asText()));
        var client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      int port =
          server.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)).getPort();

      assertThat(postBody(client, port, "{\"Records\": [{\"name\": \"a\"}, {\"name\": \"b\"}]}"))
          .isEqualTo(204);
      assertThatIOException().isThrownBy(() -> postBody(client, port, "{\"Records\": [{"));

      assertThat(names).containsExactly("a", "b");
    }
  }

  private static int postBody(HttpClient client, int port, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port))
            .POST(BodyPublishers.ofString(body))
            .build();
    return client.send(request, BodyHandlers.discarding()).statusCode();
  }
}
