package io.homeward.operations.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.homeward.cluster.ClusterSnapshot;
import io.homeward.cluster.ClusterView;
import io.homeward.operations.api.AdminException;
import io.homeward.protocol.cluster.AccessKey;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.security.MessageDigest;
import java.util.Base64;

/** Checks HTTP Basic credentials against the admin keys in the map. */
final class AdminAuthenticator {
  private static final String SCHEME = "Basic ";

  private final ClusterView view;

  AdminAuthenticator(ClusterView view) {
    this.view = view;
  }

  /** Returns the caller's key. The map is refreshed on request, or if it lacks the key. */
  AccessKey authenticate(AdminRequest request, boolean needsLatestMap) {
    String[] credentials = decodeCredentials(request);
    ClusterSnapshot snapshot = view.getSnapshot();
    if (needsLatestMap || snapshot.findAccessKey(credentials[0]).isEmpty()) {
      snapshot = view.refresh().join();
    }
    return snapshot
        .findAccessKey(credentials[0])
        .filter(
            key ->
                MessageDigest.isEqual(
                    credentials[1].getBytes(UTF_8), key.getSecret().getBytes(UTF_8)))
        .filter(AccessKey::getIsAdmin)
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
        "Send an admin access key and its secret as HTTP Basic credentials");
  }
}
