package io.homeward.common;

import java.time.Duration;

/** The timeouts that follow from the promise of a quick refusal while home is unreachable (P3). */
public final class Deadlines {
  /** The longest time from an upload's last byte, or from the loss of home if later, to its 503. */
  public static final Duration REFUSAL = Duration.ofSeconds(5);

  /** When a gateway gives up. The rest is for late timers, and for the answer to travel. */
  public static final Duration GIVE_UP = getShare(94);

  /** The period at which a gateway looks for waiting uploads whose home has become silent. */
  public static final Duration CHECK_INTERVAL = getShare(10);

  /** The silence of a shard after which such a check fails an upload. */
  public static final Duration MAX_HOME_SILENCE = GIVE_UP.minus(CHECK_INTERVAL);

  /** The same for a whole home region, whose shards are polled because an upload is overdue. */
  public static final Duration MAX_POLLED_SILENCE = getShare(40);

  /** The silence after which a gateway accepts no more uploads for a home region. */
  public static final Duration UNREACHABLE_SILENCE = getShare(120);

  /** The timeout of an index call that has no request's deadline. It covers an election. */
  public static final Duration INDEX_REQUEST = getShare(70);

  /** How long a request waits for something to start with: a leader or a session. */
  public static final Duration MAX_START_WAIT = getShare(60);

  /** How long a read or a copy waits before a silent source region fails it. */
  public static final Duration SOURCE_REGION_WAIT = getShare(70);

  private Deadlines() {}

  private static Duration getShare(int percent) {
    return REFUSAL.multipliedBy(percent).dividedBy(100);
  }
}
