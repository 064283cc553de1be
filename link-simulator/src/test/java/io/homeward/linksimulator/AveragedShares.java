package io.homeward.linksimulator;

import io.homeward.rpc.pacing.FairShare;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.DoubleStream;

/**
 * Divides a link among machines as measured between virtual machines: fairly, but by what the other
 * machines sent in the last half second. So an excess passes without a queue at first, and a
 * stopped sender's share reaches the others late. See journal/decisions/link-model.md.
 */
final class AveragedShares {
  private static final long PERIOD_NANOS = 100_000_000;
  private static final int AVERAGED_PERIOD_COUNT = 5;

  /** The bytes of the current period at index 0, and of the earlier ones behind it. */
  private final Map<Integer, long[]> periodBytesByMachine = new HashMap<>();

  private final Map<Integer, Double> sharesByMachine = new HashMap<>();
  private long periodStartNanos;

  AveragedShares(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  /** Records that {@code machineId} sends {@code sizeBytes}, and returns its rate for them. */
  double recordBytes(int machineId, int sizeBytes, double linkBytesPerSecond, long nowNanos) {
    long endedPeriodCount = (nowNanos - periodStartNanos) / PERIOD_NANOS;
    periodStartNanos += endedPeriodCount * PERIOD_NANOS;
    for (int i = 0; i < Math.min(endedPeriodCount, AVERAGED_PERIOD_COUNT + 1); i++) {
      startPeriod();
    }
    periodBytesByMachine.computeIfAbsent(machineId, _ -> new long[AVERAGED_PERIOD_COUNT + 1])[0] +=
        sizeBytes;
    return linkBytesPerSecond
        * sharesByMachine.computeIfAbsent(machineId, id -> computeShare(id, linkBytesPerSecond));
  }

  private void startPeriod() {
    sharesByMachine.clear();
    for (long[] periodBytes : periodBytesByMachine.values()) {
      System.arraycopy(periodBytes, 0, periodBytes, 1, AVERAGED_PERIOD_COUNT);
      periodBytes[0] = 0;
    }
  }

  private double computeShare(int machineId, double linkBytesPerSecond) {
    double capacityBytes = linkBytesPerSecond * AVERAGED_PERIOD_COUNT * PERIOD_NANOS / 1e9;
    DoubleStream otherDemands =
        periodBytesByMachine.entrySet().stream()
            .filter(entry -> entry.getKey() != machineId)
            .mapToDouble(entry -> Arrays.stream(entry.getValue()).skip(1).sum() / capacityBytes);
    return FairShare.computeLevel(1, DoubleStream.concat(otherDemands, DoubleStream.of(1)));
  }
}
