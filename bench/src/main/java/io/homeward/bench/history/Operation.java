package io.homeward.bench.history;

import com.google.common.base.Strings;
import java.util.List;

/**
 * One request as its client saw it. Times are on one monotonic clock. Unused fields are empty.
 *
 * @param key the object's key, or a listing's prefix
 * @param etag the ETag that a PUT writes, a read returned or a DELETE_VERSION makes current
 * @param contentId identifies the bytes that a PUT writes or a GET returned; otherwise 0
 * @param condition of a PUT: the ETag in If-Match, or {@link #IF_ABSENT}
 * @param entries what a listing returned, in its order
 * @param detail the HTTP status and error code, or the cause of a failure
 * @param versionId the version that the request names, or else the one in its answer
 * @param mayExpire of a PUT: a lifecycle rule may delete its object at any later time
 */
public record Operation(
    Type type,
    String key,
    String region,
    String endpoint,
    long startNanos,
    long endNanos,
    Outcome outcome,
    String etag,
    long contentId,
    String condition,
    List<Entry> entries,
    String detail,
    String versionId,
    boolean mayExpire) {

  /** The condition {@code If-None-Match: *}. */
  public static final String IF_ABSENT = "*";

  /** A completed multipart upload is a PUT that starts with its completion request. */
  public enum Type {
    PUT,
    DELETE,
    GET,
    HEAD,
    LIST,
    GET_VERSION,
    /** Without an ETag, the version is known to be noncurrent. */
    DELETE_VERSION,
    /** All pages of a ListObjectVersions. */
    LIST_VERSIONS
  }

  /** How a request ended. */
  public enum Outcome {
    OK,
    NOT_FOUND,
    PRECONDITION_FAILED,
    /** It certainly had no effect: it was never sent. */
    NOT_SENT,
    /** The store answered with an error. A write may have happened, but not after a later one. */
    ERROR,
    /** No answer came. A write may happen at any later time. */
    UNKNOWN,
    /** The answer was wrong in itself, such as damaged bytes. */
    CORRUPT
  }

  /** One object or version in a listing. A delete marker has no ETag. */
  public record Entry(String key, String etag, String versionId) {
    public Entry {
      versionId = Strings.nullToEmpty(versionId);
    }

    public Entry(String key, String etag) {
      this(key, etag, "");
    }
  }

  /** The history files of earlier releases lack {@code versionId} and {@code mayExpire}. */
  public Operation {
    versionId = Strings.nullToEmpty(versionId);
  }

  public Operation(
      Type type,
      String key,
      String region,
      String endpoint,
      long startNanos,
      long endNanos,
      Outcome outcome,
      String etag,
      long contentId,
      String condition,
      List<Entry> entries,
      String detail,
      String versionId) {
    this(
        type,
        key,
        region,
        endpoint,
        startNanos,
        endNanos,
        outcome,
        etag,
        contentId,
        condition,
        entries,
        detail,
        versionId,
        /* mayExpire= */ false);
  }

  public boolean hasFailed() {
    return outcome == Outcome.NOT_SENT || outcome == Outcome.ERROR || outcome == Outcome.UNKNOWN;
  }

  public boolean isWrite() {
    return type == Type.PUT || type == Type.DELETE;
  }

  /** Returns one line for a report. */
  public String describe() {
    return "%.3f-%.3f s %s %s%s via %s: %s %s %s"
        .formatted(
            startNanos / 1e9,
            endNanos / 1e9,
            type,
            key,
            (versionId.isEmpty() ? "" : " version " + versionId)
                + (condition.isEmpty() ? "" : " if " + condition),
            endpoint,
            outcome,
            etag,
            detail);
  }
}
