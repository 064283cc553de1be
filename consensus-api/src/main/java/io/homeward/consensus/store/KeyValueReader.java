package io.homeward.consensus.store;

import org.jspecify.annotations.Nullable;

/**
 * Reads keys that are ordered as unsigned bytes. Keys that start with byte 0xFF are reserved for
 * the consensus module. Arrays are shared, so nobody may modify one after passing or receiving it.
 */
public interface KeyValueReader {
  /** Returns the value of {@code key}, or null if it has none. */
  byte @Nullable [] get(byte[] key);

  /** Returns a cursor on the first key in {@code [startKey, endKey)}. The caller closes it. */
  KeyValueCursor openCursor(byte[] startKey, byte[] endKey);

  /** Returns a cursor over the keys that start with {@code prefix}, which may be empty. */
  default KeyValueCursor openPrefixCursor(byte[] prefix) {
    return openCursor(prefix, Keys.getPrefixEnd(prefix));
  }
}
