package io.homeward.gateway.common;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * The bytes that the event loops of one gateway node have admitted for each region, and that its
 * fill ratio may not include yet. A reservation expires by itself, so a stalled client holds no
 * space. Thread-safe.
 */
public final class SpaceReservations {
  /** Covers the writing of the bytes, and the health reports that tell other gateways of them. */
  private static final long RESERVATION_NANOS = Duration.ofSeconds(5).toNanos();

  private record Reservation(String region, long byteCount, long expiryNanos) {}

  private final Queue<Reservation> reservations = new ArrayDeque<>();
  private final Map<String, Long> reservedBytesByRegion = new HashMap<>();

  /** Reserves {@code byteCount}, unless {@code region} has {@code maxReservedBytes} already. */
  public synchronized boolean tryReserveBytes(
      String region, long byteCount, double maxReservedBytes, long nowNanos) {
    while (!reservations.isEmpty() && nowNanos - reservations.element().expiryNanos() >= 0) {
      Reservation expired = reservations.remove();
      reservedBytesByRegion.merge(expired.region(), -expired.byteCount(), Long::sum);
    }
    if (reservedBytesByRegion.getOrDefault(region, 0L) >= maxReservedBytes) {
      return false;
    }
    reservations.add(new Reservation(region, byteCount, nowNanos + RESERVATION_NANOS));
    reservedBytesByRegion.merge(region, byteCount, Long::sum);
    return true;
  }
}
