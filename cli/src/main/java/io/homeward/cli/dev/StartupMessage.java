package io.homeward.cli.dev;

import io.homeward.cli.ClusterFile;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/** What {@code homeward dev} prints once the cluster accepts uploads. */
final class StartupMessage {
  private StartupMessage() {}

  static String format(Path directory, ClusterFile cluster, boolean isDetached) {
    var text = new StringBuilder("Homeward is ready.\n\n");
    cluster
        .regions()
        .forEach(
            (name, region) ->
                region.endpoints().stream()
                    .limit(1)
                    .forEach(
                        endpoint ->
                            text.append(
                                "  %-6s %s  (%s)\n"
                                    .formatted(
                                        name,
                                        endpoint,
                                        name.equals(cluster.homeRegion())
                                            ? "home"
                                            : region.homeRttMs() + " ms from home"))));
    List<URI> endpoints =
        cluster.regions().values().stream()
            .flatMap(region -> region.endpoints().stream().limit(1))
            .toList();
    URI uploadEndpoint = endpoints.get(Math.min(1, endpoints.size() - 1));
    String caBundle =
        uploadEndpoint.getScheme().equals("https")
            ? " AWS_CA_BUNDLE=" + quote(directory.resolve(ClusterFile.CA_CERTIFICATE_NAME))
            : "";
    String directoryOption =
        directory.equals(Path.of(".homeward").toAbsolutePath()) ? "" : " --dir " + quote(directory);
    return text
        + """

        Console: %1$s/ (sign in with the keys below)
        Nodes and keys: %2$s/cluster.json; logs: %2$s/logs/

        Try:
          export AWS_ACCESS_KEY_ID=%3$s AWS_SECRET_ACCESS_KEY=%4$s AWS_DEFAULT_REGION=us-east-1%5$s
          aws --endpoint-url %6$s s3 cp README.md s3://%7$s/hello.md
          aws --endpoint-url %8$s s3 cp s3://%7$s/hello.md -
          bin/homeward locate %7$s hello.md%9$s
          bin/homeward status%9$s
          bin/homeward key create --monitoring%9$s    # opens the console in a partition too

        %10$s stops every process.
        """
            .formatted(
                cluster.listAdminEndpoints().getFirst(),
                directory,
                cluster.accessKey(),
                cluster.secretKey(),
                caBundle,
                uploadEndpoint,
                cluster.bucket(),
                endpoints.getLast(),
                directoryOption,
                isDetached ? "`bin/homeward dev stop" + directoryOption + "`" : "Ctrl-C");
  }

  /** Quotes a path for a POSIX shell, if it needs that. */
  private static String quote(Path path) {
    String text = path.toString();
    return text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
