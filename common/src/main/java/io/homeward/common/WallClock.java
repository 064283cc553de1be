package io.homeward.common;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A process's wall clock: the system's, unless that is further than {@link #TOLERANCE} from a
 * reference time. The reference advances with the monotonic clock, so a step of the system's clock
 * has no effect even before the next reference arrives. Thread-safe.
 */
public final class WallClock {
  public static final Duration TOLERANCE = Duration.ofSeconds(2);

  private final LongSupplier systemMillis;
  private final LongSupplier monotonicNanos;

  /** The reference time minus the monotonic time. */
  private volatile @Nullable Long referenceOffsetMillis;

  private volatile boolean isReferenceRequired;

  /** The agreed time minus the monotonic time, or null while the clocks disagree. */
  private volatile @Nullable Long agreedOffsetMillis;

  public WallClock(LongSupplier systemMillis, LongSupplier monotonicNanos) {
    this.systemMillis = systemMillis;
    this.monotonicNanos = monotonicNanos;
  }

  /** Adds {@code offset} to the system's clock, which tests of clock skew need. */
  public static WallClock createSystemClock(Duration offset) {
    long offsetMillis = offset.toMillis();
    return new WallClock(() -> System.currentTimeMillis() + offsetMillis, System::nanoTime);
  }

  public long getEpochMillis() {
    long millis = getSystemMillis();
    Long offsetMillis = referenceOffsetMillis;
    if (offsetMillis == null) {
      return millis;
    }
    long referenceMillis = getMonotonicMillis() + offsetMillis;
    return Math.abs(millis - referenceMillis) <= TOLERANCE.toMillis() ? millis : referenceMillis;
  }

  /** Returns the uncorrected time. */
  public long getSystemMillis() {
    return systemMillis.getAsLong();
  }

  /** Returns false while the time is only the system's, although a reference is required. */
  public boolean isConfirmed() {
    return referenceOffsetMillis != null || !isReferenceRequired;
  }

  public void requireReference() {
    isReferenceRequired = true;
  }

  public void setReference(long epochMillis) {
    referenceOffsetMillis = epochMillis - getMonotonicMillis();
  }

  /** See {@link Scheduler#findAgreedEpochMillis}. */
  public OptionalLong findAgreedMillis() {
    if (!isReferenceRequired) {
      return OptionalLong.of(getEpochMillis());
    }
    Long offsetMillis = agreedOffsetMillis;
    return offsetMillis == null
        ? OptionalLong.empty()
        : OptionalLong.of(Math.min(getEpochMillis(), getMonotonicMillis() + offsetMillis));
  }

  public void setAgreedMillis(OptionalLong epochMillis) {
    agreedOffsetMillis =
        epochMillis.isPresent() ? epochMillis.getAsLong() - getMonotonicMillis() : null;
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(monotonicNanos.getAsLong());
  }
}
