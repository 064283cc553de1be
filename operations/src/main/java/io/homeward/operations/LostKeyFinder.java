package io.homeward.operations;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.objectapi.VersionNames;
import io.homeward.operations.api.AdminMessages.LostKey;
import io.homeward.operations.api.AdminMessages.LostKeyPage;
import io.homeward.operations.api.AdminMessages.LostUpload;
import io.homeward.operations.api.AdminMessages.PageRequest;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.index.FoundKey;
import io.homeward.protocol.index.FoundKeys;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.ExtentTails;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Scans the index, shard by shard, for objects with bytes in lost or other given extents. A cursor
 * is the index of a scan, a colon, and the shard's own cursor in hexadecimal. Its calls block.
 */
public final class LostKeyFinder {
  private static final int STEPS_PER_PAGE = 20;

  /** One pass over the objects or uploads of one shard. */
  private interface Scan {
    /** Adds the next matches to {@code findings}, and returns the next cursor, empty at the end. */
    ByteString readNext(ByteString cursor, Findings findings);
  }

  private record Findings(List<LostKey> objects, List<LostUpload> uploads) {}

  private final OperationsContext context;

  public LostKeyFinder(OperationsContext context) {
    this.context = context;
  }

  /**
   * Lists the objects in lost extents, then those that lost commits have left dangling or a forced
   * failover without bytes, and then the unfinished uploads in lost extents.
   */
  LostKeyPage listLostKeys(PageRequest page) {
    List<Shard> shards = listShards(/* removedNodeIds= */ Set.of());
    Set<String> skippedRegions =
        shards.stream()
            .map(Shard::getHomeRegion)
            .distinct()
            .filter(region -> StandbyCheck.isAbandonedAndAway(context, region))
            .collect(Collectors.toSet());
    Predicate<Shard> isChecked = shard -> !skippedRegions.contains(shard.getHomeRegion());
    List<Shard> checkedShards = shards.stream().filter(isChecked).toList();
    ExtentTails tails =
        context.callReplication(admin -> admin.findLostBytes(checkedShards, _ -> true)).join();
    ExtentTails finalTails =
        context
            .callReplication(
                admin -> admin.findLostBytes(checkedShards, row -> !ExtentRows.mayRecover(row)))
            .join();
    // A skipped shard keeps the indexes of its scans, since it may answer between two pages.
    List<Scan> scans =
        createExtentScans(shards, isChecked, tails, finalTails, /* scansUploads= */ false);
    for (Shard shard : shards) {
      scans.add(
          (cursor, findings) ->
              !isChecked.test(shard)
                  ? ByteString.EMPTY
                  : addObjects(
                      context
                          .startCall(() -> context.router().findDanglingKeys(shard.getId(), cursor))
                          .join(),
                      _ -> false,
                      findings));
    }
    for (AwaitedKeyScan scan : AwaitedKeyScan.listScans(context)) {
      scans.add(
          (cursor, findings) ->
              skippedRegions.contains(scan.bucket().getHomeRegion())
                  ? ByteString.EMPTY
                  : addObjects(scan.readNext(cursor), _ -> scan.mayRecover(), findings));
    }
    scans.addAll(createExtentScans(shards, isChecked, tails, finalTails, /* scansUploads= */ true));
    return readPage(
        scans,
        page.cursor(),
        skippedRegions.stream()
            .filter(region -> !context.getSnapshot().listBucketNames(region).isEmpty())
            .sorted()
            .toList());
  }

  /**
   * Returns a page of the objects with bytes in {@code tails}, except in a home that has only
   * {@code removedNodeIds}.
   */
  public LostKeyPage listKeys(ExtentTails tails, Set<Integer> removedNodeIds, String cursor) {
    return readPage(
        createExtentScans(
            listShards(removedNodeIds), _ -> true, tails, tails, /* scansUploads= */ false),
        cursor,
        /* uncheckedRegions= */ List.of());
  }

  private List<Shard> listShards(Set<Integer> removedNodeIds) {
    return context.cluster().getView().refresh().join().listRemainingShards(removedNodeIds);
  }

