package io.homeward.integration.events;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import software.amazon.awssdk.services.s3.model.Event;
import software.amazon.awssdk.services.s3.model.QueueConfiguration;

/** A webhook on loopback, which records the requests that it acknowledges. */
public final class EventReceiver implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  record Request(String authorization, JsonNode records) {}

  final List<Request> requests = new CopyOnWriteArrayList<>();
  public volatile int statusCode = 204;
  private final HttpServer server;

  public EventReceiver() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            1024,
            "/",
            this::handleRequest);
    server.start();
  }

  /** Makes this receiver the only target of {@code bucket}. */
  public void subscribe(TestCluster cluster, String bucket, String targetName) {
    putRules(cluster, bucket, createRule(addTarget(cluster, targetName)).build());
  }

  /** Returns the target's ARN. */
  public String addTarget(TestCluster cluster, String name, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("notification-target", "add", name, "--json", "--webhook"));
    arguments.add("http://127.0.0.1:%d/events".formatted(server.getAddress().getPort()));
    arguments.addAll(List.of(options));
    return cluster
        .run(arguments.toArray(String[]::new))
        .assertSuccess()
        .parseJson()
        .get("arn")
        .asText();
  }

  static QueueConfiguration.Builder createRule(String arn) {
    return QueueConfiguration.builder()
        .queueArn(arn)
        .events(Event.S3_OBJECT_CREATED, Event.S3_OBJECT_REMOVED);
  }

  static void putRules(TestCluster cluster, String bucket, QueueConfiguration... rules) {
    cluster
        .getClient("usw")
        .putBucketNotificationConfiguration(
            request ->
                request
                    .bucket(bucket)
                    .notificationConfiguration(
                        configuration -> configuration.queueConfigurations(rules)));
  }

  List<JsonNode> listRecords() {
    return requests.stream().flatMap(request -> request.records().valueStream()).toList();
  }

  /** Returns the name and the key of each event, once. */
  public Set<String> describeEvents() {
    return listRecords().stream()
        .map(
            record -> record.get("eventName").asText() + " " + record.at("/s3/object/key").asText())
        .collect(Collectors.toSet());
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      var request =
          new Request(
              exchange.getRequestHeaders().getFirst("Authorization"),
              JSON.readTree(exchange.getRequestBody()).get("Records"));
      int answer = statusCode;
      if (answer < 300) {
        requests.add(request);
      }
      exchange.sendResponseHeaders(answer, -1);
    }
  }
}
