package io.homeward.shard.client;

/**
 * The session has expired and its extents are being recovered. Commits that were in flight may
 * still be accepted. The writer forgets those extents and opens another session.
 */
public final class SessionExpiredException extends RuntimeException {
  public SessionExpiredException(long sessionId) {
    super("sessionId=%x has expired".formatted(sessionId), null, false, false);
  }
}
