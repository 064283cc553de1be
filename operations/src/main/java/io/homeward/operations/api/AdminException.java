package io.homeward.operations.api;

/** A call of the admin API that failed with an HTTP status. Only 503 is retryable. */
public final class AdminException extends RuntimeException {
  public static final int BAD_REQUEST = 400;
  public static final int UNAUTHORIZED = 401;
  public static final int FORBIDDEN = 403;
  public static final int NOT_FOUND = 404;
  public static final int UNAVAILABLE = 503;

  private final int statusCode;
  private final boolean isKeyUnconfirmed;

  public AdminException(int statusCode, String message) {
    this(statusCode, message, /* isKeyUnconfirmed= */ false);
  }

  AdminException(int statusCode, String message, boolean isKeyUnconfirmed) {
    super(message);
    this.statusCode = statusCode;
    this.isKeyUnconfirmed = isKeyUnconfirmed;
  }

  public static AdminException createUnconfirmedKey(String message) {
    return new AdminException(UNAVAILABLE, message, /* isKeyUnconfirmed= */ true);
  }

  /** Returns whether the node could not check the key, and so did not run the request. */
  public boolean isKeyUnconfirmed() {
    return isKeyUnconfirmed;
  }

  public int getStatusCode() {
    return statusCode;
  }
}
