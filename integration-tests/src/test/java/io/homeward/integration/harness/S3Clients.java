package io.homeward.integration.harness;

import io.homeward.cli.ClusterFile;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Configures AWS SDK clients with an explicit endpoint, region and credentials. */
public final class S3Clients {
  private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_CONNECTION_COUNT = 256;

  private S3Clients() {}

  /** Returns a builder for the cluster whose {@code cluster.json} is in {@code directory}. */
  public static S3ClientBuilder createBuilder(Path directory, URI endpoint) {
    try {
      ClusterFile cluster = ClusterFile.read(directory);
      TrustManager[] trustManagers = loadTrustManagers(directory);
      return S3Client.builder()
          .endpointOverride(endpoint)
          .region(Region.US_EAST_1)
          .forcePathStyle(true)
          .credentialsProvider(
              StaticCredentialsProvider.create(
                  AwsBasicCredentials.create(cluster.accessKey(), cluster.secretKey())))
          .httpClientBuilder(
              ApacheHttpClient.builder()
                  .socketTimeout(SOCKET_TIMEOUT)
                  .connectionTimeout(SOCKET_TIMEOUT)
                  .maxConnections(MAX_CONNECTION_COUNT)
                  .tlsTrustManagersProvider(() -> trustManagers));
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("Cannot configure a client from " + directory, e);
    }
  }

  /** Returns trust managers that accept only the cluster's certificate authority. */
  public static TrustManager[] loadTrustManagers(Path directory)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream pem =
        Files.newInputStream(directory.resolve(ClusterFile.CA_CERTIFICATE_NAME))) {
      store.setCertificateEntry(
          "cluster", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    return factory.getTrustManagers();
  }
}
