package io.homeward.cli.erase;

import io.homeward.cli.gateway.GatewayClient;
import io.homeward.s3.wire.UriEncoding;
import io.homeward.s3.wire.XmlElement;
import io.netty.handler.codec.http.HttpMethod;
import java.net.HttpURLConnection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** Deletes every version, delete marker and unfinished upload whose key starts with a prefix. */
record PrefixDeleter(GatewayClient client, String prefix) {
  private static final int CONCURRENCY = 64;

  /** {@code versionCount} includes the delete markers. */
  record Counts(long versionCount, long uploadCount) {}

  /** A kind of listing, and the id that tells the entries of one key apart. */
  private enum Listing {
    VERSIONS("versions", "ListVersionsResult", "VersionId", "versionId", "version-id-marker"),
    UPLOADS("uploads", "ListMultipartUploadsResult", "UploadId", "uploadId", "upload-id-marker");

    final String subresource;
    final String rootName;
    final String idElement;
    final String idParameter;
    final String markerParameter;

    Listing(
        String subresource,
        String rootName,
        String idElement,
        String idParameter,
        String markerParameter) {
      this.subresource = subresource;
      this.rootName = rootName;
      this.idElement = idElement;
      this.idParameter = idParameter;
      this.markerParameter = markerParameter;
    }
  }

  Counts countEntries() {
    return new Counts(
        scanEntries(Listing.VERSIONS, _ -> true, _ -> {}),
        scanEntries(Listing.UPLOADS, _ -> true, _ -> {}));
  }

  /** Noncurrent versions go first, so that none becomes current again. */
  Counts deleteEntries() {
    long uploadCount = deleteEntries(Listing.UPLOADS, _ -> true);
    long noncurrentCount =
        deleteEntries(Listing.VERSIONS, entry -> entry.getChildText("IsLatest").equals("false"));
    return new Counts(noncurrentCount + deleteEntries(Listing.VERSIONS, _ -> true), uploadCount);
  }

  private long deleteEntries(Listing listing, Predicate<XmlElement> isSelected) {
    return scanEntries(
        listing,
        isSelected,
        entries ->
            entries.stream()
                .gather(Gatherers.mapConcurrent(CONCURRENCY, entry -> deleteEntry(listing, entry)))
                .forEach(_ -> {}));
  }

  /** Returns {@code entry}. An upload that has ended meanwhile is no failure. */
  private XmlElement deleteEntry(Listing listing, XmlElement entry) {
    try {
      client.sendRequest(
          HttpMethod.DELETE,
          UriEncoding.decode(entry.getChildText("Key")),
          Map.of(listing.idParameter, entry.getChildText(listing.idElement)));
    } catch (GatewayClient.RequestException e) {
      if (e.getStatusCode() != HttpURLConnection.HTTP_NOT_FOUND) {
        throw e;
      }
    }
    return entry;
  }

  /** Passes each page's selected entries to {@code consumer}, and returns their number. */
  private long scanEntries(
      Listing listing, Predicate<XmlElement> isSelected, Consumer<List<XmlElement>> consumer) {
    Map<String, String> query =
        new HashMap<>(Map.of(listing.subresource, "", "prefix", prefix, "encoding-type", "url"));
    long entryCount = 0;
    XmlElement page;
    do {
      page = client.getDocument(query, listing.rootName);
      List<XmlElement> entries =
          page.children().stream()
              .filter(child -> !child.getChildText(listing.idElement).isEmpty())
              .filter(isSelected)
              .toList();
      consumer.accept(entries);
      entryCount += entries.size();
      query.put("key-marker", UriEncoding.decode(page.getChildText("NextKeyMarker")));
      query.put(listing.markerParameter, page.getChildText("Next" + listing.idElement + "Marker"));
    } while (page.getChildText("IsTruncated").equals("true"));
    return entryCount;
  }
}
