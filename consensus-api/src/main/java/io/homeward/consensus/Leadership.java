package io.homeward.consensus;

/**
 * A replica's belief about its group's leader. It may be stale, so it serves routing and the start
 * of background work, never as proof.
 *
 * @param leaderNodeId the leader, or {@link #NO_LEADER}
 * @param isLeader whether this replica leads and has applied every entry of earlier terms
 */
public record Leadership(long term, int leaderNodeId, boolean isLeader) {
  public static final int NO_LEADER = 0;
  public static final Leadership UNKNOWN = new Leadership(0, NO_LEADER, false);
}
