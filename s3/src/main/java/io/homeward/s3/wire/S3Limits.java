package io.homeward.s3.wire;

/** The fixed limits of requests. docs/s3-compatibility.md lists them. */
public final class S3Limits {
  public static final int MAX_REQUEST_LINE_BYTES = 16 * 1024;
  public static final int MAX_HEADER_BYTES = 16 * 1024;

  /** Leaves room for the largest user metadata in the shortest names. */
  public static final int MAX_HEADER_COUNT = 1100;

  /** Applies to the trailer of HTTP chunking, not to that of aws-chunked. */
  public static final int MAX_TRAILER_COUNT = 16;

  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_USER_METADATA_BYTES = 2 * 1024;
  public static final int MAX_METADATA_BYTES = 8 * 1024;
  public static final int MAX_PART_NUMBER = 10_000;

  /** Applies to one PUT, part, form or copy. */
  public static final long MAX_UPLOAD_BYTES = 5L << 30;

  /** Applies to a listing page and to a batch delete. */
  public static final int MAX_PAGE_ENTRY_COUNT = 1000;

  /** Applies to the body of CompleteMultipartUpload and DeleteObjects. */
  public static final int MAX_LIST_DOCUMENT_BYTES = 4 << 20;

  /** Applies to a bucket's CORS document, policy and creation request. */
  public static final int MAX_CONFIGURATION_BYTES = 20 * 1024;

  /** Applies to tags and lifecycle rules, which are stored in a more compact form. */
  public static final int MAX_SETTINGS_DOCUMENT_BYTES = 512 * 1024;

  public static final int MAX_OBJECT_TAG_COUNT = 10;
  public static final int MAX_BUCKET_TAG_COUNT = 50;

  /** In UTF-16 code units, like the next limit. */
  public static final int MAX_TAG_KEY_LENGTH = 128;

  public static final int MAX_TAG_VALUE_LENGTH = 256;

  public static final int MAX_XML_DEPTH = 8;
  public static final int MAX_XML_ATTRIBUTES_PER_ELEMENT = 16;
  public static final int MAX_XML_ELEMENT_COUNT = 8 * MAX_PART_NUMBER;

  /** Applies to Access-Control-Request-Headers, each of which is matched with every CORS rule. */
  public static final int MAX_PREFLIGHT_HEADER_COUNT = 128;

  /** Applies to everything in a browser form but the file. */
  public static final int MAX_FORM_FIELD_BYTES = 20 * 1024;

  private S3Limits() {}
}
