package io.homeward.operations.api;

/**
 * One operation of the admin API. A query is a GET whose parameters are the request's fields, and
 * any other operation is a POST of the request as JSON.
 */
public record AdminMethod<Q, R>(
    String path, Kind kind, Class<Q> requestType, Class<R> responseType) {
  /** A header that a browser sends to another origin only with that origin's consent. */
  public static final String CLIENT_HEADER = "X-Requested-With";

  /** How a method is called and authorized. */
  public enum Kind {
    QUERY,
    /** Authorized by a linearizable read of the map, so a revoked key changes nothing. */
    CHANGE,
    /** A change that must work while the map group has no leader. */
    RECOVERY
  }
}
