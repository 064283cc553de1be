package io.homeward.s3.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Arrays;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server certificate that follows its two PEM files. An unusable pair, as in the middle of a
 * renewal, leaves the previous one in use.
 */
public final class ReloadingTlsContext {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingTlsContext.class);
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(2);
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_HANDSHAKE_FLIGHT_COUNT = 4;

  private record LoadedContext(SslContext sslContext, CertificateNames names) {}

  private final Path certificateFile;
  private final Path privateKeyFile;
  private byte[] certificate;
  private byte[] privateKey;
  private LoadedContext context;
  private long checkedAtNanos = System.nanoTime();

  public ReloadingTlsContext(Path certificateFile, Path privateKeyFile) {
    this.certificateFile = certificateFile;
    this.privateKeyFile = privateKeyFile;
    try {
      certificate = Files.readAllBytes(certificateFile);
      privateKey = Files.readAllBytes(privateKeyFile);
      context = createContext(certificate, privateKey);
    } catch (IOException | RuntimeException e) {
      throw new IllegalArgumentException(
          "Cannot load the HTTPS certificate %s with the key %s: %s"
              .formatted(certificateFile, privateKeyFile, e),
          e);
    }
  }

  /** Adds a TLS handler to {@code channel}, and records the names of its certificate. */
  public void addHandler(Channel channel) {
    channel.pipeline().addLast(createHandler(channel.alloc()));
    getCurrentContext().names().attachTo(channel);
  }

  public SslHandler createHandler(ByteBufAllocator allocator) {
    SslHandler handler = getCurrentContext().sslContext().newHandler(allocator);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT.toMillis());
    return handler;
  }

  private synchronized LoadedContext getCurrentContext() {
    if (System.nanoTime() - checkedAtNanos >= CHECK_PERIOD.toNanos()) {
      checkedAtNanos = System.nanoTime();
      try {
        reloadIfChanged();
      } catch (IOException | RuntimeException e) {
        LOG.warn(
            "Keeping the previous HTTPS certificate instead of {}: {}",
            certificateFile,
            e.toString());
      }
    }
    return context;
  }

  private void reloadIfChanged() throws IOException {
    byte[] newCertificate = Files.readAllBytes(certificateFile);
    byte[] newPrivateKey = Files.readAllBytes(privateKeyFile);
    if (!Arrays.equals(newCertificate, certificate) || !Arrays.equals(newPrivateKey, privateKey)) {
      certificate = newCertificate;
      privateKey = newPrivateKey;
      context = createContext(certificate, privateKey);
      LOG.info("Loaded a new HTTPS certificate from {}", certificateFile);
    }
  }

  private static LoadedContext createContext(byte[] certificate, byte[] privateKey)
      throws SSLException {
    SslContext context =
        SslContextBuilder.forServer(
                new ByteArrayInputStream(certificate), new ByteArrayInputStream(privateKey))
            .protocols("TLSv1.3", "TLSv1.2")
            .build();
    return new LoadedContext(context, CertificateNames.parseCertificate(checkHandshake(context)));
  }

  /**
   * Netty accepts a key that does not belong to the certificate, so try a handshake in memory.
   * Returns the server's certificate.
   */
  private static X509Certificate checkHandshake(SslContext serverContext) throws SSLException {
    SslHandler clientHandler =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    var client = new EmbeddedChannel(clientHandler);
    var server = new EmbeddedChannel(serverContext.newHandler(ByteBufAllocator.DEFAULT));
    try {
      for (int flight = 0; flight < MAX_HANDSHAKE_FLIGHT_COUNT; flight++) {
        forwardRecords(client, server);
        forwardRecords(server, client);
      }
      if (!clientHandler.handshakeFuture().isSuccess()) {
        throw new SSLException("The private key does not match the certificate");
      }
      return (X509Certificate) clientHandler.engine().getSession().getPeerCertificates()[0];
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static void forwardRecords(EmbeddedChannel source, EmbeddedChannel target) {
    while (!source.outboundMessages().isEmpty()) {
      target.writeInbound(source.<Object>readOutbound());
    }
  }
}
