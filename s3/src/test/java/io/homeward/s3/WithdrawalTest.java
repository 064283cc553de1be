package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A withdrawn gateway makes its clients reconnect, and fails none of their requests. */
class WithdrawalTest {
  /** Longer than the age from which a new withdrawal closes a connection. */
  private static final Duration CONNECTION_AGE = Duration.ofMillis(1100);

  @RegisterExtension final TestServer server = new TestServer();

  @Test
  void closesAConnectionAfterItsNextResponseOnlyWhileWithdrawn() throws Exception {
    try (RawConnection connection = server.connect()) {
      assertThat(putObject(connection).headers()).doesNotContainKey("connection");
      Thread.sleep(CONNECTION_AGE);
      assertThat(putObject(connection).headers()).doesNotContainKey("connection");

      server.server.followWithdrawal(() -> OptionalLong.of(0));

      putObject(connection).assertHeader("connection", "close");
      assertThat(connection.readEndOfStream()).isTrue();
    }
  }

  @Test
  void keepsTheConnectionOfAClientThatHasJustComeBack() throws Exception {
    server.server.followWithdrawal(() -> OptionalLong.of(Duration.ofMinutes(1).toNanos()));

    try (RawConnection connection = server.connect()) {
      assertThat(putObject(connection).headers()).doesNotContainKey("connection");
    }
  }

  @Test
  void answersPipelinedRequestsBeforeItCloses() throws Exception {
    server.server.followWithdrawal(() -> OptionalLong.of(0));
    var admission = new CompletableFuture<Void>();
    server.store.admission = admission;
    byte[] request = server.createRequest("PUT", "/clips/k").setBody("abc").encode();

    try (RawConnection connection = server.connect()) {
      connection.write(Bytes.concat(request, request));
      Thread.sleep(CONNECTION_AGE);
      server.runOnLoop(() -> admission.complete(null));

      connection.readResponse().assertStatus(200);
      connection.readResponse().assertStatus(200);
    }
  }

  private RawResponse putObject(RawConnection connection) throws IOException {
    connection.write(server.createRequest("PUT", "/clips/k").setBody("abc").encode());
    return connection.readResponse().assertStatus(200);
  }
}
