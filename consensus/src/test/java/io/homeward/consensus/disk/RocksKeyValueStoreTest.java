package io.homeward.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.primitives.Ints;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.KeyValueStore;
import io.homeward.consensus.testing.InMemoryKeyValueStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares both stores, and batches on top of them, with a sorted map. */
class RocksKeyValueStoreTest {
  private final Random random = new Random(1);
  private final NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);

  @Test
  void rocksStoreBehavesLikeASortedMap(@TempDir Path directory) throws IOException {
    try (var disk = new NodeDisk(directory, ConsensusSettings.DEFAULTS);
        RocksKeyValueStore store = disk.openGroup(1, _ -> {}).openRows()) {
      runRandomBatches(store);
    }
  }

  @Test
  void bufferedRowsAndTheirSnapshotsHaveEveryChangeWhateverIsWritten(@TempDir Path directory)
      throws IOException {
    Queue<Runnable> writes = new ArrayDeque<>();
    List<CompletableFuture<RocksKeyValueStore.RowSnapshot>> snapshots = new ArrayList<>();
    List<Map<byte[], byte[]>> rowsAtSnapshots = new ArrayList<>();
    try (var disk = new NodeDisk(directory, ConsensusSettings.DEFAULTS);
        RocksKeyValueStore store = disk.openGroup(1, _ -> {}).openRows()) {
      var rows = new BufferedRows(store, writes::add, _ -> {});
      for (int round = 1; round <= 2000; round++) {
        for (int changeCount = random.nextInt(6); changeCount > 0; changeCount--) {
          changeKey(rows.getOpenBatch(), drawKey());
        }
        rows.finishChanges(/* mayWriteHere= */ false);
        if (random.nextInt(3) == 0) {
          snapshots.add(rows.openSnapshot());
          rowsAtSnapshots.add(new TreeMap<>(expected));
        }
        while (!writes.isEmpty() && (round % 20 == 0 || random.nextInt(6) == 0)) {
          writes.remove().run();
        }
        assertMatchesExpected(rows);
        byte[] key = drawKey();
        CachedRowReader.tryQuery(rows, reader -> Optional.ofNullable(reader.get(key)))
            .ifPresent(value -> assertThat(value.orElse(null)).isEqualTo(expected.get(key)));
      }

      // A failure must not leave one open, because the store would wait for it.
      try (var closer = Closer.create()) {
        snapshots.forEach(snapshot -> closer.register(snapshot.join()::close));
        for (int index = 0; index < snapshots.size(); index++) {
          expected.clear();
          expected.putAll(rowsAtSnapshots.get(index));
          assertMatchesExpected(snapshots.get(index).join());
        }
      }
    }
  }

  @Test
  void bufferedBatchThatLeavesTheHeapSeesQueuedChanges(@TempDir Path directory) throws IOException {
    try (var disk = new NodeDisk(directory, ConsensusSettings.DEFAULTS);
        RocksKeyValueStore store = disk.openGroup(1, _ -> {}).openRows()) {
      var rows =
          new BufferedRows(store, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS), _ -> {});
      byte[] key = {1};
      rows.getOpenBatch().put(key, key);
      var _ = rows.flushChanges();

      for (int index = 0; index < 20; index++) {
        rows.getOpenBatch().put(new byte[] {2, (byte) index}, new byte[1 << 20]);
      }
      assertThat(rows.get(key)).isEqualTo(key);
      rows.getOpenBatch().delete(key);
      rows.finishChanges(/* mayWriteHere= */ false);
      rows.getOpenBatch().put(new byte[] {3}, key);
      rows.releaseStore(/* keepsOpenBatch= */ true).join();

      assertThat(store.get(key)).isNull();
      assertThat(store.get(new byte[] {2, 19})).hasSize(1 << 20);
      assertThat(store.get(new byte[] {3})).isEqualTo(key);
    }
  }

  @Test
  void largeBatchLeavesTheHeapAndStaysAtomic(@TempDir Path directory) throws IOException {
    try (var disk = new NodeDisk(directory, ConsensusSettings.DEFAULTS);
        RocksKeyValueStore store = disk.openGroup(1, _ -> {}).openRows()) {
      runRandomBatches(store);
      NavigableMap<byte[], byte[]> previous = new TreeMap<>(expected);
      KeyValueBatch batch = store.createBatch();
      for (int round = 0; round < 3; round++) {
        for (int index = 0; index < 20; index++) {
          batch.put(new byte[] {(byte) 0xFE, (byte) index}, new byte[1 << 20]);
          assertThat(batch.getHeapBytes()).isLessThanOrEqualTo(KeyValueBatch.MAX_HEAP_BYTES);
        }
        for (int index = 0; index < 20; index++) {
          batch.delete(new byte[] {(byte) 0xFE, (byte) index});
        }
        assertMatchesExpected(batch);
        batch.delete(expected.pollFirstEntry().getKey());
        expected.put(expected.lastKey(), new byte[round]);
        batch.put(expected.lastKey(), new byte[round]);
      }
      previous.forEach((key, value) -> assertThat(store.get(key)).isEqualTo(value));

      store.write(batch);

      assertMatchesExpected(store);
    }
  }

  @Test
  void snapshotIgnoresLaterWritesAndDelaysClosing(@TempDir Path directory) throws IOException {
    try (var disk = new NodeDisk(directory, ConsensusSettings.DEFAULTS)) {
      RocksKeyValueStore store = disk.openGroup(1, _ -> {}).openRows();
      runRandomBatches(store);
      CompletableFuture<Void> closing;
      try (var snapshot = store.openSnapshot()) {
        KeyValueBatch batch = store.createBatch();
        expected.keySet().forEach(batch::delete);
        store.write(batch);
        closing = CompletableFuture.runAsync(store::close);

        assertMatchesExpected(snapshot);
        assertThat(closing).isNotDone();
      }
      closing.join();
    }
  }

  @Test
  void cachedQueryGivesTheRightRowOrNoResult(@TempDir Path directory) throws IOException {
    try (var disk = new NodeDisk(directory, ConsensusSettings.DEFAULTS);
        RocksKeyValueStore store = disk.openGroup(1, _ -> {}).openRows()) {
      KeyValueBatch batch = store.createBatch();
      IntStream.range(0, 50_000)
          .forEach(index -> batch.put(Ints.toByteArray(index), Ints.toByteArray(-index)));
      store.write(batch);
      // Moves the rows from memory to table files.
      store.eraseDeletedRows(0);

      var buffered = new BufferedRows(store, Runnable::run, _ -> {});
      int uncachedCount = 0;
      for (int index = 0; index < 50_000; index++) {
        byte[] key = Ints.toByteArray(index);
        Function<KeyValueReader, Integer> query = rows -> Ints.fromByteArray(rows.get(key));
        if (CachedRowReader.tryQuery(buffered, query).isEmpty()) {
          uncachedCount++;
          store.get(key);
        }
        assertThat(CachedRowReader.tryQuery(buffered, query)).contains(-index);
      }
      assertThat(uncachedCount).isPositive();
      assertThat(CachedRowReader.tryQuery(buffered, rows -> rows.openPrefixCursor(new byte[0])))
          .isEmpty();
    }
  }

  @Test
  void scanPassesRunsOfTombstonesAndHasThemFlushed(@TempDir Path directory) throws IOException {
    try (var disk = new NodeDisk(directory, ConsensusSettings.DEFAULTS);
        RocksKeyValueStore store = disk.openGroup(1, _ -> {}).openRows()) {
      KeyValueBatch batch = store.createBatch();
      for (int index = 0; index < 60_000; index++) {
        if (index % 20_000 == 19_000) {
          batch.put(Ints.toByteArray(index), new byte[1]);
        } else {
          batch.delete(Ints.toByteArray(index));
        }
      }
      store.write(batch);

      // The first cursor meets the first run in its seek, and the second one in a step.
      for (int startIndex : new int[] {0, 19_000}) {
        List<Integer> indexes = new ArrayList<>();
        try (var snapshot = store.openSnapshot();
            var cursor = snapshot.openCursor(Ints.toByteArray(startIndex), new byte[] {1})) {
          for (; cursor.isValid(); cursor.next()) {
            indexes.add(Ints.fromByteArray(cursor.getKey()));
          }
        }
        assertThat(indexes).containsExactly(19_000, 39_000, 59_000);
      }
      await().atMost(Duration.ofMinutes(1)).until(() -> store.getSizeBytes() > 0);
    }
  }

  /** Snapshots of every age share what they learn, while rows return into the emptied ranges. */
  @Test
  void snapshotsSkipOnlyRangesThatAreEmptyForThem(@TempDir Path directory) throws IOException {
    record Sample(RocksKeyValueStore.RowSnapshot rows, NavigableSet<Integer> indexes) {}
    try (var disk = new NodeDisk(directory, ConsensusSettings.DEFAULTS);
        RocksKeyValueStore store = disk.openGroup(1, _ -> {}).openRows()) {
      NavigableSet<Integer> indexes = new TreeSet<>();
      List<Sample> samples = new ArrayList<>();
      try {
        for (int round = 0; round < 300; round++) {
          KeyValueBatch batch = store.createBatch();
          int start = random.nextInt(20_000);
          boolean isDeletion = random.nextInt(3) == 0;
          for (int index = start + random.nextInt(isDeletion ? 6000 : 40);
              index >= start;
              index--) {
            if (isDeletion) {
              batch.delete(Ints.toByteArray(index));
              indexes.remove(index);
            } else {
              batch.put(Ints.toByteArray(index), new byte[1]);
              indexes.add(index);
            }
          }
          store.write(batch);
          samples.add(new Sample(store.openSnapshot(), new TreeSet<>(indexes)));
          if (samples.size() > 5) {
            samples.remove(random.nextInt(samples.size())).rows().close();
          }
          for (int scan = 0; scan < 3; scan++) {
            Sample sample = samples.get(random.nextInt(samples.size()));
            int first = random.nextInt(20_000);
            int end = first + random.nextInt(15_000);
            List<Integer> found = new ArrayList<>();
            try (var cursor =
                sample.rows().openCursor(Ints.toByteArray(first), Ints.toByteArray(end))) {
              for (; cursor.isValid(); cursor.next()) {
                found.add(Ints.fromByteArray(cursor.getKey()));
              }
            }
            assertThat(found).isEqualTo(List.copyOf(sample.indexes().subSet(first, end)));
          }
        }
      } finally {
        samples.forEach(sample -> sample.rows().close());
      }
    }
  }

  @Test
  void flushedRowIsCachedOnlyAfterARead(@TempDir Path directory) throws IOException {
    try (var disk = new NodeDisk(directory.resolve("node"), ConsensusSettings.DEFAULTS);
        RocksKeyValueStore store = disk.openGroup(1, _ -> {}).openRows()) {
      byte[] key = {1};
      KeyValueBatch batch = store.createBatch();
      batch.put(key, key);
      store.write(batch);
      assertThat(store.isCached(key)).isTrue();
      assertThat(store.isCached(new byte[] {2})).isTrue();

      store.createCheckpoint(directory.resolve("checkpoint"));

      assertThat(store.isCached(key)).isFalse();
      assertThat(store.get(key)).isEqualTo(key);
      assertThat(store.isCached(key)).isTrue();
    }
  }

  @Test
  void inMemoryStoreBehavesLikeASortedMap() {
    runRandomBatches(new InMemoryKeyValueStore());
  }

  private void runRandomBatches(KeyValueStore store) {
    for (int round = 0; round < 500; round++) {
      KeyValueBatch batch = store.createBatch();
      for (int i = random.nextInt(10); i > 0; i--) {
        changeKey(batch, drawKey());
      }
      assertMatchesExpected(batch);
      try (KeyValueCursor cursor = batch.openPrefixCursor(new byte[] {drawKey()[0]})) {
        for (; cursor.isValid(); cursor.next()) {
          changeKey(batch, cursor.getKey());
        }
      }
      store.write(batch);
      assertMatchesExpected(store);
    }
  }

  private void changeKey(KeyValueBatch batch, byte[] key) {
    if (random.nextInt(3) == 0) {
      batch.delete(key);
      expected.remove(key);
    } else {
      byte[] value = new byte[random.nextInt(3)];
      random.nextBytes(value);
      batch.put(key, value);
      expected.put(key, value);
    }
  }

  private void assertMatchesExpected(KeyValueReader reader) {
    byte[] startKey = drawKey();
    byte[] endKey = drawKey();
    assertThat(reader.get(startKey)).isEqualTo(expected.get(startKey));
    try (KeyValueCursor cursor = reader.openCursor(startKey, endKey)) {
      Map.Entry<byte[], byte[]> entry = expected.ceilingEntry(startKey);
      for (int step = 0; step < 20; step++) {
        boolean isInRange = entry != null && Arrays.compareUnsigned(entry.getKey(), endKey) < 0;
        assertThat(cursor.isValid()).isEqualTo(isInRange);
        if (isInRange) {
          assertThat(cursor.getKey()).isEqualTo(entry.getKey());
          assertThat(cursor.getValue()).isEqualTo(entry.getValue());
        }
        if (isInRange && random.nextInt(4) > 0) {
          cursor.next();
          entry = expected.higherEntry(entry.getKey());
        } else {
          byte[] key = drawKey();
          cursor.seek(key);
          entry = expected.ceilingEntry(Arrays.compareUnsigned(key, startKey) < 0 ? startKey : key);
        }
      }
    }
  }

  /** Draws from few keys, with bytes on both sides of the sign bit. */
  private byte[] drawKey() {
    byte[] key = new byte[1 + random.nextInt(2)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) (0x7C + random.nextInt(8));
    }
    return key;
  }
}
