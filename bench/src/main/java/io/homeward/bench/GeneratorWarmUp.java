package io.homeward.bench;

import com.google.common.net.InetAddresses;
import io.homeward.bench.client.Balancer;
import io.homeward.bench.load.LoadGenerator;
import io.homeward.bench.load.LoadPlan;
import io.homeward.bench.load.LoadReport;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs the generator against a server of its own, on loopback. Cold code sends its first requests
 * some 200 ms late, so generators that start together would turn a step of the rate into a spike.
 */
final class GeneratorWarmUp {
  /** Twice the time that a warm-up takes, with the loading of classes. */
  private static final Duration MIN_SPARE_TIME = Duration.ofSeconds(3);

  private static final Duration DURATION = Duration.ofSeconds(1);
  private static final double UPLOAD_RATE = 1000;
  private static final long SIZE_BYTES = 4000;
  private static final String NAME = "warm-up";

  private GeneratorWarmUp() {}

  /** Does nothing unless it can finish well before {@code start}. */
  static void runBefore(Instant start) throws InterruptedException {
    if (Instant.now().plus(MIN_SPARE_TIME).isBefore(start)) {
      sendUploads();
    }
  }

  static LoadReport sendUploads() throws InterruptedException {
    try (var server = WebhookServer.createDiscarding()) {
      InetAddress host = InetAddress.getLoopbackAddress();
      int port = server.listen(new InetSocketAddress(host, 0)).getPort();
      URI endpoint = URI.create("http://" + InetAddresses.toUriString(host) + ":" + port);
      var region = new BenchTarget.Region(0, List.of(endpoint));
      var target = new BenchTarget(NAME, NAME, NAME, Map.of(NAME, region), Optional.empty());
      return LoadGenerator.run(target, createPlan(), Instant.now(), Optional.empty());
    }
  }

  private static LoadPlan createPlan() {
    return new LoadPlan(
        NAME,
        NAME,
        UPLOAD_RATE,
        _ -> SIZE_BYTES,
        LoadPlan.KeyPattern.HOT_PREFIX,
        /* readFraction= */ 0,
        /* listRate= */ 0,
        /* getRate= */ 0,
        /* stalledViewerCount= */ 0,
        /* retryCount= */ 0,
        Balancer.Policy.EVEN,
        new LoadPlan.Spike(0, Duration.ZERO, Duration.ZERO),
        /* warmUp= */ Duration.ZERO,
        DURATION,
        /* timeout= */ Duration.ofSeconds(30),
        /* threadCount= */ 1);
  }
}
