package io.homeward.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.homeward.objectapi.RequestKind;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
  private static final byte[] CONTENT = TestServer.createBytes(8 << 20);

  /** Holds 160 reads of the store, and far more of the pieces that a stalled viewer keeps. */
  @RegisterExtension
  final TestServer server =
      new TestServer(
          new S3Settings(
              List.of(), 2000, 160 * InMemoryObjectStore.READ_BYTES, LONG_TIMEOUT, LONG_TIMEOUT));

  private final List<RawConnection> connections = new ArrayList<>();

  @AfterEach
  void closeConnections() throws IOException {
    for (RawConnection connection : connections) {
      connection.close();
    }
  }

  @Test
  void servesDownloadBesideStalledViewersWhoseBytesStayCorrect() throws IOException {
    server.store.putObject("large", CONTENT);
    startStalledViewers(200);

    RawResponse download = server.createRequest("GET", "/clips/large").send();
    download.assertStatus(200);
    assertThat(Arrays.equals(download.body(), CONTENT)).isTrue();
    for (int i = 0; i < connections.size(); i += 20) {
      assertThat(Arrays.equals(connections.get(i).readResponse().body(), CONTENT))
          .as("viewer %d", i)
          .isTrue();
    }
  }

  @Test
  void closesStalledViewersWhenEvenTheirPiecesFillTheBuffers() throws IOException {
    server.store.putObject("large", CONTENT);
    startStalledViewers(1100);

    TestServer.waitUntil(
        () -> server.createRequest("GET", "/clips/large").send().assertStatus(200));
  }

  @Test
  void keepsSlowViewersAndRefusesNewOnesWhenTheirPiecesFillTheBuffers() throws Exception {
    int maxBufferedBytes = 1 << 20;
    List<Socket> viewers = new ArrayList<>();
    try (var strict =
        new TestServer(
            new S3Settings(List.of(), 2000, maxBufferedBytes, LONG_TIMEOUT, LONG_TIMEOUT))) {
      strict.store.putObject("large", CONTENT);

      for (int refusalCount = 0; refusalCount < 70; refusalCount++) {
        while (tryStartSlowViewer(strict, viewers)) {
          readFromViewers(viewers, 200);
        }
        readFromViewers(viewers, 1000);
        Thread.sleep(100);
      }

      assertThat(viewers).isNotEmpty();
      assertThat(strict.store.openReaderCount).hasValue(viewers.size());
    } finally {
      for (Socket viewer : viewers) {
        viewer.close();
      }
    }
  }

  @Test
  void refusesOnlyTheOverloadedKindOfRequestAndReleasesEveryPermit() throws IOException {
    server.store.refusedKinds.addAll(List.of(RequestKind.LISTING, RequestKind.BULK_WRITE));

    server.createRequest("GET", "/clips?list-type=2").send().assertError(503, "SlowDown");
    server
        .createRequest("PUT", "/clips/k")
        .setBody("x".repeat(1_100_000))
        .send()
        .assertError(503, "SlowDown");
    server.createRequest("PUT", "/clips/k").setBody("x").send().assertStatus(200);
    server.createRequest("GET", "/clips/missing").send().assertStatus(404);
    server.createRequest("GET", "/clips/k?partNumber=x").send().assertStatus(400);

    assertThat(server.store.permitCount).hasValue(0);
  }

  @Test
  void keepsWrongSignatureOutOfTheShareOfItsAccessKey() {
    server.store.refusedKinds.add(RequestKind.LISTING);

    server
        .createRequest("GET", "/clips?list-type=2")
        .setCredentials("ROOT", "wrong")
        .send()
        .assertError(403, "SignatureDoesNotMatch");
  }

  @Test
  void keepsConnectionOfRefusedUpload() throws IOException {
    RawConnection connection = server.connect();
    connections.add(connection);
    var upload = server.createRequest("PUT", "/clips/k").setBody("x".repeat(500_000)).encode();
    server.store.refusedKinds.add(RequestKind.WRITE);

    connection.write(upload);
    connection.readResponse().assertError(503, "SlowDown");

    server.store.refusedKinds.clear();
    connection.write(upload);
    connection.readResponse().assertStatus(200);
  }

  @Test
  void shedsPipelinedUploadsInOrderAndNeverReadsTheirBodiesAsRequests() throws IOException {
    server.store.putObject("k", new byte[1000]);
    server.store.shedAccessKeyIds.add("ROOT");
    byte[] deletion = server.createRequest("DELETE", "/clips/k").encode();
    byte[] upload = server.createRequest("PUT", "/clips/k").setBody(deletion).encode();
    byte[] longUpload = server.createRequest("PUT", "/clips/k").setBody(new byte[500_000]).encode();
    byte[] download = server.createRequest("GET", "/clips/k").encode();
    RawConnection connection = server.connect();
    connections.add(connection);

    connection.write(Bytes.concat(upload, longUpload, upload, download));

    Set<String> requestIds = new HashSet<>();
    for (int i = 0; i < 3; i++) {
      RawResponse refusal = connection.readResponse().assertError(503, "SlowDown");
      String requestId = refusal.getElementText("RequestId");
      refusal.assertHeader("x-amz-request-id", requestId).assertHeader("retry-after", "1");
      requestIds.add(requestId);
    }
    assertThat(requestIds).hasSize(3);
    assertThat(connection.readResponse().assertStatus(200).body()).hasSize(1000);
    assertThat(server.meters.get("homeward.s3.requests").tag("status", "503").timer().count())
        .isEqualTo(3);
  }

  @Test
  void shedsRequestsOfEveryMethodAndSendsNoBodyForHead() throws IOException {
    server.store.shedAccessKeyIds.add("ROOT");
    server.store.shedKinds = Set.of(RequestKind.values());
    RawConnection connection = server.connect();
    connections.add(connection);

    connection.write(
        Bytes.concat(
            server.createRequest("HEAD", "/clips/k").encode(),
            server.createRequest("DELETE", "/clips/k").encode(),
            server.createRequest("POST", "/clips?delete").setBody("<Delete/>").encode()));

    connection.readResponse(/* skipsBody= */ true).assertStatus(503);
    connection.readResponse().assertError(503, "SlowDown");
    connection.readResponse().assertError(503, "SlowDown");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersEveryRefusalOfOnePassInOrder(boolean isShedBeforeSignature) throws Exception {
    server.store.putObject("k", new byte[1000]);
    server.store.refusedKinds.add(RequestKind.WRITE);
    if (isShedBeforeSignature) {
      server.store.shedAccessKeyIds.add("ROOT");
    }
    byte[] upload = server.createRequest("PUT", "/clips/k").setBody("x").encode();
    byte[] download = server.createRequest("GET", "/clips/k").encode();
    for (int i = 0; i < 100; i++) {
      connections.add(server.connect());
    }
    var resumed = new CompletableFuture<Void>();
    server.loops.getScheduler(0).execute(resumed::join);
    try {
      for (int i = 0; i < connections.size(); i++) {
        connections.get(i).write(i % 2 == 0 ? upload : Bytes.concat(upload, download));
      }
    } finally {
      resumed.complete(null);
    }

    for (int i = 0; i < connections.size(); i++) {
      connections.get(i).readResponse().assertError(503, "SlowDown");
      if (i % 2 == 0) {
        connections.get(i).write(download);
      }
      assertThat(connections.get(i).readResponse().assertStatus(200).body()).hasSize(1000);
    }
  }

  @Test
  void shedsNoRequestOfAnotherAccessKey() {
    server.store.shedAccessKeyIds.add("OTHER");

    server.createRequest("PUT", "/clips/k").setBody("x").send().assertStatus(200);
  }

  @ParameterizedTest
  @CsvSource({"origin, https://example.com", "connection, close"})
  void leavesRequestThatNeedsOtherResponseHeadersToAdmission(String name, String value) {
    server.store.shedAccessKeyIds.add("ROOT");

    server
        .createRequest("PUT", "/clips/k")
        .setUnsignedHeader(name, value)
        .setBody("x")
        .send()
        .assertStatus(200);
  }

  @Test
  void dropsQueuedRequestWhoseClientHasClosed() throws IOException {
    server.store.putObject("k", new byte[1000]);
    var admission = new CompletableFuture<Void>();
    server.store.requestAdmission = admission;
    try (RawConnection connection = server.connect()) {
      connection.write(server.createRequest("GET", "/clips/k").encode());
      TestServer.waitUntil(() -> assertThat(server.store.permitCount).hasValue(1));
    }
    TestServer.waitUntil(
        () -> assertThat(server.meters.get("homeward.s3.connections").gauge().value()).isZero());

    server.loops.getScheduler(0).execute(() -> admission.complete(null));

    TestServer.waitUntil(() -> assertThat(server.store.permitCount).hasValue(0));
    assertThat(server.store.readByteCount).hasValue(0);
  }

  @Test
  void acceptsWaitingConnectionsInFewPassesOfTheEventLoop() throws Exception {
    var eventLoop = server.loops.getScheduler(0).eventLoop();
    var meters = new SimpleMeterRegistry();
    try (var busyServer =
        new S3Server(S3Settings.DEFAULTS, server.loops, List.of(server.store), meters)) {
      int port = busyServer.bind(TestServer.ANY_PORT).getPort();
      var connected = new CompletableFuture<Void>();
      var blocked = new CompletableFuture<Void>();
      eventLoop.execute(
          () -> {
            blocked.complete(null);
            connected.join();
          });
      // A loop that is not blocked yet would accept the first connections alone.
      blocked.get(1, TimeUnit.MINUTES);
      for (int i = 0; i < 100; i++) {
        connections.add(new RawConnection(port));
      }
      Gauge gauge = meters.get("homeward.s3.connections").gauge();
      var firstCount = new CompletableFuture<Double>();
      // A timer runs after each pass over the sockets.
      var sampler =
          eventLoop.scheduleWithFixedDelay(
              () -> {
                if (gauge.value() > 0) {
                  firstCount.complete(gauge.value());
                }
              },
              0,
              1,
              TimeUnit.NANOSECONDS);
      connected.complete(null);

      assertThat(firstCount.get(1, TimeUnit.MINUTES)).isGreaterThan(50);
      sampler.cancel(false);
    }
  }

  /** Adds a download to {@code viewers}, or returns false if it gets a 503. */
  private static boolean tryStartSlowViewer(TestServer target, List<Socket> viewers)
      throws IOException {
    var socket = new Socket();
    viewers.add(socket);
    socket.setReceiveBufferSize(2048);
    socket.setSoTimeout(60_000);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), target.port));
    socket.getOutputStream().write(target.createRequest("GET", "/clips/large").encode());
    var statusLine = new String(socket.getInputStream().readNBytes(12), ISO_8859_1);
    if (statusLine.equals("HTTP/1.1 200")) {
      return true;
    }
    viewers.removeLast().close();
    assertThat(statusLine).isEqualTo("HTTP/1.1 503");
    return false;
  }

  private static void readFromViewers(List<Socket> viewers, int byteCount) throws IOException {
    for (Socket viewer : viewers) {
      viewer.getInputStream().skipNBytes(byteCount);
    }
  }

  /** Starts them in groups, since a viewer holds a whole read until its socket is full. */
  private void startStalledViewers(int count) throws IOException {
    for (int i = 1; i <= count; i++) {
      connections.add(server.connect());
      connections.getLast().write(server.createRequest("GET", "/clips/large").encode());
      if (i % 20 == 0) {
        var lastByteCount = new AtomicLong(-1);
        TestServer.waitUntil(
            () -> {
              IntStream.range(0, 100).forEach(_ -> server.runOnLoop(() -> {}));
              long byteCount = server.store.readByteCount.get();
              assertThat(lastByteCount.getAndSet(byteCount)).isEqualTo(byteCount);
            });
      }
    }
  }
}
