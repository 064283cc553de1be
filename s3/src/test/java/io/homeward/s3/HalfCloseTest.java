package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.objectapi.BucketAccess;
import io.homeward.testkit.KnownBug;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients that shut down their output after a request, and clients that close their socket. */
class HalfCloseTest {
  private static final int FIN_DELAY_MILLIS = 600;

  @RegisterExtension final TestServer server = new TestServer();

  @Test
  @KnownBug(failureMessage = "end of stream instead of an answer")
  void answersPutThatIsSlowerThanTheHalfClose() throws Exception {
    var admission = new CompletableFuture<Void>();
    server.store.admission = admission;
    try (RawConnection connection = server.connect()) {
      connection.write(server.createRequest("PUT", "/clips/k").setBody(new byte[0]).encode());
      connection.shutDownOutput();
      Thread.sleep(FIN_DELAY_MILLIS);
      server.runOnLoop(() -> admission.complete(null));

      assertThat(connection.readEndOfStream()).as("end of stream instead of an answer").isFalse();
    }
  }

  /** A TCP proxy forwards its client's close in this way. */
  @Test
  void treatsLateHalfCloseAsDisconnect() throws Exception {
    var commit = new CompletableFuture<Void>();
    try (RawConnection connection = startCopy(new CompletableFuture<>(), commit)) {
      Thread.sleep(FIN_DELAY_MILLIS);
      connection.shutDownOutput();

      assertThat(connection.readEndOfStream()).isTrue();
    }
    server.runOnLoop(() -> commit.complete(null));
  }

  @Test
  void abortsPutWhoseBodyEndsEarly() throws IOException {
    try (RawConnection connection = server.connect()) {
      connection.write(server.createRequest("PUT", "/clips/k").setBody("abc").encodeHead());
      connection.write("a");
      connection.shutDownOutput();

      assertThat(connection.readEndOfStream()).isTrue();
    }
    assertThat(server.store.objects).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"DELETE, /clips", "DELETE, /clips?cors", "DELETE, /clips?policy", "PUT, /other"})
  void dropsBucketChangeWhoseClientClosedDuringPause(String method, String target)
      throws Exception {
    var bucket =
        server.store.buckets.get("clips").toBuilder().setCorsXml("x").setPolicyJson("x").build();
    server.store.buckets.put("clips", bucket);
    var paused = new CompletableFuture<Void>();
    var resumed = new CompletableFuture<Void>();
    try {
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
        connection.write(server.createRequest(method, target).encode());
      }
      Thread.sleep(FIN_DELAY_MILLIS);
    } finally {
      resumed.complete(null);
    }
    server.createRequest("GET", "/").send().assertStatus(200);

    assertThat(server.store.buckets.values()).containsExactly(bucket);
  }

  private RawConnection startCopy(
      CompletableFuture<BucketAccess> access, CompletableFuture<Void> commit) throws IOException {
    server.store.putObject("source", new byte[1]);
    server.store.beforeCopyCommit =
        started -> {
          access.complete(started);
          return commit;
        };
    RawConnection connection = server.connect();
    connection.write(
        server
            .createRequest("PUT", "/clips/k")
            .setHeader("x-amz-copy-source", "clips/source")
            .encode());
    return connection;
  }
}
