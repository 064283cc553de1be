package io.homeward.linksimulator;

import io.homeward.common.Scheduler;
import java.util.HashMap;
import java.util.Map;

/** One direction of a link in virtual time: drop-tail queues of bytes, without packets. */
final class ModelLink {
  /** Which machines wait in the same queue. */
  enum Queueing {
    SHARED,
    /** Each machine has its own queue, and busy machines have equal shares. */
    MACHINE_SHARES,
    /** The same, but the shares follow the last half second, as measured between real machines. */
    AVERAGED_SHARES,
    /** One queue, but machine 1 has its own, with a tenth of the capacity. */
    ONE_SLOW_MACHINE
  }

  /** What became of the bytes of one write. */
  record Outcome(double queueSeconds, double droppedBytes) {}

  private static final class Queue {
    /** Negative while the token bucket holds tokens. */
    double backlogSeconds;

    long updatedNanos;
  }

  private final Scheduler clock;
  private final MachineShares shares;
  private final AveragedShares averagedShares;
  private final Map<Integer, Queue> queues = new HashMap<>();

  Queueing queueing = Queueing.SHARED;
  double bytesPerSecond = 125e6;
  double roundTripSeconds = 0.18;
  double bufferSeconds = 0.1;

  /** The depth of a token bucket, which lets an excess pass without delay for a while. */
  double burstSeconds;

  double lossFraction;

  /** Whether the bytes that a full queue cannot take wait in sockets, as behind a TCP proxy. */
  boolean hasBackpressure;

  ModelLink(Scheduler clock) {
    this.clock = clock;
    shares = new MachineShares(clock.getNanoTime());
    averagedShares = new AveragedShares(clock.getNanoTime());
  }

  Outcome send(int machineId, int sizeBytes) {
    long nowNanos = clock.getNanoTime();
    boolean isSlowMachine = queueing == Queueing.ONE_SLOW_MACHINE && machineId == 1;
    double rate =
        switch (queueing) {
          case SHARED -> bytesPerSecond;
          case MACHINE_SHARES -> shares.recordBytes(machineId, sizeBytes, bytesPerSecond, nowNanos);
          case AVERAGED_SHARES ->
              averagedShares.recordBytes(machineId, sizeBytes, bytesPerSecond, nowNanos);
          case ONE_SLOW_MACHINE -> bytesPerSecond * (isSlowMachine ? 0.1 : 0.9);
        };
    boolean hasOwnQueue =
        isSlowMachine
            || queueing == Queueing.MACHINE_SHARES
            || queueing == Queueing.AVERAGED_SHARES;
    Queue queue = queues.computeIfAbsent(hasOwnQueue ? machineId : 0, _ -> new Queue());
    double backlogSeconds =
        Math.max(-burstSeconds, queue.backlogSeconds - (nowNanos - queue.updatedNanos) / 1e9);
    double admittedBytes =
        hasBackpressure
            ? sizeBytes
            : Math.clamp((bufferSeconds - backlogSeconds) * rate, 0, sizeBytes);
    queue.backlogSeconds = backlogSeconds + admittedBytes / rate;
    queue.updatedNanos = nowNanos;
    double queueSeconds =
        hasBackpressure ? Math.min(bufferSeconds, backlogSeconds) : backlogSeconds;
    return new Outcome(Math.max(0, queueSeconds), sizeBytes - admittedBytes);
  }
}
