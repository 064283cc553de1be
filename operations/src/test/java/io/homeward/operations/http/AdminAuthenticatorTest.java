package io.homeward.operations.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.operations.api.AdminMethod.Kind;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The node is cut off, so no refresh of its map completes. */
class AdminAuthenticatorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final ClusterSnapshot snapshot = new ClusterSnapshot(TestMaps.createMap(5, 1, "sin"));
  private final CompletableFuture<ClusterSnapshot> refresh = new CompletableFuture<>();
  private final AdminAuthenticator authenticator =
      new AdminAuthenticator(
          Reflection.newProxy(
              ClusterView.class,
              (_, method, _) -> method.getName().equals("refresh") ? refresh : snapshot),
          _ -> refresh,
          () -> 0);

  @AfterEach
  void completeRefresh() {
    refresh.complete(snapshot);
  }

  @Test
  void limitsTheWaitingRequestsWithUnknownKeys() {
    var requests = Stream.generate(() -> startChange("unknown")).limit(64).toList();

    await()
        .atMost(TIMEOUT)
        .until(() -> requests.stream().filter(request -> !request.isDone()).count() == 16);
  }

  @Test
  void refusesAWrongSecretWithoutARefresh() {
    assertThat(startChange(TestMaps.ADMIN_KEY.getId()))
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("HTTP Basic credentials");
  }

  private CompletableFuture<Void> startChange(String keyId) {
    String credentials = Base64.getEncoder().encodeToString((keyId + ":wrong").getBytes(UTF_8));
    var request =
        new AdminRequest(
            HttpMethod.POST,
            "/",
            new DefaultHttpHeaders().set("authorization", "Basic " + credentials),
            new byte[0],
            /* lacksTls= */ false);
    return CompletableFuture.runAsync(
        () -> authenticator.authenticate(request, Kind.CHANGE), Thread::startVirtualThread);
  }
}
