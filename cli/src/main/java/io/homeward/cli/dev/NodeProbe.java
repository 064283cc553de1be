package io.homeward.cli.dev;

import io.homeward.cli.ClusterFile;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import javax.net.ssl.HttpsURLConnection;

/** Asks a node's admin port for its readiness. */
public final class NodeProbe {
  /** How far a node has started, in ascending order. */
  public enum Stage {
    UNREACHABLE,
    LISTENING,
    READY
  }

  private static final int TIMEOUT_MILLIS = 2000;

  private NodeProbe() {}

  /** A gateway is ready when it would accept an upload, and any other node when it listens. */
  public static Stage getStage(Path directory, ClusterFile.Node node) throws IOException {
    URI uri = node.adminEndpoint().resolve("/ready/uploads");
    var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    if (connection instanceof HttpsURLConnection secureConnection) {
      var context =
          (JdkSslContext)
              SslContextBuilder.forClient()
                  .sslProvider(SslProvider.JDK)
                  .trustManager(directory.resolve(ClusterFile.CA_CERTIFICATE_NAME).toFile())
                  .build();
      secureConnection.setSSLSocketFactory(context.context().getSocketFactory());
    }
    try {
      boolean isReady = connection.getResponseCode() == HttpURLConnection.HTTP_OK;
      return isReady || node.endpoint() == null ? Stage.READY : Stage.LISTENING;
    } catch (IOException e) {
      return Stage.UNREACHABLE;
    } finally {
      connection.disconnect();
    }
  }
}
