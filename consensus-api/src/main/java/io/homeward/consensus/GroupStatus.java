package io.homeward.consensus;

import java.util.List;

/**
 * One replica's view of its group. The leader's is authoritative.
 *
 * @param voterNodeIds the nodes that are voters now, in ascending order
 * @param targetVoterNodeIds the nodes that should be, as last set by {@link
 *     ReplicatedGroup#setVoters}
 * @param unavailableNodeIds on the leader, the target voters that are unreachable or not yet
 *     voting; in state {@link State#AWAITING_VOTERS}, the voters that have not answered
 * @param laggingNodeIds on the leader, the followers that apply entries more slowly than they
 *     arrive
 * @param divergedNodeIds while no leader can form, the nodes whose logs belong to another history
 *     than the best log. A forced resume erases their replicas.
 * @param rowBytes the size of the table files
 * @param commandsPerSecond proposed to this replica, as a mean over about a minute
 */
public record GroupStatus(
    State state,
    Leadership leadership,
    long appliedIndex,
    List<Integer> voterNodeIds,
    List<Integer> targetVoterNodeIds,
    List<Integer> unavailableNodeIds,
    List<Integer> laggingNodeIds,
    List<Integer> divergedNodeIds,
    long rowBytes,
    long commandsPerSecond) {

  /** What the replica is doing. */
  public enum State {
    LEADER,
    /** A voter that follows a leader or takes part in an election. */
    FOLLOWER,
    /** Not a voter: it is looking for the leader, catching up, or no longer a target voter. */
    JOINING,
    /**
     * No leader can form. The group resumes by itself when every voter has answered, or else by
     * {@link ReplicatedGroup#forceResume}.
     */
    AWAITING_VOTERS,
    /**
     * No leader can form, and every voter has answered, but their logs may lack commits. Only
     * {@link ReplicatedGroup#forceResume} resumes the group.
     */
    AWAITING_CONSENT,
    /**
     * Every voter has answered, but no witness of another region. The group resumes by itself when
     * one does, or else by {@link ReplicatedGroup#forceResume}.
     */
    AWAITING_WITNESS,
    /** Stopped by a state machine exception. */
    FAILED
  }
}
