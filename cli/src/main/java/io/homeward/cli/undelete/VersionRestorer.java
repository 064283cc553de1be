package io.homeward.cli.undelete;

import com.google.common.base.Ascii;
import io.homeward.cli.gateway.GatewayClient;
import io.homeward.cli.undelete.UndeleteReport.Outcome;
import io.homeward.s3.wire.Extensions;
import io.homeward.s3.wire.UriEncoding;
import io.homeward.s3.wire.XmlElement;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpMethod;
import java.net.HttpURLConnection;
import java.net.http.HttpHeaders;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Makes an earlier version current, and destroys no object. Each change commits only while the
 * listed version or marker is the newest, and a marker goes only while the earlier version exists.
 *
 * @param hasConditionalDeletes false below feature version 5, where every version is copied
 */
record VersionRestorer(GatewayClient client, boolean hasConditionalDeletes) {
  private static final Set<String> STORED_HEADERS =
      Set.of(
          "cache-control",
          "content-disposition",
          "content-encoding",
          "content-language",
          "content-type",
          "expires");

  Outcome restoreVersion(KeyChange change, ListedVersion target) {
    try {
      if (hasConditionalDeletes && !change.markerIds().isEmpty()) {
        removeMarkers(change, target);
      } else if (target.getPartCount() == 0) {
        client.sendRequest(
            HttpMethod.PUT,
            target.key(),
            Map.of(
                "x-amz-copy-source",
                formatSource(target),
                Extensions.IF_NEWEST_SEQUENCE,
                change.newest().sequence()));
      } else {
        copyParts(target, change.newest());
      }
      return Outcome.RESTORED;
    } catch (GatewayClient.RequestException e) {
      int statusCode = e.getStatusCode();
      if (statusCode != HttpURLConnection.HTTP_PRECON_FAILED
          && statusCode != HttpURLConnection.HTTP_NOT_FOUND) {
        throw e;
      }
      if (findHeaders(target.key(), selectVersion(target)).isEmpty()) {
        return Outcome.VERSION_DESTROYED;
      }
      if (statusCode == HttpURLConnection.HTTP_NOT_FOUND) {
        throw e;
      }
      // The newer write may be an attempt of this one whose answer was lost.
      return isCurrentCopyOf(target) ? Outcome.RESTORED : Outcome.NEWER_WRITE;
    }
  }

  /**
   * Returns whether the key's current version has the bytes, metadata and tags of {@code target}.
   */
  boolean isCurrentCopyOf(ListedVersion target) {
    HttpHeaders current = findHeaders(target.key(), Map.of()).orElse(null);
    if (current == null || !current.firstValue("ETag").equals(Optional.of(target.etag()))) {
      return false;
    }
    HttpHeaders original = findHeaders(target.key(), selectVersion(target)).orElse(null);
    return original != null
        && selectMetadata(current).equals(selectMetadata(original))
        && readTags(target.key(), current).equals(readTags(target.key(), original));
  }

  /** The newest goes last, so that an interrupted run leaves the key for the next one. */
  private void removeMarkers(KeyChange change, ListedVersion target) {
    for (String markerId : change.markerIds().reversed()) {
      client.sendRequest(
          HttpMethod.DELETE,
          target.key(),
          Map.of(
              "versionId",
              markerId,
              Extensions.IF_NEWEST_SEQUENCE,
              change.newest().sequence(),
              Extensions.IF_SEQUENCE_EXISTS,
              target.sequence()));
    }
  }

  /** Keeps the sizes of the parts, and so the ETag. One copy also could not exceed 5 GiB. */
  private void copyParts(ListedVersion target, ListedVersion newest) {
    String uploadId = createUpload(target);
    try {
      var completion = new XmlWriter("CompleteMultipartUpload");
      long offset = 0;
      for (int partNumber = 1; partNumber <= target.getPartCount(); partNumber++) {
        String number = Integer.toString(partNumber);
        long size =
            client
                .sendRequest(
                    HttpMethod.HEAD,
                    target.key(),
                    Map.of("versionId", target.versionId(), "partNumber", number))
                .headers()
                .firstValueAsLong("Content-Length")
                .orElseThrow();
        completion
            .open("Part")
            .add("PartNumber", number)
            .add("ETag", copyPart(target, uploadId, number, offset, size))
            .close();
        offset += size;
      }
      client.sendRequest(
          HttpMethod.POST,
          target.key(),
          Map.of("uploadId", uploadId, Extensions.IF_NEWEST_SEQUENCE, newest.sequence()),
          completion.finish());
    } catch (GatewayClient.RequestException e) {
      try {
        client.sendRequest(HttpMethod.DELETE, target.key(), Map.of("uploadId", uploadId));
      } catch (GatewayClient.RequestException abortFailure) {
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  private String createUpload(ListedVersion target) {
    Map<String, String> query =
        new HashMap<>(Map.of("uploads", "", Extensions.METADATA_VERSION_ID, target.versionId()));
    if (!target.checksumAlgorithm().isEmpty()) {
      query.put("x-amz-checksum-algorithm", target.checksumAlgorithm());
      query.put("x-amz-checksum-type", target.checksumType());
    }
    String document = client.sendRequest(HttpMethod.POST, target.key(), query).body();
    return XmlElement.parse(document, "InitiateMultipartUploadResult").getChildText("UploadId");
  }

  /** Returns the part's ETag. No range can describe an empty part. */
  private String copyPart(
      ListedVersion target, String uploadId, String partNumber, long offset, long size) {
    Map<String, String> query =
        new HashMap<>(Map.of("uploadId", uploadId, "partNumber", partNumber));
    if (size == 0) {
      return client
          .sendRequest(HttpMethod.PUT, target.key(), query)
          .headers()
          .firstValue("ETag")
          .orElseThrow();
    }
    query.put("x-amz-copy-source", formatSource(target));
    query.put("x-amz-copy-source-range", "bytes=" + offset + "-" + (offset + size - 1));
    return XmlElement.parse(
            client.sendRequest(HttpMethod.PUT, target.key(), query).body(), "CopyPartResult")
        .getChildText("ETag");
  }

  private static Map<String, String> selectVersion(ListedVersion version) {
    return Map.of("versionId", version.versionId());
  }

  private Optional<HttpHeaders> findHeaders(String key, Map<String, String> query) {
    try {
      return Optional.of(client.sendRequest(HttpMethod.HEAD, key, query).headers());
    } catch (GatewayClient.RequestException e) {
      if (e.getStatusCode() != HttpURLConnection.HTTP_NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Returns the tagging document of the version that {@code headers} describe, if it has tags. */
  private Optional<String> readTags(String key, HttpHeaders headers) {
    String versionId = headers.firstValue("x-amz-version-id").orElse("null");
    return headers
        .firstValue("x-amz-tagging-count")
        .map(
            _ ->
                client
                    .sendRequest(HttpMethod.GET, key, Map.of("tagging", "", "versionId", versionId))
                    .body());
  }

  private static Map<String, String> selectMetadata(HttpHeaders headers) {
    Map<String, String> metadata = new TreeMap<>();
    headers
        .map()
        .forEach((name, values) -> metadata.put(Ascii.toLowerCase(name), values.getFirst()));
    metadata
        .keySet()
        .removeIf(name -> !STORED_HEADERS.contains(name) && !name.startsWith("x-amz-meta-"));
    return metadata;
  }

  private String formatSource(ListedVersion version) {
    return UriEncoding.encodePath(client.getBucket() + "/" + version.key())
        + "?versionId="
        + version.versionId();
  }
}
