package io.homeward.consensus.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.consensus.disk.NodeDisk;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/** Makes copies of a running node's log detectable, on a thread that may wait for both devices. */
final class MarkerRenewer {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private final CountDownLatch stopped = new CountDownLatch(1);

  /** Blocks until {@link #stop}, after which it renews the marker once more. */
  void run(NodeDisk disk) {
    boolean isStopped;
    do {
      isStopped = Uninterruptibles.awaitUninterruptibly(stopped, INTERVAL);
      disk.getCopyDetector().renewMarker();
    } while (!isStopped);
  }

  void stop() {
    stopped.countDown();
  }
}
