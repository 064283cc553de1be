package io.homeward.shard.leader.benchmark;

import com.google.common.base.Stopwatch;
import com.google.common.base.Verify;
import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.disk.NodeDisk;
import io.homeward.consensus.disk.RocksKeyValueStore;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.ExpireObjects;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.ScanRequest;
import io.homeward.protocol.index.SetBucketSettings;
import io.homeward.protocol.object.ListQuery;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.state.ExpiryScanner;
import io.homeward.shard.state.ShardQueries;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Measures one replica of a shard without consensus: the cost of an expiry among millions of rows,
 * and of a listing after mass deletes. Arguments: a directory and the number of objects.
 */
public final class ExpiryBenchmark {
  private static final long BUCKET_ID = 7;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final int CHANGED_COUNT = 1_000_000;

  private final RocksKeyValueStore store;
  private final OfflineShard shard;
  private final BucketSettings.Builder settings = BucketSettings.newBuilder();
  private long nowMillis = System.currentTimeMillis();

  private ExpiryBenchmark(RocksKeyValueStore store) {
    this.store = store;
    shard = new OfflineShard(store, BUCKET_ID);
  }

  public static void main(String[] arguments) throws IOException {
    try (var disk = new NodeDisk(Path.of(arguments[0]), ConsensusSettings.DEFAULTS);
        RocksKeyValueStore store = disk.openGroup(1, _ -> {}).openRows()) {
      new ExpiryBenchmark(store).runPhases(Integer.parseInt(arguments[1]));
    }
  }

  private void runPhases(int objectCount) {
    putObjects(
        objectCount,
        index ->
            "%s/%09d"
                .formatted(
                    index < CHANGED_COUNT ? "a" : index < 2 * CHANGED_COUNT ? "b" : "c", index));
    IntStream.range(0, 10).forEach(_ -> measureListings());
    printListings("nothing");
    expirePrefix("a/");
    printListings("a million deletes");
    settings.setVersioning(VersioningState.VERSIONING_STATE_ENABLED);
    expirePrefix("b/");
    printListings("a million markers");
    putObjects(CHANGED_COUNT, _ -> "c/");
    printListings("a million versions of one key");
  }

  private void putObjects(int count, IntFunction<String> getKey) {
    shard.putObjects(
        count,
        nowMillis,
        /* areNew= */ false,
        index -> {
          long position = shard.getCommandCount();
          PutObject.Builder put = PutObject.newBuilder().setKey(getKey.apply((int) index));
          put.getInfoBuilder()
              .setSize(20_000)
              .setMd5(ByteString.copyFromUtf8("%016x".formatted(index * 0x9E3779B97F4A7C15L)));
          put.addFragmentsBuilder()
              .setExtentId(ExtentIds.create(1, 1 + position / 1000))
              .setOffset(position % 1000 * 20_000)
              .setLength(20_000);
          return put.build();
        });
  }

  private void expirePrefix(String prefix) {
    nowMillis += 2 * DAY_MILLIS;
    settings
        .setGeneration(shard.getCommandCount())
        .clearLifecycle()
        .getLifecycleBuilder()
        .addRulesBuilder()
        .setIsEnabled(true)
        .setPrefix(prefix)
        .setExpirationDays(1);
    shard.writeCommand(
        nowMillis,
        Command.newBuilder()
            .setSetBucketSettings(
                SetBucketSettings.newBuilder().setBucketId(BUCKET_ID).setSettings(settings)));
    Stopwatch scanTime = Stopwatch.createUnstarted();
    Stopwatch applyTime = Stopwatch.createUnstarted();
    long expiredCount = 0;
    for (ExpireObjects page = ExpireObjects.getDefaultInstance();
        !page.hasProgress() || !page.getProgress().getCursor().isEmpty(); ) {
      scanTime.start();
      try (var snapshot = store.openSnapshot()) {
        page =
            new ExpiryScanner(BUCKET_ID, DAY_MILLIS, nowMillis, 2000, 48)
                .scanPage(snapshot, page)
                .orElseThrow()
                .command();
      }
      scanTime.stop();
      applyTime.start();
      expiredCount +=
          shard
              .writeCommand(nowMillis, Command.newBuilder().setExpireObjects(page))
              .getExpiredCount();
      applyTime.stop();
    }
    System.out.printf(
        "%d expiries: scan %.1f us, apply %.1f us each%n",
        expiredCount,
        scanTime.elapsed().toNanos() / 1e3 / expiredCount,
        applyTime.elapsed().toNanos() / 1e3 / expiredCount);
  }

  private void printListings(String cause) {
    double[] millis = measureListings();
    System.out.printf(
        "listing after %s: first %.2f ms, median of %d %.2f ms%n",
        cause, millis[0], millis.length, Quantiles.median().compute(millis));
  }

  private double[] measureListings() {
    Query query =
        Query.newBuilder()
            .setBucketId(BUCKET_ID)
            .setScan(
                ScanRequest.newBuilder().setQuery(ListQuery.newBuilder().setMaxEntryCount(1000)))
            .build();
    return IntStream.range(0, 21)
        .mapToDouble(
            _ -> {
              long startNanos = System.nanoTime();
              try (var snapshot = store.openSnapshot()) {
                Verify.verify(
                    ShardQueries.runQuery(snapshot, query).getScan().getEntriesCount() == 1000);
              }
              return (System.nanoTime() - startNanos) / 1e6;
            })
        .toArray();
  }
}
