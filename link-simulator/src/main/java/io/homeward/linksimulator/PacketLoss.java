package io.homeward.linksimulator;

import java.util.random.RandomGenerator;

/** Decides which packets of one direction are lost: independently, or all during short periods. */
final class PacketLoss {
  private final RandomGenerator random;
  private final LinkConditions conditions;
  private long burstStartNanos;
  private long burstEndNanos;

  PacketLoss(LinkConditions conditions, RandomGenerator random, long nowNanos) {
    this.conditions = conditions;
    this.random = random;
    burstStartNanos = nowNanos;
    burstEndNanos = nowNanos;
  }

  /** Returns whether one of {@code packetCount} packets that leave at {@code nowNanos} is lost. */
  boolean isAnyLost(int packetCount, long nowNanos) {
    double fraction = conditions.lossFraction();
    if (fraction == 0) {
      return false;
    }
    if (conditions.lossBurstNanos() == 0) {
      return random.nextDouble() >= Math.pow(1 - fraction, packetCount);
    }
    double meanGapNanos = conditions.lossBurstNanos() * (1 - fraction) / fraction;
    while (burstEndNanos <= nowNanos) {
      burstStartNanos = burstEndNanos + (long) (random.nextExponential() * meanGapNanos);
      burstEndNanos =
          burstStartNanos + (long) (random.nextExponential() * conditions.lossBurstNanos());
    }
    return burstStartNanos <= nowNanos;
  }

  /** Returns how often TCP resends a lost packet until it arrives. */
  int drawRetransmissionCount() {
    int count = 1;
    while (random.nextDouble() < conditions.lossFraction()) {
      count++;
    }
    return count;
  }
}
