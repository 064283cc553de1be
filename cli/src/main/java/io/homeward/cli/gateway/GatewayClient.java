package io.homeward.cli.gateway;

import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.cli.AdminTarget;
import io.homeward.operations.api.AdminClient;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.s3.auth.Presigner;
import io.homeward.s3.wire.XmlElement;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Sends the S3 requests of one bucket to any of several gateways. Any thread may call. */
public final class GatewayClient implements AutoCloseable {
  private static final int MAX_ATTEMPT_COUNT = 7;
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(250);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  /** A gateway sends nothing until a copy of up to 5 GiB has ended. */
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(30);

  /** A request that was refused, or whose attempts have all failed. */
  public static final class RequestException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final int statusCode;

    RequestException(int statusCode, String message) {
      super(message);
      this.statusCode = statusCode;
    }

    /** Returns the HTTP status, or 0 if no answer came. */
    public int getStatusCode() {
      return statusCode;
    }
  }

  private final List<URI> endpoints;
  private final AccessKey accessKey;
  private final String bucket;
  private final HttpClient http;

  public GatewayClient(List<URI> endpoints, AdminTarget credentials, String bucket) {
    this.endpoints = endpoints;
    this.bucket = bucket;
    accessKey =
        AccessKey.newBuilder()
            .setId(credentials.accessKey())
            .setSecret(credentials.secretKey())
            .build();
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(CONNECT_TIMEOUT);
    credentials
        .caCertificateFile()
        .filter(_ -> endpoints.stream().anyMatch(endpoint -> endpoint.getScheme().equals("https")))
        .map(AdminClient::createTlsContext)
        .ifPresent(builder::sslContext);
    http = builder.build();
  }

  public String getBucket() {
    return bucket;
  }

  public XmlElement getDocument(Map<String, String> query, String rootName) {
    return XmlElement.parse(sendRequest(HttpMethod.GET, "", query).body(), rootName);
  }

  public HttpResponse<String> sendRequest(
      HttpMethod method, String key, Map<String, String> query) {
    return sendRequest(method, key, query, "");
  }

  /**
   * Repeats the request after a 5xx or a lost connection. S3's own headers belong in {@code query},
   * because only that is signed.
   */
  public HttpResponse<String> sendRequest(
      HttpMethod method, String key, Map<String, String> query, String body) {
    int firstIndex = ThreadLocalRandom.current().nextInt(endpoints.size());
    for (int attemptNumber = 1; ; attemptNumber++) {
      URI endpoint = endpoints.get((firstIndex + attemptNumber) % endpoints.size());
      String url =
          new Presigner(accessKey, Instant.now(), Duration.ofHours(1))
              .createUrl(method, endpoint, bucket, key, query);
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(url))
              .method(method.name(), HttpRequest.BodyPublishers.ofString(body))
              .timeout(query.containsKey("x-amz-copy-source") ? COPY_TIMEOUT : REQUEST_TIMEOUT);

      RequestException failure;
      try {
        HttpResponse<String> response =
            http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() / 100 == 2) {
          return response;
        }
        failure = parseError(response);
        if (response.statusCode() < 500) {
          throw failure;
        }
      } catch (IOException e) {
        failure = new RequestException(0, "endpoint=%s failed: %s".formatted(endpoint, e));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("The request was interrupted", e);
      }
      if (attemptNumber == MAX_ATTEMPT_COUNT) {
        throw failure;
      }
      Uninterruptibles.sleepUninterruptibly(
          FIRST_RETRY_DELAY.multipliedBy(1L << (attemptNumber - 1)));
    }
  }

  @Override
  public void close() {
    http.close();
  }

  private static RequestException parseError(HttpResponse<String> response) {
    if (!response.body().contains("<Error>")) {
      return new RequestException(response.statusCode(), "HTTP status " + response.statusCode());
    }
    XmlElement error = XmlElement.parse(response.body(), "Error");
    return new RequestException(
        response.statusCode(), error.getChildText("Code") + ": " + error.getChildText("Message"));
  }
}
