package io.homeward.objectapi;

/** Requests that cost about the same. Under overload each kind has its own share. */
public enum RequestKind {
  /** An upload of up to {@link #MAX_SMALL_UPLOAD_BYTES}, or another change of one key. */
  WRITE,
  /** A larger upload, a copy, or a change of many keys. */
  BULK_WRITE,
  /** A read of one object, or of a bucket's settings. */
  READ,
  LISTING;

  public static final long MAX_SMALL_UPLOAD_BYTES = 1 << 20;
}
