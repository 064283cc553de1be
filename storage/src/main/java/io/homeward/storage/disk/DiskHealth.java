package io.homeward.storage.disk;

import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether one disk works. A disk has a <em>fault</em> from an operation's timeout or a
 * failed probe until a probe succeeds, or several in a row if the fault has recurred, and takes no
 * write meanwhile. It is <em>lost</em> once the fault has lasted, and then counts as no copy. Time
 * is counted in checks, so a pause of the process is no timeout.
 */
final class DiskHealth {
  /** Operations that start in the order of their submission. */
  enum OperationQueue {
    READ,
    WRITE,
    URGENT_WRITE,
    DELETE
  }

  private static final Logger LOG = LoggerFactory.getLogger(DiskHealth.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int TIMEOUT_CHECK_COUNT = 10;
  private static final int LOSS_CHECK_COUNT = 20;

  /**
   * A fault this soon after a recovery multiplies the successful probes that the next one needs.
   */
  private static final Duration RECURRENCE_WINDOW = Duration.ofMinutes(1);

  private static final int PROBE_COUNT_FACTOR = 4;
  private static final int MAX_REQUIRED_PROBE_COUNT = 16;

  private static final class Operation {
    final Runnable onTimeout;

    /** Counts only while it is the oldest of its queue, so a long queue is no timeout. */
    int checkCount;

    Operation(Runnable onTimeout) {
      this.onTimeout = onTimeout;
    }
  }

  private final String name;
  private final Scheduler scheduler;
  private final Runnable onLossChanged;
  private final Map<OperationQueue, LinkedHashSet<Operation>> operationsByQueue =
      new EnumMap<>(OperationQueue.class);
  private @Nullable String fault;
  private int faultCheckCount;
  private int successfulProbeCount;
  private int requiredProbeCount = 1;
  private long recurrenceEndNanos;
  private int operationCount;
  private boolean isHung;
  private boolean isAbsent;
  private boolean isLost;
  private boolean isCheckScheduled;

  DiskHealth(String name, Scheduler scheduler, Runnable onLossChanged) {
    this.name = name;
    this.scheduler = scheduler;
    this.onLossChanged = onLossChanged;
    recurrenceEndNanos = scheduler.getNanoTime();
  }

  Optional<String> findFault() {
    return Optional.ofNullable(fault);
  }

  boolean hasFault() {
    return fault != null;
  }

  boolean isLost() {
    return isLost;
  }

  /** A disk that returns errors is still read, since it may hold the last copy of a block. */
  boolean isResponsive() {
    return !isHung && !isAbsent;
  }

  DiskUnavailableException createRefusal() {
    return new DiskUnavailableException(name, String.valueOf(fault));
  }

  /** Returns what to run when the operation ends, even after {@code onTimeout} has run. */
  Runnable startOperation(OperationQueue queue, Runnable onTimeout) {
    var operation = new Operation(onTimeout);
    Set<Operation> operations =
        operationsByQueue.computeIfAbsent(queue, _ -> new LinkedHashSet<>());
    operations.add(operation);
    operationCount++;
    scheduleCheck();
    return () -> {
      operations.remove(operation);
      operationCount--;
      // No operation may overtake one that has timed out.
      isHung &= operationCount > 0;
    };
  }

  void recordFault(String cause) {
    successfulProbeCount = 0;
    if (fault == null) {
      requiredProbeCount =
          scheduler.getNanoTime() - recurrenceEndNanos < 0
              ? Math.min(MAX_REQUIRED_PROBE_COUNT, requiredProbeCount * PROBE_COUNT_FACTOR)
              : 1;
      LOG.error("No more writes go to disk={}: {}", name, cause);
      fault = cause;
      faultCheckCount = 0;
      scheduleCheck();
    }
  }

  void recordLoss(String cause) {
    fault = cause;
    successfulProbeCount = 0;
    if (!isLost) {
      LOG.error("Lost disk={}: {}", name, cause);
      isLost = true;
      onLossChanged.run();
    }
  }

  /** Leaves the disk out for the life of this process, which does not know its files. */
  void recordAbsence(String cause) {
    isAbsent = true;
    recordLoss(cause);
  }

  void recordSuccessfulProbe() {
    if (fault == null || ++successfulProbeCount < requiredProbeCount) {
      return;
    }
    LOG.info("The disk={} works again", name);
    fault = null;
    recurrenceEndNanos = scheduler.getNanoTime() + RECURRENCE_WINDOW.toNanos();
    if (isLost) {
      isLost = false;
      onLossChanged.run();
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && (operationCount > 0 || (hasFault() && !isLost))) {
      isCheckScheduled = true;
      scheduler.schedule(CHECK_INTERVAL, this::checkProgress);
    }
  }

  private void checkProgress() {
    isCheckScheduled = false;
    scheduleCheck();
    if (fault != null && successfulProbeCount == 0 && ++faultCheckCount >= LOSS_CHECK_COUNT) {
      recordLoss(fault);
    }
    boolean hasTimeout = false;
    for (LinkedHashSet<Operation> operations : operationsByQueue.values()) {
      hasTimeout |=
          !operations.isEmpty() && ++operations.getFirst().checkCount > TIMEOUT_CHECK_COUNT;
    }
    if (hasTimeout && !isHung) {
      isHung = true;
      recordFault(
          "An operation has not completed within %d s"
              .formatted(CHECK_INTERVAL.multipliedBy(TIMEOUT_CHECK_COUNT).toSeconds()));
      operationsByQueue.values().stream()
          .flatMap(Set::stream)
          .toList()
          .forEach(operation -> operation.onTimeout.run());
    }
  }
}
