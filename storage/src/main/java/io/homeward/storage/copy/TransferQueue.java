package io.homeward.storage.copy;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.storage.CopyQueue;
import io.homeward.storage.HeadroomShare;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The transfers from one region, which share one window: maintenance first, then oldest first.
 *
 * <p>The window doubles or triples while units take less than a target latency, so it settles at
 * the bytes that the path delivers in that time. The surplus waits at the senders' pacers, not on
 * the link.
 */
final class TransferQueue implements CopyQueue {
  /** Covers a round trip, a new connection's handshakes and slow start, and the targets' syncs. */
  private static final Duration DISTANT_TARGET_LATENCY = Duration.ofMillis(1200);

  private static final Duration LOCAL_TARGET_LATENCY = Duration.ofMillis(300);

  /** On a slow link, or behind other transfers, the next unit can take minutes. */
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(20);

  private static final int MIN_WINDOW_BYTES = 1 << 20;
  private static final int INITIAL_WINDOW_BYTES = 4 << 20;

  /**
   * At first all connections are cold, so up to this size the window triples, at twice the target
   * latency.
   */
  private static final int MAX_STARTING_WINDOW_BYTES = 36 << 20;

  /** A larger window is spread over several extents, so that more sources send at once. */
  private static final int UNSHARED_WINDOW_BYTES = 12 << 20;

  private static final int MAX_SHARE_COUNT = 5;

  /** A throttled transfer is slow, so other workers should get the next extents. */
  private static final int MAX_THROTTLED_BACKLOG_BYTES = 16 << 20;

  private final Scheduler scheduler;
  private final RepairThrottle throttle;
  private final LongSupplier maxWindowBytes;
  private final List<Transfer> transfers = new ArrayList<>();
  private Runnable demandListener = () -> {};
  private long targetLatencyNanos;
  private long windowBytes = INITIAL_WINDOW_BYTES;
  private long inFlightBytes;
  private long syncedBytes;
  private volatile long copiedBytes;
  private boolean isStarting = true;

  TransferQueue(Scheduler scheduler, LongSupplier maxWindowBytes) {
    this.scheduler = scheduler;
    this.maxWindowBytes = maxWindowBytes;
    throttle = new RepairThrottle(scheduler, this::startUnits);
  }

  boolean hasTransfers() {
    return !transfers.isEmpty();
  }

  void addTransfer(Transfer transfer, boolean isLocal) {
    targetLatencyNanos = (isLocal ? LOCAL_TARGET_LATENCY : DISTANT_TARGET_LATENCY).toNanos();
    int index =
        isMaintenance(transfer)
            ? (int) transfers.stream().filter(TransferQueue::isMaintenance).count()
            : transfers.size();
    transfers.add(index, transfer);
    Cancellable keepAlive =
        scheduler.scheduleRepeatedly(KEEP_ALIVE_INTERVAL, transfer::keepTargetsOpen);
    transfer
        .getResult()
        .whenComplete(
            (_, _) -> {
              keepAlive.cancel();
              transfers.remove(transfer);
              updateCopiedBytes();
            });
    startUnits();
  }

  @Override
  public boolean needsMoreCopies() {
    if (transfers.stream()
            .filter(Transfer::isThrottled)
            .mapToLong(Transfer::getRemainingBytes)
            .sum()
        >= MAX_THROTTLED_BACKLOG_BYTES) {
      return false;
    }
    long shareBytes = getShareBytes();
    return transfers.stream()
            .mapToLong(transfer -> Math.min(transfer.getRemainingBytes(), shareBytes))
            .sum()
        < windowBytes;
  }

  @Override
  public void setDemandListener(Runnable listener) {
    demandListener = listener;
  }

  @Override
  public long getWindowBytes() {
    return windowBytes;
  }

  @Override
  public long getInFlightBytes() {
    return inFlightBytes;
  }

  @Override
  public long getSyncedBytes() {
    return syncedBytes;
  }

  @Override
  public long getCopiedBytes() {
    return copiedBytes;
  }

  private void updateCopiedBytes() {
    copiedBytes =
        transfers.stream()
            .filter(transfer -> !isMaintenance(transfer))
            .mapToLong(Transfer::getFinishedBytes)
            .sum();
  }

  private static boolean isMaintenance(Transfer transfer) {
    return HeadroomShare.of(transfer.getPurpose(), /* isReplacement= */ false)
        != HeadroomShare.NONE;
  }

  private void startUnits() {
    windowBytes = Math.max(MIN_WINDOW_BYTES, Math.min(windowBytes, maxWindowBytes.getAsLong()));
    while (inFlightBytes < windowBytes) {
      Transfer transfer = selectTransfer().orElse(null);
      if (transfer == null) {
        return;
      }
      long unitBytes = transfer.getNextUnitBytes();
      long startNanos = scheduler.getNanoTime();
      inFlightBytes += unitBytes;
      (transfer.isThrottled() ? throttle.startUnit(transfer) : transfer.startNextUnit())
          .thenAcceptAsync(isSynced -> finishUnit(unitBytes, startNanos, isSynced), scheduler);
    }
  }

  /**
   * On a slow link the first transfer gets most of the window, so that it ends early and frees its
   * source. It leaves an eighth, so that it cannot block the others.
   */
  private long getShareBytes() {
    return Math.min(
        windowBytes / 8 * 7, Math.max(UNSHARED_WINDOW_BYTES, windowBytes / MAX_SHARE_COUNT + 1));
  }

  /** Returns the first transfer below its share, or else the one that exceeds it least. */
  private Optional<Transfer> selectTransfer() {
    long shareBytes = getShareBytes();
    List<Transfer> candidates =
        transfers.stream()
            .filter(Transfer::hasNextUnit)
            .filter(transfer -> throttle.mayStartUnit() || !transfer.isThrottled())
            .toList();
    return candidates.stream()
        .filter(transfer -> transfer.getInFlightBytes() < shareBytes)
        .findFirst()
        .or(() -> candidates.stream().min(Comparator.comparingLong(Transfer::getInFlightBytes)));
  }

  private void finishUnit(long unitBytes, long startNanos, boolean isSynced) {
    if (isSynced) {
      syncedBytes += unitBytes;
      updateCopiedBytes();
      resizeWindow(unitBytes, scheduler.getNanoTime() - startNanos);
    }
    inFlightBytes -= unitBytes;
    startUnits();
    if (needsMoreCopies()) {
      demandListener.run();
    }
  }

  private void resizeWindow(long unitBytes, long latencyNanos) {
    isStarting &= windowBytes < MAX_STARTING_WINDOW_BYTES && latencyNanos < 2 * targetLatencyNanos;
    if (!isStarting && latencyNanos > targetLatencyNanos * 3 / 2) {
      long surplusBytes = unitBytes - unitBytes * targetLatencyNanos / latencyNanos;
      windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes - surplusBytes);
    } else if ((isStarting || latencyNanos < targetLatencyNanos)
        && inFlightBytes >= windowBytes / 2) {
      boolean triples = isStarting || latencyNanos < targetLatencyNanos / 3;
      windowBytes += (triples ? 2 : 1) * unitBytes;
    }
  }
}
