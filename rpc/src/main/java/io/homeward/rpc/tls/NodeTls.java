package io.homeward.rpc.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Mutual TLS 1.3 between nodes. A certificate's subject names the node id that it may act as. */
public final class NodeTls {
  private static final String PROTOCOL = "TLSv1.3";
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  private final SslContext serverContext;
  private final SslContext clientContext;

  /** Trusts only the PEM certificate {@code authorityCertificate}. */
  public NodeTls(String authorityCertificate, PemCredentials node) {
    try {
      serverContext =
          SslContextBuilder.forServer(openText(node.certificate()), openText(node.privateKey()))
              .trustManager(openText(authorityCertificate))
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(PROTOCOL)
              .build();
      clientContext =
          SslContextBuilder.forClient()
              .keyManager(openText(node.certificate()), openText(node.privateKey()))
              .trustManager(openText(authorityCertificate))
              // isPeerNode replaces host name verification, so that a node can change its address.
              .endpointIdentificationAlgorithm(null)
              .protocols(PROTOCOL)
              .build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("Cannot load the node's certificates: " + e, e);
    }
  }

  public SslHandler createServerHandler(ByteBufAllocator allocator) {
    return createHandler(serverContext, allocator);
  }

  public SslHandler createClientHandler(ByteBufAllocator allocator) {
    return createHandler(clientContext, allocator);
  }

  /** Returns whether the finished handshake authenticated the other end as {@code nodeId}. */
  public static boolean isPeerNode(SslHandler handler, int nodeId) {
    try {
      return handler.engine().getSession().getPeerPrincipal().getName().equals(getSubject(nodeId));
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }

  static String getSubject(int nodeId) {
    return "CN=Homeward node " + nodeId;
  }

  private static SslHandler createHandler(SslContext context, ByteBufAllocator allocator) {
    SslHandler handler = context.newHandler(allocator);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
    return handler;
  }

  private static InputStream openText(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}
