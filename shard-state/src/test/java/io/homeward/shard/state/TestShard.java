package io.homeward.shard.state;

import io.homeward.consensus.EntryContext;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueStore;
import io.homeward.consensus.testing.InMemoryKeyValueStore;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.BucketUsage;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.DeleteObjects;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.SetBucketSettings;
import io.homeward.protocol.index.ShardTime;
import io.homeward.protocol.index.ShardUsage;
import io.homeward.protocol.index.UsageRequest;
import io.homeward.protocol.index.Write;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.state.catalog.ExtentCatalog;
import java.util.function.Consumer;

/** One replica of a shard, to which a test applies commands directly. */
final class TestShard {
  static final long BUCKET_ID = 7;

  final KeyValueStore store = new InMemoryKeyValueStore();
  long nowMillis = 1_800_000_000_000L;
  private final ShardStateMachine stateMachine =
      new ShardStateMachine(new ExtentCatalog(1, "sin"), _ -> {});
  private long lastIndex;
  private long nextOffset;

  CommandResult applyCommand(Command.Builder command) {
    KeyValueBatch batch = store.createBatch();
    var context = new EntryContext(1, ++lastIndex, 0, nowMillis);
    CommandResult result = stateMachine.applyCommand(batch, context, command.build());
    store.write(batch);
    return result;
  }

  long estimateRowCount(Command.Builder command) {
    return stateMachine.estimateRowCount(store, command.build());
  }

  /** Drops all that the state machine holds in memory. */
  void restart() {
    stateMachine.reloadState(store);
  }

  Write.Builder createWrite(long bucketId) {
    return Write.newBuilder()
        .setSessionId(SessionIds.create(1, 1))
        .setSequence(lastIndex + 1)
        .setDeadline(ShardTime.newBuilder().setTerm(1))
        .setTracksDates(true)
        .setBucketId(bucketId);
  }

  CommandResult applyWrite(Write.Builder write) {
    return applyCommand(Command.newBuilder().setWrite(write));
  }

  /** Returns a put of {@code size} fragments with one byte each. */
  PutObject.Builder createPut(String key, int size) {
    PutObject.Builder put = PutObject.newBuilder().setKey(key);
    put.getInfoBuilder().setSize(size);
    for (int index = 0; index < size; index++) {
      put.addFragmentsBuilder()
          .setExtentId(ExtentIds.create(1 + index % 2, 1))
          .setOffset(nextOffset++)
          .setLength(1);
    }
    return put;
  }

  CommandResult putObject(PutObject.Builder put) {
    return applyWrite(createWrite(BUCKET_ID).setPutObject(put));
  }

  CommandResult putObject(String key, int size) {
    return putObject(createPut(key, size));
  }

  CommandResult deleteObject(DeleteObject.Builder delete) {
    return applyWrite(
        createWrite(BUCKET_ID).setDeleteObjects(DeleteObjects.newBuilder().addObjects(delete)));
  }

  /** Returns the deletion of a version, or with {@code number} 0 of the null version. */
  static DeleteObject.Builder createVersionDelete(String key, long number) {
    DeleteObject.Builder delete = DeleteObject.newBuilder().setKey(key);
    delete.getVersionIdBuilder().setNumber(number);
    return delete;
  }

  void setVersioning(VersioningState versioning) {
    setVersioning(versioning, lastIndex + 1);
  }

  void setVersioning(VersioningState versioning, long generation) {
    setSettings(BucketSettings.newBuilder().setGeneration(generation).setVersioning(versioning));
  }

  /** Applies {@code change} to the logged settings, in a new generation. */
  void changeSettings(Consumer<BucketSettings.Builder> change) {
    var settings = ShardQueries.readBucketSettings(store, BUCKET_ID).toBuilder();
    change.accept(settings);
    setSettings(settings.setGeneration(lastIndex + 1));
  }

  private void setSettings(BucketSettings.Builder settings) {
    applyCommand(
        Command.newBuilder()
            .setSetBucketSettings(
                SetBucketSettings.newBuilder().setBucketId(BUCKET_ID).setSettings(settings)));
  }

  QueryResult runQuery(Query.Builder query) {
    return ShardQueries.runQuery(store, query.build());
  }

  QueryResult lookUp(LookupRequest.Builder lookup) {
    return runQuery(Query.newBuilder().setBucketId(BUCKET_ID).setLookup(lookup));
  }

  ShardUsage readUsage() {
    return runQuery(Query.newBuilder().setUsage(UsageRequest.getDefaultInstance())).getUsage();
  }

  BucketUsage readUsage(long bucketId) {
    return readUsage().getUsagesByBucketIdOrDefault(bucketId, BucketUsage.getDefaultInstance());
  }

  int countRows(byte table) {
    int rowCount = 0;
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(table))) {
      for (; cursor.isValid(); cursor.next()) {
        rowCount++;
      }
    }
    return rowCount;
  }
}
