package io.homeward.rpc;

/** A call that returned no response. Expected outcomes of an operation belong in its response. */
public final class RpcException extends RuntimeException {
  /** Why the call failed. */
  public enum Reason {
    /** The request never left this node, so it had no effect. */
    NOT_SENT,
    /** The connection closed. The request may have been handled. */
    CONNECTION_LOST,
    /** No response came in time. The request may have been handled, or may be handled later. */
    TIMEOUT,
    /** The handler failed, or the node has no handler for the method. */
    REMOTE_ERROR
  }

  private final Reason reason;

  public RpcException(Reason reason, String message) {
    super(reason + ": " + message, null, false, false);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
