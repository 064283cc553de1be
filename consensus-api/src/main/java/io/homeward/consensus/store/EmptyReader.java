package io.homeward.consensus.store;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A reader without keys. */
public final class EmptyReader implements KeyValueReader {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return null;
  }

  @Override
  public KeyValueCursor openCursor(byte[] startKey, byte[] endKey) {
    return new EntryCursor(startKey, endKey) {
      @Override
      protected Map.@Nullable Entry<byte[], byte[]> findCeiling(byte[] key) {
        return null;
      }

      @Override
      protected Map.@Nullable Entry<byte[], byte[]> findHigher(byte[] currentKey) {
        return null;
      }

      @Override
      public void close() {
        // The cursor holds no resources.
      }
    };
  }
}
