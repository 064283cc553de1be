package io.homeward.linksimulator;

import io.homeward.rpc.pacing.FairShare;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides a link among machines as a cloud's distributed rate limiter does: fairly, but by what
 * they sent in the previous period. So a new sender exceeds the cap briefly, and the others get a
 * stopped sender's share late.
 */
final class MachineShares {
  private static final long PERIOD_NANOS = 100_000_000;

  /** A machine is expected to send this much more than in the previous period. */
  private static final double DEMAND_HEADROOM = 1.2;

  private final Map<Integer, Long> bytesByMachine = new HashMap<>();
  private long periodStartNanos;
  private double shareFraction = 1;

  MachineShares(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  /** Records that {@code machineId} sends {@code sizeBytes}, and returns its rate for them. */
  double recordBytes(int machineId, int sizeBytes, double linkBytesPerSecond, long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      double capacityBytes = linkBytesPerSecond * (nowNanos - periodStartNanos) / 1e9;
      shareFraction =
          FairShare.computeLevel(
              1,
              bytesByMachine.values().stream()
                  .mapToDouble(sentBytes -> sentBytes * DEMAND_HEADROOM / capacityBytes));
      bytesByMachine.clear();
      periodStartNanos = nowNanos;
    }
    bytesByMachine.merge(machineId, (long) sizeBytes, Long::sum);
    return shareFraction * linkBytesPerSecond;
  }
}
