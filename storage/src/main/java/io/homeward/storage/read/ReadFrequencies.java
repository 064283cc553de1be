package io.homeward.storage.read;

import com.google.common.hash.Hashing;
import java.time.Duration;

/** Counts the recent reads of keys, in constant memory. A collision forgets the earlier key. */
final class ReadFrequencies {
  private static final int SLOT_COUNT = 1 << 15;
  private static final double DECAY_NANOS = (double) Duration.ofMinutes(1).toNanos();

  private final int[] hashes = new int[SLOT_COUNT];
  private final float[] counts = new float[SLOT_COUNT];
  private final long[] readNanos = new long[SLOT_COUNT];

  void recordRead(Object key, long nowNanos) {
    int hash = getHash(key);
    int slot = hash & (SLOT_COUNT - 1);
    counts[slot] = (float) (getCount(hash, nowNanos) + 1);
    hashes[slot] = hash;
    readNanos[slot] = nowNanos;
  }

  /** Each read counts 1, and then decays exponentially. */
  double getCount(Object key, long nowNanos) {
    return getCount(getHash(key), nowNanos);
  }

  private double getCount(int hash, long nowNanos) {
    int slot = hash & (SLOT_COUNT - 1);
    return hashes[slot] == hash
        ? counts[slot] * Math.exp(-Math.max(0, nowNanos - readNanos[slot]) / DECAY_NANOS)
        : 0;
  }

  private static int getHash(Object key) {
    return Hashing.murmur3_32_fixed().hashInt(key.hashCode()).asInt();
  }
}
