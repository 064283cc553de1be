package io.homeward.cli;

import io.homeward.operations.api.AdminClient;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Where and as whom to call the admin API.
 *
 * @param endpoints base URLs to try in order, nodes of the home region first
 * @param caCertificateFile the PEM certificate to trust for HTTPS instead of the system's
 */
public record AdminTarget(
    List<URI> endpoints, String accessKey, String secretKey, Optional<Path> caCertificateFile) {
  public AdminClient createClient() {
    return new AdminClient(endpoints, accessKey, secretKey, caCertificateFile);
  }

  @Override
  public String toString() {
    return "AdminTarget" + endpoints;
  }
}
