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
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** Calls the admin API of the first node that answers. Any thread may call. */
public final class AdminClient {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private final List<URI> endpoints;
  private final String authorization;
  private final Optional<Path> caCertificateFile;
  private volatile int endpointIndex;

  /** {@code caCertificateFile} replaces the system's trusted certificates for HTTPS endpoints. */
  public AdminClient(
      List<URI> endpoints, String accessKey, String secretKey, Optional<Path> caCertificateFile) {
    this.endpoints = List.copyOf(endpoints);
    this.caCertificateFile = caCertificateFile;
    authorization =
        "Basic "
            + Base64.getEncoder().encodeToString((accessKey + ":" + secretKey).getBytes(UTF_8));
  }

  public ClusterStatus getStatus() {
    return call(AdminMethods.GET_STATUS, new Empty());
  }

  public ObjectLocation locateObject(String bucket, String key) {
    return call(AdminMethods.LOCATE_OBJECT, new ObjectName(bucket, key));
  }

  public <Q, R> R call(AdminMethod<Q, R> method, Q request) {
    return call(method, request, DEFAULT_TIMEOUT);
  }

  /** Sends {@code request} once, and throws an {@link AdminException} on any failure. */
  public <Q, R> R call(AdminMethod<Q, R> method, Q request, Duration timeout) {
    URI endpoint = findLiveEndpoint();
    try {
      return sendRequest(endpoint, method, request, timeout);
    } catch (IOException e) {
      throw new AdminException(
          AdminException.UNAVAILABLE, "The call to endpoint=%s failed: %s".formatted(endpoint, e));
    }
  }

  /** Probing first skips a paused node quickly, and no change is ever sent twice. */
  private URI findLiveEndpoint() {
    IOException lastFailure = new ConnectException("there are no endpoints");
    int firstIndex = endpointIndex;
    for (int offset = 0; offset < endpoints.size(); offset++) {
      int index = (firstIndex + offset) % endpoints.size();
      try {
        HttpURLConnection probe = openConnection(endpoints.get(index), "/live", PROBE_TIMEOUT);
        probe.getInputStream().close();
        endpointIndex = index;
        return endpoints.get(index);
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
      throw new AdminException(statusCode, readError(connection, statusCode));
    }
    try (InputStream body = connection.getInputStream()) {
      return AdminJson.MAPPER.readValue(body, method.responseType());
    }
  }

  private static String readError(HttpURLConnection connection, int statusCode) throws IOException {
    if (statusCode == AdminException.UNAUTHORIZED) {
      return "The credentials are not those of an admin or monitoring key";
    }
    try (InputStream body = connection.getErrorStream()) {
      return body == null
          ? "HTTP status " + statusCode
          : AdminJson.MAPPER.readValue(body, Failure.class).error();
    } catch (JsonProcessingException e) {
      return "HTTP status %d from %s, which is no admin API"
          .formatted(statusCode, connection.getURL());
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
      https.setSSLSocketFactory(createSocketFactory(caCertificateFile.get()));
    }
    return connection;
  }

  private static SSLSocketFactory createSocketFactory(Path certificateFile) {
    try (InputStream certificate = Files.newInputStream(certificateFile)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(certificate));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "Cannot read a PEM certificate from file=%s: %s".formatted(certificateFile, e), e);
    }
  }
}
