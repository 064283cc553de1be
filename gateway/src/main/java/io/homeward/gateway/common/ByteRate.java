package io.homeward.gateway.common;

import io.homeward.common.load.DecayingSum;
import java.time.Duration;

/** A rate of bytes over about the last half second. Thread-safe. */
public final class ByteRate {
  private final DecayingSum bytes = new DecayingSum(Duration.ofMillis(500));

  /** Counts {@code byteCount}, and returns the rate in bytes per second. */
  public synchronized double addBytes(int byteCount, long nowNanos) {
    bytes.add(byteCount, nowNanos);
    return bytes.getRate(nowNanos);
  }
}
