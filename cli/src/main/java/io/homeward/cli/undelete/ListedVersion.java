package io.homeward.cli.undelete;

import io.homeward.s3.wire.Extensions;
import io.homeward.s3.wire.UriEncoding;
import io.homeward.s3.wire.XmlElement;
import java.time.Instant;

/**
 * A version or delete marker.
 *
 * @param sequence identifies the version within its key, even if its id is "null"
 * @param supersededTime when it became noncurrent, or the epoch if it is the newest
 * @param etag with quotes, or empty for a marker
 */
record ListedVersion(
    String key,
    String versionId,
    String sequence,
    Instant modifiedTime,
    Instant supersededTime,
    boolean isDeleteMarker,
    String etag,
    String checksumAlgorithm,
    String checksumType) {

  /** Parses an entry of a URL-encoded listing with {@link Extensions#EXACT_VERSIONS}. */
  static ListedVersion parseElement(XmlElement element) {
    return new ListedVersion(
        UriEncoding.decode(element.getChildText("Key")),
        element.getChildText("VersionId"),
        element.getChildText(Extensions.SEQUENCE_ELEMENT),
        parseMillis(element, Extensions.MODIFIED_MILLIS_ELEMENT),
        parseMillis(element, Extensions.SUPERSEDED_MILLIS_ELEMENT),
        element.name().equals("DeleteMarker"),
        element.getChildText("ETag"),
        element.getChildText("ChecksumAlgorithm"),
        element.getChildText("ChecksumType"));
  }

  private static Instant parseMillis(XmlElement element, String childName) {
    return Instant.ofEpochMilli(Long.parseLong(element.getChildText(childName)));
  }

  boolean wasSupersededBy(Instant time) {
    return supersededTime.isAfter(Instant.EPOCH) && !supersededTime.isAfter(time);
  }

  /** Returns 0 unless a multipart upload created the version. */
  int getPartCount() {
    int index = etag.indexOf('-');
    return index < 0 ? 0 : Integer.parseInt(etag.substring(index + 1, etag.length() - 1));
  }
}
