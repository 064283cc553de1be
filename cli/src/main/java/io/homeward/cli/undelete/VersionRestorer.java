package io.homeward.cli.undelete;

import com.google.common.base.Ascii;
import io.homeward.cli.gateway.GatewayClient;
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
 * Makes an earlier version current, and destroys no object. Removing a delete marker by its id
 * cannot hide a newer write, and a copy commits only while the listed version is the newest.
 */
record VersionRestorer(GatewayClient client) {
  private static final Set<String> STORED_HEADERS =
      Set.of(
          "cache-control",
          "content-disposition",
          "content-encoding",
          "content-language",
          "content-type",
          "expires");

  /** Returns false if a concurrent write has prevented the restoration. */
  boolean restoreVersion(KeyChange change, ListedVersion target) {
    if (!change.markerIds().isEmpty()) {
      // The newest goes last, so that an interrupted run leaves the key for the next one.
      for (String markerId : change.markerIds().reversed()) {
        client.sendRequest(HttpMethod.DELETE, target.key(), Map.of("versionId", markerId));
      }
      return true;
    }
    try {
      if (target.getPartCount() == 0) {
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
      return true;
    } catch (GatewayClient.RequestException e) {
      if (e.getStatusCode() != HttpURLConnection.HTTP_PRECON_FAILED) {
        throw e;
      }
      // The newer write may be an attempt of this copy whose answer was lost.
      return isCurrentCopyOf(target);
    }
  }

  /** Returns whether the key's current version has the bytes and the metadata of {@code target}. */
  boolean isCurrentCopyOf(ListedVersion target) {
    HttpHeaders current;
    try {
      current = client.sendRequest(HttpMethod.HEAD, target.key(), Map.of()).headers();
    } catch (GatewayClient.RequestException e) {
      if (e.getStatusCode() != HttpURLConnection.HTTP_NOT_FOUND) {
        throw e;
      }
      return false;
    }
    return current.firstValue("ETag").equals(Optional.of(target.etag()))
        && selectMetadata(current).equals(getMetadata(target));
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

  private Map<String, String> getMetadata(ListedVersion version) {
    return selectMetadata(
        client
            .sendRequest(HttpMethod.HEAD, version.key(), Map.of("versionId", version.versionId()))
            .headers());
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
