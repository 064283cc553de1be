package io.homeward.consensus.store;

import java.util.function.UnaryOperator;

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

  /**
   * Announces up to {@code seekCount} seeks, each from a key to {@code getNextTarget} of it, so
   * that the store may load their blocks ahead. Any thread may call {@code getNextTarget}.
   */
  default void announceSeeks(int seekCount, UnaryOperator<byte[]> getNextTarget) {}

  @Override
  void close();
}
