package io.homeward.consensus.store;

/** A position in a key range. It must be closed within the scheduler task that opened it. */
public interface KeyValueCursor extends AutoCloseable {
  /** Returns false once the cursor has passed the last key of its range. */
  boolean isValid();

  byte[] getKey();

  byte[] getValue();

  /** Moves to the next key. */
  void next();

  /** Moves to the first key of the range that is at or after {@code key}. */
  void seek(byte[] key);

  @Override
  void close();
}
