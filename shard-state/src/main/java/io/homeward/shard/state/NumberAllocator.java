package io.homeward.shard.state;

import com.google.common.primitives.Longs;
import io.homeward.cluster.view.HomeNumbers;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;

/** Allocates a shard's increasing numbers: versions, upload numbers and release sequences. */
final class NumberAllocator {
  private static final byte[] COUNTER_KEY = RowKeys.createKey(RowKeys.COUNTER);
  private static final int BITS_PER_FORCED_RESUME = 48;

  private long nextNumber = 1;

  void reloadState(KeyValueReader store) {
    nextNumber = readNextNumber(store);
  }

  static long readNextNumber(KeyValueReader store) {
    byte[] value = store.get(COUNTER_KEY);
    return value == null ? 1 : Longs.fromByteArray(value);
  }

  /** Skips the numbers that a bucket's former home has used. */
  void skipTo(KeyValueBatch batch, long minimumNumber) {
    if (nextNumber < minimumNumber) {
      nextNumber = minimumNumber;
      allocateNumber(batch);
    }
  }

  /** Skips the numbers that commits lost in a forced resume may have used. */
  void observeEntry(EntryContext context) {
    nextNumber =
        Math.max(nextNumber, (long) context.getForcedResumeCount() << BITS_PER_FORCED_RESUME);
  }

  /** Skips the numbers that lost commits may have used. {@code seed} is random. */
  void skipNumbers(KeyValueBatch batch, long seed) {
    nextNumber += HomeNumbers.computeSkip(seed);
    allocateNumber(batch);
  }

  long allocateNumber(KeyValueBatch batch) {
    long number = nextNumber++;
    batch.put(COUNTER_KEY, Longs.toByteArray(nextNumber));
    return number;
  }
}
