package io.homeward.consensus.raft;

import com.google.protobuf.MessageLite;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.LeadershipTracker;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.disk.DiskException;
import io.homeward.consensus.disk.GroupDisk;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restarts a replica after a failure of its disk, as a restart of the process would: it stops
 * before it acknowledges anything more, reopens its files, and returns under a new identity.
 */
final class ReplicaSupervisor<C extends MessageLite, R> {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
  private static final Duration RETRY_STEP = Duration.ofMillis(250);
  private static final int MAX_RETRY_STEP_COUNT = 20;

  /** One opening of the replica's files. Only the first failure of the current one counts. */
  private final class Attempt {
    final LogApplier<C, R> applier;
    final ReplicaLifecycle<C, R> lifecycle;
    final boolean shouldDiagnose;

    Attempt(CompletableFuture<Void> predecessorClosed, boolean shouldDiagnose) {
      this.shouldDiagnose = shouldDiagnose;
      Consumer<Throwable> onFailure = failure -> handleFailure(this, failure);
      applier = new LogApplier<>(host, scheduler, stateMachine, onFailure);
      lifecycle =
          new ReplicaLifecycle<>(
              new ReplicaInstance.Context<>(
                  host, groupId, scheduler, tracker, applier, backoff, stallDetector, onFailure),
              predecessorClosed,
              shouldDiagnose);
    }
  }

  private final HostContext host;
  private final int groupId;
  private final Scheduler scheduler;
  private final LeadershipTracker tracker;
  private final StateMachine<C, R> stateMachine;
  private final ElectionBackoff backoff;
  private final StallDetector stallDetector;
  private final Consumer<Throwable> onFatalError;
  private final Counter faultCounter;
  private volatile Attempt current;

  /** The failure since which the replica has not been a voter. */
  private volatile @Nullable DiskException lastFailure;

  private int failureCount;
  private boolean wasStalled;
  private boolean isClosed;

  /** {@code onFatalError} receives every failure that is not the disk's. */
  ReplicaSupervisor(
      HostContext host,
      int groupId,
      Scheduler scheduler,
      LeadershipTracker tracker,
      StateMachine<C, R> stateMachine,
      CompletableFuture<Void> predecessorClosed,
      Consumer<Throwable> onFatalError) {
    this.host = host;
    this.groupId = groupId;
    this.scheduler = scheduler;
    this.tracker = tracker;
    this.stateMachine = stateMachine;
    this.onFatalError = onFatalError;
    backoff = new ElectionBackoff(host.settings().electionTimeout(), scheduler.getNanoTime());
    stallDetector = new StallDetector(host);
    faultCounter =
        Counter.builder("homeward.consensus.disk.faults")
            .description(
                "Times that the replica stopped on damage, a disk error or a stalled write")
            .tag("group", "" + groupId)
            .register(host.meters());
    current = new Attempt(predecessorClosed, false);
  }

  void start() {
    current.lifecycle.open();
  }

  /** Any thread may call it. */
  ReplicaLifecycle<C, R> getLifecycle() {
    return current.lifecycle;
  }

  LogApplier<C, R> getApplier() {
    return current.applier;
  }

  ElectionBackoff getBackoff() {
    return backoff;
  }

  /** Call it about once a second. */
  void checkForStall() {
    Optional<String> stall = stallDetector.findStall();
    stallDetector.recordTick();
    if (stall.isPresent() && !wasStalled) {
      LOG.warn("The replica of group {} exchanges no Raft messages: {}", groupId, stall.get());
      // After the tick, only the disk can be the cause.
      stallDetector.findStall().ifPresent(_ -> faultCounter.increment());
    }
    wasStalled = stall.isPresent();
  }

  Optional<String> findFault() {
    return findFailure().or(stallDetector::findStall);
  }

  /** Any thread may call it. */
  boolean isDiskUnusable() {
    return (lastFailure != null && current.lifecycle.findRunning() == null)
        || stallDetector.findStall().isPresent();
  }

  private Optional<String> findFailure() {
    return findUnrepairedDamage()
        .or(() -> Optional.ofNullable(lastFailure).map(Throwable::getMessage));
  }

  boolean hasUnrepairedDamage() {
    return findUnrepairedDamage().isPresent();
  }

  CompletableFuture<Optional<String>> verifyFiles() {
    GroupDisk disk = current.lifecycle.findDisk().orElse(null);
    if (disk == null) {
      return CompletableFuture.completedFuture(
          findFault().or(() -> Optional.of("The files are not open yet")));
    }
    return Futures.completeOn(scheduler, host.callBlocking(() -> disk.verifyFiles(_ -> {})))
        .thenApply(damage -> damage.or(this::findFault));
  }

  /** Call it while the replica is a voter with the leader's whole history. */
  void finishRecovery() {
    if (findFailure().isPresent()) {
      LOG.info("The replica of group {} has recovered from its disk fault", groupId);
      lastFailure = null;
      failureCount = 0;
      current.lifecycle.finishRebuild();
    }
  }

  CompletableFuture<Void> close(boolean shouldErase) {
    isClosed = true;
    return current.lifecycle.close(shouldErase);
  }

  private Optional<String> findUnrepairedDamage() {
    return current.lifecycle.findDisk().flatMap(GroupDisk::findUnrepairedDamage);
  }

  private void handleFailure(Attempt failed, Throwable failure) {
    if (isClosed || failed != current) {
      return;
    }
    DiskException diskFailure = DiskException.find(failure).orElse(null);
    if (diskFailure == null) {
      onFatalError.accept(failure);
      return;
    }
    LOG.error("The replica of group {} stops until its disk works", groupId, diskFailure);
    faultCounter.increment();
    lastFailure = diskFailure;
    boolean shouldDiagnose =
        switch (diskFailure.getKind()) {
          case DAMAGED, UNEXPLAINED -> true;
          case FULL, SHARED_LOG -> failed.shouldDiagnose && failed.lifecycle.findDisk().isEmpty();
        };
    Duration delay = RETRY_STEP.multipliedBy(Math.min(failureCount++, MAX_RETRY_STEP_COUNT));
    var reopening = new CompletableFuture<Void>();
    // Replaced first, because closing fails the waiting callers, who may call again.
    current = new Attempt(reopening, shouldDiagnose);
    current.lifecycle.open();
    CompletableFuture.allOf(failed.lifecycle.close(false), Futures.sleep(scheduler, delay))
        .whenComplete((_, _) -> reopening.complete(null));
  }
}