  /** An object in {@code tails} may recover unless it also has bytes in {@code finalTails}. */
  private List<Scan> createExtentScans(
      List<Shard> shards,
      Predicate<Shard> isChecked,
      ExtentTails tails,
      ExtentTails finalTails,
      boolean scansUploads) {
    List<Scan> scans = new ArrayList<>();
    for (Shard shard : shards) {
      scans.add(
          (cursor, findings) -> {
            if (!isChecked.test(shard)) {
              return ByteString.EMPTY;
            }
            FoundKeys found = findKeys(shard, tails, scansUploads, cursor);
            Set<FoundKey> finalKeys =
                finalTails.equals(tails)
                    ? Set.copyOf(found.getKeysList())
                    : collectKeys(
                        start -> findKeys(shard, finalTails, scansUploads, start),
                        cursor,
                        found.getNextCursor());
            return addObjects(found, key -> !finalKeys.contains(key), findings);
          });
    }
    return scans;
  }

  /**
   * Returns at least the keys from {@code cursor} to {@code endCursor}, which is empty at the
   * shard's end. A page has a fixed number of rows, so each new object makes it end earlier.
   */
  static Set<FoundKey> collectKeys(
      Function<ByteString, FoundKeys> fetchPage, ByteString cursor, ByteString endCursor) {
    Set<FoundKey> keys = new HashSet<>();
    do {
      FoundKeys page = fetchPage.apply(cursor);
      keys.addAll(page.getKeysList());
      cursor = page.getNextCursor();
    } while (!cursor.isEmpty()
        && (endCursor.isEmpty()
            || ByteString.unsignedLexicographicalComparator().compare(cursor, endCursor) < 0));
    return keys;
  }

  private FoundKeys findKeys(
      Shard shard, ExtentTails tails, boolean scansUploads, ByteString cursor) {
    if (tails.isEmpty()) {
      return FoundKeys.getDefaultInstance();
    }
    var request =
        FindKeysRequest.newBuilder()
            .addAllExtentIds(tails.getExtentIds())
            .putAllStartOffsets(tails.startOffsetsByExtentId())
            .setScansUploads(scansUploads)
            .setCursor(cursor)
            .build();
    return context.startCall(() -> context.router().findKeys(shard.getId(), request)).join();
  }

  /** Returns the cursor that follows {@code found}. */
  private ByteString addObjects(
      FoundKeys found, Predicate<FoundKey> mayRecover, Findings findings) {
    ClusterSnapshot snapshot = context.getSnapshot();
    for (FoundKey key : found.getKeysList()) {
      Bucket bucket = snapshot.findBucket(key.getBucketId()).orElse(null);
      if (bucket == null) {
        continue;
      }
      Boolean recoveryMark = mayRecover.test(key) ? true : null;
      if (key.getUploadId().isEmpty()) {
        findings.objects().add(createLostKey(bucket, key, recoveryMark));
      } else {
        findings
            .uploads()
            .add(new LostUpload(bucket.getName(), key.getKey(), key.getUploadId(), recoveryMark));
      }
    }
    return found.getNextCursor();
  }

  /** A delete without the id would only hide the key's other versions behind a marker. */
  static LostKey createLostKey(Bucket bucket, FoundKey key, @Nullable Boolean mayRecover) {
    long number = key.getVersionId().getNumber();
    String versionId =
        number == 0
            ? VersionNames.NULL
            : VersionNames.formatNumber(bucket.getId(), key.getKey(), number);
    return new LostKey(
        bucket.getName(),
        key.getKey(),
        key.hasVersionId() || bucket.hasSettings() ? versionId : null,
        key.getIsNoncurrent() ? true : null,
        mayRecover);
  }

  private LostKeyPage readPage(List<Scan> scans, String cursor, List<String> uncheckedRegions) {
    String[] cursorParts = (cursor.isEmpty() ? "0:" : cursor).split(":", 2);
    int scanIndex = Integer.parseInt(cursorParts[0]);
    checkArgument(cursorParts.length == 2 && scanIndex >= 0, "cursor=%s is invalid", cursor);
    ByteString shardCursor = ByteString.fromHex(cursorParts[1]);
    var findings = new Findings(new ArrayList<>(), new ArrayList<>());
    for (int stepCount = 0; stepCount < STEPS_PER_PAGE && scanIndex < scans.size(); stepCount++) {
      shardCursor = scans.get(scanIndex).readNext(shardCursor, findings);
      if (shardCursor.isEmpty()) {
        scanIndex++;
      }
    }
    return new LostKeyPage(
        findings.objects(),
        findings.uploads(),
        scanIndex < scans.size()
            ? scanIndex + ":" + HexFormat.of().formatHex(shardCursor.toByteArray())
            : null,
        uncheckedRegions);
  }
}
