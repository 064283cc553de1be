package io.homeward.gateway.admission;

import java.time.Duration;

/** The highest of some values, each of which shrinks by a factor of e in each time constant. */
final class DecayingMaximum {
  private final double timeConstantNanos;
  private double value;
  private long updatedNanos;

  DecayingMaximum(Duration timeConstant) {
    timeConstantNanos = (double) timeConstant.toNanos();
  }

  void record(double newValue, long nowNanos) {
    value = Math.max(getValue(nowNanos), newValue);
    updatedNanos = nowNanos;
  }

  double getValue(long nowNanos) {
    return value == 0 ? 0 : value * Math.exp((updatedNanos - nowNanos) / timeConstantNanos);
  }
}
