package io.homeward.bench.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.homeward.bench.BenchTarget;
import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.netty.handler.codec.http.HttpMethod;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class S3ClientTest {
  @Test
  void sendsBurstOverItsShareOfThePorts() throws Exception {
    Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
    var server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 500);
    server.createContext(
        "/",
        exchange -> {
          clientPorts.add(exchange.getRemoteAddress().getPort());
          exchange.getRequestBody().close();
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
    try (var loops = new EventLoops("client", 1)) {
      var endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      var target = new BenchTarget("key", "secret", "clips", Map.of(), Optional.empty());
      var client =
          new S3Client(
              target, loops.getScheduler(0), Duration.ofMinutes(1), /* clientCount= */ 1500);
      var request = new S3Request(HttpMethod.DELETE, "key");

      var responses =
          Futures.startOn(
              loops.getScheduler(0),
              () ->
                  Futures.collectAll(
                      Stream.generate(() -> client.send(endpoint, request)).limit(200).toList()));

      assertThat(responses.get(2, TimeUnit.MINUTES)).allMatch(S3Response::isSuccess);
      assertThat(clientPorts).hasSizeLessThanOrEqualTo(5);
    } finally {
      server.stop(0);
    }
  }
}
