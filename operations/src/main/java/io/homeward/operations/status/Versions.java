package io.homeward.operations.status;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.operations.NodeStateResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Properties;

/** The releases that the nodes run, and what an upgrade still needs. */
final class Versions {
  /** The release of this build. */
  static final String OWN_RELEASE = readOwnRelease();

  private Versions() {}

  static List<String> listWarnings(NodeReports reports) {
    ClusterSnapshot snapshot = reports.snapshot();
    if (snapshot.featureVersion() < FeatureVersion.LATEST) {
      List<String> names =
          snapshot.getNodes().stream()
              .filter(
                  node ->
                      reports
                              .findState(node.getId())
                              .map(NodeStateResponse::getSupportedFeatureVersion)
                              .orElse(0)
                          < FeatureVersion.LATEST)
              .map(Node::getName)
              .toList();
      return names.isEmpty()
          ? List.of()
          : List.of(
              "The upgrade is unfinished until these nodes run release %s or are removed: %s."
                  .formatted(OWN_RELEASE, String.join(", ", names)));
    }
    return snapshot.getMap().getAccessKeysList().stream()
        .filter(
            key -> key.getIsAdmin() && !key.getSecret().isEmpty() && key.getRevokeAtMillis() == 0)
        .map(
            key ->
                "Every gateway stores the secret of admin key %1$s; run `homeward key rotate %1$s`."
                    .formatted(key.getId()))
        .toList();
  }

  private static String readOwnRelease() {
    var properties = new Properties();
    try (InputStream input =
        Versions.class.getResourceAsStream(
            "/META-INF/maven/io.homeward/homeward-operations/pom.properties")) {
      // Classes outside a jar have no release.
      if (input != null) {
        properties.load(input);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return properties.getProperty("version", "unreleased");
  }
}
