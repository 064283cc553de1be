package io.homeward.s3;

import static io.homeward.s3.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.AccessKey;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that hold memory by leaving their requests incomplete. */
class ClientMemoryTest {
  private static final int BUDGET_BYTES = 1 << 20;
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
  private static final String DELETE_DOCUMENT = "<Delete><Object><Key>k</Key></Object></Delete>";

  @RegisterExtension
  final TestServer server =
      new TestServer(new S3Settings(List.of(), 2000, BUDGET_BYTES, LONG_TIMEOUT, LONG_TIMEOUT));

  private final List<RawConnection> connections = new ArrayList<>();

  @AfterEach
  void closeConnections() throws IOException {
    for (RawConnection connection : connections) {
      connection.close();
    }
    waitUntil(() -> assertThat(server.server.countBufferedBytes()).isZero());
  }

  @Test
  void refusesTooManyHeaders() throws IOException {
    RawConnection connection = openConnection();
    connection.write("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(2000) + "\r\n");

    connection.readResponse().assertError(400, "RequestHeaderSectionTooLarge");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void evictsOldestIncompleteHead(int headerCount) throws IOException {
    for (int i = 0; i < 100; i++) {
      openConnection().write("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(headerCount) + "a");
      waitUntil(() -> assertThat(server.server.countBufferedBytes()).isPositive());
    }

    connections.getFirst().readResponse().assertError(503, "SlowDown");
    assertThat(server.server.countBufferedBytes()).isLessThanOrEqualTo(BUDGET_BYTES);
    server.createRequest("GET", "/").send().assertStatus(200);
  }

  @Test
  void reservesNothingForDeclaredSize() throws IOException {
    for (int i = 0; i < 25; i++) {
      startBody(createDelete().setHeader("content-length", 4 << 20));
    }

    createDelete().setBody(DELETE_DOCUMENT).send().assertStatus(200);
  }

  @Test
  void evictsIncompleteDocumentsOfTheKeyThatHoldsMost() throws IOException {
    server.store.accessKeys.put(
        "OTHER",
        AccessKey.newBuilder().setId("OTHER").setSecret("secret").setIsAdmin(true).build());
    RawConnection otherClient =
        startBody(createDelete().setCredentials("OTHER", "secret").setBody(DELETE_DOCUMENT));
    otherClient.write(DELETE_DOCUMENT.substring(0, 10));
    for (int i = 0; i < 10; i++) {
      startBody(createDelete().setHeader("content-length", 4 << 20)).write(new byte[250_000]);
      waitUntil(() -> assertThat(server.server.countBufferedBytes()).isGreaterThan(250_000));
    }

    connections.get(1).readResponse().assertError(503, "SlowDown");
    otherClient.write(DELETE_DOCUMENT.substring(10));
    otherClient.readResponse().assertStatus(200);
    createDelete().setBody(DELETE_DOCUMENT).send().assertStatus(200);
  }

  @Test
  void refusesABatchDeleteWhileTheKeysOfAnotherFillTheBudget() throws IOException {
    String document = "<Delete>" + "<Object><Key>k</Key></Object>".repeat(1000) + "</Delete>";
    var indexAnswer = new CompletableFuture<Void>();
    server.store.deleteCompletion = indexAnswer;
    RawConnection running = openConnection();
    running.write(createDelete().setBody(document).encode());
    waitUntil(() -> assertThat(server.store.deleteCount).hasValue(1000));
    server.runOnLoop(() -> server.store.deleteCompletion = CompletableFuture.completedFuture(null));

    RawResponse refusal = createDelete().setBody(document).send();
    server.runOnLoop(() -> indexAnswer.complete(null));

    refusal.assertError(503, "SlowDown");
    assertThat(server.store.deleteCount).hasValue(1000);
    running.readResponse().assertStatus(200);
    createDelete().setBody(document).send().assertStatus(200);
  }

  private RawConnection startBody(RawRequest request) throws IOException {
    RawConnection connection = openConnection();
    connection.write(request.setHeader("expect", "100-continue").encodeHead());
    connection.readResponse().assertStatus(100);
    return connection;
  }

  private RawConnection openConnection() throws IOException {
    connections.add(server.connect());
    return connections.getLast();
  }

  private RawRequest createDelete() {
    return server.createRequest("POST", "/clips?delete");
  }
}
