package io.homeward.bench.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.homeward.bench.BenchTarget;
import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each server answers with a status of its own. */
class BalancerTest {
  private static final S3Request REQUEST = new S3Request(HttpMethod.DELETE, "key");

  private final EventLoops loops = new EventLoops("client", 1);
  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    loops.close();
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void poolLeavesAServerThatClosesItsConnections() throws Exception {
    List<URI> endpoints = List.of(startServer(200, false), startServer(202, true));
    Balancer balancer = createBalancer(Balancer.Policy.POOL);
    List<Integer> statuses = new ArrayList<>();

    for (int i = 0; i < 50; i++) {
      statuses.addAll(sendAtOnce(balancer, endpoints, 8));
    }

    assertThat(statuses).contains(202);
    assertThat(statuses.subList(200, 400)).containsOnly(200);
  }

  @Test
  void leastRequestsDividesConcurrentRequestsEqually() throws Exception {
    List<URI> endpoints = List.of(startServer(200, false), startServer(202, false));

    assertThat(sendAtOnce(createBalancer(Balancer.Policy.LEAST_REQUESTS), endpoints, 40))
        .filteredOn(status -> status == 202)
        .hasSize(20);
  }

  @ParameterizedTest
  @EnumSource(names = {"POOL", "LEAST_REQUESTS"})
  void triesAnotherEndpointIfItCannotConnect(Balancer.Policy policy) throws Exception {
    List<URI> endpoints = List.of(startServer(200, false), startServer(202, false));
    servers.removeLast().stop(0);

    assertThat(sendAtOnce(createBalancer(policy), endpoints, 20)).containsOnly(200);
  }

  private Balancer createBalancer(Balancer.Policy policy) {
    var target = new BenchTarget("key", "secret", "clips", Map.of(), Optional.empty());
    var client = new S3Client(target, loops.getScheduler(0), Duration.ofMinutes(1));
    return new Balancer(client, policy, new Random(1));
  }

  private List<Integer> sendAtOnce(Balancer balancer, List<URI> endpoints, int requestCount)
      throws Exception {
    return Futures.startOn(
            loops.getScheduler(0),
            () ->
                Futures.collectAll(
                    Stream.generate(() -> balancer.send(endpoints, REQUEST))
                        .limit(requestCount)
                        .toList()))
        .get(2, TimeUnit.MINUTES)
        .stream()
        .map(S3Response::status)
        .toList();
  }

  private URI startServer(int status, boolean closesConnections) throws IOException {
    var server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 500);
    server.createContext(
        "/",
        exchange -> {
          if (closesConnections) {
            exchange.getResponseHeaders().set("Connection", "close");
          }
          exchange.getRequestBody().close();
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
