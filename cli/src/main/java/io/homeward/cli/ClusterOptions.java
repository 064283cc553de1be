package io.homeward.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options with which a command finds a cluster's admin API. */
public final class ClusterOptions {
  @Mixin private DirectoryOption directoryOption;

  @Option(
      names = "--admin-endpoint",
      paramLabel = "URL",
      split = ",",
      description = "Admin endpoints to use instead of those in DIR/cluster.json.")
  private List<URI> endpoints = List.of();

  @Option(
      names = "--admin-access-key",
      paramLabel = "KEY",
      defaultValue = "${env:HOMEWARD_ACCESS_KEY}",
      description = "An admin access key (default: HOMEWARD_ACCESS_KEY, or DIR/cluster.json).")
  private @Nullable String accessKey;

  @Option(
      names = "--admin-secret-key",
      paramLabel = "SECRET",
      defaultValue = "${env:HOMEWARD_SECRET_KEY}",
      description = "Its secret (default: HOMEWARD_SECRET_KEY, or DIR/cluster.json).")
  private @Nullable String secretKey;

  @Option(
      names = "--ca-certificate",
      paramLabel = "FILE",
      description = "The PEM certificate to trust for an HTTPS admin endpoint.")
  private @Nullable Path caCertificateFile;

  public Path getDirectory() {
    return directoryOption.getDirectory();
  }

  /** Returns the explicit options, completed from {@code cluster.json} if any is absent. */
  public AdminTarget resolveTarget() throws IOException {
    if ((accessKey == null) != (secretKey == null)) {
      throw new IllegalArgumentException(
          "--admin-access-key and --admin-secret-key must be given together");
    }
    if (!endpoints.isEmpty() && accessKey != null && secretKey != null) {
      return new AdminTarget(
          endpoints, accessKey, secretKey, Optional.ofNullable(caCertificateFile));
    }
    ClusterFile cluster = ClusterFile.read(getDirectory());
    return new AdminTarget(
        endpoints.isEmpty() ? cluster.listAdminEndpoints() : endpoints,
        accessKey == null ? cluster.accessKey() : accessKey,
        secretKey == null ? cluster.secretKey() : secretKey,
        Optional.of(
            caCertificateFile == null
                ? getDirectory().resolve(ClusterFile.CA_CERTIFICATE_NAME)
                : caCertificateFile));
  }
}
