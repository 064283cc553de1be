package io.homeward.linksimulator;

import java.util.HashMap;
import java.util.Map;

/**
 * Divides a link equally among the machines that were busy in the previous period, as a cloud's
 * distributed rate limiter does. What the other machines sent is deducted first.
 */
final class MachineShares {
  private static final long PERIOD_NANOS = 100_000_000;

  /** A machine is busy if it sends this fraction of an equal share among all senders. */
  private static final double BUSY_FRACTION = 0.25;

  private final Map<Integer, Long> bytesByMachine = new HashMap<>();
  private long periodStartNanos;
  private double shareFraction = 1;

  MachineShares(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  /** Records that {@code machineId} sends {@code sizeBytes}, and returns its rate for them. */
  double recordBytes(int machineId, int sizeBytes, double linkBytesPerSecond, long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      closePeriod(linkBytesPerSecond * (nowNanos - periodStartNanos) / 1e9);
      periodStartNanos = nowNanos;
    }
    bytesByMachine.merge(machineId, (long) sizeBytes, Long::sum);
    return shareFraction * linkBytesPerSecond;
  }

  private void closePeriod(double capacityBytes) {
    int busyCount = 0;
    double remainingBytes = capacityBytes;
    for (long sentBytes : bytesByMachine.values()) {
      if (sentBytes >= BUSY_FRACTION * capacityBytes / bytesByMachine.size()) {
        busyCount++;
      } else {
        remainingBytes -= sentBytes;
      }
    }
    shareFraction = remainingBytes / capacityBytes / Math.max(1, busyCount);
    bytesByMachine.clear();
  }
}
