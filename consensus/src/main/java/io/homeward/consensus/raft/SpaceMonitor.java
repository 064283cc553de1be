package io.homeward.consensus.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.consensus.DiskSpace;
import io.homeward.consensus.disk.NodeDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the space on the device of a node's replicas, checks that their files are still there,
 * limits their compactions, and counts their diverged copies. Any thread may call it.
 */
final class SpaceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceMonitor.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private final CountDownLatch stopped = new CountDownLatch(1);
  private volatile DiskSpace space = DiskSpace.NONE;
  private volatile int divergedCopyCount;

  DiskSpace getSpace() {
    return space;
  }

  int getDivergedCopyCount() {
    return divergedCopyCount;
  }

  /** Blocks until {@link #stop}. */
  void run(NodeDisk disk) {
    do {
      disk.failLostFiles();
      disk.updateCompactionLimit();
      DiskSpace measured = disk.measureSpace();
      if (measured.isFull() && !space.isFull()) {
        LOG.warn(
            "The index has freeBytes={} of its reserveBytes={}",
            measured.freeBytes(),
            measured.reserveBytes());
      }
      space = measured;
      try {
        divergedCopyCount = disk.countDivergedCopies();
      } catch (IOException e) {
        LOG.debug("Cannot count the copies of diverged replicas", e);
      }
    } while (!Uninterruptibles.awaitUninterruptibly(stopped, INTERVAL));
  }

  void stop() {
    stopped.countDown();
  }
}
