package io.homeward.common.load;

import java.time.Duration;

/** A sum whose terms shrink by a factor of e in each time constant. */
public final class DecayingSum {
  private final double timeConstantNanos;
  private double value;
  private long updatedNanos;

  public DecayingSum(Duration timeConstant) {
    timeConstantNanos = (double) timeConstant.toNanos();
  }

  public void add(double term, long nowNanos) {
    value = getValue(nowNanos) + term;
    updatedNanos = nowNanos;
  }

  public double getValue(long nowNanos) {
    return value == 0 ? 0 : value * Math.exp((updatedNanos - nowNanos) / timeConstantNanos);
  }

  /** Returns the steady rate of additions, per second, that would give the present sum. */
  public double getRate(long nowNanos) {
    return getValue(nowNanos) * 1e9 / timeConstantNanos;
  }
}
