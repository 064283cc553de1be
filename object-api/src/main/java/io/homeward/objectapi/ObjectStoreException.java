package io.homeward.objectapi;

import io.homeward.protocol.object.ObjectInfo;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A failed operation. The message reaches the client. It has no stack trace. */
public final class ObjectStoreException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** The cause. Unless stated otherwise, nothing was changed and a retry would fail again. */
  public enum Reason {
    NO_SUCH_BUCKET,
    NO_SUCH_KEY,
    NO_SUCH_VERSION,
    /** A read has named a delete marker. */
    VERSION_IS_DELETE_MARKER,
    INVALID_VERSION_ID,
    NO_SUCH_UPLOAD,
    BUCKET_EXISTS,
    BUCKET_NOT_EMPTY,
    /** The region has no index nodes, or does not exist. */
    INVALID_HOME_REGION,
    PRECONDITION_FAILED,
    /** The condition's required source was destroyed or tagged. */
    SOURCE_CHANGED,
    INVALID_PART,
    INVALID_PART_ORDER,
    PART_TOO_SMALL,
    CHECKSUM_MISMATCH,
    INVALID_REQUEST,
    /** The caller has no right to the version that it named. */
    ACCESS_DENIED,
    /** The access key was revoked, or the policy changed, after the request was authorized. */
    ACCESS_WITHDRAWN,
    /** The client closed its connection before the write was sent to the index. */
    CLIENT_DISCONNECTED,
    /** Disks or buffers are full. Retryable. */
    SLOW_DOWN,
    /** A node or region did not answer. Retryable. A write may have taken effect. */
    UNAVAILABLE
  }

  private final Reason reason;
  private transient @Nullable ObjectInfo deleteMarker;

  public ObjectStoreException(Reason reason, String message) {
    this(reason, message, null);
  }

  public ObjectStoreException(Reason reason, String message, @Nullable Throwable cause) {
    super(message, cause, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.reason = reason;
  }

  /** Returns the failure of a read that has found {@code marker}. */
  public static ObjectStoreException createForDeleteMarker(
      Reason reason, String message, ObjectInfo marker) {
    var exception = new ObjectStoreException(reason, message);
    exception.deleteMarker = marker;
    return exception;
  }

  public Optional<ObjectInfo> findDeleteMarker() {
    return Optional.ofNullable(deleteMarker);
  }

  /** Returns the failure of a request that is shed. */
  public static ObjectStoreException createOverloadRefusal() {
    return new ObjectStoreException(
        Reason.SLOW_DOWN, "The store is overloaded, and this access key is above its share.");
  }

  public Reason getReason() {
    return reason;
  }
}
