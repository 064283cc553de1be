package io.homeward.operations.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMessages.Failure;
import io.homeward.operations.api.AdminMessages.ObjectName;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Calls the admin API of the first node that answers. Any thread may call. */
public final class AdminClient {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** A node needs seconds to give up on a key, and without the map's leader every node does. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final List<URI> endpoints;
  private final String authorization;
  private final Optional<Path> caCertificateFile;
  private volatile int endpointIndex;

  /** {@code caCertificateFile} replaces the system's trusted certificates for HTTPS endpoints. */
  public AdminClient(
      List<URI> endpoints, String accessKey, String secretKey, Optional<Path> caCertificateFile) {
    this(
        endpoints,
        "Basic "
            + Base64.getEncoder().encodeToString((accessKey + ":" + secretKey).getBytes(UTF_8)),
        caCertificateFile);
  }

  private AdminClient(List<URI> endpoints, String authorization, Optional<Path> caCertificateFile) {
    this.endpoints = List.copyOf(endpoints);
    this.authorization = authorization;
    this.caCertificateFile = caCertificateFile;
  }

  /** Returns a client that calls only the node that this one called last. */
  public AdminClient pinLastEndpoint() {
    return new AdminClient(List.of(endpoints.get(endpointIndex)), authorization, caCertificateFile);
  }

  public ClusterStatus getStatus() {
    return call(AdminMethods.GET_STATUS, new Empty());
  }

  public ObjectLocation locateObject(String bucket, String key) {
    return call(AdminMethods.LOCATE_OBJECT, new ObjectName(bucket, key, /* versionId= */ ""));
  }

  public <Q, R> R call(AdminMethod<Q, R> method, Q request) {
    return call(method, request, DEFAULT_TIMEOUT);
  }

  /**
   * Runs {@code request} at most once, and throws an {@link AdminException} on any failure. If a
   * node cannot confirm the key, another is asked.
   */
  public <Q, R> R call(AdminMethod<Q, R> method, Q request, Duration timeout) {
    int index = findLiveEndpoint(endpointIndex);
    endpointIndex = index;
    AdminException firstRefusal = null;
    for (int attemptNumber = 1; ; attemptNumber++) {
      try {
        R response = callEndpoint(endpoints.get(index), method, request, timeout);
        endpointIndex = index;
        return response;
      } catch (AdminException e) {
        if (!e.isKeyUnconfirmed()) {
          throw e;
        }
        if (firstRefusal == null) {
          firstRefusal = e;
        }
        if (attemptNumber >= Math.min(MAX_ATTEMPT_COUNT, endpoints.size())) {
          throw firstRefusal;
        }
        // Neighbors in the list are usually in one region, which is cut off as a whole.
        index = findLiveEndpoint(index + Math.max(1, endpoints.size() / MAX_ATTEMPT_COUNT));
      }
    }
  }

  private <Q, R> R callEndpoint(
      URI endpoint, AdminMethod<Q, R> method, Q request, Duration timeout) {
    try {
      return sendRequest(endpoint, method, request, timeout);
    } catch (IOException e) {
      throw new AdminException(
          AdminException.UNAVAILABLE, "The call to endpoint=%s failed: %s".formatted(endpoint, e));
    }
  }

  /** Probing first skips a paused or removed node quickly, and no change ever runs twice. */
  private int findLiveEndpoint(int firstIndex) {
    IOException lastFailure = new ConnectException("there are no endpoints");

    for (int offset = 0; offset < endpoints.size(); offset++) {
      int index = (firstIndex + offset) % endpoints.size();
      try {
        HttpURLConnection probe =
            openConnection(endpoints.get(index), "/live?member=true", PROBE_TIMEOUT);
        if (probe.getResponseCode() == HttpURLConnection.HTTP_GONE) {
          throw new ConnectException("the node has been removed from the cluster");
        }
        probe.getInputStream().close();
        return index;
      } catch (IOException e) {
        lastFailure = e;
      }
    }
    throw new AdminException(
        AdminException.UNAVAILABLE,
        "None of %d admin endpoints answered; is the cluster running? The last failure: %s"
            .formatted(endpoints.size(), lastFailure));
  }

  private <Q, R> R sendRequest(URI endpoint, AdminMethod<Q, R> method, Q request, Duration timeout)
      throws IOException {
    boolean isQuery = method.kind() == AdminMethod.Kind.QUERY;
    HttpURLConnection connection =
        openConnection(endpoint, method.path() + (isQuery ? encodeQuery(request) : ""), timeout);
    connection.setRequestProperty("Authorization", authorization);
    connection.setRequestProperty(AdminMethod.CLIENT_HEADER, "homeward");
    if (!isQuery) {
      byte[] body = AdminJson.MAPPER.writeValueAsBytes(request);
      connection.setDoOutput(true);
      // In streaming mode, the connection does not resend a request by itself.
      connection.setFixedLengthStreamingMode(body.length);
      connection.setRequestProperty("Content-Type", "application/json");
      try (var output = connection.getOutputStream()) {
        output.write(body);
      }
    }
    int statusCode = connection.getResponseCode();
    if (statusCode != HttpURLConnection.HTTP_OK) {
      throw readError(connection, statusCode);
    }
    try (InputStream body = connection.getInputStream()) {
      return AdminJson.MAPPER.readValue(body, method.responseType());
    }
  }

  private static AdminException readError(HttpURLConnection connection, int statusCode)
      throws IOException {
    if (statusCode == AdminException.UNAUTHORIZED) {
      return new AdminException(
          statusCode, "The credentials are not those of an admin or monitoring key");
    }
    try (InputStream body = connection.getErrorStream()) {
      if (body == null) {
        return new AdminException(statusCode, "HTTP status " + statusCode);
      }
      Failure failure = AdminJson.MAPPER.readValue(body, Failure.class);
      return new AdminException(statusCode, failure.error(), failure.isKeyUnconfirmed());
    } catch (JsonProcessingException e) {
      return new AdminException(
          statusCode,
          "HTTP status %d from %s, which is no admin API"
              .formatted(statusCode, connection.getURL()));
    }
  }

  private static String encodeQuery(Object request) {
    JsonNode fields = AdminJson.MAPPER.valueToTree(request);
    return fields.properties().stream()
        .map(field -> field.getKey() + "=" + URLEncoder.encode(field.getValue().asText(), UTF_8))
        .collect(Collectors.joining("&", "?", ""));
  }

  private HttpURLConnection openConnection(URI endpoint, String path, Duration timeout)
      throws IOException {
    var connection =
        (HttpURLConnection) endpoint.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout((int) PROBE_TIMEOUT.toMillis());
    connection.setReadTimeout((int) timeout.toMillis());
    connection.setInstanceFollowRedirects(false);
    if (connection instanceof HttpsURLConnection https && caCertificateFile.isPresent()) {
      https.setSSLSocketFactory(createTlsContext(caCertificateFile.get()).getSocketFactory());
    }
    return connection;
  }

  /** Returns a context that trusts only the PEM certificate in {@code certificateFile}. */
  public static SSLContext createTlsContext(Path certificateFile) {
    try (InputStream certificate = Files.newInputStream(certificateFile)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(certificate));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "Cannot read a PEM certificate from file=%s: %s".formatted(certificateFile, e), e);
    }
  }
}
