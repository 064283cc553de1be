package io.homeward.cluster.health;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Follows a home's corrected clock at no more than twice the monotonic clock's rate. So a jump
 * ahead is trusted only once as much time has elapsed: either it is wrong, or the dates from before
 * it are.
 */
public final class ClockJump {
  /** Lets a home whose clocks started in 1970 expire objects again. */
  private static final Duration MAX_WAIT = Duration.ofDays(14);

  private static final Duration SAVE_INTERVAL = Duration.ofMinutes(10);

  /** Keeps one time across a restart. */
  public interface Store {
    OptionalLong loadTrustedMillis();

    /** Must not block. */
    void saveTrustedMillis(OptionalLong trustedMillis);
  }

  private final Store store;
  private long trustedMillis;
  private long updatedMillis;
  private boolean isSaved;
  private long savedAtMillis;

  /** Like every {@code nowMillis}, {@code startMillis} is a monotonic time. */
  ClockJump(Store store, long startMillis) {
    this.store = store;
    OptionalLong saved = store.loadTrustedMillis();
    isSaved = saved.isPresent();
    trustedMillis = saved.orElse(Long.MAX_VALUE / 2);
    updatedMillis = startMillis;
    savedAtMillis = startMillis;
  }

  long advanceTrustedMillis(long correctedMillis, long nowMillis) {
    adoptTrustedMillis(correctedMillis, nowMillis);
    trustedMillis = Math.max(trustedMillis, correctedMillis - MAX_WAIT.toMillis());
    return trustedMillis;
  }

  /** Trusts no later time than {@code limitMillis} at present. */
  void adoptTrustedMillis(long limitMillis, long nowMillis) {
    trustedMillis = Math.min(limitMillis, trustedMillis + 2 * (nowMillis - updatedMillis));
    updatedMillis = nowMillis;
  }

  void saveIfDue(boolean hasJump, long nowMillis) {
    if (hasJump != isSaved || (hasJump && nowMillis - savedAtMillis > SAVE_INTERVAL.toMillis())) {
      store.saveTrustedMillis(hasJump ? OptionalLong.of(trustedMillis) : OptionalLong.empty());
      isSaved = hasJump;
      savedAtMillis = nowMillis;
    }
  }
}
