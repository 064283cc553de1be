package io.homeward.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.credentials.SessionClaims;
import io.homeward.s3.accesslog.AccessLog;
import io.homeward.s3.accesslog.AccessRecord;
import io.homeward.s3.accesslog.RotatingFile;
import io.homeward.s3.auth.SessionToken;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

class AccessLogTest {
  @TempDir Path directory;

  @Test
  void logsARequestThatEndsAfterTheShutdownHasClosedItsConnection() throws IOException {
    Path file = directory.resolve("access.log");
    var commit = new CompletableFuture<Void>();
    var isCommitting = new AtomicBoolean();
    var server = createServer(file);
    server.store.putObject("k", new byte[1]);
    server.store.beforeCopyCommit =
        _ -> {
          isCommitting.set(true);
          return commit;
        };
    try (RawConnection connection = server.connect();
        server) {
      connection.write(
          server
              .createRequest("PUT", "/clips/copy")
              .setHeader("x-amz-copy-source", "clips/k")
              .encode());
      TestServer.waitUntil(() -> assertThat(isCommitting).isTrue());
      CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS)
          .execute(() -> server.runOnLoop(() -> commit.complete(null)));
    }

    assertThat(Files.readAllLines(file)).singleElement().asString().contains("CopyObject");
  }

  @Test
  void logsEachRequestWithoutItsSecrets() throws IOException {
    Path file = directory.resolve("logs/access.log");
    String requestId;
    SessionToken token =
        SessionToken.create(
            SessionClaims.newBuilder()
                .setParentAccessKeyId(TestServer.ACCESS_KEY_ID)
                .setSessionName("phone")
                .setExpiresAtSeconds(Instant.now().getEpochSecond() + 900));
    try (var server = createServer(file);
        S3Client client = server.createClientBuilder().build()) {
      AccessKey key = token.deriveSessionKey(server.store.accessKeys.get(TestServer.ACCESS_KEY_ID));
      server
          .createRequest("PUT", "/clips/a%0A%22%F0%9F%8E%AC")
          .setCredentials(key.getId(), key.getSecret())
          .setHeader("x-amz-security-token", token.text())
          .setBody(TestServer.createBytes(3_000_000))
          .send()
          .assertStatus(200);
      server.createRequest("GET", "/clips/a%0A%22%F0%9F%8E%AC").send().assertStatus(200);
      server
          .createRequest("DELETE", "/clips/b")
          .setCredentials(TestServer.SECRET.replace('/', '-'), "x")
          .send();
      List<ObjectIdentifier> objects =
          List.of(
              ObjectIdentifier.builder().key("c").build(),
              ObjectIdentifier.builder().key("d").versionId("not a version").build());
      requestId =
          client
              .deleteObjects(b -> b.bucket("clips").delete(batch -> batch.objects(objects)))
              .responseMetadata()
              .requestId();
      assertThat(server.meters.get("homeward.s3.read.latency").timer().count()).isEqualTo(1);
    }

    List<JsonNode> lines =
        JsonMapper.builder()
            .build()
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(file.toFile())
            .readAll();
    assertThat(Files.readAllLines(file)).hasSize(4);
    assertThat(lines)
        .extracting(line -> line.path("operation").asText() + ' ' + line.path("status"))
        .containsExactly("PutObject 200", "GetObject 200", "DeleteObject 403", "DeleteObjects 200");
    JsonNode put = lines.getFirst();
    assertThat(List.of("access_key", "session", "address", "bucket", "key", "received_bytes"))
        .extracting(name -> put.path(name).asText())
        .containsExactly("ROOT", "phone", "127.0.0.1", "clips", "a\n\"🎬", "3000000");
    assertThat(Instant.parse(put.path("time").asText())).isBeforeOrEqualTo(Instant.now());
    assertThat(lines.get(1).path("sent_bytes").asLong()).isEqualTo(3_000_000);
    assertThat(lines.get(2).path("error").asText()).isEqualTo("InvalidAccessKeyId");
    assertThat(lines.get(3).path("request_id").asText()).isEqualTo(requestId);
    assertThat(lines.get(3).path("keys").toString())
        .isEqualTo(
            "[{\"key\":\"c\"},{\"key\":\"d\",\"version\":\"not a version\",\"error\":\"InvalidArgument\"}]");
    assertThat(Files.readString(file)).doesNotContain(token.text(), "secret", "Signature");
  }

  @Test
  void countsLinesWhileTheFileCannotBeWritten() throws IOException {
    Path file = directory.resolve("access.log");
    try (var server = createServer(file)) {
      Files.delete(file);
      Files.createDirectory(file);
      server.createRequest("PUT", "/clips/dropped").setBody("x").send().assertStatus(200);
      TestServer.waitUntil(() -> assertThat(countDroppedLines(server.meters)).isEqualTo(1));

      Files.delete(file);
      server.createRequest("PUT", "/clips/logged").setBody("x").send().assertStatus(200);
    }

    assertThat(Files.readAllLines(file)).singleElement().asString().contains("logged");
  }

  @Test
  void dropsAndCountsLinesWhileTheDiskHangs() {
    int lineCount = 200_000;
    var meters = new SimpleMeterRegistry();
    var diskRecovered = new CountDownLatch(1);
    var writtenCount = new AtomicLong();
    var record =
        new AccessRecord(
            0, "F0", "", null, null, "GetObject", AccessRecord.Target.NONE, 200, "", 0);
    AccessLog.Output hangingDisk =
        lines -> {
          Uninterruptibles.awaitUninterruptibly(diskRecovered);
          writtenCount.addAndGet(new String(lines, UTF_8).lines().count());
        };
    try (var log = new AccessLog(hangingDisk, meters)) {
      for (int index = 0; index < lineCount; index++) {
        log.append(record, 0, 0);
      }
      long droppedCount = countDroppedLines(meters);
      assertThat(droppedCount).isBetween(1L, lineCount - 1L);

      diskRecovered.countDown();
      TestServer.waitUntil(() -> assertThat(writtenCount).hasValue(lineCount - droppedCount));
    }
  }

  @Test
  void rotatesBySizeAndKeepsTheNewestFiles() throws IOException {
    var file = new RotatingFile(directory.resolve("log"), 4, 3);
    for (int number = 1; number <= 7; number++) {
      file.appendLines((number + "\n").getBytes(UTF_8));
    }

    assertThat(directory.toFile().list()).containsOnly("log", "log.1", "log.2");
    assertThat(directory.resolve("log")).content().isEqualTo("7\n");
    assertThat(directory.resolve("log.2")).content().isEqualTo("3\n4\n");
  }

  @Test
  void refusesPathThatCannotBeOpened() {
    assertThatExceptionOfType(UncheckedIOException.class)
        .isThrownBy(() -> new RotatingFile(directory, 1, 2))
        .withMessageContaining("s3.access_log");
  }

  private static long countDroppedLines(MeterRegistry meters) {
    return (long) meters.get("homeward.s3.access.log.dropped.lines").counter().count();
  }

  private static TestServer createServer(Path file) {
    Duration timeout = Duration.ofMinutes(1);
    return new TestServer(
        new S3Settings(List.of(), 100, 0, timeout, timeout, Optional.of(file), 1 << 20, 2));
  }
}
