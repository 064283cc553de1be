package io.homeward.s3;

import static io.homeward.s3.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.homeward.objectapi.ObjectStoreException.Reason;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Flow control, early refusals, timeouts, limits and shutdown. */
class ConnectionTest {
  /** More than the kernel's socket buffers hold. */
  private static final int LARGE_SIZE = 64 << 20;

  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);

  @RegisterExtension final TestServer server = new TestServer();

  @Test
  void sendsContinueAlsoForEmptyBodyAndKeepsConnection() throws IOException {
    try (RawConnection connection = server.connect()) {
      for (String body : List.of("", "abc")) {
        connection.write(
            startPut(server, body.length()).setHeader("expect", "100-continue").encodeHead());
        connection.readResponse().assertStatus(100);
        connection.write(body);
        connection.readResponse().assertStatus(200);
      }
    }
  }

  @Test
  void refusesBeforeContinueWithRetryHeaders() {
    server.store.admission = InMemoryObjectStore.fail(Reason.SLOW_DOWN);

    startPut(server, 10)
        .setHeader("expect", "100-continue")
        .send()
        .assertError(503, "SlowDown")
        .assertHeader("connection", "close")
        .assertHeader("retry-after", "1")
        .assertHeader("x-amz-retry-after", "1000");
  }

  @Test
  void discardsRefusedBodySoThatClientSeesError() throws IOException {
    server.store.admission = InMemoryObjectStore.fail(Reason.SLOW_DOWN);
    try (RawConnection connection = server.connect()) {
      for (int size : new int[] {50_000, 16 << 20}) {
        connection.write(startPut(server, size).setBody(new byte[size]).encode());
        connection.readResponse().assertError(503, "SlowDown");
      }
      assertThat(connection.readEndOfStream()).isTrue();
    }
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    var admission = new CompletableFuture<Void>();
    server.store.admission = admission;
    try (RawConnection connection = server.connect()) {
      connection.write(
          Bytes.concat(
              startPut(server, 3).setBody("abc").encode(),
              server.createRequest("HEAD", "/clips/missing").encode(),
              server.createRequest("GET", "/clips/k").encode()));
      waitUntil(() -> assertThat(admission.getNumberOfDependents()).isPositive());
      server.runOnLoop(() -> admission.complete(null));

      connection.readResponse().assertStatus(200);
      connection.readResponse(true).assertStatus(404);
      assertThat(connection.readResponse().getText()).isEqualTo("abc");
    }
  }

  @Test
  void stopsReadingWhileSinkIsBusy() throws IOException {
    var readiness = new CompletableFuture<Void>();
    server.store.writeReadiness = readiness;
    try (RawConnection connection = server.connect()) {
      CompletableFuture<Void> sending = sendLargePut(server, connection);
      waitUntil(() -> assertThat(server.store.writtenByteCount).hasPositiveValue());
      server.createRequest("GET", "/").send().assertStatus(200);
      assertThat(server.store.writtenByteCount).hasValueLessThan(1 << 20);
      assertThat(sending).isNotDone();

      server.runOnLoop(() -> readiness.complete(null));

      connection.readResponse().assertStatus(200);
    }
  }

  @Test
  void abortsUploadOfDisconnectedClient() throws IOException {
    try (RawConnection connection = server.connect()) {
      connection.write(startPut(server, 10).encodeHead());
      connection.write("12345");
      waitUntil(() -> assertThat(server.store.writtenByteCount).hasValue(5));
    }

    waitUntil(() -> assertThat(server.store.openSinkCount).hasValue(0));
    assertThat(server.store.objects).isEmpty();
  }

  @Test
  void dropsWriteWhoseClientClosedDuringPause() throws IOException {
    server.store.putObject("k", new byte[1]);
    var paused = new CompletableFuture<Void>();
    var resumed = new CompletableFuture<Void>();
    try (RawConnection connection = server.connect()) {
      connection.write(server.createRequest("GET", "/").encode());
      connection.readResponse().assertStatus(200);
      server
          .loops
          .getScheduler(0)
          .execute(
              () -> {
                paused.complete(null);
                resumed.join();
              });
      paused.join();
      connection.write(server.createRequest("DELETE", "/clips/k").encode());
    } finally {
      resumed.completeOnTimeout(null, 500, TimeUnit.MILLISECONDS);
    }

    server.createRequest("GET", "/clips/k").send().assertStatus(200);
  }

  @Test
  void keepsDownloadThatProgressesOnlyInsideTheSocket() throws Exception {
    int size = 2 << 20;
    try (var strict =
            new TestServer(new S3Settings(List.of(), 10, 0, LONG_TIMEOUT, Duration.ofSeconds(5)));
        var socket = new Socket()) {
      strict.store.putObject("k", new byte[size]);
      socket.setReceiveBufferSize(2048);
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), strict.port));
      socket
          .getOutputStream()
          .write(
              strict
                  .createRequest("GET", "/clips/k")
                  .setUnsignedHeader("connection", "close")
                  .encode());
      int receivedCount = 0;
      for (int i = 0; i < 90; i++) {
        receivedCount += socket.getInputStream().readNBytes(1000).length;
        Thread.sleep(100);
      }

      assertThat(receivedCount + socket.getInputStream().readAllBytes().length).isGreaterThan(size);
    }
  }

  @Test
  void cancelsAbandonedDownloadWithoutReadingAhead() throws IOException {
    server.store.putObject("k", new byte[LARGE_SIZE]);
    try (RawConnection connection = server.connect()) {
      connection.write(server.createRequest("GET", "/clips/k").encode());
      connection.readResponse(true).assertStatus(200);
    }

    waitUntil(() -> assertThat(server.store.openReaderCount).hasValue(0));
    assertThat(server.store.readByteCount).hasValueLessThan(LARGE_SIZE);
  }

  @Test
  void endsStalledUploadAndDownload() throws IOException {
    try (var strict =
            new TestServer(new S3Settings(List.of(), 10, 0, LONG_TIMEOUT, SHORT_TIMEOUT));
        RawConnection upload = strict.connect();
        RawConnection download = strict.connect()) {
      strict.store.putObject("large", new byte[LARGE_SIZE]);
      upload.write(startPut(strict, 10).encodeHead());
      download.write(strict.createRequest("GET", "/clips/large").encode());
      download.readResponse(true);

      upload.readResponse().assertError(400, "RequestTimeout");
      waitUntil(() -> assertThat(strict.store.openReaderCount).hasValue(0));
    }
  }

  @Test
  void acceptsLargeUploadThatArrivesInSingleBytes() throws Exception {
    try (var strict =
            new TestServer(new S3Settings(List.of(), 10, 0, LONG_TIMEOUT, Duration.ofSeconds(2)));
        RawConnection upload = strict.connect()) {
      int size = 1 << 20;
      int slowByteCount = 40;
      upload.write(startPut(strict, size).setBody("x".repeat(size)).encodeHead());
      for (int i = 0; i < slowByteCount; i++) {
        upload.write("x");
        Thread.sleep(100);
      }
      upload.write("x".repeat(size - slowByteCount));

      upload.readResponse().assertStatus(200);
    }
  }

  @Test
  void doesNotCountTimeThatClientWaitsForStore() throws IOException {
    try (var strict =
            new TestServer(new S3Settings(List.of(), 10, 0, Duration.ofSeconds(3), SHORT_TIMEOUT));
        RawConnection upload = strict.connect()) {
      var admission = new CompletableFuture<Void>();
      strict.store.admission = admission;
      upload.write(startPut(strict, 1).setBody("x").encode());
      try (RawConnection incomplete = strict.connect()) {
        incomplete.write("GET / HTTP/1.1\r\nHost:");
        assertThat(incomplete.readEndOfStream()).isTrue();
      }

      strict.runOnLoop(() -> admission.complete(null));

      upload.readResponse().assertStatus(200);
    }
  }

  @Test
  void refusesConnectionsAboveLimit() throws IOException {
    try (var strict = new TestServer(new S3Settings(List.of(), 1, 0, LONG_TIMEOUT, LONG_TIMEOUT))) {
      try (RawConnection first = strict.connect()) {
        first.write(strict.createRequest("GET", "/").encode());
        first.readResponse().assertStatus(200);

        strict.createRequest("GET", "/").send().assertError(503, "SlowDown");
      }
      waitUntil(() -> strict.createRequest("GET", "/").send().assertStatus(200));
    }
  }

  @Test
  void refusesOnlyLargeDownloadsWhileOthersFillBuffers() throws IOException {
    try (var strict =
        new TestServer(new S3Settings(List.of(), 100, 100_000, LONG_TIMEOUT, LONG_TIMEOUT))) {
      strict.store.putObject("large", new byte[LARGE_SIZE]);
      RawRequest rangeRequest =
          strict.createRequest("GET", "/clips/large").setHeader("range", "bytes=0-99999");
      var readiness = new CompletableFuture<Void>();
      strict.store.largeReadReadiness = readiness;
      try (RawConnection first = strict.connect();
          RawConnection second = strict.connect()) {
        first.write(strict.createRequest("GET", "/clips/large").encode());
        waitUntil(() -> assertThat(strict.store.openReaderCount).hasValue(1));
        second.write(strict.createRequest("GET", "/clips/large").encode());
        waitUntil(() -> assertThat(strict.store.openReaderCount).hasValue(2));

        waitUntil(() -> rangeRequest.send().assertStatus(503));
        startPut(strict, 1).setBody("x").send().assertStatus(200);
        strict
            .createRequest("POST", "/clips?delete")
            .setBody("<Delete><Object><Key>j</Key></Object></Delete>")
            .send()
            .assertStatus(200);
        strict.createRequest("GET", "/clips/k").send().assertStatus(200);
      }
      strict.runOnLoop(() -> readiness.complete(null));
      waitUntil(() -> rangeRequest.send().assertStatus(206));
    }
  }

  @Test
  void finishesRunningUploadDuringGracefulShutdown() throws IOException {
    CompletableFuture<Void> shutdown;
    try (RawConnection idle = server.connect();
        RawConnection upload = server.connect()) {
      upload.write(startPut(server, 3).setHeader("expect", "100-continue").encodeHead());
      upload.readResponse().assertStatus(100);
      shutdown =
          CompletableFuture.runAsync(
              () -> server.server.shutDownGracefully(LONG_TIMEOUT), Thread::startVirtualThread);
      assertThat(idle.readEndOfStream()).isTrue();
      assertThatThrownBy(server::connect).isInstanceOf(ConnectException.class);

      upload.write("abc");

      upload.readResponse().assertStatus(200).assertHeader("connection", "close");
    }
    shutdown.join();
  }

  @Test
  void refusesAnEmptyContentLength() throws IOException {
    try (RawConnection connection = server.connect()) {
      connection.write("PUT /clips/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: \r\n\r\nbar");
      connection.readResponse().assertError(400, "InvalidRequest");
    }
  }

  @Test
  void refusesMalformedHttp() throws IOException {
    try (RawConnection connection = server.connect()) {
      connection.write("NONSENSE\r\n\r\n");
      connection
          .readResponse()
          .assertError(400, "InvalidRequest")
          .assertHeader("connection", "close");
    }
    try (RawConnection connection = server.connect()) {
      connection.write(
          server
              .createRequest("POST", "/clips?delete")
              .setHeader("transfer-encoding", "chunked")
              .encodeHead());
      connection.write("not a size\r\n");
      connection.readResponse().assertError(400, "IncompleteBody");
    }
  }

  private static CompletableFuture<Void> sendLargePut(TestServer target, RawConnection connection) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            connection.write(startPut(target, LARGE_SIZE).setBody(new byte[LARGE_SIZE]).encode());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread::startVirtualThread);
  }

  private static RawRequest startPut(TestServer target, int size) {
    return target.createRequest("PUT", "/clips/k").setHeader("content-length", size);
  }
}
