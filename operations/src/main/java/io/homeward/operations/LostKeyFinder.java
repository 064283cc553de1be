package io.homeward.operations;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.objectapi.VersionNames;
import io.homeward.operations.api.AdminMessages.LostKey;
import io.homeward.operations.api.AdminMessages.LostKeyPage;
import io.homeward.operations.api.AdminMessages.LostUpload;
import io.homeward.operations.api.AdminMessages.PageRequest;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.index.FoundKey;
import io.homeward.protocol.index.FoundKeys;
import io.homeward.relocation.ReplicationAdmin;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.ExtentTails;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.client.standby.AwaitedCopies;
import io.homeward.shard.client.standby.AwaitedQueue;
import io.homeward.shard.client.standby.AwaitedScan;
import io.homeward.shard.client.standby.FragmentCopies.Availability;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Scans the index, shard by shard, for objects with bytes in lost or other given extents. A cursor
 * is the index of a scan, a colon, and the shard's own cursor in hexadecimal. Its calls block.
 */
public final class LostKeyFinder {
  private static final int STEPS_PER_PAGE = 20;

  /** A step may wait for silent nodes, and the client waits for the page. */
  private static final Duration MAX_PAGE_DURATION = Duration.ofSeconds(3);

  private interface ScanStep {
    /** Adds the next matches to {@code findings}, and returns the next cursor, empty at the end. */
    ByteString readNext(ByteString cursor, Findings findings);
  }

  /** One pass over the objects, uploads or awaited rows of one shard. */
  private record Scan(int shardId, ScanStep step) {}

  private record Findings(List<LostKey> objects, List<LostUpload> uploads) {}

  private final OperationsContext context;

  /** They keep the indexes of their scans, since they may answer between two pages. */
  private final Set<Integer> silentShardIds = new HashSet<>();

  /** Creates the finder of one page. */
  public LostKeyFinder(OperationsContext context) {
    this.context = context;
  }

  /**
   * Lists the objects in lost extents or without their master key, then those that lost commits
   * have left dangling or a failover without bytes, and then the unfinished uploads in lost
   * extents.
   */
  LostKeyPage listLostKeys(PageRequest page) {
    ClusterSnapshot snapshot = context.cluster().getView().refresh().join();
    List<Shard> shards = snapshot.getShards();
    ExtentTails tails =
        collectTails(shards, (admin, shard) -> admin.findLostBytes(List.of(shard), _ -> true));
    ExtentTails finalTails =
        collectTails(
            shards,
            (admin, shard) ->
                admin.findLostBytes(List.of(shard), row -> !ExtentRows.mayRecover(row)));
    FindKeysRequest.Builder listed = createRequest(tails);
    new MasterKeyCheck(context).findLoadedKeys().ifPresent(listed::setLoadedMasterKeys);
    FindKeysRequest.Builder lost = createRequest(finalTails);
    List<Scan> scans = createExtentScans(shards, listed.build(), lost.build());
    for (Shard shard : shards) {
      scans.add(
          new Scan(
              shard.getId(),
              (cursor, findings) ->
                  addObjects(
                      context
                          .startCall(() -> context.router().findDanglingKeys(shard.getId(), cursor))
                          .join(),
                      key -> hasFrozenPrimary(snapshot, key),
                      findings)));
    }
    scans.addAll(
        createAwaitedScans(
            snapshot,
            AwaitedQueue.listPromotedQueues(snapshot),
            _ -> true,
            row -> row.getAvailability() != Availability.READABLE,
            row -> row.getAvailability() == Availability.UNREADABLE));
    scans.addAll(createFormerHomeScans(snapshot));
    scans.addAll(
        createExtentScans(
            shards, listed.setScansUploads(true).build(), lost.setScansUploads(true).build()));
    return readPage(snapshot, scans, page.cursor());
  }

  /**
   * Returns a page of the objects that the removal of {@code nodeIds} may lose, except those whose
   * rows only a home of these nodes has.
   */
  public LostKeyPage listKeysAtRisk(Set<Integer> nodeIds, String cursor) {
    ClusterSnapshot snapshot = context.cluster().getView().refresh().join();
    List<Shard> shards = snapshot.listRemainingShards(nodeIds);
    ExtentTails tails =
        collectTails(shards, (admin, shard) -> admin.findBytesAtRisk(List.of(shard), nodeIds));
    FindKeysRequest request = createRequest(tails).build();
    List<Scan> scans = createExtentScans(shards, request, request);
    // The other rows await extents that their catalogs have just shown to be safe.
    Set<Integer> unexaminedIds =
        Sets.union(snapshot.getOtherShardIds(shards), silentShardIds).immutableCopy();
    if (!tails.isEmpty() || !unexaminedIds.isEmpty()) {
      scans.addAll(
          createAwaitedScans(
              snapshot,
              AwaitedQueue.listServingQueues(snapshot, nodeIds),
              row ->
                  unexaminedIds.contains(AwaitedQueue.getSourceShardId(row))
                      || row.getFragmentsList().stream().anyMatch(tails::overlaps),
              row -> row.dependsOnNodes(nodeIds),
              _ -> false));
    }
    return readPage(snapshot, scans, cursor);
  }

