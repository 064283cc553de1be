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

  private static final int NO_ANSWER = 0;
  private static final int TIMEOUT_MILLIS = 2000;

  private NodeProbe() {}

  /** A gateway is ready when it would accept an upload, and any other node when it listens. */
  public static Stage getStage(Path directory, ClusterFile.Node node) throws IOException {
    int statusCode = fetchStatusCode(directory, node, "/ready/uploads?home=*&even_if_slow");
    if (statusCode == NO_ANSWER) {
      return Stage.UNREACHABLE;
    }
    return statusCode == HttpURLConnection.HTTP_OK || node.endpoint() == null
        ? Stage.READY
        : Stage.LISTENING;
  }

  /** Returns the status code of a health check, or 0 if the node does not answer. */
  public static int fetchStatusCode(Path directory, ClusterFile.Node node, String path)
      throws IOException {
    URI uri = node.adminEndpoint().resolve(path);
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
      return connection.getResponseCode();
    } catch (IOException e) {
      return NO_ANSWER;
    } finally {
      connection.disconnect();
    }
  }
}
