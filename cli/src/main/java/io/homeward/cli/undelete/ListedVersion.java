package io.homeward.cli.undelete;

import io.homeward.s3.wire.Extensions;
import io.homeward.s3.wire.UriEncoding;
import io.homeward.s3.wire.XmlElement;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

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
    List<NoncurrentPeriod> noncurrentPeriods,
    boolean isDeleteMarker,
    String etag,
    String checksumAlgorithm,
    String checksumType) {

  /** A time in which the key's newest version or marker was one that is now destroyed. */
  record NoncurrentPeriod(Instant startTime, Instant endTime, boolean hasOnlyMarkers) {
    private static NoncurrentPeriod parseElement(XmlElement element) {
      return new NoncurrentPeriod(
          parseMillis(element, Extensions.START_MILLIS_ELEMENT),
          parseMillis(element, Extensions.END_MILLIS_ELEMENT),
          element.getChildText(Extensions.HAS_ONLY_MARKERS_ELEMENT).equals("true"));
    }
  }

  /** Parses an entry of a URL-encoded listing with {@link Extensions#EXACT_VERSIONS}. */
  static ListedVersion parseElement(XmlElement element) {
    return new ListedVersion(
        UriEncoding.decode(element.getChildText("Key")),
        element.getChildText("VersionId"),
        element.getChildText(Extensions.SEQUENCE_ELEMENT),
        parseMillis(element, Extensions.MODIFIED_MILLIS_ELEMENT),
        parseMillis(element, Extensions.SUPERSEDED_MILLIS_ELEMENT),
        element.getChildren(Extensions.NONCURRENT_PERIOD_ELEMENT).stream()
            .map(NoncurrentPeriod::parseElement)
            .toList(),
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

  Optional<NoncurrentPeriod> findNoncurrentPeriod(Instant time) {
    return noncurrentPeriods.stream()
        .filter(period -> !period.startTime().isAfter(time) && period.endTime().isAfter(time))
        .findFirst();
  }

  /** Returns 0 unless a multipart upload created the version. */
  int getPartCount() {
    int index = etag.indexOf('-');
    return index < 0 ? 0 : Integer.parseInt(etag.substring(index + 1, etag.length() - 1));
  }
}
