package io.homeward.s3.http;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds memory that the clients of one event loop can hold for as long as they like. Refusing new
 * requests at the limit would let idle clients block all others, so the account that holds most
 * loses its oldest reservation instead. One account gets at most three quarters of the limit.
 */
final class EvictingBudget {
  private static final class Account {
    final Object key;
    final SequencedSet<Reservation> evictableReservations = new LinkedHashSet<>();
    long usedBytes;

    Account(Object key) {
      this.key = key;
    }
  }

  private final long maxBytes;
  private final Map<Object, Account> accountsByKey = new HashMap<>();
  private long usedBytes;

  EvictingBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns an empty reservation. {@code onEviction} must free the memory that it counted. */
  Reservation createReservation(Runnable onEviction) {
    return new Reservation(onEviction);
  }

  long getUsedBytes() {
    return usedBytes;
  }

  private @Nullable Reservation findVictim(Account grownAccount) {
    if (grownAccount.usedBytes > maxBytes / 4 * 3
        && !grownAccount.evictableReservations.isEmpty()) {
      return grownAccount.evictableReservations.getFirst();
    }
    if (usedBytes <= maxBytes) {
      return null;
    }
    return accountsByKey.values().stream()
        .filter(account -> !account.evictableReservations.isEmpty())
        .max(Comparator.comparingLong(account -> account.usedBytes))
        .map(account -> account.evictableReservations.getFirst())
        .orElse(null);
  }

  /** The memory of one request or connection. */
  final class Reservation {
    private final Runnable onEviction;
    private @Nullable Account account;
    private long byteCount;
    private boolean isPinned;
    private boolean isReleased;

    private Reservation(Runnable onEviction) {
      this.onEviction = onEviction;
    }

    /**
     * Sets the size and the account, and evicts until the limits hold, possibly this reservation.
     */
    void resize(Object accountKey, long newByteCount) {
      if (newByteCount == 0 || (account != null && !account.key.equals(accountKey))) {
        leaveAccount();
      }
      if (newByteCount == 0 || isReleased) {
        return;
      }
      Account current = accountsByKey.computeIfAbsent(accountKey, Account::new);
      account = current;
      if (!isPinned) {
        current.evictableReservations.add(this);
      }
      setByteCount(current, newByteCount);
      // A sole reservation may exceed the limit, so that every valid request can be served.
      while (!isReleased && usedBytes > byteCount) {
        Reservation victim = findVictim(current);
        if (victim == null) {
          return;
        }
        victim.release();
        victim.onEviction.run();
      }
    }

    /** Exempts the reservation from eviction. */
    void pin() {
      isPinned = true;
      if (account != null) {
        account.evictableReservations.remove(this);
      }
    }

    /** Lets the next resize make the reservation evictable again, as the newest of its account. */
    void unpin() {
      isPinned = false;
    }

    long getByteCount() {
      return byteCount;
    }

    /** Returns the memory to the budget. Later calls of any method have no effect. */
    void release() {
      isReleased = true;
      leaveAccount();
    }

    boolean isReleased() {
      return isReleased;
    }

    private void leaveAccount() {
      if (account != null) {
        setByteCount(account, 0);
        account.evictableReservations.remove(this);
        if (account.usedBytes == 0) {
          accountsByKey.remove(account.key);
        }
        account = null;
      }
    }

    private void setByteCount(Account current, long newByteCount) {
      current.usedBytes += newByteCount - byteCount;
      usedBytes += newByteCount - byteCount;
      byteCount = newByteCount;
    }
  }
}
