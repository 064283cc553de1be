package io.homeward.consensus.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.common.SystemError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times a synced write to the device of the rows. Rows are buffered in memory, so without the log
 * on that device nothing else shows that it hangs or has failed. Any thread may call it.
 */
final class DeviceProbe {
  static final String FILE_NAME = "probe";

  private static final Logger LOG = LoggerFactory.getLogger(DeviceProbe.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private final Path file;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private volatile @Nullable Long writeStartNanos;
  private volatile @Nullable Long firstErrorNanos;

  DeviceProbe(Path directory) {
    file = directory.resolve(FILE_NAME);
  }

  /** Returns for how long the current write has been running. */
  Duration getWriteStall() {
    return measureTimeSince(writeStartNanos);
  }

  /** Returns for how long every write has failed with {@code EIO} or {@code EROFS}. */
  Duration getErrorDuration() {
    return measureTimeSince(firstErrorNanos);
  }

  private static Duration measureTimeSince(@Nullable Long startNanos) {
    return startNanos == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** Blocks until {@link #stop}. */
  void run() {
    while (!Uninterruptibles.awaitUninterruptibly(stopped, INTERVAL)) {
      writeStartNanos = System.nanoTime();
      try {
        Files.write(file, new byte[1], CREATE, WRITE, DSYNC);
        firstErrorNanos = null;
      } catch (IOException e) {
        if (!SystemError.EIO.isReportedBy(e) && !SystemError.EROFS.isReportedBy(e)) {
          // The replicas must go on with a full disk, so that rows can be deleted.
          firstErrorNanos = null;
        } else if (firstErrorNanos == null) {
          firstErrorNanos = System.nanoTime();
        }
        LOG.debug("Cannot write file={}", file, e);
      } finally {
        writeStartNanos = null;
      }
    }
  }

  void stop() {
    stopped.countDown();
  }
}
