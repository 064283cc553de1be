package io.homeward.shard.api;

/** Orders tasks, most important first. Within a priority the oldest task goes first. */
public enum TaskPriority {
  /** The repair of an extent that survives no further loss. */
  LAST_COPY,
  /** A repair that a commit waits for. */
  AWAITED,
  REPAIR,
  /** Copies home, coding and compaction. */
  NORMAL,
  /** Decommissioning and rebalancing. */
  MOVE;

  private static final int TIME_BITS = 48;

  /** Returns a number by which tasks sort: lower goes first. */
  public long createRank(long sinceMillis) {
    return (long) ordinal() << TIME_BITS | sinceMillis;
  }

  public static boolean isRepair(long rank) {
    return rank < NORMAL.createRank(0);
  }

  /** Returns whether a busy worker accepts a task of this rank. */
  public static boolean isUrgent(long rank) {
    return rank < REPAIR.createRank(0);
  }
}
