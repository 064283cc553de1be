package io.homeward.notifications;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.homeward.protocol.cluster.EventType;
import io.homeward.protocol.cluster.WebhookTarget;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.ObjectEvent;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.PemCredentials;
import io.homeward.shard.api.DeliveryException;
import io.homeward.shard.api.DeliveryException.Kind;
import io.homeward.shard.api.EventPublisher.Event;
import io.homeward.shard.api.EventSource;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client against a server whose every byte the test writes. */
class WebhookClientTest {
  private static final String OK = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
  static final List<Event> EVENTS =
      List.of(
          new Event(
              1,
              "clips",
              "sin",
              "usw",
              ChangeRow.newBuilder()
                  .setKey("a \"\u00e9\"+/~")
                  .setSequence(171)
                  .setEvent(ObjectEvent.newBuilder().setType(EventType.EVENT_TYPE_PUT))
                  .build(),
              new EventSource(
                  "cluster",
                  1,
                  1,
                  () -> CompletableFuture.completedFuture(null),
                  new CompletableFuture<>())));

  @AutoClose private ServerSocket server;
  @AutoClose private WebhookClient client;

  @Test
  void postsAmazonsJsonWithTheToken() throws Exception {
    startClient(createTarget().setToken("secret"), Duration.ofMinutes(1));
    CompletableFuture<?> result = client.sendEvents(EVENTS);

    try (Socket socket = server.accept()) {
      assertThat(answerRequest(socket, OK))
          .startsWith("POST /hook?code=1 HTTP/1.1")
          .contains("authorization: Bearer secret", "content-type: application/json")
          .contains(
              "{\"Records\":[{\"eventVersion\":\"2.1\",\"eventSource\":\"aws:s3\",\"awsRegion\":\"sin\"")
          .contains(
              "\"eventTime\":\"1970-01-01T00:00:00.000Z\"",
              "\"key\":\"a+%22%C3%A9%22%2B/%7E\"",
              "\"sequencer\":\"" + "0".repeat(40) + "AB\"",
              "\"dataRegion\":\"usw\"");
      result.join();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.0 200 OK\r\n\r\n",
        "HTTP/1.1 204 No Content\r\n\r\n",
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 202 Accepted\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"
      })
  void acceptsAnySuccess(String response) throws Exception {
    startClient(createTarget(), Duration.ofMinutes(1));
    CompletableFuture<?> result = client.sendEvents(EVENTS);

    try (Socket socket = server.accept()) {
      answerRequest(socket, response);
      assertThat(result).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  /** There are more failures than the pool has connections, so none may leak. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "nonsense\r\n\r\n",
        "HTTP/1.0 302 Found\r\nLocation: /other\r\n\r\n",
        "HTTP/1.1 500 Error\r\nContent-Length: 9\r\n\r\n"
      })
  void failsOnAnyOtherResponseWithoutNamingThePath(String response) throws Exception {
    startClient(createTarget(), Duration.ofMinutes(1));
    for (int index = 0; index < 130; index++) {
      CompletableFuture<?> result = client.sendEvents(EVENTS);
      try (Socket socket = server.accept()) {
        answerRequest(socket, response);
      }
      assertThatThrownBy(result::join)
          .hasMessageContaining("POST to 127.0.0.1")
          .hasMessageNotContaining("code=1");
    }
  }

  @Test
  void failsAfterTheResponseTimeout() throws Exception {
    startClient(createTarget(), Duration.ofSeconds(1));

    assertThatThrownBy(client.sendEvents(EVENTS)::join)
        .hasMessageContaining("No response within 1 s");
  }

  @Test
  void triesEachAddressOfTheHost() throws Exception {
    client =
        new WebhookClient(
            "test",
            createTarget().build(),
            Duration.ofMinutes(1),
            _ -> new InetAddress[] {InetAddress.ofLiteral("::1"), server.getInetAddress()});
    server.setSoTimeout(60_000);
    CompletableFuture<?> result = client.sendEvents(EVENTS);

    try (Socket socket = server.accept()) {
      answerRequest(socket, OK);
      result.join();
    }
  }

  @ParameterizedTest
  @CsvSource({"400, REFUSED", "500, REFUSED", "429, THROTTLED", "503, THROTTLED", "502, UNKNOWN"})
  void distinguishesARefusalFromAnOverload(int statusCode, Kind expectedKind) throws Exception {
    startClient(createTarget(), Duration.ofMinutes(1));
    CompletableFuture<?> result = client.sendEvents(EVENTS);

    try (Socket socket = server.accept()) {
      answerRequest(socket, "HTTP/1.0 %d Error\r\n\r\n".formatted(statusCode));
      assertThat(awaitFailure(result).getKind()).isEqualTo(expectedKind);
    }
  }

  @Test
  void reportsAnUnknownHostAsUnreachable() throws Exception {
    client =
        new WebhookClient(
            "test",
            createTarget().build(),
            Duration.ofMinutes(1),
            _ -> {
              throw new UnknownHostException("no such host");
            });

    for (int index = 0; index < 130; index++) {
      assertThat(awaitFailure(client.sendEvents(EVENTS)))
          .returns(Kind.UNREACHABLE, DeliveryException::getKind)
          .hasMessageContaining("no such host");
    }
  }

  @Test
  void closesTheConnectionOfAnEndlessResponse() throws Exception {
    startClient(createTarget(), Duration.ofHours(1));
    CompletableFuture<?> result = client.sendEvents(EVENTS);

    try (Socket socket = server.accept()) {
      answerRequest(socket, "HTTP/1.0 200 OK\r\n\r\n");
      assertThatThrownBy(
              () -> {
                for (int index = 0; index < 1024; index++) {
                  socket.getOutputStream().write(new byte[1 << 20]);
                }
              })
          .isInstanceOf(IOException.class);
      result.join();
    }
  }

  @Test
  void closeFailsTheRequestsInFlightAndThoseThatWait() throws Exception {
    var closed = new WebhookClient("test", createTarget().build(), Duration.ofHours(1));
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (int index = 0; index < 150; index++) {
      results.add(closed.sendEvents(EVENTS));
    }

    closed.close();
    results.add(closed.sendEvents(EVENTS));

    results.forEach(result -> assertThatThrownBy(result::join).hasMessageContaining("POST to"));
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1, true, true", "127.0.0.1, false, false", "other.test, true, false"})
  void verifiesTheCertificateAndItsName(
      String certifiedName, boolean trustsAuthority, boolean isAccepted) throws Exception {
    CertificateAuthority authority = CertificateAuthority.create();
    PemCredentials credentials = authority.issueServerCertificate(List.of(certifiedName));
    var tls =
        (JdkSslContext)
            SslContextBuilder.forServer(
                    new ByteArrayInputStream(credentials.certificate().getBytes(US_ASCII)),
                    new ByteArrayInputStream(credentials.privateKey().getBytes(US_ASCII)))
                .sslProvider(SslProvider.JDK)
                .build();
    server =
        tls.context()
            .getServerSocketFactory()
            .createServerSocket(0, 1, InetAddress.getLoopbackAddress());
    startClient(
        WebhookTarget.newBuilder()
            .setUrl("https://127.0.0.1:" + server.getLocalPort())
            .setCaCertificates(trustsAuthority ? authority.getCredentials().certificate() : ""),
        Duration.ofMinutes(1));
    CompletableFuture<?> result = client.sendEvents(EVENTS);

    try (Socket socket = server.accept()) {
      if (isAccepted) {
        assertThat(answerRequest(socket, OK)).startsWith("POST / ");
        result.join();
      } else {
        assertThatThrownBy(() -> answerRequest(socket, OK)).isInstanceOf(IOException.class);
        assertThatThrownBy(result::join).hasMessageContaining("POST to");
      }
    }
  }

  static DeliveryException awaitFailure(CompletableFuture<?> result) {
    return (DeliveryException) catchThrowable(result::join).getCause();
  }

  private WebhookTarget.Builder createTarget() throws IOException {
    server = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());
    return WebhookTarget.newBuilder()
        .setUrl("http://127.0.0.1:%d/hook?code=1".formatted(server.getLocalPort()));
  }

  private void startClient(WebhookTarget.Builder target, Duration responseTimeout) {
    client = new WebhookClient("test", target.build(), responseTimeout);
  }

  /** Returns the request. */
  private static String answerRequest(Socket socket, String response) throws IOException {
    var request = new StringBuilder();
    var input = new DataInputStream(socket.getInputStream());
    while (!request.toString().endsWith("}]}")) {
      request.append((char) input.readUnsignedByte());
    }
    socket.getOutputStream().write(response.getBytes(US_ASCII));
    return request.toString();
  }
}
