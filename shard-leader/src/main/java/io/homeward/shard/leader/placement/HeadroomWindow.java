package io.homeward.shard.leader.placement;

import io.homeward.protocol.extents.ExtentRow;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.leader.catalog.CatalogLog;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;

/**
 * Congestion control for one shard's compactions on full disks. Each needs space on all its targets
 * at once, so too many divide the headroom and all fail. A success widens the window by one, and a
 * failure halves it. If nothing has succeeded since the previous failure, the shard pauses for a
 * random time, since other shards compete too, and continues with one compaction.
 */
final class HeadroomWindow {
  private static final int MAX_SIZE = 256;

  /** Until then, the replicas of a failed compaction occupy the headroom. */
  private static final Duration MIN_PAUSE = Duration.ofSeconds(2);

  private static final int MAX_PAUSE_DOUBLING_COUNT = 4;
  private static final Duration RECOVERY_DURATION = Duration.ofSeconds(20);

  /** A younger attempt without a lease may be waiting for its commit. */
  private static final Duration GRANT_TIMEOUT = Duration.ofSeconds(1);

  /** An older attempt no longer counts, so that a slow one cannot close the window. */
  private static final Duration MAX_ATTEMPT_AGE = Duration.ofSeconds(30);

  private record Attempt(long epoch, long startNanos) {}

  private final LeaderEnvironment environment;
  private final CatalogLog log;
  private final Map<Long, Attempt> attemptsByExtentId = new HashMap<>();
  private int size = MAX_SIZE;
  private int pauseCount;
  private boolean hasProgress;
  private long updateNanos;
  private long pauseEndNanos;
  private long recoveryEndNanos;

  HeadroomWindow(LeaderEnvironment environment, CatalogLog log) {
    this.environment = environment;
    this.log = log;
    updateNanos = environment.getNanoTime();
    pauseEndNanos = updateNanos;
    recoveryEndNanos = updateNanos;
  }

  /** Returns whether another compaction may start in the headroom. */
  boolean isOpen() {
    long nowNanos = environment.getNanoTime();
    if (nowNanos - updateNanos >= GRANT_TIMEOUT.toNanos() / 10) {
      updateNanos = nowNanos;
      removeFinishedAttempts(nowNanos);
    }
    return nowNanos - pauseEndNanos >= 0 && attemptsByExtentId.size() < size;
  }

  /** Returns whether a recent failure leaves the headroom to replacements alone. */
  boolean isRecovering() {
    return environment.getNanoTime() - recoveryEndNanos < 0;
  }

  void recordAttempt(ExtentRow row) {
    attemptsByExtentId.putIfAbsent(
        ExtentRows.getId(row),
        new Attempt(row.getLocation().getEpoch(), environment.getNanoTime()));
  }

  private void removeFinishedAttempts(long nowNanos) {
    boolean hasFailure = false;
    Iterator<Map.Entry<Long, Attempt>> entries = attemptsByExtentId.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<Long, Attempt> entry = entries.next();
      long ageNanos = nowNanos - entry.getValue().startNanos();
      ExtentRow row = log.getLocalState().findExtent(entry.getKey()).orElse(null);
      if (row == null || row.getLocation().getEpoch() != entry.getValue().epoch()) {
        size = Math.min(MAX_SIZE, size + 1);
        pauseCount = 0;
        hasProgress = true;
        entries.remove();
      } else if (!row.hasLease() && ageNanos > GRANT_TIMEOUT.toNanos()) {
        hasFailure = true;
      } else if (ageNanos > MAX_ATTEMPT_AGE.toNanos()) {
        entries.remove();
      }
    }
    if (hasFailure) {
      handleFailure(nowNanos);
    }
  }

  private void handleFailure(long nowNanos) {
    if (hasProgress) {
      size = Math.max(1, size / 2);
    } else {
      size = 1;
      long jitterNanos =
          environment.random().nextLong(Duration.ofSeconds(1L << pauseCount).toNanos());
      pauseEndNanos = nowNanos + MIN_PAUSE.toNanos() + jitterNanos;
      pauseCount = Math.min(MAX_PAUSE_DOUBLING_COUNT, pauseCount + 1);
    }
    hasProgress = false;
    attemptsByExtentId.clear();
    if (!isRecovering()) {
      recoveryEndNanos = Math.max(nowNanos, pauseEndNanos) + RECOVERY_DURATION.toNanos();
    }
  }
}
