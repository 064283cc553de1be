package io.homeward.cli.undelete;

import io.homeward.cli.gateway.GatewayClient;
import io.homeward.cli.undelete.ListedVersion.NoncurrentPeriod;
import io.homeward.s3.wire.Extensions;
import io.homeward.s3.wire.UriEncoding;
import io.homeward.s3.wire.XmlElement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that changed after a point in time. Its memory does not depend on their number.
 */
final class ChangeScanner {
  /** Above this many markers, one copy is cheaper than their removal. */
  private static final int MAX_MARKER_COUNT = 100;

  private final Instant asOf;
  private final Consumer<KeyChange> consumer;

  private @Nullable ListedVersion newest;
  private final List<String> markerIds = new ArrayList<>();
  private boolean needsCopy;
  private boolean isKeyFinished;

  ChangeScanner(Instant asOf, Consumer<KeyChange> consumer) {
    this.asOf = asOf;
    this.consumer = consumer;
  }

  /** Calls {@code onPage} with the number of versions that each page had. */
  void scanBucket(GatewayClient client, String prefix, Consumer<Integer> onPage) {
    Map<String, String> query =
        new HashMap<>(
            Map.of(
                "versions",
                "",
                "prefix",
                prefix,
                "encoding-type",
                "url",
                Extensions.EXACT_VERSIONS,
                "true"));
    XmlElement page;
    do {
      page = client.getDocument(query, "ListVersionsResult");
      List<ListedVersion> versions =
          page.children().stream()
              .filter(
                  child -> child.name().equals("Version") || child.name().equals("DeleteMarker"))
              .map(ListedVersion::parseElement)
              .toList();
      versions.forEach(this::addVersion);
      onPage.accept(versions.size());
      query.put("key-marker", UriEncoding.decode(page.getChildText("NextKeyMarker")));
      // The older versions of a finished key are not needed.
      query.put("version-id-marker", isKeyFinished ? "" : page.getChildText("NextVersionIdMarker"));
    } while (page.getChildText("IsTruncated").equals("true"));
    finishKey(null);
  }

  /** Takes the versions in the order of a listing: by key, and then newest first. */
  void addVersion(ListedVersion version) {
    if (newest == null || !newest.key().equals(version.key())) {
      finishKey(null);
      newest = version;
      markerIds.clear();
      needsCopy = false;
      isKeyFinished =
          !version.modifiedTime().isAfter(asOf) && version.findNoncurrentPeriod(asOf).isEmpty();
    }
    if (isKeyFinished) {
      return;
    }
    NoncurrentPeriod period = version.findNoncurrentPeriod(asOf).orElse(null);
    if (version.wasSupersededBy(asOf) || (period != null && !period.hasOnlyMarkers())) {
      // Its successor is from asOf or earlier, and was not listed.
      consumer.accept(new KeyChange(newest, null, /* isTargetDestroyed= */ true, List.of()));
      isKeyFinished = true;
    } else if (!version.modifiedTime().isAfter(asOf)) {
      finishKey(version.isDeleteMarker() || period != null ? null : version);
    } else if (version.isDeleteMarker()
        && !version.versionId().equals("null")
        && markerIds.size() < MAX_MARKER_COUNT) {
      markerIds.add(version.versionId());
    } else {
      // The id "null" could name a concurrent upload by the time of its deletion.
      needsCopy = true;
    }
  }

  private void finishKey(@Nullable ListedVersion target) {
    if (newest != null && !isKeyFinished && (target != null || !newest.isDeleteMarker())) {
      consumer.accept(
          new KeyChange(
              newest,
              target,
              /* isTargetDestroyed= */ false,
              needsCopy ? List.of() : List.copyOf(markerIds)));
    }
    isKeyFinished = true;
  }
}
