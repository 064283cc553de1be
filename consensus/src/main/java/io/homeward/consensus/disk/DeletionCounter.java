package io.homeward.consensus.disk;

import io.homeward.consensus.store.Keys;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Notices mass deletes in each table, which is the first byte of a key. For the writing thread. */
final class DeletionCounter {
  private static final int DELETIONS_PER_REPORT = 1000;
  private static final int TABLE_COUNT = 1 << Byte.SIZE;

  private final int[] countsByTable = new int[TABLE_COUNT];
  private final byte[][] lowestKeysByTable = new byte[TABLE_COUNT][];
  private final Queue<byte[]> reportedKeys = new ArrayDeque<>();

  void countDeletion(byte[] key) {
    if (key.length == 0 || key[0] == Keys.RESERVED_PREFIX) {
      return;
    }
    int table = Byte.toUnsignedInt(key[0]);
    if (countsByTable[table]++ == 0 || Arrays.compareUnsigned(key, lowestKeysByTable[table]) < 0) {
      lowestKeysByTable[table] = key;
    }
    if (countsByTable[table] == DELETIONS_PER_REPORT) {
      countsByTable[table] = 0;
      reportedKeys.add(lowestKeysByTable[table]);
    }
  }

  /** Returns the lowest key of a table's latest thousand deletions, once. */
  byte @Nullable [] pollLowestKey() {
    return reportedKeys.poll();
  }
}