  /** Returns whether {@code standby recover} may still complete the version. */
  private static boolean hasFrozenPrimary(ClusterSnapshot snapshot, FoundKey key) {
    return snapshot
        .findBucket(key.getBucketId())
        .map(bucket -> bucket.getSettings().getStandby())
        .filter(former -> former.hasAbandonment() && !snapshot.isRegionLost(former.getHomeRegion()))
        .isPresent();
  }

  /** Merges the answers of {@code shards}, and records those that give none. */
  private ExtentTails collectTails(
      List<Shard> shards,
      BiFunction<ReplicationAdmin, Shard, CompletableFuture<ExtentTails>> findTails) {
    Map<Shard, CompletableFuture<ExtentTails>> calls =
        Maps.toMap(
            shards.stream().filter(shard -> !silentShardIds.contains(shard.getId())).toList(),
            shard -> context.callReplication(admin -> findTails.apply(admin, shard)));
    Map<Long, Long> offsets = new TreeMap<>();
    calls.forEach(
        (shard, call) ->
            offsets.putAll(
                callShard(shard.getId(), call::join, ExtentTails.NONE).startOffsetsByExtentId()));
    return new ExtentTails(offsets);
  }

  /** Returns {@code fallback} if the shard does not answer, so that it costs only its own keys. */
  private <T> T callShard(int shardId, Supplier<T> call, T fallback) {
    try {
      return silentShardIds.contains(shardId) ? fallback : call.get();
    } catch (CompletionException e) {
      if (!(Futures.unwrap(e) instanceof IndexException)) {
        throw e;
      }
      silentShardIds.add(shardId);
      return fallback;
    }
  }

  /** An object that {@code listed} finds may recover unless {@code lost} finds it too. */
  private List<Scan> createExtentScans(
      List<Shard> shards, FindKeysRequest listed, FindKeysRequest lost) {
    List<Scan> scans = new ArrayList<>();
    for (Shard shard : shards) {
      ScanStep step =
          (cursor, findings) -> {
            FoundKeys found = findKeys(shard, listed, cursor);
            Set<FoundKey> finalKeys =
                lost.equals(listed) || found.getKeysCount() == 0
                    ? Set.copyOf(found.getKeysList())
                    : collectKeys(
                        start -> findKeys(shard, lost, start), cursor, found.getNextCursor());
            return addObjects(found, key -> !finalKeys.contains(key), findings);
          };
      scans.add(new Scan(shard.getId(), step));
    }
    return scans;
  }

  /**
   * A bucket that has been forced back to an earlier home may have extents of that home which are
   * still pending in the silent one. These scans exist also while that answers, so that the indexes
   * of the later ones stay.
   */
  private List<Scan> createFormerHomeScans(ClusterSnapshot snapshot) {
    List<Scan> scans = new ArrayList<>();
    for (String home : snapshot.getHomeRegionNames()) {
      for (String formerHome : snapshot.getHomeRegionNames()) {
        Set<Long> bucketIds =
            Standbys.listPrimaries(snapshot, formerHome).stream()
                .filter(bucket -> bucket.getHomeRegion().equals(home))
                .filter(bucket -> bucket.getSettings().getStandby().hasAbandonment())
                .map(Bucket::getId)
                .collect(Collectors.toSet());
        List<Shard> shards = bucketIds.isEmpty() ? List.of() : snapshot.getShards(home);
        Set<Integer> nodeIds =
            snapshot.getNodes(formerHome).stream().map(Node::getId).collect(Collectors.toSet());
        FindKeysRequest request =
            createRequest(
                    collectTails(
                        context.cluster().getHealth().isRegionReachable(formerHome)
                            ? List.of()
                            : shards,
                        (admin, shard) -> admin.findBytesAtRisk(List.of(shard), nodeIds)))
                .build();
        shards.forEach(shard -> scans.add(createBucketScan(shard, request, bucketIds)));
      }
    }
    return scans;
  }

  private Scan createBucketScan(Shard shard, FindKeysRequest request, Set<Long> bucketIds) {
    return new Scan(
        shard.getId(),
        (cursor, findings) -> {
          FoundKeys found = findKeys(shard, request, cursor);
          List<FoundKey> keys =
              found.getKeysList().stream()
                  .filter(key -> bucketIds.contains(key.getBucketId()))
                  .toList();
          return addObjects(
              found.toBuilder().clearKeys().addAllKeys(keys).build(), _ -> true, findings);
        });
  }

