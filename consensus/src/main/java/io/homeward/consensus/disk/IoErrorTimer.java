package io.homeward.consensus.disk;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides when I/O errors have lasted long enough to count as damage. A brief outage then costs no
 * rebuild, and a leader that it has left without a quorum steps down before it can empty a replica.
 */
final class IoErrorTimer {
  private static final int ELECTION_TIMEOUT_COUNT = 10;

  private final Duration timeout;
  private final Map<Path, Long> firstErrorNanosByDirectory = new ConcurrentHashMap<>();

  IoErrorTimer(Duration electionTimeout) {
    timeout = electionTimeout.multipliedBy(ELECTION_TIMEOUT_COUNT);
  }

  /** Returns if {@code failure} of the files in {@code directory} counts as damage. */
  void rethrowUnlessDamage(Path directory, DiskException failure) throws DiskException {
    if (failure.getKind() != DiskException.Kind.DAMAGED) {
      throw failure;
    }
    if (failure.isIoError()) {
      long nowNanos = System.nanoTime();
      long firstErrorNanos = firstErrorNanosByDirectory.computeIfAbsent(directory, _ -> nowNanos);
      if (nowNanos - firstErrorNanos < timeout.toNanos()) {
        throw failure;
      }
    }
  }

  /** Call it once {@code directory} has been read in full, or replaced. */
  void resetTimeout(Path directory) {
    firstErrorNanosByDirectory.remove(directory);
  }
}
