package io.homeward.s3;

import static io.homeward.s3.TestServer.BUCKET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.PemCredentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.services.s3.S3Client;

class TlsTest {
  @RegisterExtension final TestServer server = new TestServer();
  @TempDir Path directory;
  private final CertificateAuthority authority = CertificateAuthority.create();

  @Test
  void transfersObjectWithUnsignedTrailer() throws Exception {
    int port = bindTls(issueCertificate());
    byte[] content = TestServer.createBytes(3_000_000);
    TrustManager[] trustManagers = createTrustManagers();
    try (S3Client client =
        server
            .createClientBuilder()
            .endpointOverride(URI.create("https://127.0.0.1:" + port))
            .httpClientBuilder(
                ApacheHttpClient.builder().tlsTrustManagersProvider(() -> trustManagers))
            .build()) {
      client.putObject(request -> request.bucket(BUCKET).key("k"), RequestBody.fromBytes(content));

      assertThat(client.getObjectAsBytes(request -> request.bucket(BUCKET).key("k")).asByteArray())
          .isEqualTo(content);
    }
  }

  @Test
  void reloadsCertificateOnceItsKeyMatches() throws Exception {
    PemCredentials first = issueCertificate();
    PemCredentials second = issueCertificate();
    int port = bindTls(first);

    writeFiles(new PemCredentials(second.certificate(), first.privateKey()));
    Awaitility.await()
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofMinutes(1))
        .dontCatchUncaughtExceptions()
        .untilAsserted(() -> assertThat(fetchCertificate(port)).isEqualTo(parse(first)));
    writeFiles(second);

    TestServer.waitUntil(() -> assertThat(fetchCertificate(port)).isEqualTo(parse(second)));
  }

  @Test
  void refusesToStartWithMismatchedKey() {
    var mismatched =
        new PemCredentials(issueCertificate().certificate(), issueCertificate().privateKey());

    assertThatIllegalArgumentException()
        .isThrownBy(() -> bindTls(mismatched))
        .withMessageContaining("certificate.pem");
  }

  @ParameterizedTest
  @CsvSource({
    "upload.unlisted.test, upload.unlisted.test, 200",
    "upload.unlisted.test, *.unlisted.test, 400",
    "upload.unlisted.test, upload.unlisted.test unlisted.test, 400",
    TestServer.BUCKET + ".unlisted.test, " + TestServer.BUCKET + ".unlisted.test, 400"
  })
  void acceptsPathStyleOnHostThatCertificateListsLiterally(
      String host, String certificateNames, int status) throws Exception {
    int port = bindTls(authority.issueServerCertificate(List.of(certificateNames.split(" "))));
    try (SSLSocket socket = connectTls(port)) {
      socket
          .getOutputStream()
          .write(server.createRequest("GET", "/").setHeader("host", host).encode());

      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 " + status);
    }
  }

  private PemCredentials issueCertificate() {
    return authority.issueServerCertificate(List.of("127.0.0.1"));
  }

  private int bindTls(PemCredentials credentials) throws IOException {
    writeFiles(credentials);
    return server
        .server
        .bindTls(
            TestServer.ANY_PORT, directory.resolve("certificate.pem"), directory.resolve("key.pem"))
        .getPort();
  }

  private void writeFiles(PemCredentials credentials) throws IOException {
    Files.writeString(directory.resolve("certificate.pem"), credentials.certificate());
    Files.writeString(directory.resolve("key.pem"), credentials.privateKey());
  }

  private Certificate fetchCertificate(int port) throws GeneralSecurityException, IOException {
    try (SSLSocket socket = connectTls(port)) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  private SSLSocket connectTls(int port) throws GeneralSecurityException, IOException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, createTrustManagers(), null);
    return (SSLSocket)
        context.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port);
  }

  private TrustManager[] createTrustManagers() throws GeneralSecurityException, IOException {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    trusted.setCertificateEntry("authority", parse(authority.getCredentials()));
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(trusted);
    return factory.getTrustManagers();
  }

  private static Certificate parse(PemCredentials credentials) throws GeneralSecurityException {
    return CertificateFactory.getInstance("X.509")
        .generateCertificate(new ByteArrayInputStream(credentials.certificate().getBytes(UTF_8)));
  }
}
