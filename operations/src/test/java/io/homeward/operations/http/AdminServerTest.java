package io.homeward.operations.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.map.MapVersionSurvey;
import io.homeward.common.EventLoops;
import io.homeward.common.MemoryExhaustion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdminServerTest {
  @Test
  void reportsMemoryExhaustionOnTheEventLoop() throws IOException {
    var expected = new OutOfMemoryError("injected");
    var reported = new CompletableFuture<Throwable>();
    MemoryExhaustion.setHandler(reported::complete);
    // A health check needs neither the cluster map nor the network.
    var router =
        new AdminRouter(null, new MapVersionSurvey(null, null, null, null, null), () -> 0, null);
    router.addHealthCheck(
        "/health",
        _ -> {
          throw expected;
        });

    try (var loops = new EventLoops("admin", 2);
        var portReservation = new Socket();
        var client = new Socket()) {
      portReservation.setReuseAddress(true);
      portReservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      var address = (InetSocketAddress) portReservation.getLocalSocketAddress();
      try (var _ = new AdminServer(router, loops, address, Optional.empty())) {
        client.connect(address);
        client.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(US_ASCII));

        assertThat(reported).succeedsWithin(Duration.ofSeconds(30)).isSameAs(expected);
      }
    }
  }
}
