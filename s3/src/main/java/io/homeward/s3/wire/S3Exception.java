package io.homeward.s3.wire;

import io.homeward.common.Futures;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.VersionNames;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A refused or failed request. The message reaches the client. It has no stack trace. */
public final class S3Exception extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final S3Error error;
  private transient HttpHeaders headers = EmptyHttpHeaders.INSTANCE;

  S3Exception(S3Error error, String message, @Nullable Throwable cause) {
    super(message, cause, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.error = error;
  }

  /** Maps any failure to an S3 error. An unexpected one becomes the cause of an InternalError. */
  public static S3Exception from(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    return switch (cause) {
      case S3Exception exception -> exception;
      case ObjectStoreException exception -> convertStoreFailure(exception);
      default ->
          new S3Exception(
              S3Error.INTERNAL_ERROR, "Internal error; the node's log has its request id", cause);
    };
  }

  public S3Error getError() {
    return error;
  }

  /** Returns additional headers of the error response. */
  public HttpHeaders getHeaders() {
    return headers;
  }

  /** Adds a header to the error response, and returns this exception. */
  public S3Exception addHeader(CharSequence name, String value) {
    headers = new DefaultHttpHeaders().add(headers).add(name, value);
    return this;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }

  private static S3Exception convertStoreFailure(ObjectStoreException failure) {
    var exception =
        new S3Exception(
            toError(failure.getReason()), String.valueOf(failure.getMessage()), failure);
    failure
        .findDeleteMarker()
        .ifPresent(
            marker -> {
              exception
                  .addHeader(AmzHeaders.DELETE_MARKER, "true")
                  .addHeader(AmzHeaders.VERSION_ID, VersionNames.getName(marker));
              if (exception.error == S3Error.METHOD_NOT_ALLOWED) {
                exception
                    .addHeader(HttpHeaderNames.ALLOW, "DELETE")
                    .addHeader(
                        HttpHeaderNames.LAST_MODIFIED,
                        HttpDates.format(marker.getLastModifiedMillis()));
              }
            });
    return exception;
  }

  private static S3Error toError(ObjectStoreException.Reason reason) {
    return switch (reason) {
      case NO_SUCH_BUCKET -> S3Error.NO_SUCH_BUCKET;
      case NO_SUCH_KEY -> S3Error.NO_SUCH_KEY;
      case NO_SUCH_VERSION -> S3Error.NO_SUCH_VERSION;
      case VERSION_IS_DELETE_MARKER -> S3Error.METHOD_NOT_ALLOWED;
      case INVALID_VERSION_ID -> S3Error.INVALID_ARGUMENT;
      case NO_SUCH_UPLOAD -> S3Error.NO_SUCH_UPLOAD;
      case BUCKET_EXISTS -> S3Error.BUCKET_ALREADY_OWNED_BY_YOU;
      case BUCKET_NOT_EMPTY -> S3Error.BUCKET_NOT_EMPTY;
      case INVALID_HOME_REGION -> S3Error.INVALID_LOCATION_CONSTRAINT;
      case PRECONDITION_FAILED, SOURCE_CHANGED -> S3Error.PRECONDITION_FAILED;
      case INVALID_PART -> S3Error.INVALID_PART;
      case INVALID_PART_ORDER -> S3Error.INVALID_PART_ORDER;
      case PART_TOO_SMALL -> S3Error.ENTITY_TOO_SMALL;
      case CHECKSUM_MISMATCH -> S3Error.BAD_DIGEST;
      case INVALID_REQUEST -> S3Error.INVALID_REQUEST;
      case ACCESS_WITHDRAWN, ACCESS_DENIED -> S3Error.ACCESS_DENIED;
      case CLIENT_DISCONNECTED -> S3Error.REQUEST_TIMEOUT;
      case SLOW_DOWN -> S3Error.SLOW_DOWN;
      case UNAVAILABLE -> S3Error.SERVICE_UNAVAILABLE;
    };
  }
}
