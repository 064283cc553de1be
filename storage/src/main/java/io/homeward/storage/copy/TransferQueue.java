package io.homeward.storage.copy;

import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.WritePurpose;
import io.homeward.storage.MemoryLimits;
import io.homeward.storage.read.AdaptiveWindow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The transfers from one region, which share one window: maintenance first, then oldest first. */
final class TransferQueue {
  private static final int MIN_WINDOW_BYTES = 1 << 20;
  private static final int INITIAL_WINDOW_BYTES = 4 << 20;

  private final Scheduler scheduler;
  private final AdaptiveWindow window =
      new AdaptiveWindow(
          MIN_WINDOW_BYTES, INITIAL_WINDOW_BYTES, MemoryLimits.getDirectMemoryShare(8, 256 << 20));
  private final List<Transfer> transfers = new ArrayList<>();
  private long inFlightBytes;

  TransferQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void addTransfer(Transfer transfer) {
    int index =
        isMaintenance(transfer)
            ? (int) transfers.stream().filter(TransferQueue::isMaintenance).count()
            : transfers.size();
    transfers.add(index, transfer);
    startUnits();
  }

  private static boolean isMaintenance(Transfer transfer) {
    return transfer.getPurpose() == WritePurpose.WRITE_PURPOSE_MAINTENANCE;
  }

  private void startUnits() {
    while (inFlightBytes < window.getBytes()) {
      Transfer transfer = selectTransfer();
      if (transfer == null) {
        return;
      }
      long unitBytes = transfer.getNextUnitBytes();
      long startNanos = scheduler.getNanoTime();
      inFlightBytes += unitBytes;
      if (!transfer.hasStarted()) {
        transfer.recordProgress(startNanos);
      }
      transfer
          .startNextUnit()
          .thenAcceptAsync(
              isSynced -> finishUnit(transfer, unitBytes, startNanos, isSynced), scheduler);
    }
  }

  /**
   * The first transfer gets most of the window, so that it ends early and frees its source. It
   * leaves an eighth, so that it cannot block the others.
   */
  private @Nullable Transfer selectTransfer() {
    transfers.removeIf(transfer -> !transfer.hasNextUnit());
    for (Transfer transfer : transfers) {
      if (transfer.getInFlightBytes() < window.getBytes() / 8 * 7) {
        return transfer;
      }
    }
    return transfers.isEmpty() ? null : transfers.getFirst();
  }

  private void finishUnit(Transfer transfer, long unitBytes, long startNanos, boolean isSynced) {
    if (isSynced) {
      transfer.recordProgress(scheduler.getNanoTime());
      boolean isWindowInUse = inFlightBytes >= window.getBytes() / 2;
      window.recordCompletion(unitBytes, startNanos, scheduler.getNanoTime(), isWindowInUse);
    }
    inFlightBytes -= unitBytes;
    startUnits();
  }
}
