package io.homeward.consensus.raft;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.consensus.disk.GroupDisk;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Reads a replica's files again and again, so that damage is found while good copies exist. */
final class Scrubber {
  /** Reads 100 GB in 13 hours. */
  private static final long BYTES_PER_MILLISECOND = 2100;

  private static final Duration PASS_INTERVAL = Duration.ofMinutes(1);

  /** How often a damaged history is read again, until a rebuild replaces it. */
  private static final Duration RECHECK_INTERVAL = Duration.ofSeconds(2);

  private final CountDownLatch stopped = new CountDownLatch(1);

  /** Blocks until {@link #stop}. {@code disk} reports what is found. */
  void run(GroupDisk disk) {
    try {
      while (true) {
        while (disk.isDamaged()) {
          pause(RECHECK_INTERVAL.toMillis());
          Stopwatch stopwatch = Stopwatch.createStarted();
          disk.recheckDamage();
          pause(stopwatch.elapsed().toMillis());
        }
        pause(PASS_INTERVAL.toMillis());
        disk.verifyFiles(byteCount -> pause(byteCount / BYTES_PER_MILLISECOND));
      }
    } catch (CancellationException _) {
      // The replica has closed.
    }
  }

  void stop() {
    stopped.countDown();
  }

  private void pause(long millis) {
    if (Uninterruptibles.awaitUninterruptibly(stopped, millis, TimeUnit.MILLISECONDS)) {
      throw new CancellationException();
    }
  }
}
