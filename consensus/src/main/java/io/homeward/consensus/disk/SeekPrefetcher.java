package io.homeward.consensus.disk;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.homeward.consensus.store.Keys;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Loads the blocks that a cursor's next seeks will read, on other threads. Each seek's target
 * follows from the key that the previous one found, so the cursor alone has one disk read in
 * flight. The keys form a trie, whose branches can be searched independently: each key that is
 * found divides the rest of its range at the ends of its own prefixes. The lowest ranges go first.
 * No result depends on this class. See journal/decisions/large-index.md.
 */
final class SeekPrefetcher {
  /** One thread's iterator. */
  interface Seeker extends AutoCloseable {
    /** Returns the first key from {@code key} on, or null if there is none or the read fails. */
    byte @Nullable [] findCeiling(byte[] key);

    @Override
    void close();
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Range(byte[] start, byte[] end) {}

  private static final int MAX_THREAD_COUNT = 16;

  /** A seek that takes longer has probably read a file. */
  private static final long SLOW_SEEK_NANOS = 60_000;

  private static final int SAMPLE_COUNT = 3;

  /** Some ranges turn out to lie beyond the cursor's last seek. */
  private static final double BUDGET_FACTOR = 1.1;

  private final byte[] endKey;
  private final UnaryOperator<byte[]> getNextTarget;
  private final Supplier<Seeker> openSeeker;
  private final Predicate<Runnable> tryStartThread;

  /** Of the slow seeks: the bytes that the key before had in common with the key found. */
  private final int[] sharedLengths = new int[SAMPLE_COUNT];

  private int slowSeekCount;

  @GuardedBy("this")
  private final Queue<Range> ranges =
      new PriorityQueue<>(Comparator.comparing(Range::start, Arrays::compareUnsigned));

  /** Ranges are not divided at longer prefixes, most of which would cover one key only. */
  @GuardedBy("this")
  private int maxPrefixLength;

  @GuardedBy("this")
  private int remainingKeyCount;

  @GuardedBy("this")
  private int threadCount;

  /**
   * @param getNextTarget returns the target of the seek that follows a key
   * @param tryStartThread returns false if no thread is idle
   */
  SeekPrefetcher(
      byte[] endKey,
      int seekCount,
      UnaryOperator<byte[]> getNextTarget,
      Supplier<Seeker> openSeeker,
      Predicate<Runnable> tryStartThread) {
    this.endKey = endKey;
    this.getNextTarget = getNextTarget;
    this.openSeeker = openSeeker;
    this.tryStartThread = tryStartThread;
    remainingKeyCount = (int) (seekCount * BUDGET_FACTOR);
  }

  /** Call it on the cursor's thread after each seek. Seeks of cached blocks start no thread. */
  void recordSeek(byte[] previousKey, byte[] foundKey, long durationNanos) {
    if (durationNanos < SLOW_SEEK_NANOS || slowSeekCount == SAMPLE_COUNT) {
      return;
    }
    sharedLengths[slowSeekCount++] = Arrays.mismatch(previousKey, foundKey);
    if (slowSeekCount == SAMPLE_COUNT) {
      Arrays.sort(sharedLengths);
      synchronized (this) {
        maxPrefixLength = sharedLengths[SAMPLE_COUNT / 2];
      }
      addRangesAfter(foundKey, endKey);
    }
  }

  /** Each thread ends after its running seek. */
  synchronized void stop() {
    remainingKeyCount = 0;
  }

  private void addRangesAfter(byte[] key, byte[] end) {
    byte[] start = getNextTarget.apply(key);
    int sharedLength = Arrays.mismatch(key, end);
    int newThreadCount;
    synchronized (this) {
      remainingKeyCount--;
      for (int length = Math.min(maxPrefixLength, key.length); length > sharedLength; length--) {
        byte[] prefixEnd = Keys.getPrefixEnd(Arrays.copyOf(key, length));
        if (Arrays.compareUnsigned(start, prefixEnd) < 0) {
          ranges.add(new Range(start, prefixEnd));
          start = prefixEnd;
        }
      }
      if (Arrays.compareUnsigned(start, end) < 0) {
        ranges.add(new Range(start, end));
      }
      newThreadCount =
          remainingKeyCount > 0
              ? Math.clamp(ranges.size() - 1, 0, MAX_THREAD_COUNT - threadCount)
              : 0;
      threadCount += newThreadCount;
    }
    while (newThreadCount > 0 && tryStartThread.test(this::searchRanges)) {
      newThreadCount--;
    }
    synchronized (this) {
      threadCount -= newThreadCount;
    }
  }

  private void searchRanges() {
    try (Seeker seeker = openSeeker.get()) {
      for (Range range = pollRange(); range != null; range = pollRange()) {
        byte[] key = seeker.findCeiling(range.start());
        if (key != null && Arrays.compareUnsigned(key, range.end()) < 0) {
          addRangesAfter(key, range.end());
        }
      }
    }
  }

  /** After a null, the calling thread no longer counts. */
  private synchronized @Nullable Range pollRange() {
    Range range = remainingKeyCount > 0 ? ranges.poll() : null;
    if (range == null) {
      threadCount--;
    }
    return range;
  }
}
