package io.homeward.consensus;

/** The failure of an operation on a {@link ReplicatedGroup}. */
public final class ConsensusException extends RuntimeException {
  /** Ends the refusal of a forced resume whose replicas are all empty. */
  public static final String NO_LOG = "no replica that answered has a log";

  /** Why the operation failed. */
  public enum Reason {
    /** This replica does not lead. The operation had no effect; retry at the leader. */
    NOT_LEADER,
    /** The replica's queue is full. The operation had no effect; retry later. */
    OVERLOADED,
    /** The replica lost its leadership after it proposed. The command may still be applied. */
    OUTCOME_UNKNOWN,
    /** The group's present state rules out this administrative operation. */
    REFUSED
  }

  private final Reason reason;

  public ConsensusException(Reason reason, String message) {
    super(reason + ": " + message, null, false, false);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
