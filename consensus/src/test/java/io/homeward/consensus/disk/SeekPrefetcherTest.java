package io.homeward.consensus.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.homeward.consensus.store.Keys;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The prefetcher's threads run on the test's thread, one after the other. */
class SeekPrefetcherTest {
  private static final int SEEK_COUNT = 1000;
  private static final Duration SLOW_SEEK = Duration.ofMillis(1);

  private final NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
  private final Set<byte[]> prefetchedKeys = new TreeSet<>(Arrays::compareUnsigned);
  private final Queue<Runnable> threads = new ArrayDeque<>();
  private final SeekPrefetcher prefetcher =
      new SeekPrefetcher(
          new byte[] {'b'},
          SEEK_COUNT,
          SeekPrefetcherTest::skipDirectory,
          CountingSeeker::new,
          threads::add);
  private int prefetchSeekCount;
  private int startedThreadCount;

  static Stream<IntFunction<String>> listDirectoryNames() {
    return Stream.of(
        index -> "" + index,
        index -> "user-%09d".formatted(index * 7),
        index -> LocalDate.ofEpochDay(index).toString(),
        index -> Hashing.murmur3_128().hashInt(index).toString());
  }

  @ParameterizedTest
  @MethodSource("listDirectoryNames")
  void loadsTheNextDirectoriesOnManyThreadsAndLittleElse(IntFunction<String> getName) {
    addDirectories(getName);

    List<byte[]> foundKeys = runCursor(SLOW_SEEK);

    assertThat(foundKeys.stream().filter(prefetchedKeys::contains).count()).isGreaterThan(980);
    assertThat(prefetchSeekCount).isLessThan(2 * SEEK_COUNT);
    assertThat(startedThreadCount).isGreaterThanOrEqualTo(8);
  }

  @Test
  void startsNoThreadForCachedBlocks() {
    addDirectories(index -> "" + index);

    runCursor(Duration.ofNanos(5000));

    assertThat(startedThreadCount).isZero();
  }

  @Test
  void readsNothingOnceItIsStopped() {
    addDirectories(index -> "" + index);
    for (byte[] key = keys.first(); threads.isEmpty(); ) {
      key = seekNext(key, SLOW_SEEK);
    }

    prefetcher.stop();
    threads.forEach(Runnable::run);

    assertThat(prefetchSeekCount).isZero();
  }

  private void addDirectories(IntFunction<String> getName) {
    for (int index = 0; index < 20 * SEEK_COUNT; index++) {
      keys.add(("a" + getName.apply(index) + "/first").getBytes(UTF_8));
      keys.add(("a" + getName.apply(index) + "/second").getBytes(UTF_8));
    }
  }

  private List<byte[]> runCursor(Duration seekDuration) {
    List<byte[]> foundKeys = new ArrayList<>(List.of(keys.first()));
    while (foundKeys.size() < SEEK_COUNT) {
      foundKeys.add(seekNext(foundKeys.getLast(), seekDuration));
      for (; !threads.isEmpty(); startedThreadCount++) {
        threads.remove().run();
      }
    }
    return foundKeys;
  }

  private byte[] seekNext(byte[] key, Duration seekDuration) {
    byte[] foundKey = keys.ceiling(skipDirectory(key));
    prefetcher.recordSeek(key, foundKey, seekDuration.toNanos());
    return foundKey;
  }

  private static byte[] skipDirectory(byte[] key) {
    return Keys.getPrefixEnd(Arrays.copyOf(key, Bytes.indexOf(key, (byte) '/') + 1));
  }

  private final class CountingSeeker implements SeekPrefetcher.Seeker {
    @Override
    public byte[] findCeiling(byte[] key) {
      prefetchSeekCount++;
      byte[] foundKey = keys.ceiling(key);
      if (foundKey != null) {
        prefetchedKeys.add(foundKey);
      }
      return foundKey;
    }

    @Override
    public void close() {
      // It holds no resources.
    }
  }
}
