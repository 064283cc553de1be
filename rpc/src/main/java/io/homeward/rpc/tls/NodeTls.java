package io.homeward.rpc.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.homeward.protocol.cluster.Role;
import io.homeward.rpc.auth.NodeSigner;
import io.homeward.rpc.auth.PeerIdentity;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Mutual TLS 1.3 between nodes. A certificate's subject names the node id that it may act as. */
public final class NodeTls {
  private static final String PROTOCOL = "TLSv1.3";
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  private final PrivateKey key;
  private final X509Certificate certificate;
  private final X509Certificate authority;
  private final SslContext serverContext;
  private final SslContext clientContext;

  /** Trusts only the PEM certificate {@code authorityCertificate}. */
  public NodeTls(String authorityCertificate, PemCredentials node) {
    try {
      // Given PEM text, Netty would load Bouncy Castle's provider, which slows every start.
      key = node.parsePrivateKey();
      certificate = parseCertificate(node.certificate());
      authority = parseCertificate(authorityCertificate);
      serverContext =
          SslContextBuilder.forServer(key, certificate)
              .trustManager(authority)
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(PROTOCOL)
              .build();
      clientContext =
          SslContextBuilder.forClient()
              .keyManager(key, certificate)
              .trustManager(authority)
              // identifyPeer replaces host name verification, so that a node can change its
              // address.
              .endpointIdentificationAlgorithm(null)
              .protocols(PROTOCOL)
              .build();
    } catch (SSLException | GeneralSecurityException e) {
      throw new IllegalArgumentException("Cannot load the node's certificates: " + e, e);
    }
  }

  public void registerExpiryGauge(MeterRegistry meters) {
    long expirySeconds =
        Math.min(
            certificate.getNotAfter().toInstant().getEpochSecond(),
            authority.getNotAfter().toInstant().getEpochSecond());
    Gauge.builder("homeward.certificate.expiry.seconds", () -> expirySeconds)
        .description("Unix time at which the node's certificate or its authority's expires")
        .register(meters);
  }

  public SslHandler createServerHandler(ByteBufAllocator allocator) {
    return createHandler(serverContext, allocator);
  }

  public SslHandler createClientHandler(ByteBufAllocator allocator) {
    return createHandler(clientContext, allocator);
  }

  /** Loads the native QUIC library. */
  public QuicSslContext createQuicServerContext(String applicationProtocol) {
    return QuicSslContextBuilder.forServer(key, null, certificate)
        .trustManager(authority)
        .clientAuth(ClientAuth.REQUIRE)
        .applicationProtocols(applicationProtocol)
        .build();
  }

  /** Loads the native QUIC library. */
  public QuicSslContext createQuicClientContext(String applicationProtocol) {
    return QuicSslContextBuilder.forClient()
        .keyManager(key, null, certificate)
        .trustManager(authority)
        .endpointIdentificationAlgorithm(null)
        .applicationProtocols(applicationProtocol)
        .build();
  }

  /** Returns the other end's identity, if the finished handshake authenticated {@code nodeId}. */
  public static Optional<PeerIdentity> identifyPeer(SSLSession session, int nodeId) {
    return identifyPeer(session).filter(peer -> peer.nodeId() == nodeId);
  }

  /** Returns the other end's identity, if the finished handshake authenticated a node. */
  public static Optional<PeerIdentity> identifyPeer(SSLSession session) {
    try {
      var peerCertificate = (X509Certificate) session.getPeerCertificates()[0];
      String subject = peerCertificate.getSubjectX500Principal().getName();
      return Optional.ofNullable(Ints.tryParse(subject.substring(subject.lastIndexOf(' ') + 1)))
          .flatMap(nodeId -> identifyNode(peerCertificate, nodeId));
    } catch (SSLPeerUnverifiedException e) {
      return Optional.empty();
    }
  }

  /** Returns a signer with this certificate, which must be that of {@code nodeId}. */
  public NodeSigner createSigner(int nodeId) {
    return new CertificateSigner(nodeId, key, certificate, authority);
  }

  static Optional<PeerIdentity> identifyNode(X509Certificate verifiedCertificate, int nodeId) {
    return verifiedCertificate.getSubjectX500Principal().getName().equals(getSubject(nodeId))
        ? Optional.of(readIdentity(verifiedCertificate, nodeId))
        : Optional.empty();
  }

  static PeerIdentity readIdentity(X509Certificate nodeCertificate, int nodeId) {
    try {
      List<?> names =
          Objects.requireNonNullElse(
                  nodeCertificate.getSubjectAlternativeNames(), List.<List<?>>of())
              .stream()
              .map(typeAndName -> typeAndName.get(1))
              .toList();
      return new PeerIdentity(
          nodeId,
          nodeCertificate.getNotBefore().toInstant().getEpochSecond(),
          Stream.of(Role.values())
              .filter(role -> names.contains(getRoleUri(role)))
              .collect(Collectors.toUnmodifiableSet()));
    } catch (CertificateParsingException e) {
      throw new IllegalArgumentException("Cannot parse the certificate of nodeId=" + nodeId, e);
    }
  }

  /**
   * Returns the alternative name that grants {@code role}. Release 0.1.0 needs the bare subject.
   */
  static String getRoleUri(Role role) {
    return "urn:homeward:" + role.name();
  }

  static String getSubject(int nodeId) {
    return "CN=Homeward node " + nodeId;
  }

  private static SslHandler createHandler(SslContext context, ByteBufAllocator allocator) {
    SslHandler handler = context.newHandler(allocator);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
    return handler;
  }

  static X509Certificate parseCertificate(String pem) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(pem.getBytes(UTF_8)));
  }
}
