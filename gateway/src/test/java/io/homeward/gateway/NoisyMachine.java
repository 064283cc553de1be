package io.homeward.gateway;

import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * A shared virtual machine in virtual time. One thread carries its traffic in both directions, at a
 * cost per packet and per byte. Its host stalls that thread, the process and the disk
 * independently.
 */
final class NoisyMachine {
  private static final int MAX_PACKET_BYTES = 60_000;
  private static final long NANOS_PER_PACKET = Long.getLong("packetNanos", 15_000);
  private static final long PICOS_PER_BYTE = Long.getLong("bytePicos", 1_800);
  private static final double MEDIAN_STALL_NANOS = 1.5e6;
  private static final double STALL_SIGMA = 1.1;
  private static final double MAX_STOLEN_SHARE = 0.55;
  private static final double DISK_STALL_SHARE = 0.02;
  private static final long SYNC_NANOS = 700_000;

  /** Serves its jobs in order. */
  private final class Server {
    private long idleNanos;

    void addWork(long durationNanos) {
      idleNanos = Math.max(idleNanos, scheduler.getNanoTime()) + durationNanos;
    }

    void runAfterWork(long delayNanos, Runnable action) {
      scheduler.schedule(
          Duration.ofNanos(Math.max(0, idleNanos - scheduler.getNanoTime()) + delayNanos), action);
    }
  }

  final SimulatedScheduler process;

  private final SimulatedScheduler scheduler;
  private final RandomGenerator random;
  private final Server network = new Server();
  private final Server disk = new Server();
  private double stolenShare;

  /** The host withholds each thread for a share of the time, which changes about every second. */
  NoisyMachine(
      SimulatedScheduler scheduler,
      RandomGenerator random,
      double medianStolenShare,
      boolean hasSlowDisk) {
    this.scheduler = scheduler;
    this.random = random;
    process = scheduler.createProcess(Duration.ZERO);
    changeStolenShare(medianStolenShare);
    scheduleStall(() -> stolenShare, network::addWork);
    scheduleStall(() -> stolenShare, nanos -> process.pause(Duration.ofNanos(nanos)));
    scheduleStall(() -> DISK_STALL_SHARE, nanos -> disk.addWork(hasSlowDisk ? 25 * nanos : nanos));
  }

  void sendBytes(int byteCount, Runnable onSent) {
    network.addWork(chargePackets(byteCount));
    network.runAfterWork(0, onSent);
  }

  void receiveBytes(int byteCount, Runnable onReceived) {
    network.addWork(chargePackets(byteCount));
    network.runAfterWork(0, onReceived);
  }

  void syncDisk(Runnable onSynced) {
    disk.runAfterWork(SYNC_NANOS, onSynced);
  }

  private long chargePackets(int byteCount) {
    int count = Math.max(1, Math.ceilDiv(byteCount, MAX_PACKET_BYTES));
    return count * NANOS_PER_PACKET + byteCount * PICOS_PER_BYTE / 1000;
  }

  private void changeStolenShare(double medianShare) {
    stolenShare = Math.min(MAX_STOLEN_SHARE, medianShare * Math.exp(0.3 * random.nextGaussian()));
    scheduler.schedule(
        Duration.ofNanos((long) (1e9 * random.nextExponential())),
        () -> changeStolenShare(medianShare));
  }

  private void scheduleStall(DoubleSupplier getShare, LongConsumer stall) {
    double share = getShare.getAsDouble();
    double meanStallNanos = MEDIAN_STALL_NANOS * Math.exp(STALL_SIGMA * STALL_SIGMA / 2);
    long gapNanos = (long) (meanStallNanos * (1 - share) / share * random.nextExponential());
    long stallNanos = (long) (MEDIAN_STALL_NANOS * Math.exp(STALL_SIGMA * random.nextGaussian()));
    scheduler.schedule(Duration.ofNanos(gapNanos), () -> stall.accept(stallNanos));
    scheduler.schedule(
        Duration.ofNanos(gapNanos + stallNanos), () -> scheduleStall(getShare, stall));
  }
}