  /** Their cursor is the number of the last awaited row. */
  private List<Scan> createAwaitedScans(
      ClusterSnapshot snapshot,
      List<AwaitedQueue> queues,
      Predicate<AwaitedRow> isExamined,
      Predicate<AwaitedCopies> isListed,
      Predicate<AwaitedCopies> mayRecover) {
    AwaitedScan scan = context.createAwaitedScan(snapshot);
    List<Scan> scans = new ArrayList<>();
    for (AwaitedQueue queue : queues) {
      ScanStep step =
          (cursor, findings) -> {
            long afterNumber = cursor.isEmpty() ? 0 : Longs.fromByteArray(cursor.toByteArray());
            AwaitedScan.Page page =
                context.startCall(() -> scan.readPage(queue, afterNumber, isExamined)).join();
            Map<FoundKey, Boolean> mayRecoverByKey = new LinkedHashMap<>();
            page.rows().stream()
                .filter(isListed)
                .forEach(
                    row ->
                        mayRecoverByKey.merge(
                            describeKey(row), mayRecover.test(row), Boolean::logicalAnd));
            var found = FoundKeys.newBuilder().addAllKeys(mayRecoverByKey.keySet());
            page.lastNumber()
                .ifPresent(
                    number -> found.setNextCursor(ByteString.copyFrom(Longs.toByteArray(number))));
            return addObjects(
                found.build(), key -> mayRecoverByKey.getOrDefault(key, false), findings);
          };
      scans.add(new Scan(queue.shardId(), step));
    }
    return scans;
  }

  private static FoundKey describeKey(AwaitedCopies copies) {
    AwaitedRow row = copies.row();
    var key =
        FoundKey.newBuilder()
            .setBucketId(copies.queue().primary().getId())
            .setKey(row.getKey())
            .setIsNoncurrent(row.getIsNoncurrent());
    key.getVersionIdBuilder().setNumber(row.getHasVersionId() ? row.getVersion() : 0);
    return key.build();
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

  private static FindKeysRequest.Builder createRequest(ExtentTails tails) {
    return FindKeysRequest.newBuilder()
        .addAllExtentIds(tails.getExtentIds())
        .putAllStartOffsets(tails.startOffsetsByExtentId());
  }

  private FoundKeys findKeys(Shard shard, FindKeysRequest request, ByteString cursor) {
    if (request.getExtentIdsCount() == 0 && !request.hasLoadedMasterKeys()) {
      return FoundKeys.getDefaultInstance();
    }
    FindKeysRequest page = request.toBuilder().setCursor(cursor).build();
    return context.startCall(() -> context.router().findKeys(shard.getId(), page)).join();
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

  private LostKeyPage readPage(ClusterSnapshot snapshot, List<Scan> scans, String cursor) {
    String[] cursorParts = (cursor.isEmpty() ? "0:" : cursor).split(":", 2);
    int scanIndex = Integer.parseInt(cursorParts[0]);
    checkArgument(cursorParts.length == 2 && scanIndex >= 0, "cursor=%s is invalid", cursor);
    ByteString shardCursor = ByteString.fromHex(cursorParts[1]);
    var findings = new Findings(new ArrayList<>(), new ArrayList<>());
    Scheduler clock = context.rpc().getScheduler();
    long endNanos = clock.getNanoTime() + MAX_PAGE_DURATION.toNanos();
    for (int stepCount = 0;
        stepCount < STEPS_PER_PAGE
            && scanIndex < scans.size()
            && clock.getNanoTime() - endNanos < 0;
        stepCount++) {
      Scan scan = scans.get(scanIndex);
      ByteString startCursor = shardCursor;
      shardCursor =
          callShard(
              scan.shardId(), () -> scan.step().readNext(startCursor, findings), ByteString.EMPTY);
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
        listUncheckedRegions(snapshot));
  }

  /** A silent home matters only if it has a bucket, or the standby of one that is lost. */
  private List<String> listUncheckedRegions(ClusterSnapshot snapshot) {
    return snapshot.getShards().stream()
        .filter(shard -> silentShardIds.contains(shard.getId()))
        .map(Shard::getHomeRegion)
        .distinct()
        .filter(
            region ->
                !snapshot.listBucketNames(region).isEmpty()
                    || Standbys.listPrimaries(snapshot, region).stream()
                        .anyMatch(primary -> snapshot.isRegionLost(primary.getHomeRegion())))
        .sorted()
        .toList();
  }
}
