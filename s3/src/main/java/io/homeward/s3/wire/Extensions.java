package io.homeward.s3.wire;

/**
 * What {@code homeward undelete} needs beyond S3's API. Every signature covers names with "x-amz-".
 */
public final class Extensions {
  /** A parameter of ListObjectVersions that adds the elements below. */
  public static final String EXACT_VERSIONS = "x-amz-homeward-exact-versions";

  /** The time of the bucket's home, once per page. Below feature version 5 it is the gateway's. */
  public static final String NOW_MILLIS_ELEMENT = "NowMillis";

  /** LastModified has only whole seconds. */
  public static final String MODIFIED_MILLIS_ELEMENT = "LastModifiedMillis";

  /** When a version became noncurrent, or 0. The next in the listing may have a later date. */
  public static final String SUPERSEDED_MILLIS_ELEMENT = "SupersededMillis";

  /** An earlier time in which the version was noncurrent, with the three children below. */
  public static final String NONCURRENT_PERIOD_ELEMENT = "NoncurrentPeriod";

  public static final String START_MILLIS_ELEMENT = "StartMillis";
  public static final String END_MILLIS_ELEMENT = "EndMillis";
  public static final String HAS_ONLY_MARKERS_ELEMENT = "HasOnlyMarkers";

  /** Identifies a version within its key, even if its id is "null". */
  public static final String SEQUENCE_ELEMENT = "Sequence";

  /**
   * A header that makes a copy, completion or delete fail with 412 unless the key's newest version
   * or delete marker has this sequence. An ETag would not show a write of the same bytes.
   */
  public static final String IF_NEWEST_SEQUENCE = "x-amz-homeward-if-newest-sequence";

  /** A header that makes the delete of a version fail with 412 unless the key has this sequence. */
  public static final String IF_SEQUENCE_EXISTS = "x-amz-homeward-if-sequence-exists";

  /**
   * A header of CreateMultipartUpload: the id of the version of its key whose metadata the upload
   * takes. Java's HTTP client cannot send a header's bytes outside ASCII.
   */
  public static final String METADATA_VERSION_ID = "x-amz-homeward-metadata-version-id";

  private Extensions() {}
}
