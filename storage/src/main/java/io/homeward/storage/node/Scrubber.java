package io.homeward.storage.node;

import com.google.common.collect.Comparators;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Verifies every sealed replica, again and again, at a limited rate. The pause between passes grows
 * with their duration: a small store is checked often at little cost, a large one continuously.
 */
final class Scrubber {
  private static final int CHUNK_BYTES = 1 << 20;

  /** Opening a small file costs about as much as reading this many bytes. */
  private static final int MIN_CHARGED_BYTES = 64 << 10;

  private static final int PAUSE_TO_PASS_RATIO = 10;
  private static final Duration MAX_PAUSE = Duration.ofDays(1);

  private final ReplicaStore store;
  private final ReplicaReadService reads;
  private final Scheduler scheduler;
  private final StorageSettings settings;
  private boolean isStopped;

  Scrubber(
      ReplicaStore store, ReplicaReadService reads, Scheduler scheduler, StorageSettings settings) {
    this.store = store;
    this.reads = reads;
    this.scheduler = scheduler;
    this.settings = settings;
  }

  void start() {
    scheduler.schedule(settings.scrubPause(), this::startPass);
  }

  void stop() {
    isStopped = true;
  }

  /**
   * Checks every block of {@code replica} without a rate limit. Fails if it can tell neither that
   * the replica is intact nor that it needs repair.
   */
  CompletableFuture<Void> verifyReplica(StoredReplica replica) {
    var done = new CompletableFuture<Void>();
    verifyFrom(
        replica,
        0,
        /* isPaced= */ false,
        isIntact -> {
          if (isIntact || replica.needsRepair() || !isPresent(replica)) {
            done.complete(null);
          } else {
            done.completeExceptionally(
                new IOException("The disk of replica=%s is unavailable".formatted(replica.id)));
          }
        });
    return done;
  }

  private void startPass() {
    List<StoredReplica> replicas = new ArrayList<>(store.listAllReplicas());
    // A varying start covers all replicas even if the node restarts more often than a pass ends.
    Collections.rotate(replicas, Long.hashCode(scheduler.getEpochMillis()));
    continuePass(new ArrayDeque<>(replicas), scheduler.getNanoTime());
  }

  private void continuePass(Deque<StoredReplica> remaining, long startNanos) {
    while (!isStopped && !remaining.isEmpty()) {
      StoredReplica replica = remaining.remove();
      if (isPresent(replica)
          && !replica.needsRepair()
          && replica.writer == null
          && replica.getLength() > 0) {
        verifyFrom(replica, 0, /* isPaced= */ true, _ -> continuePass(remaining, startNanos));
        return;
      }
    }
    if (!isStopped) {
      Duration passDuration = Duration.ofNanos(scheduler.getNanoTime() - startNanos);
      Duration pause = Comparators.min(passDuration.multipliedBy(PAUSE_TO_PASS_RATIO), MAX_PAUSE);
      scheduler.schedule(Comparators.max(pause, settings.scrubPause()), this::startPass);
    }
  }

  private boolean isPresent(StoredReplica replica) {
    return replica.equals(store.findReplica(replica.id));
  }

  private void verifyFrom(
      StoredReplica replica, long offset, boolean isPaced, Consumer<Boolean> onDone) {
    long length = Math.min(CHUNK_BYTES, replica.getLength() - offset);
    if (length <= 0 || isStopped || !isPresent(replica)) {
      onDone.accept(true);
      return;
    }
    long delayNanos =
        Math.max(length, MIN_CHARGED_BYTES) * 1_000_000_000 / settings.scrubBytesPerSecond();
    reads
        .verifyRange(replica, Placements.createRange(offset, length))
        .thenAcceptBoth(
            Futures.sleep(scheduler, Duration.ofNanos(isPaced ? delayNanos : 0)),
            (isIntact, _) -> {
              if (isIntact) {
                verifyFrom(replica, offset + length, isPaced, onDone);
              } else {
                onDone.accept(false);
              }
            });
  }
}
