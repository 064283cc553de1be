package io.homeward.operations.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.access.KeySecrets;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Futures;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMethod.Kind;
import io.homeward.protocol.cluster.AccessKey;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Checks HTTP Basic credentials against the admin and monitoring keys in the map. */
final class AdminAuthenticator {
  private static final String SCHEME = "Basic ";

  /** A quarter of the server's permits, since in a partition each of these waits for seconds. */
  private static final int MAX_UNKNOWN_KEY_LOOKUP_COUNT = 16;

  private final Semaphore unknownKeyPermits = new Semaphore(MAX_UNKNOWN_KEY_LOOKUP_COUNT);
  private final ClusterView view;
  private final Function<Kind, CompletableFuture<ClusterSnapshot>> confirmSnapshot;
  private final LongSupplier epochMillis;

  AdminAuthenticator(
      ClusterView view,
      Function<Kind, CompletableFuture<ClusterSnapshot>> confirmSnapshot,
      LongSupplier epochMillis) {
    this.view = view;
    this.confirmSnapshot = confirmSnapshot;
    this.epochMillis = epochMillis;
  }

  /**
   * Returns the caller's key. An admin key is confirmed by an index node, or for a {@code CHANGE}
   * by the map's leader. A monitoring key is taken from this node's copy, so that a region stays
   * observable in a partition.
   */
  AccessKey authenticate(AdminRequest request, Kind kind) {
    String[] credentials = decodeCredentials(request);
    ClusterSnapshot snapshot = view.getSnapshot();
    if (snapshot.findAccessKey(credentials[0]).isEmpty()) {
      return lookUpUnknownKey(credentials);
    }
    AccessKey key = findKey(snapshot, credentials);
    if (kind == Kind.CHANGE) {
      return findKey(waitForMap(view.refresh()), credentials);
    }
    return key.getIsAdmin() ? findKey(waitForMap(confirmSnapshot.apply(kind)), credentials) : key;
  }

  /** Returns whether {@code request} has a valid monitoring key. Never blocks. */
  boolean hasMonitoringKey(AdminRequest request) {
    try {
      return !findKey(view.getSnapshot(), decodeCredentials(request)).getIsAdmin();
    } catch (AdminException _) {
      return false;
    }
  }

  private AccessKey lookUpUnknownKey(String[] credentials) {
    if (!unknownKeyPermits.tryAcquire()) {
      throw AdminException.createUnconfirmedKey(
          "Too many requests with keys that this node does not know are waiting for the cluster map");
    }
    try {
      return findKey(waitForMap(view.refresh()), credentials);
    } finally {
      unknownKeyPermits.release();
    }
  }

  private static ClusterSnapshot waitForMap(CompletableFuture<ClusterSnapshot> map) {
    try {
      return map.join();
    } catch (CompletionException e) {
      if (Futures.unwrap(e) instanceof ClusterException cause
          && cause.getReason() == ClusterException.Reason.UNAVAILABLE) {
        throw AdminException.createUnconfirmedKey(String.valueOf(cause.getMessage()));
      }
      throw e;
    }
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
