package io.homeward.consensus.raft;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Future;

/**
 * Detects that a replica's log, device or scheduler makes no progress. Heartbeats need neither, so
 * they alone would keep such a replica the leader. Any thread may call it.
 */
final class StallDetector {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration SCHEDULER_TIMEOUT = Duration.ofSeconds(8);

  /** Longer than the log's, because copies and compactions may saturate this device. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  private final HostContext host;
  private volatile long lastTickNanos = System.nanoTime();

  StallDetector(HostContext host) {
    this.host = host;
  }

  /** Call it about once a second on the replica's scheduler. */
  void recordTick() {
    lastTickNanos = System.nanoTime();
  }

  /** Describes the stall, while it lasts. */
  Optional<String> findStall() {
    if (host.disk().state() == Future.State.SUCCESS
        && host.disk().resultNow().getWriteStall().compareTo(WRITE_TIMEOUT) > 0) {
      return Optional.of(
          "No write of the Raft log has completed for " + WRITE_TIMEOUT.toSeconds() + " s or more");
    }
    if (host.deviceProbe().getWriteStall().compareTo(PROBE_TIMEOUT) > 0) {
      return Optional.of(
          "A write to the disk of the index's rows has been blocked for "
              + PROBE_TIMEOUT.toSeconds()
              + " s or more");
    }
    if (host.deviceProbe().getErrorDuration().compareTo(PROBE_TIMEOUT) > 0) {
      return Optional.of(
          "Every write to the disk of the index's rows has failed for "
              + PROBE_TIMEOUT.toSeconds()
              + " s or more");
    }
    if (System.nanoTime() - lastTickNanos > SCHEDULER_TIMEOUT.toNanos()) {
      return Optional.of(
          "The event loop has been blocked for " + SCHEDULER_TIMEOUT.toSeconds() + " s or more");
    }
    return Optional.empty();
  }
}
