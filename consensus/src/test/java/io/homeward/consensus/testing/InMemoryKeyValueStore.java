package io.homeward.consensus.testing;

import io.homeward.consensus.store.EntryCursor;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueStore;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store on a sorted map, for tests and the simulation. */
public final class InMemoryKeyValueStore implements KeyValueStore {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  @Override
  public byte @Nullable [] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public KeyValueCursor openCursor(byte[] startKey, byte[] endKey) {
    var cursor =
        new EntryCursor(startKey, endKey) {
          @Override
          protected Map.@Nullable Entry<byte[], byte[]> findCeiling(byte[] key) {
            return rows.ceilingEntry(key);
          }

          @Override
          protected Map.@Nullable Entry<byte[], byte[]> findHigher(byte[] currentKey) {
            return rows.higherEntry(currentKey);
          }

          @Override
          public void close() {
            // The cursor holds no resources.
          }
        };
    cursor.seek(startKey);
    return cursor;
  }

  @Override
  public void write(KeyValueBatch batch) {
    batch.forEachChange((key, value) -> rows.compute(key, (_, _) -> value));
  }
}
