package io.homeward.s3.http;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Selects the connections that a withdrawn gateway closes after their responses, so that their
 * clients connect to another one. A client with a single address comes back, and must not cause a
 * handshake per request. So the age at which a connection is closed grows with the withdrawal's.
 * Any thread may call it.
 */
public final class ConnectionRotation {
  private static final long MIN_AGE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  private volatile Supplier<OptionalLong> findWithdrawnNanos = OptionalLong::empty;

  /** {@code findNanos} returns for how long the gateway has been withdrawn, if it is. */
  public void followWithdrawal(Supplier<OptionalLong> findNanos) {
    findWithdrawnNanos = findNanos;
  }

  /** {@code acceptedNanos} is a value of {@link System#nanoTime}. */
  boolean isExpired(long acceptedNanos) {
    OptionalLong withdrawnNanos = findWithdrawnNanos.get();
    return withdrawnNanos.isPresent()
        && System.nanoTime() - acceptedNanos
            >= Math.clamp(withdrawnNanos.getAsLong() / 2, MIN_AGE_NANOS, MAX_AGE_NANOS);
  }
}
