package io.homeward.operations.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.homeward.cluster.ClusterSnapshot;
import io.homeward.cluster.ClusterView;
import io.homeward.cluster.access.KeySecrets;
import io.homeward.cluster.map.MapVersionSurvey;
import io.homeward.operations.api.AdminException;
import io.homeward.protocol.cluster.AccessKey;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Base64;
import java.util.function.LongSupplier;

/** Checks HTTP Basic credentials against the admin and monitoring keys in the map. */
final class AdminAuthenticator {
  private static final String SCHEME = "Basic ";

  private final ClusterView view;
  private final MapVersionSurvey survey;
  private final LongSupplier epochMillis;

  AdminAuthenticator(ClusterView view, MapVersionSurvey survey, LongSupplier epochMillis) {
    this.view = view;
    this.survey = survey;
    this.epochMillis = epochMillis;
  }

  /**
   * Returns the caller's key. An admin key is confirmed by an index node, or with {@code
   * needsLatestMap} by the map's leader. A monitoring key is taken from this node's copy, so that a
   * region stays observable in a partition.
   */
  AccessKey authenticate(AdminRequest request, boolean needsLatestMap) {
    String[] credentials = decodeCredentials(request);
    ClusterSnapshot snapshot = view.getSnapshot();
    if (needsLatestMap || snapshot.findAccessKey(credentials[0]).isEmpty()) {
      return findKey(view.refresh().join(), credentials);
    }
    AccessKey key = findKey(snapshot, credentials);
    return key.getIsAdmin() ? findKey(survey.confirmSnapshot().join(), credentials) : key;
  }

  private AccessKey findKey(ClusterSnapshot snapshot, String[] credentials) {
    return snapshot
        .findValidAccessKey(credentials[0], epochMillis.getAsLong())
        .filter(key -> KeySecrets.isSecretOf(key, credentials[1]))
        .filter(key -> key.getIsAdmin() || key.getIsMonitoring())
        .orElseThrow(AdminAuthenticator::createRefusal);
  }

  private static String[] decodeCredentials(AdminRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    if (!header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw createRefusal();
    }
    String[] credentials;
    try {
      credentials =
          new String(Base64.getDecoder().decode(header.substring(SCHEME.length()).strip()), UTF_8)
              .split(":", 2);
    } catch (IllegalArgumentException _) {
      throw createRefusal();
    }
    if (credentials.length != 2) {
      throw createRefusal();
    }
    return credentials;
  }

  private static AdminException createRefusal() {
    return new AdminException(
        AdminException.UNAUTHORIZED,
        "Send an admin or monitoring key and its secret as HTTP Basic credentials");
  }
}
