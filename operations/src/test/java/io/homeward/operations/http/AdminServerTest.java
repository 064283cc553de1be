package io.homeward.operations.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.homeward.cluster.map.MapVersionCollector;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.EventLoops;
import io.homeward.common.MemoryExhaustion;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import io.homeward.protocol.cluster.AccessKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdminServerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final AccessKey MONITORING_KEY =
      AccessKey.newBuilder().setId("MONITORING").setSecret("secret").setIsMonitoring(true).build();

  @Test
  void reportsMemoryExhaustionOnTheEventLoop() throws IOException {
    var expected = new OutOfMemoryError("injected");
    var reported = new CompletableFuture<Throwable>();
    MemoryExhaustion.setHandler(reported::complete);
    // A health check needs neither the cluster map nor the network.
    var router =
        new AdminRouter(null, new MapVersionCollector(null, null, null, null, null), () -> 0, null);
    router.addHealthCheck(
        "/health",
        _ -> {
          throw expected;
        });

    runWithServer(
        router,
        address -> {
          sendRequest(address, "/health", MONITORING_KEY);

          assertThat(reported).succeedsWithin(Duration.ofSeconds(30)).isSameAs(expected);
        });
  }

  @Test
  void servesMetricsWhileAdminRequestsWaitForHome() throws IOException {
    assertMetricsServedDuringOverload(AdminMethods.REBALANCE.path(), TestMaps.ADMIN_KEY);
  }

  @Test
  void servesMetricsWhileOtherMonitoringRequestsWaitForHome() throws IOException {
    assertMetricsServedDuringOverload("/metrics/cluster", MONITORING_KEY);
  }

  private static void assertMetricsServedDuringOverload(String blockingPath, AccessKey key)
      throws IOException {
    var snapshot =
        new ClusterSnapshot(
            TestMaps.createMap(5, 1, "sin").toBuilder().addAccessKeys(MONITORING_KEY).build());
    var refresh = new CompletableFuture<ClusterSnapshot>();
    ClusterView view =
        Reflection.newProxy(
            ClusterView.class,
            (_, method, _) -> method.getName().equals("refresh") ? refresh : snapshot);
    var router =
        new AdminRouter(view, new MapVersionCollector(null, null, null, null, null), () -> 0, null);
    HttpReply metrics = HttpReply.createText(HttpReply.OK, "metrics");
    router.addPage("/metrics", () -> metrics);
    router.addPage("/metrics/cluster", () -> refresh.thenApply(_ -> metrics).join());
    router.addMethod(AdminMethods.REBALANCE, _ -> Progress.createDone("done"));

    try {
      runWithServer(
          router,
          address -> {
            CompletableFuture<?>[] responses =
                Stream.generate(() -> sendRequest(address, blockingPath, key))
                    .limit(100)
                    .toArray(CompletableFuture<?>[]::new);
            assertThat(CompletableFuture.anyOf(responses))
                .succeedsWithin(TIMEOUT)
                .asString()
                .contains("Too many requests");

            assertThat(sendRequest(address, "/metrics", MONITORING_KEY))
                .succeedsWithin(TIMEOUT)
                .asString()
                .startsWith("HTTP/1.1 200");
            assertThat(
                    sendRequest(
                        address, "/metrics", MONITORING_KEY.toBuilder().setSecret("wrong").build()))
                .succeedsWithin(TIMEOUT)
                .asString()
                .contains("Too many requests");
          });
    } finally {
      refresh.completeExceptionally(AdminException.createUnconfirmedKey("The test has ended"));
    }
  }

  private static void runWithServer(AdminRouter router, Consumer<InetSocketAddress> test)
      throws IOException {
    try (var loops = new EventLoops("admin", 2);
        var portReservation = new Socket()) {
      portReservation.setReuseAddress(true);
      portReservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      var address = (InetSocketAddress) portReservation.getLocalSocketAddress();
      try (var _ = new AdminServer(router, loops, address, Optional.empty())) {
        test.accept(address);
      }
    }
  }

  private static CompletableFuture<String> sendRequest(
      InetSocketAddress address, String path, AccessKey key) {
    String credentials =
        Base64.getEncoder()
            .encodeToString((key.getId() + ":" + key.getSecret()).getBytes(US_ASCII));
    String request =
        "GET " + path + " HTTP/1.1\r\nAuthorization: Basic " + credentials + "\r\n\r\n";
    return CompletableFuture.supplyAsync(
        () -> {
          try (var client = new Socket(address.getAddress(), address.getPort())) {
            client.getOutputStream().write(request.getBytes(US_ASCII));
            return new String(client.getInputStream().readAllBytes(), US_ASCII);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread::startVirtualThread);
  }
}
