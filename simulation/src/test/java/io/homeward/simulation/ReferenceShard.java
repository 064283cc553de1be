package io.homeward.simulation;

import com.google.protobuf.ByteString;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.KeyValueStore;
import io.homeward.consensus.testing.InMemoryKeyValueStore;
import io.homeward.gateway.read.FragmentCursor;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.index.AwaitedPageRequest;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.index.BucketUsage;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.ShardUsage;
import io.homeward.protocol.index.StandbyQuery;
import io.homeward.protocol.index.StandbyQueryResult;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.UsageRequest;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.state.BackfillPage;
import io.homeward.shard.state.ChangeQueues;
import io.homeward.shard.state.ObjectFragments;
import io.homeward.shard.state.ShardQueries;
import io.homeward.shard.state.ShardStateMachine;
import io.homeward.shard.state.StoredVersion;
import io.homeward.shard.state.catalog.CatalogReader;
import io.homeward.shard.state.catalog.ExtentCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** A replica that never fails or lags, from which the invariants read a shard's true state. */
final class ReferenceShard {
  private final KeyValueStore store = new InMemoryKeyValueStore();
  private final ShardStateMachine stateMachine;
  private final List<Map.Entry<EntryContext, Command>> entries = new ArrayList<>();
  private final List<CommandResult> results = new ArrayList<>();

  ReferenceShard(int shardId, String homeRegion) {
    stateMachine = new ShardStateMachine(new ExtentCatalog(shardId, homeRegion), _ -> {});
  }

  boolean hasApplied(EntryContext context) {
    return context.index() <= results.size();
  }

  void applyCommand(EntryContext context, Command command) {
    entries.add(Map.entry(context, command));
    KeyValueBatch batch = store.createBatch();
    results.add(stateMachine.applyCommand(batch, context, command));
    store.write(batch);
  }

  /** Applies this shard's first {@code count} commands to {@code target}. */
  void replayTo(ReferenceShard target, int count) {
    entries.stream()
        .limit(count)
        .forEach(entry -> target.applyCommand(entry.getKey(), entry.getValue()));
  }

  CommandResult getResult(EntryContext context) {
    return results.get((int) context.index() - 1);
  }

  /** Returns the default instance if the key is missing or its bucket is closed. */
  LookupResult lookUp(KeyHistories.ObjectKey key) {
    return lookUp(key.bucketId(), LookupRequest.newBuilder().setKey(key.name()));
  }

  LookupResult lookUp(StoredVersion version) {
    return lookUp(
        version.key().getBucketId(),
        LookupRequest.newBuilder()
            .setKey(version.key().getKey())
            .setRequiredVersion(version.number())
            .setReturnsDeleteMarker(true));
  }

  private LookupResult lookUp(long bucketId, LookupRequest.Builder request) {
    var query =
        Query.newBuilder()
            .setBucketId(bucketId)
            .setMapVersion(Long.MAX_VALUE)
            .setLookup(request.setIncludeFragments(true).setIncludesSecrets(true));
    return ShardQueries.runQuery(store, query.build()).getLookup();
  }

  /** Returns the versions and delete markers of all buckets. */
  List<StoredVersion> listVersions() {
    List<StoredVersion> versions = new ArrayList<>();
    ByteString cursor = ByteString.EMPTY;
    do {
      ObjectFragments page = ObjectFragments.readPage(store, cursor);
      versions.addAll(page.versions());
      cursor = page.nextCursor();
    } while (!cursor.isEmpty());
    return versions;
  }

  BucketSettings readSettings(long bucketId) {
    return ShardQueries.readBucketSettings(store, bucketId);
  }

  /** Returns whether the bucket's counters equal a scan of its rows, or are not yet complete. */
  boolean hasExactUsage(long bucketId) {
    var query = Query.newBuilder().setUsage(UsageRequest.getDefaultInstance());
    ShardUsage shard = ShardQueries.runQuery(store, query.build()).getUsage();
    BucketUsage usage =
        shard.getUsagesByBucketIdOrDefault(bucketId, BucketUsage.getDefaultInstance());
    List<StoredVersion> rows =
        listVersions().stream().filter(row -> row.key().getBucketId() == bucketId).toList();
    long objectCount = rows.stream().filter(row -> !row.key().getIsNoncurrent()).count();
    long byteCount =
        rows.stream().flatMap(row -> row.fragments().stream()).mapToLong(Fragment::getLength).sum();
    var standby =
        Query.newBuilder()
            .setStandby(StandbyQuery.newBuilder().setBucketId(bucketId).setStandbyState(true));
    byteCount +=
        ShardQueries.runQuery(store, standby.build())
            .getStandby()
            .getStandbyState()
            .getAwaited()
            .getByteCount();
    // An object counts in full from the arrival of its row, and its parts may follow.
    byteCount += countAbsentBytes(bucketId, rows);
    return shard.hasFirstUncountedBucketId()
        || (usage.getObjectCount() == objectCount
            && usage.getVersionCount() + usage.getDeleteMarkerCount() == rows.size()
            && usage.getBytes() == byteCount);
  }

  /** Returns the fragments that the shard's primaries read from their former homes. */
  List<Fragment> listAwaitedFragments(LongPredicate isExcluded) {
    return listVersions().stream()
        .map(version -> version.key().getBucketId())
        .distinct()
        .filter(bucketId -> !readSettings(bucketId).getIsStandby() && !isExcluded.test(bucketId))
        .flatMap(bucketId -> listAwaited(bucketId).stream())
        .flatMap(row -> row.getFragmentsList().stream())
        .toList();
  }

  /** Returns the size of the parts that later batches bring. */
  private long countAbsentBytes(long bucketId, List<StoredVersion> versions) {
    long byteCount = 0;
    for (BackfillPage.Entry entry :
        BackfillPage.readVersions(store, bucketId, ByteString.EMPTY, Integer.MAX_VALUE).entries()) {
      long number = entry.row().getInfo().getVersion();
      var search = StandbyQuery.newBuilder();
      search.getFindDigestsBuilder().addVersionsBuilder().setKey(entry.key()).setVersion(number);
      if (entry.row().getSegmentNumber() != 0
          && !runQuery(bucketId, search).getDigests().getVersions(0).hasDigest()) {
        byteCount +=
            entry.row().getInfo().getSize()
                - Stream.concat(
                        versions.stream()
                            .filter(
                                each ->
                                    each.number() == number
                                        && each.key().getKey().equals(entry.key()))
                            .map(StoredVersion::fragments),
                        listAwaited(bucketId).stream()
                            .filter(
                                each ->
                                    each.getVersion() == number
                                        && each.getKey().equals(entry.key()))
                            .map(AwaitedRow::getFragmentsList))
                    .mapToLong(FragmentCursor::sumLengths)
                    .sum();
      }
    }
    return byteCount;
  }

  private List<AwaitedRow> listAwaited(long bucketId) {
    return runQuery(
            bucketId,
            StandbyQuery.newBuilder()
                .setAwaitedPage(AwaitedPageRequest.newBuilder().setMaxRowCount(Integer.MAX_VALUE)))
        .getAwaitedPage()
        .getRowsList();
  }

  private StandbyQueryResult runQuery(long bucketId, StandbyQuery.Builder query) {
    return ShardQueries.runQuery(
            store, Query.newBuilder().setStandby(query.setBucketId(bucketId)).build())
        .getStandby();
  }

  KeyValueReader getStore() {
    return store;
  }

  List<Subscription> listSubscriptions() {
    return ChangeQueues.listSubscriptions(store);
  }

  CatalogReader getCatalog() {
    return new CatalogReader(store);
  }
}
