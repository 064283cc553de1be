package io.homeward.operations.api;

/** A call of the admin API that failed with an HTTP status. Only 503 is retryable. */
public final class AdminException extends RuntimeException {
  public static final int BAD_REQUEST = 400;
  public static final int UNAUTHORIZED = 401;
  public static final int FORBIDDEN = 403;
  public static final int NOT_FOUND = 404;
  public static final int UNAVAILABLE = 503;

  private final int statusCode;

  public AdminException(int statusCode, String message) {
    super(message);
    this.statusCode = statusCode;
  }

  public int getStatusCode() {
    return statusCode;
  }
}
